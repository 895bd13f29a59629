package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request.
 *
 * @param digests for {@code DECLARE_LOSS} only
 * @param expectedEpoch if not null, the request is rejected at any other epoch
 * @param idempotencyKey if not null, a repeat gets the first request's operation, even if that was refused
 */
public record OperationRequest(
        OperationType type,
        List<String> nodeNames,
        List<Digest> digests,
        String operator,
        String reason,
        @Nullable Long expectedEpoch,
        @Nullable String idempotencyKey) {}
