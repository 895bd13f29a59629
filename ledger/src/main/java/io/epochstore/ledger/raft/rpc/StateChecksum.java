package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.Tag;

/** A member's checksum of its state after the log entry at {@code index}. */
@Tag(9)
public record StateChecksum(long index, long value) implements MemberReply {}
