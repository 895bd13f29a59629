package io.epochstore.bench.event;

import io.epochstore.bench.workload.Event;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** The state of one event. Written by the event's thread, and read by any. */
final class EventProgress {
    final Event event;
    /** Opens when the request is accepted, or at the latest when the event ends. */
    final CountDownLatch acceptance = new CountDownLatch(1);

    final CountDownLatch completion = new CountDownLatch(1);
    volatile List<String> names = List.of();
    volatile List<String> declaredLostNames = List.of();
    volatile @Nullable Long startNanos;
    volatile @Nullable Long acceptedNanos;
    volatile @Nullable Long endNanos;
    volatile boolean isExpected;
    volatile String outcome = "waiting for an earlier event";

    EventProgress(Event event) {
        this.event = event;
    }

    boolean isFinished() {
        return completion.getCount() == 0;
    }

    void setOutcome(String newOutcome) {
        outcome = newOutcome;
    }

    EventResult createResult() {
        Long start = startNanos;
        Long end = endNanos;
        return new EventResult(
                event.action().getKey(),
                names,
                event.atSeconds(),
                toSeconds(start),
                toSeconds(acceptedNanos),
                start == null || end == null ? null : toSeconds(end - start),
                isExpected,
                outcome,
                declaredLostNames);
    }

    private static @Nullable Double toSeconds(@Nullable Long nanos) {
        return nanos == null ? null : Math.round(nanos / 1e6) / 1e3;
    }
}
