package org.apache.ratis.server.impl;

import io.epochstore.ledger.raft.ratis.RatisTypes;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member's configuration equal to the last one that follows the snapshot in its log, or else to the one in raft-meta.conf.
 *
 * <p>Ratis 3.3.1 removes configurations from an append's first index, also if the log has those entries and later ones. After it has
 * added the append's own, it removes them again from each entry that the append truncates. It also treats raft-meta.conf as an entry of
 * the log, although a snapshot may have brought it. See {@code journal/bugs/former-leader-reverts-member-change.md} and
 * {@code journal/bugs/snapshot-stores-uncommitted-voters.md}.
 */
public final class ConfigurationTracker extends ConfigurationManager {
    private static final String FIELD_NAME = "configurationManager";

    private final ServerState state;
    private final NavigableMap<Long, RaftConfigurationImpl> logConfigurations = new TreeMap<>();

    /** Applies while {@link #logConfigurations} is empty. */
    private RaftConfigurationImpl baseConfiguration;

    /** Null outside an append, and empty once that has removed the configurations that it replaces. */
    private volatile @Nullable List<LogEntryProto> pendingEntries;

    private ConfigurationTracker(RaftServerImpl server) {
        super(server.getId(), server.getState().getRaftConf());
        state = server.getState();
        baseConfiguration = state.getRaftConf();
    }

    /** Called before {@code division} starts. */
    public static void installInto(RaftServer.Division division) {
        RaftServerImpl server = (RaftServerImpl) division;
        RatisTypes.replaceField(server.getState(), FIELD_NAME, new ConfigurationTracker(server));
    }

    static ConfigurationTracker getTracker(RaftServer.Division division) {
        return (ConfigurationTracker) RatisTypes.readField(((RaftServerImpl) division).getState(), FIELD_NAME);
    }

    /** Serves {@code request}, which has entries. No other such request or snapshot may be in progress. */
    public static AppendEntriesReplyProto appendEntries(RaftServer.Division division, AppendEntriesRequestProto request)
            throws IOException {
        ConfigurationTracker tracker = getTracker(division);
        tracker.pendingEntries = request.getEntriesList();
        try {
            return division.getRaftServer().appendEntries(request);
        } finally {
            tracker.pendingEntries = null;
        }
    }

    /** Called after the start, and after a snapshot has changed the log. No append may be in progress. */
    public static void reloadConfigurations(RaftServer.Division division) throws IOException {
        ConfigurationTracker tracker = getTracker(division);
        synchronized (division) {
            NavigableMap<Long, RaftConfigurationImpl> configurations = tracker.readLogConfigurations();
            RaftConfiguration stored = tracker.state.getStorage().readRaftConfiguration();
            if (stored != null) {
                division.getRaftServer().getServerRpc().addRaftPeers(stored.getAllPeers());
            }
            tracker.replaceConfigurations((RaftConfigurationImpl) stored, configurations);
        }
    }

    /** Whether the current configuration is that of the log, and no append is changing either. Needs the server's lock. */
    boolean isConsistentWithLog() throws IOException {
        if (pendingEntries != null) {
            return false;
        }
        NavigableMap<Long, RaftConfigurationImpl> configurations = readLogConfigurations();
        return configurations.isEmpty()
                ? getCurrent().getLogEntryIndex() <= state.getSnapshotIndex()
                : getCurrent().equals(configurations.lastEntry().getValue());
    }

    /** Whether the current configuration names this member, or an earlier one does and the current one may be uncommitted. */
    boolean isPossibleVoter() {
        boolean isCommitted = state.isConfCommitted();
        synchronized (this) {
            return (isCommitted
                            ? Stream.of(getCurrent())
                            : Stream.concat(Stream.of(baseConfiguration), logConfigurations.values().stream()))
                    .anyMatch(configuration ->
                            configuration.getPeer(state.getMemberId().getPeerId()) != null);
        }
    }

    /** While the log loads, an entry may replace the configuration of raft-meta.conf at its index. */
    @Override
    synchronized void addConfiguration(RaftConfiguration configuration) {
        logConfigurations.put(configuration.getLogEntryIndex(), (RaftConfigurationImpl) configuration);
    }

    @Override
    synchronized RaftConfigurationImpl getCurrent() {
        return logConfigurations.isEmpty()
                ? baseConfiguration
                : logConfigurations.lastEntry().getValue();
    }

    @Override
    synchronized RaftPeer getCurrentPeer() {
        RaftPeer peer = getCurrent().getPeer(state.getMemberId().getPeerId());
        return peer != null ? peer : super.getCurrentPeer();
    }

    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The log's lock is taken before this object's.
    void removeConfigurations(long index) {
        List<LogEntryProto> entries = pendingEntries;
        if (entries == null) {
            truncateConfigurations(index);
            return;
        }
        pendingEntries = List.of();
        entries.stream()
                .filter(entry -> !state.getLog().contains(TermIndex.valueOf(entry)))
                .findFirst()
                .ifPresent(entry -> truncateConfigurations(entry.getIndex()));
    }

    private synchronized void truncateConfigurations(long index) {
        logConfigurations.tailMap(index).clear();
    }

    private synchronized void replaceConfigurations(
            @Nullable RaftConfigurationImpl stored, NavigableMap<Long, RaftConfigurationImpl> configurations) {
        baseConfiguration = Objects.requireNonNullElse(stored, baseConfiguration);
        logConfigurations.clear();
        logConfigurations.putAll(configurations);
    }

    /** Returns the configurations that follow the snapshot, by their index. */
    private NavigableMap<Long, RaftConfigurationImpl> readLogConfigurations() throws IOException {
        NavigableMap<Long, RaftConfigurationImpl> configurations = new TreeMap<>();
        RaftLog log = state.getLog();
        LogEntryHeader[] headers;
        // Excludes a purge, which would make startIndex invalid.
        try (var _ = ((RaftLogBase) log).readLock()) {
            long startIndex = Math.max(state.getSnapshotIndex() + 1, log.getStartIndex());
            if (log.getTermIndex(startIndex) == null) {
                return configurations;
            }
            headers = log.getEntries(startIndex, log.getNextIndex());
        }
        for (LogEntryHeader header : headers) {
            LogEntryProto entry = header.getLogEntryBodyCase() == LogEntryProto.LogEntryBodyCase.CONFIGURATIONENTRY
                    ? log.get(header.getIndex())
                    : null;
            if (entry != null) {
                configurations.put(entry.getIndex(), (RaftConfigurationImpl) LogProtoUtils.toRaftConfiguration(entry));
            }
        }
        return configurations;
    }
}
