package io.epochstore.admin.api;

import io.epochstore.core.map.OperationType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@link AdminRoute#SUBMIT_OPERATION} as it is sent, before the ledger has validated it.
 *
 * @param type the key of an {@link OperationType}
 * @param digests for {@link OperationType#DECLARE_LOSS}, the blobs that have no intact copy
 * @param operator overrides the header {@code Epochstore-Operator}
 * @param expectedEpoch refuses the request unless the cluster is at this epoch
 * @param duration for {@link OperationType#MAINTENANCE}, replaces {@code maintenance_timeout} for these nodes
 */
public record OperationRequest(
        @Nullable String type,
        @Nullable List<String> nodes,
        @Nullable List<String> digests,
        @Nullable String operator,
        @Nullable String reason,
        boolean dryRun,
        @Nullable Long expectedEpoch,
        @Nullable String duration) {
    public static OperationRequest of(OperationType type, List<String> nodes) {
        return new OperationRequest(type.getKey(), nodes, null, null, null, false, null, null);
    }

    public OperationRequest withReason(String newReason) {
        return new OperationRequest(type, nodes, digests, operator, newReason, dryRun, expectedEpoch, duration);
    }

    public OperationRequest withDryRun() {
        return new OperationRequest(type, nodes, digests, operator, reason, true, expectedEpoch, duration);
    }
}
