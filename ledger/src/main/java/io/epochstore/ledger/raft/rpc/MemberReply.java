package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.NestedCodec;
import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import java.util.List;
import java.util.UUID;

/** The payload of a {@link Response.MemberResult}. */
public sealed interface MemberReply
        permits MemberStatus,
                HistoryChunk,
                MemberReply.ChunkNumbers,
                MemberReply.MapChecksum,
                LogSummary,
                StateChecksum,
                MemberReply.RatisResult,
                MemberReply.Failure,
                MemberReply.Payload,
                MemberReply.Barrier {
    NestedCodec<MemberReply> CODEC = new NestedCodec<>(MemberReply.class);

    @Tag(1)
    record Failure(String message) implements MemberReply {}

    @Tag(2)
    record Payload(byte[] bytes) implements MemberReply {}

    /** An empty entry that was appended after the request arrived, and is committed. */
    @Tag(3)
    record Barrier(EntryId entry) implements MemberReply {}

    /** A Ratis protocol buffer from the process with {@code startId}. */
    @Tag(8)
    record RatisResult(UUID startId, byte[] message) implements MemberReply {}

    @Tag(6)
    record ChunkNumbers(List<Long> numbers) implements MemberReply {}

    /** The checksum of one epoch's map, and whether this member has found it on a majority. */
    @Tag(10)
    @Since(3)
    record MapChecksum(long value, boolean isConfirmed) implements MemberReply {}
}
