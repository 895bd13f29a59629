package io.epochstore.ledger.raft.ratis;

import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.StateChecksum;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import io.epochstore.ledger.raft.storage.RecordFile;
import io.epochstore.ledger.raft.storage.StateFile;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.StateMachine;
import io.epochstore.ledger.state.Transition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Applies committed entries to the ledger's pure state machine on Ratis's updater thread, and keeps its snapshots. */
public final class RatisStateMachine extends BaseStateMachine {
    /** Told of every entry and snapshot, in log order. */
    public interface Observer {
        /** The {@code transition} is null if the state came from a snapshot, or the entry is not a command. */
        void acceptApplied(AppliedState applied, @Nullable Transition transition);
    }

    /** Compares this member's state with the leader's. */
    public interface ChecksumVerifier {
        /** Called before {@code entry} is applied, and may block. An exception stops the member. */
        void verifyChecksum(EntryId entry, StateChecksum leaderChecksum) throws IOException;
    }

    interface EntryProcessor<T> {
        T processEntry(CommandEntry content) throws IOException;
    }

    /** The state after {@code entry}. */
    public record AppliedState(EntryId entry, LedgerState state) {}

    /** The result of a proposal. It stays in this process, so it needs no encoding. */
    public record CommandResult(EntryId entry, Outcome outcome) implements Message {
        @Override
        public ByteString getContent() {
            return ByteString.EMPTY;
        }
    }

    /** A command on its way into the log. Ratis reports "not leader" alike before and after it appends an entry. */
    static final class Proposal implements Message {
        private final ByteString content;
        private volatile boolean isAppended;

        Proposal(ByteString content) {
            this.content = content;
        }

        boolean isAppended() {
            return isAppended;
        }

        @Override
        public ByteString getContent() {
            return content;
        }
    }

    private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    private final HistoryArchive archive;
    private final Observer observer;
    private final ChecksumVerifier verifier;
    private final Consumer<String> failureHandler;
    private volatile AppliedState applied = new AppliedState(EntryId.NONE, LedgerState.EMPTY);
    private volatile @Nullable Path downloadDirectory;

    public RatisStateMachine(
            HistoryArchive archive, Observer observer, ChecksumVerifier verifier, Consumer<String> failureHandler) {
        this.failureHandler = failureHandler;
        this.archive = archive;
        this.observer = observer;
        this.verifier = verifier;
    }

    /** Stops the member if {@code entry} cannot be decoded or processed, since skipping it would change the state. */
    <T> T processEntry(LogEntryProto entry, EntryProcessor<T> processor) {
        try {
            return processor.processEntry(CommandEntry.decodeEntry(entry));
        } catch (IOException | RuntimeException e) {
            String cause = "%s cannot apply log index=%d: %s".formatted(ProcessVersion.CURRENT, entry.getIndex(), e);
            failureHandler.accept(cause);
            throw new IllegalStateException(cause, e);
        }
    }

    /** Writes a snapshot in the form that Ratis finds and sends to followers. */
    static SingleFileSnapshotInfo writeSnapshot(Path directory, AppliedState snapshot) throws IOException {
        EntryId entry = snapshot.entry();
        Path file = directory.resolve(SimpleStateMachineStorage.getSnapshotFileName(entry.term(), entry.index()));
        StateFile.writeState(file, snapshot.state());
        FileInfo fileInfo = new FileInfo(file, MD5FileUtil.computeMd5ForFile(file.toFile()));
        // On a full disk Ratis would leave an empty digest file, and then ignore every snapshot.
        String digestLine = fileInfo.getFileDigest() + " *" + file.getFileName() + "\n";
        RecordFile.replaceFile(
                MD5FileUtil.getDigestFileForFile(file.toFile()).toPath(), digestLine.getBytes(StandardCharsets.UTF_8));
        return new SingleFileSnapshotInfo(fileInfo, entry.term(), entry.index());
    }

    AppliedState getApplied() {
        return applied;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        downloadDirectory = storage.getStorageDir().getTmpDir().toPath();
        SnapshotFiles.restoreDirectory(storage);
        SnapshotFiles.deleteDownloads(storage);
        snapshots.init(storage);
        reinitialize();
        SnapshotFiles.deleteSupersededLog(storage, applied.entry().index());
    }

    /** Called when a leader's snapshot is downloaded. Ratis then purges the log, but does not sync the snapshot. */
    @Override
    public void pause() {
        try {
            Path directory = Objects.requireNonNull(downloadDirectory);
            SnapshotFiles.verifyDownload(directory);
            RecordFile.syncTree(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) {
        if (transaction.getClientRequest().getMessage() instanceof Proposal proposal) {
            proposal.isAppended = true;
        }
        return transaction;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto logEntry = transaction.getLogEntry();
        EntryId entry = new EntryId(logEntry.getTerm(), logEntry.getIndex());
        Transition transition = processEntry(logEntry, content -> {
            if (content.checksum() != null) {
                verifier.verifyChecksum(entry, content.checksum());
            }
            Transition result = StateMachine.applyCommand(applied.state(), content.command());
            archive.archiveState(result.state());
            return result;
        });
        publishState(new AppliedState(entry, transition.state()), transition);
        return CompletableFuture.completedFuture(new CommandResult(entry, transition.outcome()));
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        publishState(new AppliedState(new EntryId(term, index), applied.state()), null);
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        failureHandler.accept("cannot write the Raft log: " + cause);
    }

    @Override
    public long takeSnapshot() throws IOException {
        AppliedState snapshot = applied;
        Path directory = snapshots.getSnapshotFile(0, 0).getParentFile().toPath();
        snapshots.updateLatestSnapshot(writeSnapshot(directory, snapshot));
        return snapshot.entry().index();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
        if (snapshot != null) {
            LedgerState state = StateFile.readState(snapshot.getFile().getPath());
            archive.archiveState(state);
            publishState(new AppliedState(RatisTypes.toEntryId(snapshot.getTermIndex()), state), null);
        }
    }

    private void publishState(AppliedState next, @Nullable Transition transition) {
        applied = next;
        updateLastAppliedTermIndex(next.entry().term(), next.entry().index());
        observer.acceptApplied(next, transition);
    }
}
