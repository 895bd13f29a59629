package io.epochstore.ledger.raft;

import io.epochstore.core.message.CredentialStatus;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.log.LedgerLog;
import io.epochstore.ledger.log.LogListener;
import io.epochstore.ledger.raft.quorum.Decision;
import io.epochstore.ledger.raft.quorum.VotingGate;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.ratis.RatisRpc;
import io.epochstore.ledger.raft.ratis.RatisStateMachine;
import io.epochstore.ledger.raft.ratis.RatisStateMachine.AppliedState;
import io.epochstore.ledger.raft.ratis.RatisSupervisor;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberCallHandler;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.MembershipException;
import io.epochstore.ledger.raft.rpc.StateChecksum;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import io.epochstore.ledger.raft.storage.MemberDirectory;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Transition;
import io.epochstore.ledger.state.VersionGate;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the replicated ledger: its log, its admission, and its side of the calls between members. Thread-safe.
 * Methods that involve other members block, and must not be called on an event loop.
 */
public final class RaftMember implements Closeable {
    /** The process in which the member runs. */
    public interface Host {
        LogListener getLogListener();

        /** Serves a request that another member has passed to {@link #forwardRequest}. May block. */
        byte[] handleForwardedRequest(byte[] request);

        /** Serves another member's {@link MemberRequest.DescribeCluster}. May block. */
        byte[] describeCluster() throws IOException;

        /** Returns null without TLS. */
        @Nullable
        CredentialStatus findCredentialStatus();

        /** The member cannot continue. {@code cause} is null if it was removed from the ledger. */
        void terminate(@Nullable String cause);
    }

    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
    private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(12);

    /** Covers the way of a forwarded request's reply to a client of this member, including a wait of 1 s for fresh state. */
    private static final Duration REPLY_DELAY = Duration.ofSeconds(2);

    private static final Duration REQUEST_POLL_INTERVAL = Duration.ofMillis(50);

    private final Host host;
    private final MemberClient client;
    private final HistoryArchive archive;
    private final HistoryCopier historyCopier;
    private final RatisRpc rpc;
    private final RatisReplica replica;
    private final StateChecksums checksums = new StateChecksums();
    private final DivergenceMarker divergenceMarker;
    private final DivergenceDetector divergenceDetector;
    private final MarkConfirmer confirmer;
    private final SupersessionCheck supersession;
    private final EpochClaimCheck epochClaims;
    private final Proposer proposer;
    private final ReplicatedLog log;
    private final MapChecksums mapChecksums = new MapChecksums();
    private final PublicationGate publicationGate;
    private final Admission admission;
    private final FreshReads freshReads;
    private final MembershipChanger changer;
    private final MemberVersions versions;
    private final RatisSupervisor supervisor;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("raft-member-", 1).daemon().factory());
    private final AtomicInteger forwardedRequestCount = new AtomicInteger();
    private volatile @Nullable List<Endpoint> loggedStorageNodes;

    /**
     * Creates a member, which does nothing until {@link #start}.
     *
     * @param seeds members to ask for the leader, besides those that the log names
     * @param coordinatorLoop where the host's listener runs
     */
    public RaftMember(
            MemberDirectory directory,
            MemberIdentity identity,
            List<MemberAddress> seeds,
            EventLoop coordinatorLoop,
            MemberClient client,
            WitnessClient witnesses,
            Host host)
            throws IOException {
        this.host = host;
        this.client = client;
        divergenceMarker = new DivergenceMarker(directory);
        divergenceMarker.requireAbsent();
        VotingGate gate = new VotingGate();
        archive = new HistoryArchive(directory.getHistoryDirectory());
        rpc = new RatisRpc(identity.voter(), client, gate, this::confirmDecision);
        RatisStateMachine stateMachine =
                new RatisStateMachine(archive, this::acceptApplied, this::verifyChecksum, host::terminate);
        replica = new RatisReplica(identity, directory.getRaftDirectory(), rpc, stateMachine);
        historyCopier = new HistoryCopier(replica, client, archive);
        divergenceDetector = new DivergenceDetector(replica, client, checksums, divergenceMarker);
        confirmer = new MarkConfirmer(replica, client, witnesses);
        supersession = new SupersessionCheck(replica, witnesses, directory.readMarkedNodeCount());
        epochClaims = new EpochClaimCheck(replica, client, witnesses);
        proposer = new Proposer(replica, gate, checksums, epochClaims, supersession);
        log = new ReplicatedLog(coordinatorLoop, replica, proposer);
        publicationGate = new PublicationGate(
                replica,
                client,
                mapChecksums,
                (applied, transition) -> log.deliverEntry(host.getLogListener(), applied, transition));
        admission = new Admission(replica, log, gate, client, witnesses, seeds, supersession, epochClaims);
        freshReads = new FreshReads(replica, proposer, log, client, supersession);
        changer = new MembershipChanger(replica, client);
        versions = new MemberVersions(client);
        supervisor = new RatisSupervisor(replica, client, () -> confirmer.findObstacle() != null);
    }

    /** Loads the snapshot and the log. Called before the Raft port opens. */
    public void loadLog() throws IOException {
        replica.start();
        publicationGate.markLogLoaded();
    }

    /** Begins the admission. Called once the Raft port serves {@link #createCallHandler}. */
    public void start() {
        startTask(this::superviseRatis);
        startTask(supervisor::measureRoundTrips);
        startTask(publicationGate::deliverEntries);
        startTask(publicationGate::announceConfirmations);
        startTask(proposer::publishChecksums);
        startTask(epochClaims::verifyClaims);
        startTask(() -> {
            admission.admitMember();
            VersionGate.checkSupported(replica.getApplied().state().map().clusterVersion());
            versions.announceVersion(
                    replica.getSelf().address(), replica.getVoterSet().listAllVoters());
            startTask(supersession::pollMarks);
            startTask(new Migration(replica, proposer, client, host)::migrateState);
            historyCopier.maintainArchive();
        });
    }

    public LedgerLog getLog() {
        return log;
    }

    /** Returns the handler of the Raft port, whose server runs on {@code loop}. */
    public RequestHandler createCallHandler(EventLoop loop) {
        return new MemberCallHandler(loop, threads, this::handleCall);
    }

    public MemberStatus getStatus() {
        return createStatus(log.isCaughtUp());
    }

    /** The member's role derives from this. Until it has copied the history, no other member's disk may be replaced. */
    private MemberStatus getReportedStatus() {
        return createStatus(log.isCaughtUp() && !historyCopier.isCopyPending());
    }

    private MemberStatus createStatus(boolean isCaughtUp) {
        Voter leader = replica.findLeader();
        return new MemberStatus(
                replica.getSelf(),
                rpc.getStartId(),
                ProcessVersion.CURRENT,
                replica.getVoterSet(),
                replica.getTerm(),
                replica.getLastEntry(),
                replica.getApplied().entry().index(),
                supervisor.getEarlierAppliedIndex(),
                replica.isLeader(),
                leader == null ? null : leader.name(),
                isCaughtUp,
                host.findCredentialStatus());
    }

    /** Returns the status of this member, and of each other voter that answers. */
    public List<MemberStatus> collectStatuses() {
        MemberAddress ownAddress = replica.getSelf().address();
        List<MemberStatus> statuses =
                new ArrayList<>(client.collectStatuses(replica.getVoterSet().listAllVoters().stream()
                        .map(Voter::address)
                        .filter(address -> !address.equals(ownAddress))
                        .toList()));
        statuses.add(getReportedStatus());
        statuses.forEach(versions::recordStatus);
        return statuses;
    }

    /** Returns the version that each member last announced, or reported to {@link #collectStatuses}. */
    public Map<MemberAddress, ProcessVersion> getLastKnownVersions() {
        return versions.copyVersions();
    }

    /** Returns why the member cannot serve fresh state now, or null if it probably can. */
    public @Nullable String findObstacle() {
        String confirmationObstacle = confirmer.findObstacle();
        if (confirmationObstacle != null) {
            return confirmationObstacle;
        } else if (!log.isCaughtUp()) {
            return admission.getObstacle();
        } else if (replica.isLeader()) {
            return proposer.findObstacle();
        }
        return replica.findLeader() == null ? "the member knows no leader" : null;
    }

    /** After a read that was not fresh, returns the cause if it is known. On a follower, that is the leader's obstacle. */
    public @Nullable String findReadObstacle() {
        return freshReads.findLastRefusal();
    }

    /**
     * Returns the addresses of the storage nodes that are not retired. Until the member has caught up they come from its
     * own log, committed or not, and so are only hints.
     */
    public List<Endpoint> listStorageNodes() throws IOException {
        if (log.isCaughtUp()) {
            return replica.getApplied().state().map().listEndpoints();
        }
        List<Endpoint> endpoints = loggedStorageNodes;
        if (endpoints == null || endpoints.isEmpty()) {
            endpoints = replica.getTail().replayLog(Long.MAX_VALUE).map().listEndpoints();
            loggedStorageNodes = endpoints;
        }
        return endpoints;
    }

    /** Whether the member has caught up, and has known a leader within the last {@code interval}. */
    public boolean hasSeenLeaderWithin(Duration interval) {
        return log.isCaughtUp() && supervisor.hasSeenLeaderWithin(interval);
    }

    /** Waits until the listener has every command that was committed before this call. Returns false on timeout. */
    public boolean awaitFreshState(Duration timeout) throws InterruptedException {
        return freshReads.awaitFreshState(timeout);
    }

    /** As {@link #awaitFreshState}, but false unless the storage nodes also confirm that no recovery has replaced this ledger. */
    public boolean awaitConfirmedState(Duration timeout) throws InterruptedException {
        return freshReads.awaitConfirmedState(timeout);
    }

    /**
     * Has the leader's {@link Host} serve {@code request}, and returns the reply; null if no leader is known.
     *
     * @throws IOException if the leader may have received the request
     */
    public byte @Nullable [] forwardRequest(byte[] request) throws IOException {
        return forwardTo(replica.findLeader(), request);
    }

    /** As {@link #forwardRequest}, but asks the voters for the leader, since a removed member gets no heartbeats. */
    public byte @Nullable [] forwardToReportedLeader(byte[] request) throws IOException {
        Voter leader = collectStatuses().stream()
                .filter(MemberStatus::isLeader)
                .max(Comparator.comparingLong(MemberStatus::term))
                .map(MemberStatus::voter)
                .orElse(null);
        return forwardTo(leader, request);
    }

    private byte @Nullable [] forwardTo(@Nullable Voter leader, byte[] request) throws IOException {
        if (leader == null) {
            return null;
        }
        MemberRequest forward = new MemberRequest.Forward(request);
        return client.callMember(leader.address(), forward, MemberReply.Payload.class, FORWARD_TIMEOUT)
                .bytes();
    }

    /** On the leader, precedes an operator's change; see {@link SupersessionCheck#checkBeforeChange}. */
    public void checkNotSuperseded(List<String> lostNodeNames) throws IOException {
        supersession.checkBeforeChange(lostNodeNames);
    }

    /** On the leader, follows an operator's change; see {@link MarkConfirmer#markAppliedEntry}. */
    public void markAppliedEntry() {
        confirmer.markAppliedEntry();
    }

    /** On the leader, adds and removes members one at a time, if its term and voters are those of {@code expectedStatus}. */
    public void changeMembers(
            List<MemberAddress> additions,
            List<String> removedNames,
            MemberStatus expectedStatus,
            Consumer<String> progressListener)
            throws MembershipException {
        changer.changeMembers(additions, removedNames, expectedStatus, progressListener);
    }

    /**
     * Returns up to {@code limit} history entries of {@code state} after {@code afterEpoch}.
     *
     * @throws IOException if some of them may be only on a member that does not answer
     */
    public List<HistoryEntry> listHistory(LedgerState state, long afterEpoch, int limit) throws IOException {
        List<HistoryEntry> window = state.recentHistory();
        if (!window.isEmpty() && afterEpoch + 1 < window.getFirst().epoch() && !historyCopier.completeArchive()) {
            throw new IOException("the history before epoch=%d may be on a member that does not answer"
                    .formatted(window.getFirst().epoch()));
        }
        return archive.listEntries(window, afterEpoch, limit);
    }

    @Override
    public void close() throws IOException {
        // An interrupt would abort a write of Ratis, so the calls in progress are interrupted last.
        threads.shutdown();
        replica.close();
        threads.shutdownNow();
    }

    private void confirmDecision(Decision decision) throws IOException, InterruptedException {
        confirmer.confirmDecision(decision);
    }

    private void verifyChecksum(EntryId entry, StateChecksum leaderChecksum) throws IOException {
        divergenceDetector.verifyChecksum(entry, leaderChecksum);
    }

    private void acceptApplied(AppliedState applied, @Nullable Transition transition) {
        checksums.recordState(applied.entry().index(), applied.state());
        publicationGate.acceptApplied(applied, transition);
        rpc.announceCommit();
        freshReads.abandonBarrierBefore(applied.entry().term());
    }

    private MemberReply handleCall(MemberRequest request) throws IOException, MembershipException {
        return switch (request) {
            case MemberRequest.CallRatis call -> replica.handleCall(call);
            case MemberRequest.GetStatus _ -> getReportedStatus();
            case MemberRequest.AnnounceVersion(MemberAddress address, ProcessVersion version) -> {
                versions.recordVersion(address, version);
                yield getStatus();
            }
            case MemberRequest.SummarizeLog _ -> replica.getTail().summarizeLog();
            case MemberRequest.CommitBarrier _ -> new MemberReply.Barrier(freshReads.serveBarrier());
            case MemberRequest.ReplaceDisk(Voter voter) -> {
                changer.replaceDisk(voter);
                yield new MemberReply.Payload(new byte[0]);
            }
            case MemberRequest.Forward(byte[] payload) -> serveForwardedRequest(payload);
            case MemberRequest.DescribeCluster _ -> new MemberReply.Payload(host.describeCluster());
            case MemberRequest.ListHistoryChunks _ -> new MemberReply.ChunkNumbers(archive.listChunkNumbers());
            case MemberRequest.ReadHistoryChunk(long number) -> archive.readChunk(number);
            case MemberRequest.GetChecksum(long index) ->
                Objects.requireNonNullElse(
                        checksums.computeChecksum(index), new MemberReply.Failure("no checksum of index=" + index));
            case MemberRequest.GetMapChecksum(long epoch) -> mapChecksums.awaitChecksum(epoch);
            case MemberRequest.ConfirmMap(long epoch, long checksum) -> {
                publicationGate.acceptConfirmation(epoch, checksum);
                yield new MemberReply.Payload(new byte[0]);
            }
            case MemberRequest.ReportDivergence(String raftId, String description) -> {
                if (raftId.equals(replica.getSelf().raftId())) {
                    host.terminate(divergenceMarker.recordDivergence(description));
                }
                yield new MemberReply.Payload(new byte[0]);
            }
        };
    }

    private MemberReply serveForwardedRequest(byte[] request) {
        forwardedRequestCount.incrementAndGet();
        try {
            return new MemberReply.Payload(host.handleForwardedRequest(request));
        } finally {
            forwardedRequestCount.decrementAndGet();
        }
    }

    /** A leader that has removed itself answers that request only once the next leader has stored the result. */
    private void awaitForwardedRequests() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + FORWARD_TIMEOUT.toNanos();
        while (forwardedRequestCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(REQUEST_POLL_INTERVAL);
        }
        Thread.sleep(REPLY_DELAY);
    }

    private void superviseRatis() throws InterruptedException {
        supervisor.superviseUntilClosed();
        if (supervisor.wasRemoved() && forwardedRequestCount.get() > 0) {
            awaitForwardedRequests();
        }
        if (!threads.isShutdown()) {
            host.terminate(
                    supervisor.wasRemoved() ? null : "the Raft server has closed itself; its log names the cause");
        }
    }

    private void startTask(InterruptibleTask task) {
        threads.execute(() -> {
            try {
                task.run();
            } catch (InterruptedException e) {
                LOG.debug("stopped a task of a closed member", e);
            } catch (RuntimeException e) {
                if (!threads.isShutdown()) {
                    LOG.error("a task of the Raft member failed", e);
                    host.terminate("a task of the Raft member failed: " + e);
                }
            }
        });
    }

    private interface InterruptibleTask {
        void run() throws InterruptedException;
    }
}
