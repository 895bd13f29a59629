package io.epochstore.ledger.raft.ratis;

import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.raft.quorum.VotingGate;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest.CallRatis;
import io.epochstore.ledger.raft.rpc.MemberRequest.RatisMethod;
import io.epochstore.ledger.raft.rpc.Voter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.impl.ConfigurationTracker;
import org.apache.ratis.server.impl.ElectionAdapter;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Carries Ratis's messages over the cluster's own RPC, and so under its TLS and its cluster ID check. Every message
 * passes the {@link VotingGate}, and every vote or acknowledgment the {@link ElectionGate} or {@link CommitGate}.
 */
public final class RatisRpc implements RaftServerRpc, ServerFactory {
    private static final Duration PRE_VOTE_TIMEOUT = RatisSettings.MIN_ELECTION_TIMEOUT;
    private static final Duration HEARTBEAT_TIMEOUT = RatisSettings.MAX_ELECTION_TIMEOUT;

    /** Covers an fsync on a saturated disk. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

    private final Voter self;
    private final MemberClient client;
    private final VotingGate gate;
    private final Map<RaftPeerId, Voter> votersById = new ConcurrentHashMap<>();
    private final DecisionConfirmer confirmer;
    private final UUID startId = UUID.randomUUID();
    private final CandidacyDelay candidacyDelay = new CandidacyDelay();
    private volatile @Nullable RaftServer localServer;
    private volatile @Nullable CommitGate commitGate;
    private @Nullable ElectionGate electionGate;

    /**
     * Held until a leader's entries are durable. Given an append with the first index of one in progress, as a retry or a
     * new leader sends it, Ratis acknowledges all of the second append and stores none of it.
     *
     * <p>Every call that may raise the term holds it too. Ratis appends after it has checked the term and released the server's
     * lock, so a vote or a later leader's heartbeat would otherwise be compared with a log that is about to change.
     */
    private final Object logWriteLock = new Object();

    public RatisRpc(Voter self, MemberClient client, VotingGate gate, DecisionConfirmer confirmer) {
        this.self = self;
        this.client = client;
        this.gate = gate;
        this.confirmer = confirmer;
    }

    public UUID getStartId() {
        return startId;
    }

    Duration getRoundTrip() {
        return client.getRoundTrip();
    }

    /** Serves a call of another member. Blocks until the entries or the vote are durable. */
    MemberReply.RatisResult handleCall(RaftServer server, CallRatis call) throws IOException {
        if (!call.raftId().equals(self.raftId())) {
            throw new IOException("the call is for raftId=%s, and the data directory has raftId=%s"
                    .formatted(call.raftId(), self.raftId()));
        }
        MessageLite reply = switch (call.method()) {
            case REQUEST_VOTE -> {
                RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(call.message());
                checkCandidate(request);
                RequestVoteReplyProto vote = decideVote(server, request);
                if (vote.getServerReply().getSuccess()) {
                    candidacyDelay.recordVote(vote.getTerm());
                }
                yield vote;
            }
            case APPEND_ENTRIES -> {
                AppendEntriesRequestProto request =
                        Promotion.deferElections(server, AppendEntriesRequestProto.parseFrom(call.message()));
                gate.checkLeader(request.getLeaderTerm());
                AppendEntriesReplyProto result = appendToLog(server, request);
                if (result.getResult() != AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
                    candidacyDelay.recordLeader();
                }
                yield Promotion.limitFollowerCommit(server, request, result);
            }
            case INSTALL_SNAPSHOT -> {
                InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(call.message());
                gate.checkLeader(request.getLeaderTerm());
                synchronized (logWriteLock) {
                    yield SnapshotTransfer.installChunk(server, request);
                }
            }
        };
        return new MemberReply.RatisResult(startId, reply.toByteArray());
    }

    private void checkCandidate(RequestVoteRequestProto request) throws IOException {
        EntryId lastEntry = RatisTypes.toEntryId(TermIndex.valueOf(request.getCandidateLastEntry()));
        gate.checkCandidate(request.getCandidateTerm(), lastEntry, request.getPreVote());
    }

    private RequestVoteReplyProto decideVote(RaftServer server, RequestVoteRequestProto request) throws IOException {
        RaftServer.Division division = RatisTypes.getDivision(server, request.getServerRequest());
        if (request.getPreVote()) {
            return ElectionAdapter.requestVote(division, request);
        }
        synchronized (logWriteLock) {
            return ElectionAdapter.requestVote(division, request);
        }
    }

    private AppendEntriesReplyProto appendToLog(RaftServer server, AppendEntriesRequestProto request)
            throws IOException {
        RaftServer.Division division = RatisTypes.getDivision(server, request.getServerRequest());
        boolean isHeartbeat = request.getEntriesCount() == 0;
        if (isHeartbeat && request.getLeaderTerm() <= division.getInfo().getCurrentTerm()) {
            return server.appendEntries(request);
        }
        synchronized (logWriteLock) {
            return isHeartbeat ? server.appendEntries(request) : ConfigurationTracker.appendEntries(division, request);
        }
    }

    /** Tells the followers the leader's commit index now, not with the next periodic heartbeat. */
    public void announceCommit() {
        CommitGate current = commitGate;
        if (current != null) {
            current.announceCommit();
        }
    }

    /** Whether a majority has acknowledged the entry at {@code index} to this member as the leader of {@code term}. */
    boolean isStoredByMajority(long term, long index) {
        CommitGate current = commitGate;
        return current != null && current.getTerm() == term && current.isStoredByMajority(index);
    }

    /** Entries use the bulk lane, so that a heartbeat never waits behind them. */
    CompletableFuture<MemberReply.RatisResult> startAppend(AppendEntriesRequestProto request) {
        boolean isHeartbeat = request.getEntriesCount() == 0;
        // Without a previous entry to compare, Ratis would let the follower commit whatever it has at index 0.
        AppendEntriesRequestProto checkedRequest = request.hasPreviousLog()
                ? request
                : request.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build();
        return startCall(
                request.getServerRequest(),
                isHeartbeat ? Lane.INTERACTIVE : Lane.CONTROL,
                RatisMethod.APPEND_ENTRIES,
                checkedRequest,
                isHeartbeat ? HEARTBEAT_TIMEOUT : WRITE_TIMEOUT);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return AppendEntriesReplyProto.parseFrom(
                MemberClient.awaitResult(startAppend(request)).message());
    }

    /**
     * Omits the voter's last entry. Ratis takes an empty log for a wiped disk and ignores that vote, also if a founder has merely
     * received no entry yet. The {@link VotingGate} covers an empty disk as it does an old one.
     */
    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return collectVote(request).toBuilder().clearLastEntry().build();
    }

    private RequestVoteReplyProto collectVote(RequestVoteRequestProto request) throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        long admittedTerm = gate.getBound().term();
        if (request.getCandidateTerm() < admittedTerm) {
            // Ratis adopts the term of a refusal. Otherwise it would need an election for each term that it has
            // forgotten.
            return RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder().setReplyId(header.getReplyId()))
                    .setTerm(admittedTerm)
                    .build();
        }
        checkCandidate(request);
        if (request.getPreVote()) {
            candidacyDelay.checkCandidacy(request.getCandidateTerm());
            checkLogDurable(request);
            var call = startCall(header, Lane.INTERACTIVE, RatisMethod.REQUEST_VOTE, request, PRE_VOTE_TIMEOUT);
            return RequestVoteReplyProto.parseFrom(
                    MemberClient.awaitResult(call).message());
        }
        var call = startCall(header, Lane.INTERACTIVE, RatisMethod.REQUEST_VOTE, request, WRITE_TIMEOUT);
        return getElectionGate(request).awaitVote(getTarget(header), call);
    }

    /** Lets the other members stand first for the election that follows {@code term}. */
    void delayCandidacy(long term) {
        candidacyDelay.recordVote(term);
    }

    /** A member that has stepped down for a stalled log can often still store a vote, and would be elected again. */
    private void checkLogDurable(RequestVoteRequestProto request) throws IOException {
        RaftLog log = getDivision(request).getRaftLog();
        long durableIndex = Math.max(log.getFlushIndex(), log.getSnapshotIndex());
        if (durableIndex < log.getNextIndex() - 1) {
            throw new IOException("the candidate's log is durable only up to index=" + durableIndex);
        }
    }

    private RaftServer.Division getDivision(RequestVoteRequestProto request) throws IOException {
        return RatisTypes.getDivision(Objects.requireNonNull(localServer), request.getServerRequest());
    }

    private synchronized ElectionGate getElectionGate(RequestVoteRequestProto request) throws IOException {
        long term = request.getCandidateTerm();
        if (electionGate == null || electionGate.getTerm() < term) {
            RaftServer.Division division = getDivision(request);
            electionGate = new ElectionGate(division, term, self, startId, confirmer);
        } else if (electionGate.getTerm() > term) {
            throw new IOException("the election of term=%d has ended".formatted(term));
        }
        return electionGate;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        var call = startCall(
                request.getServerRequest(), Lane.CONTROL, RatisMethod.INSTALL_SNAPSHOT, request, WRITE_TIMEOUT);
        return InstallSnapshotReplyProto.parseFrom(
                MemberClient.awaitResult(call).message());
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("the ledger does not transfer leadership");
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        peers.forEach(peer -> votersById.put(peer.getId(), RatisTypes.toVoter(peer)));
    }

    @Override
    public synchronized LogAppender newLogAppender(
            RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
        CommitGate current = commitGate;
        if (current == null || current.getTerm() != division.getInfo().getCurrentTerm()) {
            current = new CommitGate(division, self, startId, confirmer);
            current.start();
            commitGate = current;
        }
        return new FollowerAppender(division, leaderState, follower, this, current);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        localServer = server;
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new RatisRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(
                self.address().host(), self.address().raftPort());
    }

    /** The transport reconnects by itself. */
    @Override
    public void handleException(RaftPeerId serverId, Exception failure, boolean shouldReconnect) {}

    /** The process owns the sockets. */
    @Override
    public void start() {}

    @Override
    public void close() {}

    private Voter getTarget(RaftRpcRequestProto header) {
        return Objects.requireNonNull(votersById.get(RaftPeerId.valueOf(header.getReplyId())));
    }

    private CompletableFuture<MemberReply.RatisResult> startCall(
            RaftRpcRequestProto header, Lane lane, RatisMethod method, MessageLite request, Duration timeout) {
        Voter target = getTarget(header);
        CallRatis call = new CallRatis(target.raftId(), method, request.toByteArray());
        return client.startCall(target.address(), lane, call, MemberReply.RatisResult.class, timeout);
    }
}
