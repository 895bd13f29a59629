package org.apache.ratis.server.impl;

import io.epochstore.ledger.raft.ratis.RatisTypes;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a follower's configurations equal to those of its log. Ratis 3.3.1 removes them from an append's first index, also if the log
 * has those entries and later ones. After it has added the append's own, it removes them again from each entry that the append truncates.
 * See {@code journal/bugs/former-leader-reverts-member-change.md}.
 */
public final class ConfigurationTracker extends ConfigurationManager {
    private static final String FIELD_NAME = "configurationManager";

    private final ServerState state;

    /** Null outside an append, and empty once that has removed the configurations that it replaces. */
    private volatile @Nullable List<LogEntryProto> pendingEntries;

    private ConfigurationTracker(RaftServerImpl server) {
        super(server.getId(), server.getState().getRaftConf());
        state = server.getState();
    }

    /** Called before {@code division} starts. */
    public static void installInto(RaftServer.Division division) {
        RaftServerImpl server = (RaftServerImpl) division;
        RatisTypes.replaceField(server.getState(), FIELD_NAME, new ConfigurationTracker(server));
    }

    /** Serves {@code request}, which has entries. No other such request or snapshot may be in progress. */
    public static AppendEntriesReplyProto appendEntries(RaftServer.Division division, AppendEntriesRequestProto request)
            throws IOException {
        var tracker = (ConfigurationTracker) RatisTypes.readField(((RaftServerImpl) division).getState(), FIELD_NAME);
        tracker.pendingEntries = request.getEntriesList();
        try {
            return division.getRaftServer().appendEntries(request);
        } finally {
            tracker.pendingEntries = null;
        }
    }

    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The log's lock is taken before this object's.
    void removeConfigurations(long index) {
        List<LogEntryProto> entries = pendingEntries;
        if (entries == null) {
            super.removeConfigurations(index);
            return;
        }
        pendingEntries = List.of();
        entries.stream()
                .filter(entry -> !state.getLog().contains(TermIndex.valueOf(entry)))
                .findFirst()
                .ifPresent(entry -> super.removeConfigurations(entry.getIndex()));
    }
}
