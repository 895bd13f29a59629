package io.epochstore.bench.event;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of the event timeline. Times are seconds since the start of the first timed phase.
 *
 * @param atS the time in the workload
 * @param startS when the event started, after waiting for its label; null if it never did
 * @param acceptedS when the ledger accepted it; null for a fault
 * @param durationS from the start to the end; null if it did not end
 * @param declaredLost the nodes that the runner had to declare lost for a {@code retire}
 */
public record EventResult(
        String action,
        List<String> nodes,
        double atS,
        @Nullable Double startS,
        @Nullable Double acceptedS,
        @Nullable Double durationS,
        boolean expected,
        String outcome,
        List<String> declaredLost) {}
