package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the attempts of one change.
 *
 * @param requestDigest of the fields that determine the change's effect, which excludes its operator and reason
 */
public record ChangeKey(String idempotencyKey, Digest requestDigest) {
    /** Returns null without an {@code idempotencyKey}. Each of {@code fields} needs a {@code toString} that never changes. */
    public static @Nullable ChangeKey of(@Nullable String idempotencyKey, Object... fields) {
        return idempotencyKey == null
                ? null
                : new ChangeKey(
                        idempotencyKey, Digest.compute(Arrays.toString(fields).getBytes(StandardCharsets.UTF_8)));
    }

    /** Returns null unless {@code command} is an operator's change with an idempotency key. */
    public static @Nullable ChangeKey findKey(Command command) {
        return switch (command) {
            case Command.SubmitOperation submit -> {
                OperationRequest request = submit.request();
                NamespaceArguments namespace = request.namespace();
                yield of(
                        request.idempotencyKey(),
                        request.type().getKey()
                                + (namespace == null ? "" : " " + namespace.formatFields())
                                + (request.verificationMaxAgeNanos() == null
                                        ? ""
                                        : " " + request.verificationMaxAgeNanos()),
                        new TreeSet<>(request.nodeNames()),
                        request.digests(),
                        request.durationNanos(),
                        String.valueOf(request.expectedEpoch()));
            }
            case Command.CancelOperation cancel -> of(cancel.idempotencyKey(), "cancel", cancel.operationId());
            case Command.ChangeSettings change -> of(change.idempotencyKey(), "settings", change.values());
            case Command.CommitVersion commit -> ofVersionCommit(commit.idempotencyKey(), commit.version());
            default -> null;
        };
    }

    public static @Nullable ChangeKey ofVersionCommit(@Nullable String idempotencyKey, int version) {
        return of(idempotencyKey, "version", version);
    }
}
