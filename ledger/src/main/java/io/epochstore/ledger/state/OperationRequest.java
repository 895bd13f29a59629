package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.Since;
import io.epochstore.core.map.OperationType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request.
 *
 * @param digests for {@code DECLARE_LOSS} only
 * @param expectedEpoch if not null, the request is rejected at any other epoch
 * @param idempotencyKey if not null, a repeat gets the first request's operation, even if that was refused
 * @param durationNanos for {@code MAINTENANCE} only: replaces {@code maintenance_timeout} for its nodes, unless it is 0
 */
public record OperationRequest(
        OperationType type,
        List<String> nodeNames,
        List<Digest> digests,
        String operator,
        String reason,
        @Nullable Long expectedEpoch,
        @Nullable String idempotencyKey,
        @Since(2) long durationNanos) {
    /** Creates a request without a duration. */
    public OperationRequest(
            OperationType type,
            List<String> nodeNames,
            List<Digest> digests,
            String operator,
            String reason,
            @Nullable Long expectedEpoch,
            @Nullable String idempotencyKey) {
        this(type, nodeNames, digests, operator, reason, expectedEpoch, idempotencyKey, 0);
    }
}
