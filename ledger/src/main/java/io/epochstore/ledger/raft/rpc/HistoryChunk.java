package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.Tag;
import io.epochstore.ledger.state.HistoryEntry;
import java.util.List;

/** The history entries of one aligned range of {@code HistoryArchive.CHUNK_EPOCHS} epochs. */
@Tag(7)
public record HistoryChunk(List<HistoryEntry> entries) implements MemberReply {}
