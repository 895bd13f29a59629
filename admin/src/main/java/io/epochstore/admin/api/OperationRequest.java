package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@link AdminRoute#SUBMIT_OPERATION} as it is sent, before the ledger has validated it. A null field is omitted, since
 * a member of an older release refuses a field that it does not know.
 *
 * @param type the key of an {@link OperationType}
 * @param digests the blobs to purge, or for {@link OperationType#DECLARE_LOSS}, those that have no intact copy
 * @param operator overrides the header {@code Epochstore-Operator}
 * @param expectedEpoch refuses the request unless the cluster is at this epoch
 * @param duration for {@link OperationType#MAINTENANCE}, replaces {@code maintenance_timeout} for these nodes
 * @param namespaceId for {@link OperationType#CREATE_NAMESPACE}, reopens the namespace that a recovery has lost or left closed
 * @param retention such as {@code 14d}, or {@code none}
 * @param quota such as {@code 2TiB}, or {@code none}
 * @param generation for {@link OperationType#SWEEP}, the lowest that stays
 * @param verificationMaxAge for {@link OperationType#MAINTENANCE}, replaces {@code verification_max_age} for these nodes
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record OperationRequest(
        @Nullable String type,
        @Nullable List<String> nodes,
        @Nullable List<String> digests,
        @Nullable String operator,
        @Nullable String reason,
        boolean dryRun,
        @Nullable Long expectedEpoch,
        @Nullable String duration,
        @Nullable String namespace,
        @Nullable Long namespaceId,
        @Nullable String retention,
        @Nullable String quota,
        @Nullable Long generation,
        @Nullable String verificationMaxAge) {
    public static OperationRequest of(OperationType type, List<String> nodes) {
        return of(type, nodes, null, null);
    }

    public static OperationRequest of(
            OperationType type, List<String> nodes, @Nullable List<String> digests, @Nullable String duration) {
        return new OperationRequest(
                type.getKey(), nodes, digests, null, null, false, null, duration, null, null, null, null, null, null);
    }

    public static OperationRequest ofNamespace(OperationType type, String namespace) {
        return ofNamespace(type, namespace, null, null, null);
    }

    public static OperationRequest ofNamespace(
            OperationType type,
            String namespace,
            @Nullable Long namespaceId,
            @Nullable String retention,
            @Nullable String quota) {
        return new OperationRequest(
                type.getKey(),
                null,
                null,
                null,
                null,
                false,
                null,
                null,
                namespace,
                namespaceId,
                retention,
                quota,
                null,
                null);
    }

    public static OperationRequest ofSweep(String namespace, long generation) {
        return new OperationRequest(
                OperationType.SWEEP.getKey(),
                null,
                null,
                null,
                null,
                false,
                null,
                null,
                namespace,
                null,
                null,
                null,
                generation,
                null);
    }

    public static OperationRequest ofPurge(List<Digest> digests) {
        return of(
                OperationType.PURGE,
                List.of(),
                digests.stream().map(Digest::toString).toList(),
                null);
    }

    public OperationRequest withReason(String newReason) {
        return withOptions(newReason, dryRun, expectedEpoch);
    }

    public OperationRequest withDryRun() {
        return withOptions(reason, true, expectedEpoch);
    }

    /** Replaces the fields that apply to every type. */
    public OperationRequest withOptions(@Nullable String newReason, boolean isDryRun, @Nullable Long newExpectedEpoch) {
        return new OperationRequest(
                type,
                nodes,
                digests,
                operator,
                newReason,
                isDryRun,
                newExpectedEpoch,
                duration,
                namespace,
                namespaceId,
                retention,
                quota,
                generation,
                verificationMaxAge);
    }

    public OperationRequest withVerificationMaxAge(@Nullable String maxAge) {
        return new OperationRequest(
                type,
                nodes,
                digests,
                operator,
                reason,
                dryRun,
                expectedEpoch,
                duration,
                namespace,
                namespaceId,
                retention,
                quota,
                generation,
                maxAge);
    }
}
