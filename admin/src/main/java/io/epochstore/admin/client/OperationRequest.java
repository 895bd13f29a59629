package io.epochstore.admin.client;

import io.epochstore.core.map.OperationType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/operations}.
 *
 * @param digests for {@link OperationType#DECLARE_LOSS}, the blobs that have no intact copy
 * @param expectedEpoch refuses the request unless the cluster is at this epoch
 */
public record OperationRequest(
        OperationType type,
        List<String> nodes,
        @Nullable List<String> digests,
        @Nullable String reason,
        boolean dryRun,
        @Nullable Long expectedEpoch) {
    public static OperationRequest of(OperationType type, List<String> nodes) {
        return new OperationRequest(type, nodes, null, null, false, null);
    }

    public OperationRequest withReason(String newReason) {
        return new OperationRequest(type, nodes, digests, newReason, dryRun, expectedEpoch);
    }

    public OperationRequest withDryRun() {
        return new OperationRequest(type, nodes, digests, reason, true, expectedEpoch);
    }
}
