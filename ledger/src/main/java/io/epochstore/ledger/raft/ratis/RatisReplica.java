package io.epochstore.ledger.raft.ratis;

import io.epochstore.core.message.LedgerMembership;
import io.epochstore.ledger.raft.ratis.RatisStateMachine.AppliedState;
import io.epochstore.ledger.raft.ratis.RatisStateMachine.CommandResult;
import io.epochstore.ledger.raft.ratis.RatisStateMachine.Proposal;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MembershipException;
import io.epochstore.ledger.raft.rpc.StateChecksum;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.ledger.state.Command;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.protocol.exceptions.ReconfigurationInProgressException;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.protocol.exceptions.SetConfigurationException;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ConfigurationTracker;
import org.apache.ratis.server.impl.ElectionAdapter;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.AtomicRaftStorage;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** One Ratis server with one group, in the ledger's own types. Thread-safe. */
public final class RatisReplica implements Closeable {
    /** The command is not in the log, and never will be. */
    public static final class NotAppendedException extends IOException {
        public NotAppendedException(String message) {
            super(message);
        }
    }

    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(15);

    private final Voter self;
    private final boolean isFounder;
    private final RaftGroupId groupId;
    private final Path storageDirectory;
    private final RatisRpc rpc;
    private final RatisStateMachine stateMachine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ClientId clientId = ClientId.randomId();
    private final LogSummaryCache summaryCache = new LogSummaryCache();

    /** Ratis blocks the proposer while it appends. One thread also keeps the proposals in order. */
    private final ExecutorService proposer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("raft-proposer").daemon().factory());

    private volatile boolean isLogOpen;
    private volatile @Nullable CachedVoterSet cachedVoterSet;

    private record CachedVoterSet(
            RaftConfiguration configuration, long appliedTerm, VoterSet voterSet, LedgerMembership membership) {}

    public RatisReplica(MemberIdentity identity, Path storageDirectory, RatisRpc rpc, RatisStateMachine stateMachine)
            throws IOException {
        this.self = identity.voter();
        this.isFounder = identity.founders().contains(self);
        this.groupId = RaftGroupId.valueOf(identity.clusterId());
        this.storageDirectory = storageDirectory;
        this.rpc = rpc;
        this.stateMachine = stateMachine;
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(self.raftId()))
                .setGroup(RaftGroup.valueOf(groupId, RatisTypes.toPeers(identity.founders())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.createProperties(storageDirectory))
                .setParameters(RatisRpcType.createParameters(rpc))
                .setStateMachine(stateMachine)
                .build();
        division = server.getDivision(groupId);
        ElectionTimeouts.installInto(division, rpc::getRoundTrip);
        ElectionAdapter.installInto(division);
        ConfigurationTracker.installInto(division);
        AtomicRaftStorage.installInto(
                division,
                storageDirectory.resolve(identity.clusterId().toString()),
                failure -> stateMachine.notifyLogFailed(failure, null));
    }

    /** Loads the snapshot and the log. */
    public void start() throws IOException {
        try {
            TornLogTail.truncateOpenSegments(storageDirectory);
            server.start();
            ConfigurationTracker.reloadConfigurations(division);
        } catch (IOException | RuntimeException e) {
            Throwable cause = e;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            throw new IOException(describeDamage(cause.getMessage()), e);
        }
        isLogOpen = true;
        long firstIndex = division.getRaftLog().getStartIndex();
        if (firstIndex > getApplied().entry().index() + 1) {
            throw new IOException(describeDamage("no snapshot precedes the log's first index=" + firstIndex));
        }
        // Ratis would fall back to the founders, who are the voters only until the first entry.
        AppliedState applied = getApplied();
        if (division.getRaftConf().getLogEntryIndex() < 0
                && applied.entry().index() >= 0
                && !OfflineLog.isFirstState(applied)) {
            throw new IOException(describeDamage("raft-meta.conf, which names the voters, is missing"));
        }
    }

    public Voter getSelf() {
        return self;
    }

    /** False once Ratis has closed itself, as it does after a removal or an internal error. */
    boolean isAlive() {
        return division.getInfo().isAlive();
    }

    public long getTerm() {
        return division.getInfo().getCurrentTerm();
    }

    /** Whether this member leads and has committed an entry of its term. */
    public boolean isLeader() {
        return division.getInfo().isLeaderReady();
    }

    /**
     * A leader in this state must send Ratis no request. Once its removal commits, Ratis closes under the server's lock, and waits
     * there for every request that needs that lock.
     */
    public boolean isAbsentFromVoters() {
        return getVoterSet().findVoter(self.raftId()) == null;
    }

    /** Whether this member has won its term, and so keeps the others from starting an election. */
    boolean isElected() {
        return division.getInfo().isLeader();
    }

    /** False for a member that has started outside its configuration, until its election timer starts. */
    boolean isRunning() {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING;
    }

    /** See {@link ElectionAdapter#startElectionTimer}. */
    void startElectionTimer() {
        ElectionAdapter.startElectionTimer(division);
    }

    /** Whether the last applied configuration names this member, or it is a founder that has applied none. */
    boolean isCommittedVoter() throws IOException {
        RaftConfiguration configuration = ((RaftStorageImpl) division.getRaftStorage()).readRaftConfiguration();
        return configuration == null ? isFounder : configuration.getPeer(server.getId()) != null;
    }

    @Nullable
    public Voter findLeader() {
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        String raftId = leaderId == null ? "" : leaderId.toString();
        return getVoterSet().findVoter(raftId);
    }

    /** The newest configuration in the log, which Raft uses whether or not it is committed. */
    public VoterSet getVoterSet() {
        return refreshVoterSet().voterSet();
    }

    public LedgerMembership getMembership() {
        return refreshVoterSet().membership();
    }

    public AppliedState getApplied() {
        return stateMachine.getApplied();
    }

    /** Takes no lock. Ratis raises it before it acknowledges an entry, and before a leader counts its own copy. */
    public long getDurableIndex() {
        // The snapshot's state reaches the coordinator, which asks for this, while the log is still loading.
        long flushIndex = isLogOpen ? division.getRaftLog().getFlushIndex() : 0;
        return Math.max(flushIndex, getApplied().entry().index());
    }

    /** On the leader, whether a majority has stored the entry at {@code index}. Ratis also awaits the leader's own copy. */
    boolean isStoredByMajority(long index) {
        return rpc.isStoredByMajority(getTerm(), index);
    }

    public EntryId getLastEntry() {
        EntryId appliedEntry = getApplied().entry();
        TermIndex last;
        try {
            last = division.getRaftLog().getLastEntryTermIndex();
        } catch (IllegalStateException e) {
            if (isAlive()) {
                throw e;
            }
            // A removed member still answers for a moment after Ratis has closed its log.
            return appliedEntry;
        }
        return last == null || last.getIndex() < appliedEntry.index() ? appliedEntry : RatisTypes.toEntryId(last);
    }

    public long getCommitIndex() {
        return division.getRaftLog().getLastCommittedIndex();
    }

    /** Throws {@link IOException} if a snapshot or another leader removes entries while they are read. */
    public LogTail getTail() throws IOException {
        EntryId lastEntry = getLastEntry();
        AppliedState applied = getApplied();
        List<LogEntryProto> entries = new ArrayList<>();
        try {
            for (LogEntryProto entry;
                    (entry = division.getRaftLog().get(applied.entry().index() + 1 + entries.size())) != null; ) {
                entries.add(entry);
            }
        } catch (IllegalStateException e) {
            throw new IOException("cannot read the log: " + e.getMessage(), e);
        }
        LogTail tail = new LogTail(applied, entries, getVoterSet(), stateMachine, summaryCache);
        if (tail.getLastEntry().compareTo(lastEntry) < 0) {
            throw new IOException("the log was truncated or purged while it was read");
        }
        return tail;
    }

    /**
     * Fails with {@link NotAppendedException} if the command has no effect. After any other failure it may commit.
     *
     * @param obstacleFinder called on the appending thread; returns null, or why the command must not be appended
     */
    public CompletableFuture<CommandResult> proposeCommand(
            Command command, @Nullable StateChecksum checksum, Supplier<@Nullable String> obstacleFinder) {
        if (!isLeader()) {
            return CompletableFuture.failedFuture(new NotAppendedException(self.name() + " is not the leader"));
        }
        return CompletableFuture.completedFuture(
                        new CommandEntry(command, getApplied().entry().index(), checksum))
                .thenComposeAsync(entry -> appendCommand(entry, obstacleFinder.get()), proposer)
                .orTimeout(COMMIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    /**
     * Lets the new voters catch up without a vote, and then commits the joint and the new configuration.
     *
     * @throws RaftException if Ratis refuses or abandons the change
     */
    public void changeVoters(List<Voter> expectedVoters, List<Voter> newVoters) throws IOException {
        SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(RatisTypes.toPeers(expectedVoters))
                .setServersInNewConf(RatisTypes.toPeers(newVoters))
                .build();
        RaftClientReply reply = server.setConfiguration(
                new SetConfigurationRequest(clientId, server.getId(), groupId, CallId.getAndIncrement(), arguments));
        if (!reply.isSuccess()) {
            throw reply.getException();
        }
    }

    /** As {@link #changeVoters}, but returns false, with the voters unchanged, if a new one has stopped accepting entries. */
    public boolean tryChangeVoters(List<Voter> expectedVoters, List<Voter> newVoters) throws IOException {
        try {
            changeVoters(expectedVoters, newVoters);
            return true;
        } catch (ReconfigurationTimeoutException _) {
            return false;
        }
    }

    /** Returns the meaning of an exception of {@link #changeVoters}. */
    public static MembershipException.Kind classifyChangeFailure(IOException failure) {
        return switch (failure) {
            case ReconfigurationInProgressException _, SetConfigurationException _ ->
                MembershipException.Kind.CHANGE_IN_PROGRESS;
            default -> MembershipException.Kind.OUTCOME_UNKNOWN;
        };
    }

    void stepDown() throws IOException {
        server.transferLeadership(createStepDownRequest());
    }

    /** Starts to step down without blocking, and stays out of the next election for a few seconds. */
    @SuppressWarnings("FutureReturnValueIgnored") // The caller repeats the call if this member still leads.
    public void yieldLeadership() throws IOException {
        rpc.delayCandidacy(getTerm());
        server.transferLeadershipAsync(createStepDownRequest());
    }

    private TransferLeadershipRequest createStepDownRequest() {
        return new TransferLeadershipRequest(
                clientId, server.getId(), groupId, CallId.getAndIncrement(), null, COMMIT_TIMEOUT.toMillis());
    }

    public MemberReply.RatisResult handleCall(MemberRequest.CallRatis call) throws IOException {
        return rpc.handleCall(server, call);
    }

    @Override
    public void close() throws IOException {
        // Ratis waits until it has applied every committed entry, even if it has failed to write one.
        FutureTask<Boolean> closing = new FutureTask<>(() -> {
            if (isLogOpen) {
                // Ratis joins this thread under the log's write lock, for which the thread may be waiting.
                ((AwaitToRun) RatisTypes.readField(division.getRaftLog(), "cacheEviction")).close();
            }
            server.close();
            return true;
        });
        Thread.ofPlatform().name("raft-closer").daemon().start(closing);
        try {
            closing.get(CLOSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the Raft server has not closed: " + e, e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            proposer.shutdown();
        }
    }

    private CompletableFuture<CommandResult> appendCommand(CommandEntry entry, @Nullable String obstacle) {
        if (obstacle != null) {
            return CompletableFuture.failedFuture(new NotAppendedException(obstacle));
        } else if (isAbsentFromVoters()) {
            return CompletableFuture.failedFuture(new NotAppendedException(self.name() + " is leaving the ledger"));
        }
        Proposal proposal =
                new Proposal(entry.encodeEntry(getApplied().state().map().clusterVersion()));
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(groupId)
                .setCallId(CallId.getAndIncrement())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(proposal)
                .build();
        CompletableFuture<RaftClientReply> pendingReply;
        try {
            pendingReply = server.submitClientRequestAsync(request);
        } catch (IOException e) {
            pendingReply = CompletableFuture.failedFuture(e);
        }
        return pendingReply.handle((reply, failure) -> {
            if (failure == null && reply.getMessage() instanceof CommandResult result) {
                return result;
            }
            String cause = String.valueOf(failure != null ? failure : reply.getException());
            throw new CompletionException(
                    proposal.isAppended() ? new IOException(cause) : new NotAppendedException(cause));
        });
    }

    @SuppressWarnings("ReferenceEquality") // Ratis replaces the immutable configuration when it changes.
    private CachedVoterSet refreshVoterSet() {
        long appliedTerm = getApplied().entry().term();
        RaftConfiguration configuration = division.getRaftConf();
        CachedVoterSet cached = cachedVoterSet;
        if (cached == null || cached.configuration() != configuration || cached.appliedTerm() != appliedTerm) {
            VoterSet voterSet = RatisTypes.toVoterSet(configuration, appliedTerm);
            cached = new CachedVoterSet(configuration, appliedTerm, voterSet, voterSet.toMembership());
            cachedVoterSet = cached;
        }
        return cached;
    }

    private static String describeDamage(@Nullable String cause) {
        return "cannot load the Raft log (%s); free space if the disk is full, or else, if the other members have a majority, empty the data directory and start again"
                .formatted(cause);
    }
}
