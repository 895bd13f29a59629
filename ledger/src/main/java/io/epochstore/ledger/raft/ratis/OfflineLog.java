package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.quorum.VotingGate;
import io.epochstore.ledger.raft.ratis.RatisStateMachine.AppliedState;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import io.epochstore.ledger.raft.storage.MemberDirectory;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.ledger.raft.storage.RecordFile;
import io.epochstore.ledger.state.LedgerState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.SizeInBytes;

/** The Raft storage of a stopped member, for recovery. Its voting gate stays closed, so it talks to no other member. */
public final class OfflineLog implements Closeable {
    /** A recovered log starts at its epoch times this, far beyond the index of any log that it replaces. */
    private static final long INDEXES_PER_EPOCH = 1 << 16;

    /** Skips the terms that the lost ledger may have used without a mark. */
    private static final long TERM_MARGIN = 100_000;

    private final HistoryArchive archive;
    private final RatisReplica replica;

    public OfflineLog(MemberDirectory directory, MemberIdentity identity, MemberClient client) throws IOException {
        archive = new HistoryArchive(directory.getHistoryDirectory());
        RatisRpc rpc = new RatisRpc(identity.voter(), client, new VotingGate(), _ -> {
            throw new IOException("an offline log decides nothing");
        });
        RatisStateMachine stateMachine = new RatisStateMachine(archive, (_, _) -> {}, (_, _) -> {}, _ -> {});
        replica = new RatisReplica(identity, directory.getRaftDirectory(), rpc, stateMachine);
        try {
            replica.start();
        } catch (IOException e) {
            replica.close();
            throw e;
        }
    }

    /**
     * Creates the Raft storage of a ledger that starts with {@code state}. Its term and index rise with the epoch, so
     * members and nodes prefer it to the lost ledger just as they prefer the epoch.
     *
     * @param markedTerm the highest term in the marks of the storage nodes
     * @return the last entry of the new log
     */
    public static EntryId createLog(MemberDirectory directory, LedgerState state, long markedTerm) throws IOException {
        EntryId entry =
                new EntryId(Math.max(state.getEpoch(), markedTerm + TERM_MARGIN), state.getEpoch() * INDEXES_PER_EPOCH);
        Path groupDirectory =
                directory.getRaftDirectory().resolve(state.map().clusterId().toString());
        try (RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(groupDirectory.toFile())
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build()) {
            storage.initialize();
            storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(entry.term(), null));
            Path snapshotDirectory = Files.createDirectories(
                    storage.getStorageDir().getStateMachineDir().toPath());
            RatisStateMachine.writeSnapshot(snapshotDirectory, new AppliedState(entry, state));
        }
        RecordFile.syncTree(directory.getRaftDirectory());
        return entry;
    }

    /** Returns the last state of the log, committed or not, up to {@code maxEpoch}; or the snapshot's if that is later. */
    public LedgerState replayLog(long maxEpoch) throws IOException {
        return replica.getTail().replayLog(maxEpoch);
    }

    public void copyHistoryTo(MemberDirectory target) throws IOException {
        archive.copyChunks(target.getHistoryDirectory());
    }

    @Override
    public void close() throws IOException {
        replica.close();
    }
}
