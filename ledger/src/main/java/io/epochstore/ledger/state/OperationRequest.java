package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.Since;
import io.epochstore.core.map.OperationType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request.
 *
 * @param digests for {@code DECLARE_LOSS} and {@code PURGE} only
 * @param expectedEpoch if not null, the request is rejected at any other epoch
 * @param idempotencyKey if not null, a repeat gets the first request's operation, even if that was refused
 * @param durationNanos for {@code MAINTENANCE} only: replaces {@code maintenance_timeout} for its nodes, unless it is 0
 * @param namespace null unless the request concerns a namespace
 * @param verificationMaxAgeNanos for {@code MAINTENANCE} only: replaces {@code verification_max_age} for its nodes, unless it is null
 */
public record OperationRequest(
        OperationType type,
        List<String> nodeNames,
        List<Digest> digests,
        String operator,
        String reason,
        @Nullable Long expectedEpoch,
        @Nullable String idempotencyKey,
        @Since(2) long durationNanos,
        @Since(4) @Nullable NamespaceArguments namespace,
        @Since(value = 4, isEssential = true) @Nullable Long verificationMaxAgeNanos) {
    /** Creates a request that concerns no namespace. */
    public OperationRequest(
            OperationType type,
            List<String> nodeNames,
            List<Digest> digests,
            String operator,
            String reason,
            @Nullable Long expectedEpoch,
            @Nullable String idempotencyKey,
            long durationNanos) {
        this(type, nodeNames, digests, operator, reason, expectedEpoch, idempotencyKey, durationNanos, null, null);
    }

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

    public OperationRequest withNamespace(NamespaceArguments arguments) {
        return new OperationRequest(
                type,
                nodeNames,
                digests,
                operator,
                reason,
                expectedEpoch,
                idempotencyKey,
                durationNanos,
                arguments,
                verificationMaxAgeNanos);
    }

    public OperationRequest withVerificationMaxAge(long maxAgeNanos) {
        return new OperationRequest(
                type,
                nodeNames,
                digests,
                operator,
                reason,
                expectedEpoch,
                idempotencyKey,
                durationNanos,
                namespace,
                maxAgeNanos);
    }

    OperationRequest withDigests(List<Digest> newDigests) {
        return new OperationRequest(
                type,
                nodeNames,
                newDigests,
                operator,
                reason,
                expectedEpoch,
                idempotencyKey,
                durationNanos,
                namespace,
                verificationMaxAgeNanos);
    }

    public boolean namesNamespace(String name) {
        return namespace != null && namespace.name().equals(name);
    }
}
