package io.epochstore.ledger.raft.ratis;

import static org.awaitility.Awaitility.await;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.raft.quorum.VotingGate;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberCallHandler;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.impl.ConfigurationTracker;
import org.apache.ratis.server.impl.ElectionAdapter;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * Three Ratis servers with the ledger's RPC and settings, whose calls a test can drop. The first one is the leader and,
 * like a paused process, never notices that it has lost its majority. A query returns the last applied index.
 */
public final class InMemoryGroup implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);
    public static final String FIRST_NAME = "a";

    /** Decides whether a call arrives. Any other call gets no answer. */
    public interface CallFilter {
        boolean isDelivered(String senderName, String targetName, Lane lane);
    }

    private final Path directory;
    private final RaftGroupId groupId = RaftGroupId.randomId();
    private final List<Voter> voters =
            Stream.of(FIRST_NAME, "b", "c").map(InMemoryGroup::createVoter).toList();
    private final Map<String, RequestHandler> handlers = new ConcurrentHashMap<>();
    private final List<RaftServer> servers = new ArrayList<>();
    private final NettyEventLoop loop = new NettyEventLoop("in-memory-group", Throwable::printStackTrace);
    private volatile CompletableFuture<Void> leaderFlush = CompletableFuture.completedFuture(null);
    private volatile CompletableFuture<Void> followerFlush = CompletableFuture.completedFuture(null);
    private volatile CompletableFuture<Void> followerApplication = CompletableFuture.completedFuture(null);
    private volatile Supplier<@Nullable SnapshotInfo> appenderSnapshot = () -> null;
    private volatile DecisionConfirmer confirmer = _ -> {};
    private volatile CallFilter filter = (sender, target, lane) -> sender.equals(FIRST_NAME);

    public InMemoryGroup(Path directory) throws IOException {
        this.directory = directory;
        for (Voter voter : voters.reversed()) {
            servers.addFirst(createServer(voter, voters));
            servers.getFirst().start();
        }
        try {
            await().atMost(TIMEOUT).until(() -> isLeader(0));
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    public void setFilter(CallFilter newFilter) {
        filter = newFilter;
    }

    void setConfirmer(DecisionConfirmer newConfirmer) {
        confirmer = newConfirmer;
    }

    /** Has {@code supplier} answer whenever the leader's appender for the follower {@code name} looks for a snapshot. */
    void setAppenderSnapshot(String name, Supplier<@Nullable SnapshotInfo> supplier) {
        appenderSnapshot = () -> isAppenderThread(Thread.currentThread(), name) ? supplier.get() : null;
    }

    /** Makes each write of a term and vote take {@code delay} longer. */
    void delayVotes(Duration delay) throws IOException {
        for (RaftServer server : servers) {
            RaftServer.Division division = server.getDivision(groupId);
            RaftStorageMetadataFile file = division.getRaftStorage().getMetadataFile();
            var slowFile = new OrderedMetadataFile(new RaftStorageMetadataFile() {
                @Override
                public RaftStorageMetadata getMetadata() throws IOException {
                    return file.getMetadata();
                }

                @Override
                public void persist(RaftStorageMetadata metadata) throws IOException {
                    new CompletableFuture<>()
                            .completeOnTimeout(null, delay.toNanos(), TimeUnit.NANOSECONDS)
                            .join();
                    file.persist(metadata);
                }
            });
            Object storage = Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {RaftStorage.class},
                    (_, method, arguments) -> method.getName().equals("getMetadataFile")
                            ? slowFile
                            : method.invoke(division.getRaftStorage(), arguments));
            RatisTypes.replaceField(division.getRaftLog(), "storage", storage);
        }
    }

    /** Holds the leader's log flushes until the group is closed. */
    void stallLeaderDisk() {
        leaderFlush = new CompletableFuture<>();
    }

    /** Holds the followers' log flushes until the returned future is completed. */
    CompletableFuture<Void> stallFollowerDisks() {
        followerFlush = new CompletableFuture<>();
        return followerFlush;
    }

    /** Keeps the followers from applying commands until the returned future is completed. */
    CompletableFuture<Void> stallFollowerStateMachines() {
        followerApplication = new CompletableFuture<>();
        return followerApplication;
    }

    /** Starts a further server with an empty log, and asks the leader to make it a voter. */
    CompletableFuture<RaftClientReply> addVoter(String name) throws IOException {
        Voter voter = createVoter(name);
        servers.add(createServer(voter, List.of()));
        servers.getLast().start();
        return changeVoters(Stream.concat(voters.stream(), Stream.of(voter)));
    }

    CompletableFuture<RaftClientReply> removeVoter(String name) throws IOException {
        return changeVoters(voters.stream().filter(voter -> !voter.name().equals(name)));
    }

    private CompletableFuture<RaftClientReply> changeVoters(Stream<Voter> newVoters) throws IOException {
        RaftServer leader = servers.getFirst();
        return leader.setConfigurationAsync(new SetConfigurationRequest(
                ClientId.randomId(),
                leader.getId(),
                groupId,
                CallId.getAndIncrement(),
                newVoters.map(RatisTypes::toPeer).toList()));
    }

    RaftServerRpc getRpc(int serverIndex) {
        return servers.get(serverIndex).getServerRpc();
    }

    RaftLog getLog(int serverIndex) throws IOException {
        return servers.get(serverIndex).getDivision(groupId).getRaftLog();
    }

    public boolean isLeader(int serverIndex) throws IOException {
        return servers.get(serverIndex).getDivision(groupId).getInfo().isLeaderReady();
    }

    public CompletableFuture<RaftClientReply> submitRequest(int serverIndex, RaftClientRequest.Type type)
            throws IOException {
        return submitRequest(serverIndex, type, "request");
    }

    CompletableFuture<RaftClientReply> submitRequest(int serverIndex, RaftClientRequest.Type type, String text)
            throws IOException {
        RaftServer server = servers.get(serverIndex);
        return server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(ClientId.randomId())
                .setServerId(server.getId())
                .setGroupId(groupId)
                .setCallId(CallId.getAndIncrement())
                .setType(type)
                .setMessage(Message.valueOf(text))
                .build());
    }

    /** Returns the thread on which the leader replicates to the follower {@code name}. */
    Thread getAppenderThread(String name) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> isAppenderThread(thread, name))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void close() throws IOException {
        leaderFlush.complete(null);
        followerFlush.complete(null);
        followerApplication.complete(null);
        for (RaftServer server : servers) {
            server.close();
        }
        loop.close();
    }

    private boolean isAppenderThread(Thread thread, String followerName) {
        return thread.getName().contains(groupId + "->" + followerName + "@");
    }

    private static Voter createVoter(String name) {
        return Voter.createFounder(new MemberAddress(name, "127.0.0.1", 1, 2, 3));
    }

    private RaftServer createServer(Voter voter, List<Voter> initialVoters) throws IOException {
        RaftProperties properties = RatisSettings.createProperties(directory.resolve(voter.name()));
        RaftServerConfigKeys.Read.setOption(properties, RaftServerConfigKeys.Read.Option.LINEARIZABLE);
        if (voter.name().equals(FIRST_NAME)) {
            TimeDuration never = TimeDuration.valueOf(1, TimeUnit.HOURS);
            RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
                    properties, TimeDuration.valueOf(100, TimeUnit.MILLISECONDS));
            RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, TimeDuration.ONE_SECOND);
            RaftServerConfigKeys.Rpc.setTimeoutMax(properties, never);
            RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, never);
        }
        VotingGate gate = new VotingGate();
        gate.addBound(new VotingGate.Bound(0, EntryId.NONE));
        Transport transport = (target, lane, request, timeoutNanos, handler) -> {
            if (handlers.containsKey(target.name()) && filter.isDelivered(voter.name(), target.name(), lane)) {
                handlers.get(target.name()).handleRequest(request, handler);
            } else {
                loop.schedule(timeoutNanos, () -> handler.accept(new Response.Failure(ErrorCode.TIMEOUT, "dropped")));
            }
        };
        RatisRpc rpc = new RatisRpc(
                voter, new MemberClient(loop, transport), gate, decision -> confirmer.confirmDecision(decision));
        RaftServer server = RaftServer.newBuilder()
                .setServerId(RatisTypes.toPeer(voter).getId())
                .setGroup(RaftGroup.valueOf(
                        groupId, initialVoters.stream().map(RatisTypes::toPeer).toList()))
                .setProperties(properties)
                .setParameters(RatisRpcType.createParameters(rpc))
                .setStateMachine(new BaseStateMachine() {
                    @Override
                    public @Nullable SnapshotInfo getLatestSnapshot() {
                        return appenderSnapshot.get();
                    }

                    @Override
                    public CompletableFuture<Void> flush(long logIndex) {
                        return voter.name().equals(FIRST_NAME) ? leaderFlush : followerFlush;
                    }

                    @Override
                    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
                        if (!voter.name().equals(FIRST_NAME)) {
                            followerApplication.join();
                        }
                        return super.applyTransaction(transaction);
                    }

                    @Override
                    public CompletableFuture<Message> query(Message request) {
                        return CompletableFuture.completedFuture(Message.valueOf(
                                Long.toString(getLastAppliedTermIndex().getIndex())));
                    }
                })
                .build();
        if (!voter.name().equals(FIRST_NAME)) {
            ElectionTimeouts.installInto(server.getDivision(groupId), rpc::getRoundTrip);
        }
        ElectionAdapter.installInto(server.getDivision(groupId));
        ConfigurationTracker.installInto(server.getDivision(groupId));
        MemberCallHandler.Service service = call -> rpc.handleCall(server, (MemberRequest.CallRatis) call);
        handlers.put(voter.name(), new MemberCallHandler(loop, Thread::startVirtualThread, service));
        return server;
    }
}
