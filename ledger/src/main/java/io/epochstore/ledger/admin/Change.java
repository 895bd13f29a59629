package io.epochstore.ledger.admin;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.codec.VersionedCodec;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.state.OperationRequest;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** A validated request that only the leader can serve, as one member forwards it to another. */
sealed interface Change {
    VersionedCodec<Change> CODEC = new VersionedCodec<>("forwarded request", Change.class);

    /** Returns the key under which the result is stored, or null. */
    @Nullable
    String idempotencyKey();

    /** Answered by an {@code OperationStatus}. */
    @Tag(1)
    record SubmitOperation(OperationRequest request, boolean isDryRun) implements Change {
        @Override
        public @Nullable String idempotencyKey() {
            return isDryRun ? null : request.idempotencyKey();
        }
    }

    @Tag(2)
    record CancelOperation(
            long operationId,
            String operator,
            @Since(3) @Nullable String idempotencyKey) implements Change {}

    @Tag(3)
    record ChangeSettings(
            NavigableMap<String, String> values,
            String operator,
            String reason,
            @Since(3) @Nullable String idempotencyKey)
            implements Change {}

    @Tag(4)
    record ChangeMembers(
            List<MemberAddress> additions,
            List<String> removedNames,
            @Since(3) @Nullable String idempotencyKey) implements Change {}

    @Tag(5)
    @Since(2)
    record CommitVersion(
            int version,
            String operator,
            @Since(3) @Nullable String idempotencyKey) implements Change {}

    /** The leader's HTTP response, which is the same in every version. */
    record Reply(int statusCode, byte[] json) {
        static final Codec<Reply> CODEC = Codecs.derive(Reply.class, 1);
    }
}
