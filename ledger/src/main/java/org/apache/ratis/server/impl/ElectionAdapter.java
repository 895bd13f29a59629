package org.apache.ratis.server.impl;

import io.epochstore.ledger.raft.ratis.RatisTypes;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.LeaderElection.ServerInterface;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;

/**
 * Epochstore's corrections to the elections of Ratis 3.3.1. They have no extension point, so this class is in Ratis's package.
 * See {@code journal/bugs/leader-crash-during-member-change.md}.
 */
public final class ElectionAdapter extends RoleInfo {
    private record Election(ServerInterface adapter, LeaderElection task) {}

    /** Ratis calls these without the server's lock (RATIS-2761), and so also for an election that has just ended. */
    private static final Set<String> MUTATING_METHOD_NAMES =
            Set.of("initElection", "changeToLeader", "rejected", "shutdown");

    private final AtomicReference<Election> currentElection = new AtomicReference<>();
    private volatile boolean isPaused;

    private ElectionAdapter(RaftPeerId id) {
        super(id);
    }

    /** Called before {@code division} starts. */
    public static void installInto(RaftServer.Division division) {
        RatisTypes.replaceField(division, "role", new ElectionAdapter(division.getId()));
    }

    /**
     * Answers {@code request} as Raft does, whatever the voter's configuration. Ratis lets a joining member vote only after the
     * leader's next call, and refuses a candidate whose addition the voter has not received.
     */
    public static RequestVoteReplyProto requestVote(RaftServer.Division division, RequestVoteRequestProto request)
            throws IOException {
        RaftServerImpl server = (RaftServerImpl) division;
        RaftPeerId candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        synchronized (server) {
            startFollower(server, "vote requested");
            if (!server.getRaftConf().containsInConf(candidateId) && canGrantVote(server, request)) {
                return grantVote(server, candidateId, request);
            }
        }
        return server.requestVote(request);
    }

    /**
     * Starts the election timer of a member whose addition or removal may be incomplete. Ratis waits for a leader's call, but this
     * member may have the only log for which the others vote.
     */
    public static void startElectionTimer(RaftServer.Division division) {
        if (ConfigurationTracker.getTracker(division).isPossibleVoter()) {
            synchronized (division) {
                startFollower((RaftServerImpl) division, "no leader");
            }
        }
    }

    private static void startFollower(RaftServerImpl server, String reason) {
        LifeCycle lifeCycle = (LifeCycle) RatisTypes.readField(server, "lifeCycle");
        if (lifeCycle.compareAndTransition(LifeCycle.State.STARTING, LifeCycle.State.RUNNING)) {
            server.getRole().startFollowerState(server, reason);
        }
    }

    /** A candidate that the voter does not know needs a newer log, and so is not one that missed its removal. */
    private static boolean canGrantVote(RaftServerImpl server, RequestVoteRequestProto request) {
        ServerState state = server.getState();
        boolean hasLeader = server.getInfo().isLeader()
                || (state.getLeaderId() != null
                        && server.getRole()
                                .getFollowerState()
                                .map(FollowerState::isCurrentLeaderValid)
                                .orElse(false));
        return server.isRunning()
                && ServerState.compareLog(state.getLastEntry(), TermIndex.valueOf(request.getCandidateLastEntry())) < 0
                && (request.getPreVote() ? !hasLeader : request.getCandidateTerm() > state.getCurrentTerm());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The threads of the former role need the lock to end.
    private static RequestVoteReplyProto grantVote(
            RaftServerImpl server, RaftPeerId candidateId, RequestVoteRequestProto request) throws IOException {
        ServerState state = server.getState();
        if (!request.getPreVote()) {
            server.changeToFollowerAndPersistMetadata(request.getCandidateTerm(), false, "vote granted");
            state.grantVote(candidateId);
            state.persistMetadata();
        }
        return ServerProtoUtils.toRequestVoteReplyProto(
                candidateId,
                server.getMemberId(),
                true,
                state.getCurrentTerm(),
                false,
                state.getLastEntry(),
                request.getServerRequest().getCallId());
    }

    @Override
    void setLeaderElectionPause(boolean newIsPaused) {
        isPaused = newIsPaused;
    }

    /** The ledger never transfers leadership, so no election is forced. */
    @Override
    void startLeaderElection(RaftServerImpl server, boolean isForced) {
        if (isPaused) {
            return;
        }
        ServerInterface defaultAdapter = ServerInterface.get(server);
        var adapter = (ServerInterface) Proxy.newProxyInstance(
                ServerInterface.class.getClassLoader(),
                new Class<?>[] {ServerInterface.class},
                (proxy, method, arguments) -> {
                    if (!MUTATING_METHOD_NAMES.contains(method.getName())) {
                        return invokeMethod(defaultAdapter, method, arguments);
                    }
                    synchronized (server) {
                        checkCurrentElection(proxy);
                        return switch (method.getName()) {
                            case "initElection" -> initElection(server, (LeaderElection.Phase) arguments[0]);
                            // Ratis would close a member whose removal or addition is in progress, and whose vote is
                            // needed.
                            case "shutdown" -> endCandidacy(server, "not a voter");
                            default -> invokeMethod(defaultAdapter, method, arguments);
                        };
                    }
                });
        LeaderElection task = LeaderElection.newInstance(adapter, false);
        currentElection.set(new Election(adapter, task));
        task.start();
    }

    @Override
    CompletableFuture<Void> shutdownLeaderElection() {
        Election election = currentElection.getAndSet(null);
        return election == null ? CompletableFuture.completedFuture(null) : election.task.shutdown();
    }

    /** An outgoing member is a candidate until its removal is committed (Ongaro's dissertation, section 4.2.2). */
    @SuppressWarnings("FutureReturnValueIgnored") // The future completes when the calling thread ends.
    private static LeaderElection.ConfAndTerm initElection(RaftServerImpl server, LeaderElection.Phase phase)
            throws IOException {
        ConfigurationTracker tracker = ConfigurationTracker.getTracker(server);
        if (!isConsistentWithLog(tracker)) {
            server.getState().setLeader(null, phase);
            endCandidacy(server, "the voters differ from the log's");
            throw new IllegalStateException("the voters differ from the log's");
        }
        LeaderElection.ConfAndTerm election = server.getState().initElection(phase);
        RaftConfigurationImpl configuration = election.getConf();
        if (configuration.containsInConf(server.getId()) || !tracker.isPossibleVoter()) {
            return election;
        }
        // Ratis requires the candidate among the new voters, and a majority of each set. So the sets change sides.
        PeerConfiguration candidateSet = configuration.containsInOldConf(server.getId())
                ? configuration.getOldConf()
                : new PeerConfiguration(List.of(server.getPeer()));
        return new LeaderElection.ConfAndTerm(
                RaftConfigurationImpl.newBuilder()
                        .setConf(candidateSet)
                        .setOldConf(configuration.getConf())
                        .build(),
                election.getTerm());
    }

    /** After an exception, Ratis would leave the member a candidate without an election. */
    private static boolean isConsistentWithLog(ConfigurationTracker tracker) {
        try {
            return tracker.isConsistentWithLog();
        } catch (IOException e) {
            LOG.warn("cannot read the configurations of the log", e);
            return false;
        }
    }

    private static CompletableFuture<Void> endCandidacy(RaftServerImpl server, String reason) throws IOException {
        return server.changeToFollowerAndPersistMetadata(server.getState().getCurrentTerm(), false, reason);
    }

    @SuppressWarnings("ReferenceEquality") // The proxy would forward a call of equals.
    private void checkCurrentElection(Object adapter) {
        Election election = currentElection.get();
        if (election == null || election.adapter != adapter) {
            throw new IllegalStateException("the election has ended");
        }
    }

    private static Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }
}
