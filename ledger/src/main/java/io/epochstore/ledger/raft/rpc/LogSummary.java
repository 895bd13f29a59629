package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.Tag;
import io.epochstore.core.runtime.Endpoint;
import java.util.List;

/**
 * The state that a member would reach by applying its log up to {@code lastEntry}, committed or not.
 *
 * @param storageNodes the nodes that this state expects to be running
 */
@Tag(5)
public record LogSummary(EntryId lastEntry, long epoch, List<Endpoint> storageNodes) implements MemberReply {}
