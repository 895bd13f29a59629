package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.HealthCheck;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.Claim;
import io.epochstore.core.ClaimUsage;
import io.epochstore.core.Digest;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.CredentialStatus;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.log.LedgerLog;
import io.epochstore.ledger.log.LogStatus;
import io.epochstore.ledger.log.SubmitResult;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerFormat;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.StateMachine;
import io.epochstore.ledger.state.Transition;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A coordinator on a simulated loop, with a one-member log and nodes that only send heartbeats and sync instantly. */
final class CoordinatorFixture implements LedgerLog, Transport {
    private static final long COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int HEARTBEATS_PER_USAGE = 5;
    private static final int BLOB_BYTES = 100;

    private static final Endpoint MEMBER = new Endpoint("ledger-1", "ledger-host", 7000);
    private static final Response TIMEOUT = new Response.Failure(ErrorCode.TIMEOUT, "timeout");

    /** A storage node and its faults. */
    static final class FakeNode {
        final NodeProfile profile;
        final UUID storeId;
        Response.Registered registration;
        boolean reachesLedger = true;
        boolean isReachable = true;
        boolean isDiskHealthy = true;
        boolean isPortOpen = true;

        /** The answer to every request, if it is not null. */
        Response.Failure refusal;

        /** The most blobs that it holds of one partition. */
        long maxBlobCount = Long.MAX_VALUE;

        /** The most claims of one generation that it holds in one partition. */
        long maxClaimCount = Long.MAX_VALUE;

        long maxAppliedEpoch = Long.MAX_VALUE;

        final BitSet heldPartitions = new BitSet();
        List<Integer> damagedPartitions = List.of();
        List<Digest> damagedDigests = List.of();
        List<Integer> laggingPartitions = List.of();
        List<Integer> spacelessPartitions = List.of();
        List<Digest> unavailableDigests = List.of();
        CredentialStatus credentials;
        boolean canSync = true;
        boolean canFetchMissedWrites = true;
        boolean canRelease = true;
        int maxReleasesPerHeartbeat = Integer.MAX_VALUE;
        int heartbeatCount;
        Request lastHeartbeat;
        long blobCount;
        long usedBytes = 1;
        long reclaimableBytes;
        long movedBytes;
        long writeRetryMicros;
        long readsPerSecond;
        long freeBytes = LedgerFixture.CAPACITY_BYTES;

        FakeNode(NodeProfile profile, UUID storeId) {
            this.profile = profile;
            this.storeId = storeId;
        }

        long syncDelayNanos;

        void setRunning(boolean isRunning) {
            reachesLedger = isRunning;
            isReachable = isRunning;
        }
    }

    final Scheduler scheduler = new Scheduler(1);
    final SimulatedLoop loop = scheduler.createLoop();
    final Coordinator coordinator =
            new Coordinator(new CoordinatorConfig(LedgerFixture.CLUSTER_ID, 7, Settings.DEFAULTS), loop, this, this);
    final Map<String, FakeNode> nodes = new LinkedHashMap<>();

    /** Every command that was appended, committed or not. */
    final List<Command> appendedCommands = new ArrayList<>();

    boolean isLeader = true;
    boolean hasQuorum = true;
    boolean answersProbes = true;
    int sentRequestCount;
    long blobsPerPartition = 10;
    long claimBlobBytes = BLOB_BYTES;

    /** The claims that the nodes report for each partition that they hold. */
    final Map<Claim, Long> blobsPerPartitionByClaim = new TreeMap<>();

    /** Selects the nodes to which the member can open a connection. */
    Predicate<FakeNode> canConnect = _ -> true;

    /** Whether the gossip and the pings of the first node fail to reach the second, although both run. */
    BiPredicate<FakeNode, FakeNode> isLinkBlocked = (_, _) -> false;

    /** As {@link #isLinkBlocked}, for the pings alone. */
    BiPredicate<FakeNode, FakeNode> isTcpBlocked = (_, _) -> false;

    private final RandomGenerator random = scheduler.splitRandom();
    private final int rackCount;
    private LedgerState state = LedgerState.EMPTY;
    private long appliedIndex;

    /** Creates a leader whose timers have not started, and which so stays at epoch 0. */
    CoordinatorFixture() {
        rackCount = 1;
    }

    /** Starts a cluster whose nodes, node-1 and up, are dealt over the racks in turn. */
    CoordinatorFixture(int nodeCount, int rackCount) {
        this(nodeCount, rackCount, LedgerFixture.CLUSTER_VERSION);
    }

    CoordinatorFixture(int nodeCount, int rackCount, int clusterVersion) {
        this(nodeCount, rackCount, clusterVersion, 7);
    }

    CoordinatorFixture(int nodeCount, int rackCount, int clusterVersion, int partitionBits) {
        this.rackCount = rackCount;
        Transition initialization = StateMachine.applyCommand(
                state,
                new Command.Initialize(0, LedgerFixture.CLUSTER_ID, partitionBits, Settings.DEFAULTS, clusterVersion));
        state = initialization.state();
        coordinator.acceptTransition(++appliedIndex, initialization);
        coordinator.start();

        runOperation(OperationType.ADD, startNodes(nodeCount));
        runSeconds(3);
    }

    @Override
    public void submitCommand(Command command, Consumer<SubmitResult> callback) {
        if (!isLeader) {
            loop.execute(() -> callback.accept(new SubmitResult.NotLeader()));
            return;
        }
        appendedCommands.add(command);
        if (!hasQuorum) {
            loop.schedule(HEARTBEAT_NANOS, () -> callback.accept(new SubmitResult.Unknown("timeout")));
            return;
        }
        byte[] entry = LedgerFormat.encodeCommand(command, state.map().clusterVersion());
        loop.schedule(COMMIT_NANOS, () -> {
            Transition transition = StateMachine.applyCommand(state, LedgerFormat.decodeCommand(entry));
            state = transition.state();
            coordinator.acceptTransition(++appliedIndex, transition);
            callback.accept(new SubmitResult.Committed(transition.outcome()));
        });
    }

    @Override
    public LogStatus getStatus() {
        LedgerMembership membership = new LedgerMembership(1, List.of(MEMBER), List.of());
        return new LogStatus("ledger-1", "ledger-1", isLeader, true, appendedCommands.size(), membership);
    }

    @Override
    public void yieldLeadership() {
        isLeader = false;
    }

    @Override
    public void sendRequest(
            Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
        if (target.equals(MEMBER)) {
            loop.execute(() ->
                    coordinator.handleRequest(request, response -> handler.accept(answersProbes ? response : TIMEOUT)));
            return;
        }
        sentRequestCount++;
        FakeNode node = nodes.get(target.name());
        Response response = canConnect.test(node) ? answerPing(node) : TIMEOUT;
        if (response instanceof Response.Pong && request instanceof Request.PingPeer(int peerId)) {
            FakeNode peer = nodes.get(state.map().getNode(peerId).name());
            Response peerResponse =
                    isLinkBlocked.test(node, peer) || isTcpBlocked.test(node, peer) ? TIMEOUT : answerPing(peer);
            Response result =
                    new Response.PeerPinged(peerResponse instanceof Response.Failure failure ? failure : null, false);
            loop.schedule(
                    peerResponse.equals(TIMEOUT) ? Request.PingPeer.PING_TIMEOUT_NANOS : 0,
                    () -> handler.accept(result));
        } else if (response instanceof Response.Pong pong && request instanceof SyncRequest.SyncPartitions sync) {
            Response result = new Response.Inventory(
                    pong.epoch(), node.storeId, node.canFetchMissedWrites ? sync.partitions() : List.of(), null, false);
            loop.schedule(node.syncDelayNanos, () -> handler.accept(result));
        } else {
            loop.schedule(response.equals(TIMEOUT) ? timeoutNanos : 0, () -> handler.accept(response));
        }
    }

    private Response answerPing(FakeNode node) {
        if (node.refusal != null) {
            return node.refusal;
        }
        if (node.registration == null) {
            return new Response.Failure(ErrorCode.UNAVAILABLE, "not registered");
        }
        return node.isReachable && node.isPortOpen && node.isDiskHealthy
                ? new Response.Pong(state.getEpoch(), node.registration.incarnation())
                : TIMEOUT;
    }

    String[] startNodes(int count) {
        String[] names = new String[count];
        for (int index = 0; index < count; index++) {
            int number = nodes.size() + 1;
            names[index] = "node-" + number;
            NodeProfile profile = LedgerFixture.createProfile(
                    names[index], "rack-" + (number - 1) % rackCount, "host-" + number, LedgerFixture.CAPACITY_BYTES);
            FakeNode node = new FakeNode(profile, new UUID(0, number));
            nodes.put(names[index], node);
            restartNode(names[index]);
            scheduler.schedule(random.nextLong(HEARTBEAT_NANOS), () -> sendHeartbeat(node));
        }
        runUntil(() -> nodes.values().stream().allMatch(node -> node.registration != null), 5);
        return names;
    }

    void restartNode(String name) {
        FakeNode node = nodes.get(name);
        node.setRunning(true);
        node.registration = null;
        node.movedBytes = 0;
        node.heartbeatCount = 0;
        coordinator.handleRequest(
                createRegister(node.profile, node.storeId),
                response -> node.registration = (Response.Registered) response);
    }

    Request createRegister(NodeProfile profile, UUID storeId) {
        return new LedgerRequest.Register(
                LedgerFixture.CLUSTER_ID, profile, storeId, new UUID(1, random.nextLong()), 0);
    }

    private void sendHeartbeat(FakeNode node) {
        scheduler.schedule(HEARTBEAT_NANOS, () -> sendHeartbeat(node));
        if (!node.reachesLedger || node.registration == null || loop.isPaused()) {
            return;
        }
        List<Integer> suspectedIds = nodes.values().stream()
                .filter(peer -> (!peer.isReachable || isLinkBlocked.test(node, peer))
                        && peer.registration != null
                        && node.isReachable)
                .map(peer -> peer.registration.nodeId())
                .toList();
        List<LedgerRequest.SyncReport> reports = node.canSync ? listReports(node.registration.nodeId()) : List.of();
        List<LedgerRequest.HolderReport> holderReports = updateHeldPartitions(node);
        boolean hasUsage = node.heartbeatCount++ % HEARTBEATS_PER_USAGE == 0;
        Request heartbeat = new LedgerRequest.Heartbeat(
                node.registration.nodeId(),
                node.registration.incarnation(),
                state.getEpoch(),
                node.isDiskHealthy,
                suspectedIds,
                reports,
                new NodeStatistics(
                        node.blobCount,
                        node.usedBytes,
                        node.freeBytes,
                        node.usedBytes + node.reclaimableBytes,
                        node.damagedPartitions.size(),
                        node.movedBytes,
                        0,
                        3,
                        node.readsPerSecond * TimeUnit.NANOSECONDS.toMillis(loop.readNanos()) / 1000,
                        0,
                        0,
                        0,
                        0,
                        0,
                        node.writeRetryMicros),
                hasUsage ? listUsage(node) : null,
                node.unavailableDigests,
                holderReports,
                node.damagedPartitions,
                node.laggingPartitions,
                node.credentials,
                null,
                List.of(),
                node.damagedDigests,
                hasUsage ? listClaimUsage(node) : List.of(),
                Math.min(state.getEpoch(), node.maxAppliedEpoch),
                node.spacelessPartitions,
                null);
        node.lastHeartbeat = heartbeat;
        coordinator.handleRequest(heartbeat, _ -> {});
    }

    /** Adds the partitions that the node has synced, and releases those that P10 permits. */
    private List<LedgerRequest.HolderReport> updateHeldPartitions(FakeNode node) {
        ClusterMap map = state.map();
        NodeInfo info = map.getNode(node.registration.nodeId());
        boolean canRelease = node.canRelease && (info.state() == NodeState.ACTIVE || info.isRetiring());
        List<LedgerRequest.HolderReport> reports = new ArrayList<>();
        int releaseCount = 0;
        for (int partition = 0; partition < map.assignments().size(); partition++) {
            Assignment assignment = map.getAssignment(partition);
            if (assignment.isFullHolder(info.id())) {
                node.heldPartitions.set(partition);
            } else if (canRelease
                    && assignment.isSettled()
                    && assignment.formerHolderIds().contains(info.id())
                    && (!node.heldPartitions.get(partition) || releaseCount++ < node.maxReleasesPerHeartbeat)) {
                node.heldPartitions.clear(partition);
                reports.add(new LedgerRequest.HolderReport(partition, map.epoch(), false));
            }
        }
        return reports;
    }

    private List<PartitionUsage> listUsage(FakeNode node) {
        long blobCount = Math.min(blobsPerPartition, node.maxBlobCount);
        return node.heldPartitions.stream()
                .mapToObj(partition -> new PartitionUsage(partition, blobCount, blobCount * BLOB_BYTES))
                .toList();
    }

    private List<ClaimUsage> listClaimUsage(FakeNode node) {
        return blobsPerPartitionByClaim.entrySet().stream()
                .map(entry -> {
                    long blobCount = Math.min(entry.getValue(), node.maxClaimCount) * node.heldPartitions.cardinality();
                    return new ClaimUsage(entry.getKey(), blobCount, blobCount * claimBlobBytes);
                })
                .toList();
    }

    private List<LedgerRequest.SyncReport> listReports(int nodeId) {
        ClusterMap map = state.map();
        IntPredicate isReachable = id -> nodes.get(map.getNode(id).name()).isReachable;
        return IntStream.range(0, map.assignments().size())
                .filter(partition -> map.getAssignment(partition).current().contains(nodeId)
                        && LedgerFixture.canReport(map, map.getAssignment(partition), nodeId, isReachable))
                .mapToObj(partition -> new LedgerRequest.SyncReport(partition, map.epoch()))
                .toList();
    }

    LedgerState getState() {
        return state;
    }

    /** Replaces the state, as a recovery does. */
    void replaceState(LedgerState newState) {
        state = newState;
        coordinator.acceptState(++appliedIndex, newState);
    }

    OperationStatus submitRequest(OperationRequest request, boolean isDryRun) {
        return getValue(this.<AdminResult<OperationStatus>>awaitResult(
                callback -> coordinator.getAdmin().submitOperation(request, isDryRun, callback)));
    }

    OperationStatus describeOperation(long id) {
        return getValue(this.<AdminResult<OperationStatus>>awaitResult(
                callback -> coordinator.getAdmin().describeOperation(id, callback)));
    }

    NodeHealth getHealth(String name) {
        return state.map().findNode(name).health();
    }

    void runSeconds(double seconds) {
        scheduler.runFor(Duration.ofMillis((long) (seconds * 1000)));
    }

    void runUntil(BooleanSupplier condition, int timeoutSeconds) {
        assertThat(scheduler.runUntil(condition, Duration.ofSeconds(timeoutSeconds)))
                .as("condition within %d s", timeoutSeconds)
                .isTrue();
    }

    <T> T awaitResult(Consumer<Consumer<T>> call) {
        AtomicReference<T> result = new AtomicReference<>();
        call.accept(result::set);
        runUntil(() -> result.get() != null, 10);
        return result.get();
    }

    AdminResult<OperationStatus> submitOperation(OperationType type, boolean isDryRun, String... names) {
        return awaitResult(callback ->
                coordinator.getAdmin().submitOperation(LedgerFixture.createRequest(type, names), isDryRun, callback));
    }

    /** Checks that the operation is done within 3 s, which is the ledger's share of its duration. */
    void runOperation(OperationType type, String... names) {
        OperationStatus view = getValue(submitOperation(type, false, names));
        runUntil(() -> state.operations().get(view.id()).state() == OperationState.DONE, 3);
    }

    /** Makes the restarted node a full holder wherever it may report without a cover. */
    void commitUncoveredReports(String name) {
        NodeInfo node = state.map().findNode(name);
        List<LedgerRequest.SyncReport> reports = IntStream.range(0, state.map().getPartitionCount())
                .mapToObj(partition -> new LedgerRequest.SyncReport(partition, state.getEpoch(), false))
                .toList();
        Command command = new Command.ApplyReports(
                0, List.of(new Command.NodeReports(node.id(), node.incarnation(), reports, List.of())));
        this.<SubmitResult>awaitResult(callback -> submitCommand(command, callback));
    }

    void changeSetting(String key, String value) {
        getValue(this.<AdminResult<Settings>>awaitResult(
                callback -> coordinator.getAdmin().changeSettings(Map.of(key, value), "alice", "", null, callback)));
    }

    ClusterStatus describeCluster() {
        return awaitResult(coordinator.getAdmin()::describeCluster);
    }

    List<String> listCheckCodes() {
        return describeCluster().checks().stream().map(HealthCheck::code).toList();
    }

    HealthCheck getCheck(String code) {
        List<HealthCheck> checks = describeCluster().checks();
        assertThat(checks).extracting(HealthCheck::code).contains(code);
        return checks.stream()
                .filter(check -> check.code().equals(code))
                .findFirst()
                .orElseThrow();
    }

    NodeStatus describeNode(String name) {
        return this.<List<NodeStatus>>awaitResult(coordinator.getAdmin()::listNodes).stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Stops the nodes, and waits until they are {@code DOWN} and their peers have synced. */
    void killNodes(String... names) {
        Stream.of(names).forEach(name -> nodes.get(name).setRunning(false));
        runUntil(() -> Stream.of(names).allMatch(name -> getHealth(name) != NodeHealth.UP), 12);
        runSeconds(2);
    }

    static <T> T getValue(AdminResult<T> result) {
        assertThat(result).isInstanceOf(AdminResult.Success.class);
        return ((AdminResult.Success<T>) result).value();
    }
}
