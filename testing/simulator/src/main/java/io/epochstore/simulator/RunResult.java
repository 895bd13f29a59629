package io.epochstore.simulator;

import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.Violation;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one run.
 *
 * @param violation null if every invariant held
 * @param counters how often each path ran
 */
public record RunResult(long seed, @Nullable Violation violation, long stepCount, Map<String, Long> counters) {
    /** Runs the random simulation of {@code seed}, and writes its trace to {@code traceOutput} if that is not null. */
    public static RunResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
        return runScript(seed, traceOutput, RandomRun::runSeed);
    }

    /** Runs {@code script} in a new environment. An exception from production code is a violation too. */
    public static RunResult runScript(long seed, @Nullable Consumer<String> traceOutput, Consumer<Environment> script) {
        Environment environment = new Environment(seed, traceOutput);
        Violation violation = null;
        try {
            script.accept(environment);
        } catch (Violation e) {
            violation = e;
        } catch (RuntimeException e) {
            violation = new Violation(Invariant.NO_CRASH, e.toString());
            violation.initCause(e);
        }
        return new RunResult(seed, violation, environment.scheduler.getStepCount(), environment.getCounters());
    }
}
