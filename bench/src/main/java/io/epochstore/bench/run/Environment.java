package io.epochstore.bench.run;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.MapTimeline;
import io.epochstore.bench.event.FaultInjector;
import io.epochstore.bench.event.Operator;
import java.time.Instant;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What differs between a local and a distributed run.
 *
 * @param startTime the common start of the first timed phase; null to start when the preload is done
 * @param operator null if another generator sends the operator events
 * @param monitor null if the servers are on other machines
 */
public record Environment(
        @Nullable Instant startTime,
        BiFunction<MapTimeline, RunClock, FaultInjector> injectorFactory,
        @Nullable Operator operator,
        @Nullable ServerMonitor monitor) {}
