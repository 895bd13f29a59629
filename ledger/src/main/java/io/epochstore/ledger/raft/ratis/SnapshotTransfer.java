package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.storage.StateFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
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

    /** On the follower. Calls must not overlap. */
    static InstallSnapshotReplyProto installChunk(RaftServer server, InstallSnapshotRequestProto request)
            throws IOException {
        RaftServer.Division division = RatisTypes.getDivision(server, request.getServerRequest());
        if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
            // Ratis refuses the snapshot of a former leader, but would adopt its configuration.
            return server.installSnapshot(request.toBuilder()
                    .clearLastRaftConfigurationLogEntryProto()
                    .build());
        }
        if (isReloading(division)) {
            throw new IOException("the previous snapshot is still being loaded");
        }
        if (request.getSnapshotChunk().getRequestIndex() == 0) {
            SnapshotFiles.deleteDownloads(division.getRaftStorage());
        }
        if (request.hasLastRaftConfigurationLogEntryProto()) {
            // Ratis stores it after the snapshot, so a crash could leave a newer state with the former voters.
            ((RaftStorageImpl) division.getRaftStorage())
                    .writeRaftConfiguration(request.getLastRaftConfigurationLogEntryProto());
        }
        return server.installSnapshot(request);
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
