package io.epochstore.ledger.raft.ratis;

import io.epochstore.core.message.HighWaterMark;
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
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.SizeInBytes;

/** The Raft storage of a stopped member, for recovery. Its voting gate stays closed, so it talks to no other member. */
public final class OfflineLog implements Closeable {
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
     * Returns the first entry of a recovered log. Its term and index rise with {@code epoch}, so members and nodes prefer it
     * to the lost ledger just as they prefer the epoch. A random part of the term tells concurrent recoveries apart.
     *
     * @param mark the highest mark on the storage nodes
     */
    public static EntryId createFirstEntry(long epoch, HighWaterMark mark) {
        long term = Math.max(epoch, mark.term() + TERM_MARGIN)
                + ThreadLocalRandom.current().nextLong(TERM_MARGIN);
        return new EntryId(term, epoch * HighWaterMark.INDEXES_PER_EPOCH);
    }

    /** Whether {@code applied} is the snapshot that a recovery wrote. */
    static boolean isFirstState(AppliedState applied) {
        return applied.entry().index() == applied.state().getEpoch() * HighWaterMark.INDEXES_PER_EPOCH;
    }

    /** Creates the Raft storage of a ledger that starts with {@code state} at {@code entry}. */
    public static void createLog(MemberDirectory directory, LedgerState state, EntryId entry) throws IOException {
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
    }

    public LogTail getTail() throws IOException {
        return replica.getTail();
    }

    public void copyHistoryTo(MemberDirectory target) throws IOException {
        archive.copyChunks(target.getHistoryDirectory());
    }

    @Override
    public void close() throws IOException {
        replica.close();
    }
}
