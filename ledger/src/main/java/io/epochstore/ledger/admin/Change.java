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

/** A validated request that only the leader can serve, as one member forwards it to another. */
sealed interface Change {
    VersionedCodec<Change> CODEC = new VersionedCodec<>("forwarded request", Change.class);

    /** Answered by an {@code OperationStatus}. */
    @Tag(1)
    record SubmitOperation(OperationRequest request, boolean isDryRun) implements Change {}

    @Tag(2)
    record CancelOperation(long operationId, String operator) implements Change {}

    @Tag(3)
    record ChangeSettings(NavigableMap<String, String> values, String operator, String reason) implements Change {}

    @Tag(4)
    record ChangeMembers(List<MemberAddress> additions, List<String> removedNames) implements Change {}

    @Tag(5)
    @Since(2)
    record CommitVersion(int version, String operator) implements Change {}

    /** The leader's HTTP response, which is the same in every version. */
    record Reply(int statusCode, byte[] json) {
        static final Codec<Reply> CODEC = Codecs.derive(Reply.class, 1);
    }
}
