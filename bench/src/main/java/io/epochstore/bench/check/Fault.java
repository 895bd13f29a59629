package io.epochstore.bench.check;

import io.epochstore.bench.workload.Action;
import java.util.Set;

/**
 * A period {@code [startNanos, endNanos)} in which processes were silent or cut off.
 *
 * @param instanceIndexes the client instances on the side of {@code processNames}, for a partition
 */
public record Fault(
        Action action, Set<String> processNames, Set<Integer> instanceIndexes, long startNanos, long endNanos) {
    public static final long NEVER_ENDED = Long.MAX_VALUE;

    public boolean isActive() {
        return endNanos == NEVER_ENDED;
    }

    public boolean overlaps(long fromNanos, long toNanos) {
        return startNanos <= toNanos && fromNanos < endNanos;
    }

    /** Whether the fault, while it lasts, keeps the client instance from reaching the process. */
    public boolean separates(int instanceIndex, String processName) {
        return processNames.contains(processName) != instanceIndexes.contains(instanceIndex);
    }

    public boolean stopsProcess() {
        return action != Action.PAUSE && action != Action.PARTITION;
    }

    public Fault withEnd(long nanos) {
        return new Fault(action, processNames, instanceIndexes, startNanos, nanos);
    }
}
