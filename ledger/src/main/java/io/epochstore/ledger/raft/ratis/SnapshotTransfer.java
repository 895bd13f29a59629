package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.storage.StateFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ConfigurationTracker;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The checks that Ratis lacks when a leader sends a snapshot to a follower. */
final class SnapshotTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotTransfer.class);
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(10);

    private SnapshotTransfer() {}

    /**
     * On the leader: returns {@code snapshot} without its stored MD5, which may be damaged too, and which Ratis then computes.
     * If the file is damaged, requests a new snapshot of the state in memory, and throws {@link IOException}.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The caller retries until there is an intact snapshot.
    static SnapshotInfo verifySnapshot(RaftServer.Division division, SnapshotInfo snapshot) throws IOException {
        Path file = snapshot.getFiles().getFirst().getPath();
        try {
            StateFile.verifyChecksum(file);
        } catch (IOException e) {
            if (division.getInfo().getLastAppliedIndex() > snapshot.getIndex()) {
                LOG.warn("taking a new snapshot: {}", e.getMessage());
                division.getRaftServer()
                        .snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                                ClientId.randomId(),
                                division.getId(),
                                division.getMemberId().getGroupId(),
                                CallId.getAndIncrement(),
                                SNAPSHOT_TIMEOUT.toMillis(),
                                1));
            }
            throw e;
        }
        return new SingleFileSnapshotInfo(new FileInfo(file, null), snapshot.getTerm(), snapshot.getIndex());
    }

    /** On the leader: replaces the request's configuration, the newest, by the last applied one, which is committed. */
    static InstallSnapshotRequestProto attachAppliedConfiguration(
            RaftServer.Division division, InstallSnapshotRequestProto request) throws IOException {
        RaftConfiguration configuration = ((RaftStorageImpl) division.getRaftStorage()).readRaftConfiguration();
        InstallSnapshotRequestProto.Builder builder = request.toBuilder().clearLastRaftConfigurationLogEntryProto();
        if (configuration != null) {
            builder.setLastRaftConfigurationLogEntryProto(
                    LogProtoUtils.toLogEntryProto(configuration, null, configuration.getLogEntryIndex()));
        }
        return builder.build();
    }

    /** On the follower. Calls must not overlap each other, an append or a change of the term. */
    static InstallSnapshotReplyProto installChunk(RaftServer server, InstallSnapshotRequestProto request)
            throws IOException {
        RaftServer.Division division = RatisTypes.getDivision(server, request.getServerRequest());
        // Ratis would adopt the configuration even if it refuses the snapshot, and drop the later ones of the log.
        InstallSnapshotRequestProto chunk =
                request.toBuilder().clearLastRaftConfigurationLogEntryProto().build();
        if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
            return server.installSnapshot(chunk);
        }
        if (isReloading(division)) {
            throw new IOException("the previous snapshot is still being loaded");
        }
        if (request.getSnapshotChunk().getRequestIndex() == 0) {
            SnapshotFiles.deleteDownloads(division.getRaftStorage());
        }
        TermIndex lastIncluded = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
        if (!request.getSnapshotChunk().getDone()
                || lastIncluded.getIndex() <= division.getRaftLog().getLastCommittedIndex()) {
            return server.installSnapshot(chunk);
        }
        try {
            truncateConflict(division, request, lastIncluded);
            // Precedes the snapshot, so that a crash cannot leave a newer state with the former voters.
            storeConfiguration(division, request);
            InstallSnapshotReplyProto reply = server.installSnapshot(chunk);
            // The application of an older entry may have replaced the file meanwhile.
            storeConfiguration(division, request);
            return reply;
        } finally {
            ConfigurationTracker.reloadConfigurations(division);
        }
    }

    /**
     * Ratis keeps a log that extends beyond the snapshot, even if it conflicts with it. As a leader, the member would then
     * replicate overwritten entries as committed. A log that ends before the snapshot is purged.
     */
    private static void truncateConflict(
            RaftServer.Division division, InstallSnapshotRequestProto request, TermIndex lastIncluded)
            throws IOException {
        RaftLog log = division.getRaftLog();
        Future<Long> truncation;
        synchronized (division) {
            TermIndex entry = log.getTermIndex(lastIncluded.getIndex());
            if (entry == null || entry.equals(lastIncluded)) {
                return;
            } else if (!division.getInfo().isFollower()) {
                // The leader's next heartbeat changes the role.
                throw new IOException("the member does not yet follow leaderTerm=" + request.getLeaderTerm());
            }
            truncation = log.truncate(lastIncluded.getIndex());
        }
        MemberClient.awaitResult(truncation);
    }

    private static void storeConfiguration(RaftServer.Division division, InstallSnapshotRequestProto request)
            throws IOException {
        if (request.hasLastRaftConfigurationLogEntryProto()) {
            ((RaftStorageImpl) division.getRaftStorage())
                    .writeRaftConfiguration(request.getLastRaftConfigurationLogEntryProto());
        }
    }

    /** The end of a reload overwrites the request for another one, after which no entry is ever applied. */
    private static boolean isReloading(RaftServer.Division division) {
        Supplier<?> updater =
                (Supplier<?>) RatisTypes.readField(RatisTypes.readField(division, "state"), "stateMachineUpdater");
        return RatisTypes.readField(Objects.requireNonNull(updater.get()), "state")
                .toString()
                .equals("RELOAD");
    }
}
