package io.epochstore.ledger.raft;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.RequestHandler;
import io.epochstore.ledger.log.LedgerLog;
import io.epochstore.ledger.log.LogListener;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.ratis.RatisRpc;
import io.epochstore.ledger.raft.ratis.RatisStateMachine;
import io.epochstore.ledger.raft.ratis.RatisStateMachine.AppliedState;
import io.epochstore.ledger.raft.ratis.RatisSupervisor;
import io.epochstore.ledger.raft.ratis.VotingGate;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberCallHandler;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.MembershipException;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import io.epochstore.ledger.raft.storage.MemberDirectory;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Transition;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

        /** Returns the highest epoch that a storage node has reported to this process. */
        long getReportedNodeEpoch();

        /** Serves a request that another member has passed to {@link #forwardRequest}. May block. */
        byte[] handleForwardedRequest(byte[] request);

        /** The member cannot continue. {@code cause} is null if it was removed from the ledger. */
        void terminate(@Nullable String cause);
    }

    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
    private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(12);

    private final Host host;
    private final MemberClient client;
    private final HistoryArchive archive;
    private final RatisRpc rpc;
    private final RatisReplica replica;
    private final ReplicatedLog log;
    private final Admission admission;
    private final FreshReads freshReads;
    private final MembershipChanger changer;
    private final RatisSupervisor supervisor;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("raft-member-", 1).daemon().factory());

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
            Host host)
            throws IOException {
        this.host = host;
        this.client = client;
        VotingGate gate = new VotingGate();
        archive = new HistoryArchive(directory.getHistoryDirectory());
        rpc = new RatisRpc(identity.voter(), client, gate);
        RatisStateMachine stateMachine = new RatisStateMachine(archive, this::acceptApplied, host::terminate);
        replica = new RatisReplica(identity, directory.getRaftDirectory(), rpc, stateMachine);
        log = new ReplicatedLog(coordinatorLoop, replica);
        admission = new Admission(replica, log, gate, client, host::getReportedNodeEpoch, seeds);
        freshReads = new FreshReads(replica, log, client);
        changer = new MembershipChanger(replica, client);
        supervisor = new RatisSupervisor(replica, client);
    }

    /** Loads the snapshot and the log. Called before the Raft port opens. */
    public void loadLog() throws IOException {
        replica.start();
    }

    /** Begins the admission. Called once the Raft port serves {@link #createCallHandler}. */
    public void start() {
        startTask(this::superviseRatis);
        startTask(() -> {
            admission.admitMember();
            completeArchive();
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
        Voter leader = replica.findLeader();
        return new MemberStatus(
                replica.getSelf(),
                replica.getVoterSet(),
                replica.getTerm(),
                replica.getLastEntry(),
                replica.getApplied().entry().index(),
                replica.isLeader(),
                leader == null ? null : leader.name(),
                log.isCaughtUp());
    }

    /** Returns why the member cannot serve fresh state now, or null if it probably can. */
    public @Nullable String findObstacle() {
        if (!log.isCaughtUp()) {
            return admission.getObstacle();
        }
        return replica.findLeader() == null ? "the member knows no leader" : null;
    }

    /** Whether the member has caught up, and has known a leader within the last {@code interval}. */
    public boolean hasSeenLeaderWithin(Duration interval) {
        return log.isCaughtUp() && supervisor.hasSeenLeaderWithin(interval);
    }

    /** Waits until the listener has every command that was committed before this call. Returns false on timeout. */
    public boolean awaitFreshState(Duration timeout) throws InterruptedException {
        return freshReads.awaitFreshState(timeout);
    }

    /**
     * Has the leader's {@link Host} serve {@code request}, and returns the reply; null if no leader is known.
     *
     * @throws IOException if the leader may have received the request
     */
    public byte @Nullable [] forwardRequest(byte[] request) throws IOException {
        Voter leader = replica.findLeader();
        if (leader == null) {
            return null;
        }
        MemberRequest forward = new MemberRequest.Forward(request);
        return client.callMember(leader.address(), forward, MemberReply.Payload.class, FORWARD_TIMEOUT)
                .bytes();
    }

    /** On the leader, adds and removes members in one joint change. */
    public void changeMembers(List<MemberAddress> additions, List<String> removedNames) throws MembershipException {
        changer.changeMembers(additions, removedNames);
    }

    /**
     * Returns up to {@code limit} history entries of {@code state} after {@code afterEpoch}.
     *
     * @throws IOException if some of them may be only on a member that does not answer
     */
    public List<HistoryEntry> listHistory(LedgerState state, long afterEpoch, int limit) throws IOException {
        List<HistoryEntry> window = state.recentHistory();
        if (!window.isEmpty() && afterEpoch + 1 < window.getFirst().epoch() && !completeArchive()) {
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

    private void acceptApplied(AppliedState applied, @Nullable Transition transition) {
        log.deliverEntry(host.getLogListener(), applied, transition);
        rpc.announceCommit();
        freshReads.abandonBarrierBefore(applied.entry().term());
    }

    private MemberReply handleCall(MemberRequest request) throws IOException, MembershipException {
        return switch (request) {
            case MemberRequest.CallRatis call -> new MemberReply.Payload(replica.handleCall(call));
            case MemberRequest.GetStatus _ -> getStatus();
            case MemberRequest.SummarizeLog _ -> summarizeLog();
            case MemberRequest.CommitBarrier _ -> new MemberReply.Barrier(freshReads.serveBarrier());
            case MemberRequest.ReplaceDisk(Voter voter) -> {
                changer.replaceDisk(voter);
                yield new MemberReply.Payload(new byte[0]);
            }
            case MemberRequest.Forward(byte[] payload) -> new MemberReply.Payload(host.handleForwardedRequest(payload));
            case MemberRequest.ListHistoryChunks _ -> new MemberReply.ChunkNumbers(archive.listChunkNumbers());
            case MemberRequest.ReadHistoryChunk(long number) -> archive.readChunk(number);
        };
    }

    private LogSummary summarizeLog() throws IOException {
        AppliedState replayed = replica.replayLog(Long.MAX_VALUE);
        List<Endpoint> storageNodes = replayed.state().map().nodes().stream()
                .filter(node -> node.isLive() && node.state() != NodeState.DRAINED)
                .map(NodeInfo::endpoint)
                .toList();
        return new LogSummary(replayed.entry(), replayed.state().getEpoch(), storageNodes);
    }

    /** Copies the history that a snapshot skipped. Returns false if a member that may have more does not answer. */
    private boolean completeArchive() {
        boolean haveAllAnswered = true;
        for (Voter voter : replica.getVoterSet().voters()) {
            if (archive.isComplete(replica.getApplied().state().recentHistory())) {
                return true;
            }
            try {
                archive.copyMissingChunks(client, voter.address());
            } catch (IOException e) {
                LOG.info("cannot copy the history archive: {}", e.getMessage());
                haveAllAnswered = false;
            }
        }
        return haveAllAnswered
                || archive.isComplete(replica.getApplied().state().recentHistory());
    }

    private void superviseRatis() throws InterruptedException {
        supervisor.superviseUntilClosed();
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
