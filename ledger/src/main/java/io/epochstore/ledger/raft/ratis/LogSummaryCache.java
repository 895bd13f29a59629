package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The summary of a member's latest {@link LogTail}. After a restart, its replay may outlast a caller's timeout, and the
 * retries of all members would each start another. Thread-safe.
 */
final class LogSummaryCache {
    /** Identifies a tail, since two logs that share an entry share all earlier ones. */
    record Key(EntryId appliedEntry, EntryId lastEntry, VoterSet voterSet) {}

    private @Nullable Key cachedKey;
    private @Nullable LogSummary summary;

    /** Concurrent callers wait for one call of {@code replay}. */
    synchronized LogSummary computeIfAbsent(Key key, Supplier<LogSummary> replay) {
        if (summary == null || !key.equals(cachedKey)) {
            summary = replay.get();
            cachedKey = key;
        }
        return summary;
    }
}
