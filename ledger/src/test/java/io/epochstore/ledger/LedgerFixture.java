package io.epochstore.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.api.Traffic;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeLabels;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.ReportRule;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.Layout;
import io.epochstore.ledger.planner.NodeContents;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.Planner;
import io.epochstore.ledger.planner.Reachability;
import io.epochstore.ledger.state.AdmissionEvidence;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.ReplacementGate;
import io.epochstore.ledger.state.StateMachine;
import io.epochstore.ledger.state.Transition;
import io.epochstore.ledger.status.OperationProgress;
import io.epochstore.ledger.status.StatusReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Applies commands to a state directly, with storage nodes that sync instantly. Checks P4 and the history at each epoch. */
public final class LedgerFixture {
    public static final UUID CLUSTER_ID = new UUID(1, 1);
    public static final long CAPACITY_BYTES = 1L << 40;

    /** The fixtures' default. A second execution in pom.xml sets the previous version, without the tests tagged "version5". */
    public static final int CLUSTER_VERSION =
            Integer.getInteger("ledger.clusterVersion", ProcessVersion.CURRENT.maxVersion());

    /** The names of the nodes that neither answer probes nor sync. */
    public final Set<String> deadNames = new HashSet<>();

    public final Map<String, Long> freeBytesByName = new HashMap<>();
    public final Map<String, Long> usedBytesByName = new HashMap<>();

    /** The partitions that nodes report, by name. A node without an entry reports none. */
    public final Map<String, NodeContents> contentsByName = new HashMap<>();

    public long partitionBytes = 1 << 20;
    public long partitionBlobCount;

    /** The load on each node. The default is high enough for the smallest waves. */
    public long readsPerSecond = 1000;

    public long movedBytesPerSecond;

    /** The partition copies that nodes have made of data that they did not hold. */
    public int copyCount;

    public final List<HistoryEntry> history = new ArrayList<>();

    private final RandomGenerator random;
    private LedgerState state = LedgerState.EMPTY;
    private int lastNodeNumber;

    public LedgerFixture(int partitionBits, long seed) {
        this(partitionBits, seed, CLUSTER_VERSION);
    }

    public LedgerFixture(int partitionBits, long seed, int clusterVersion) {
        random = new SplittableRandom(seed);
        applyCommand(new Command.Initialize(0, CLUSTER_ID, partitionBits, Settings.DEFAULTS, clusterVersion));
    }

    /** Returns a settled cluster of 256 partitions whose nodes, node-1 and up, are dealt over the racks in turn. */
    public static LedgerFixture createCluster(int nodeCount, int rackCount) {
        LedgerFixture fixture = new LedgerFixture(8, 1);
        fixture.addNodes(fixture.registerNodes(nodeCount, rackCount));
        return fixture;
    }

    public LedgerState getState() {
        return state;
    }

    public ClusterMap getMap() {
        return state.map();
    }

    public NodeInfo getNode(String name) {
        return Objects.requireNonNull(getMap().findNode(name));
    }

    public Outcome applyCommand(Command command) {
        LedgerState oldState = state;
        Transition transition = StateMachine.applyCommand(state, command);
        state = transition.state();
        if (transition.delta() == null) {
            assertThat(getMap()).isSameAs(oldState.map());
        } else {
            history.add(transition.historyEntry());
            assertThat(transition.historyEntry().epoch())
                    .isEqualTo(oldState.getEpoch() + 1)
                    .isEqualTo(state.getEpoch());
            if (oldState.map().hasPlacement()) {
                transition.delta().changes().forEach(change -> checkChange(oldState.map(), change));
            }
        }
        return transition.outcome();
    }

    private static void checkChange(ClusterMap oldMap, MapDelta.Change change) {
        ReplicaSet oldSet = oldMap.getAssignment(change.partition()).current();
        List<Integer> memberIds = change.assignment().current().listNodeIds();
        if (memberIds.stream().distinct().count() != 3
                || memberIds.stream().filter(oldSet::contains).count() < 2) {
            throw new AssertionError("P4: %s follows %s".formatted(change, oldSet));
        }
    }

    public static NodeProfile createProfile(String name, String rack, String host, long capacityBytes) {
        return new NodeProfile(new Endpoint(name, host, 7000), "http://" + host, rack, host, capacityBytes);
    }

    public LedgerRequest.Register createRegister(String rack, String host, long capacityBytes) {
        NodeProfile profile = createProfile("node-" + ++lastNodeNumber, rack, host, capacityBytes);
        return createRegister(profile, createId());
    }

    /** A state of version 2 or 3, as old logs contain it, accepts only a node of that version. */
    private LedgerRequest.Register createRegister(NodeProfile profile, UUID storeId) {
        ProcessVersion version = getMap().hasVersion4Rules()
                ? ProcessVersion.CURRENT
                : getMap().hasVersion3Rules() ? new ProcessVersion("0.4.0", 3, 4) : new ProcessVersion("0.2.0", 2, 2);
        return new LedgerRequest.Register(CLUSTER_ID, profile, storeId, createId(), 0, version, List.of());
    }

    public UUID createId() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    public List<String> registerNodes(int nodeCount, int rackCount) {
        return registerNodes(Stream.generate(() ->
                        createRegister("rack-" + lastNodeNumber % rackCount, "host-" + lastNodeNumber, CAPACITY_BYTES))
                .limit(nodeCount)
                .toList());
    }

    public List<String> registerNodes(List<LedgerRequest.Register> requests) {
        applyCommand(new Command.RegisterNodes(0, requests));
        return requests.stream()
                .map(request -> request.profile().endpoint().name())
                .toList();
    }

    public Response registerNode(LedgerRequest.Register request) {
        Outcome outcome = applyCommand(new Command.RegisterNodes(0, List.of(request)));
        return ((Outcome.Registrations) outcome).responses().getFirst();
    }

    public Response restartNode(String name) {
        return restartNode(name, getNode(name).storeId());
    }

    public Response restartNode(String name, UUID storeId) {
        deadNames.remove(name);
        return registerNode(createRegister(getNode(name).profile(), storeId));
    }

    public void restartWithLabels(String name, String rack, String host) {
        NodeInfo node = getNode(name);
        deadNames.remove(name);
        registerNode(createRegister(node.profile().withLabels(new NodeLabels(rack, host)), node.storeId()));
    }

    public void setHealth(NodeHealth health, String... names) {
        NavigableMap<Integer, Long> incarnations = new TreeMap<>();
        for (String name : names) {
            incarnations.put(getNode(name).id(), getNode(name).incarnation());
            if (health == NodeHealth.UP) {
                deadNames.remove(name);
            } else {
                deadNames.add(name);
            }
        }
        applyCommand(new Command.ChangeHealth(0, health, incarnations, "test"));
    }

    /** Commits that the nodes have no free space. */
    public void fillNodes(String... names) {
        NavigableMap<Integer, Long> incarnations = new TreeMap<>();
        for (String name : names) {
            incarnations.put(getNode(name).id(), getNode(name).incarnation());
            freeBytesByName.put(name, 0L);
        }
        applyCommand(new Command.ChangeFullness(0, true, incarnations));
    }

    /** Commits that the node has space again, namely the capacity that its partitions do not use. */
    public void clearFullness(String name) {
        freeBytesByName.remove(name);
        applyCommand(new Command.ChangeFullness(
                0, false, new TreeMap<>(Map.of(getNode(name).id(), getNode(name).incarnation()))));
    }

    public void addNodes(List<String> names) {
        runOperation(OperationType.ADD, names.toArray(String[]::new));
    }

    /** Submits the operation, runs the cluster until it is idle, and checks that the operation is done. */
    public void runOperation(OperationType type, String... names) {
        Operation operation = submitOperation(type, names);
        assertThat(operation.blockers()).isEmpty();
        runUntilIdle();
        assertThat(describeOperation(operation).state()).isEqualTo(OperationState.DONE);
    }

    public Operation submitOperation(OperationType type, String... names) {
        return ((Outcome.Decided) submitRequest(createRequest(type, names))).operation();
    }

    public static OperationRequest createRequest(OperationType type, String... names) {
        return new OperationRequest(type, List.of(names), List.of(), "alice", "patching", null, null);
    }

    public Outcome submitRequest(OperationRequest request) {
        NavigableMap<Integer, Long> responders = new TreeMap<>();
        NavigableMap<Integer, AdmissionEvidence.Space> space = new TreeMap<>();
        observeCluster().nodes().forEach((nodeId, observed) -> {
            NodeStatistics statistics = observed.getStatistics();
            space.put(nodeId, new AdmissionEvidence.Space(statistics.usedBytes(), statistics.freeBytes()));
            if (observed.isResponsive()) {
                responders.put(nodeId, getMap().getNode(nodeId).incarnation());
            }
        });
        return applyCommand(
                new Command.SubmitOperation(0, request, new AdmissionEvidence(responders, space, List.of())));
    }

    public OperationStatus describeOperation(Operation operation) {
        return createReport().describeOperation(state.operations().get(operation.id()));
    }

    public StatusReport createReport() {
        return new StatusReport(state, observeCluster(), Map.of(), true);
    }

    public ClusterObservation observeCluster() {
        int[] loads = countStoredPartitions();
        NavigableMap<Integer, NodeObservation> nodes = new TreeMap<>();
        for (NodeInfo node : getMap().nodes()) {
            long usedBytes = usedBytesByName.getOrDefault(node.name(), loads[node.id()] * partitionBytes);
            long freeBytes =
                    freeBytesByName.getOrDefault(node.name(), node.profile().capacityBytes() - usedBytes);
            boolean isAlive = !deadNames.contains(node.name());
            LedgerRequest.Heartbeat heartbeat = new LedgerRequest.Heartbeat(
                    node.id(),
                    node.incarnation(),
                    isAlive ? state.getEpoch() : 0,
                    true,
                    List.of(),
                    List.of(),
                    new NodeStatistics(0, usedBytes, freeBytes, usedBytes, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0),
                    null,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of());
            Traffic traffic = new Traffic(readsPerSecond, 0, 0, 0, movedBytesPerSecond, 0, 0);
            nodes.put(
                    node.id(),
                    new NodeObservation(
                            heartbeat,
                            heartbeat.epoch(),
                            0,
                            isAlive,
                            !isAlive,
                            traffic,
                            contentsByName.getOrDefault(node.name(), NodeContents.UNKNOWN),
                            Reachability.UNTESTED));
        }
        long[] sizes = new long[getMap().getPartitionCount()];
        Arrays.fill(sizes, partitionBytes);
        BitSet reportedNodeIds = new BitSet();
        nodes.keySet().forEach(reportedNodeIds::set);
        long[] blobCounts = new long[sizes.length];
        Arrays.fill(blobCounts, partitionBlobCount);
        return new ClusterObservation(nodes, sizes, blobCounts, reportedNodeIds);
    }

    /** A home keeps a partition while it has a substitute, which stores next to nothing until its backfill. */
    private int[] countStoredPartitions() {
        int[] counts = countLoads();
        state.partitionIndex().streamIrregular().forEach(partition -> {
            Assignment assignment = getMap().getAssignment(partition);
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                if (assignment.isDeferred(assignment.current().getNodeId(slot))) {
                    counts[assignment.current().getNodeId(slot)]--;
                    counts[state.partitionRecords().get(partition).homeIds().get(slot)]++;
                }
            }
        });
        return counts;
    }

    /** Returns the number of current sets that contain each node, by node ID. */
    public int[] countLoads() {
        int[] loads = new int[state.lastNodeId() + 1];
        getMap().assignments()
                .forEach(assignment -> assignment.current().listNodeIds().forEach(id -> loads[id]++));
        return loads;
    }

    public int getLoad(String name) {
        return countLoads()[getNode(name).id()];
    }

    /** Commits the planner's next moves, and returns them. */
    public List<Move> applyPlan() {
        ClusterObservation observation = observeCluster();
        if (!getMap().hasPlacement()) {
            applyCommand(
                    new Command.PlacePartitions(0, Planner.placePartitions(state, observation, random.nextLong())));
        }
        List<Move> moves =
                Planner.planMoves(state, observation, random.nextLong()).moves();
        long oldEpoch = state.getEpoch();
        applyCommand(new Command.ApplyMoves(0, moves, observation.collectAdoptedEpochs()));
        assertThat(state.getEpoch() > oldEpoch).isEqualTo(!moves.isEmpty());
        return moves;
    }

    /** Commits every report that the running nodes can make, and returns whether there was one. */
    public boolean syncNodes() {
        ClusterMap map = getMap();
        IntPredicate isAlive = id -> !deadNames.contains(map.getNode(id).name());
        Map<Integer, List<LedgerRequest.SyncReport>> reports = new TreeMap<>();
        for (int partition = 0; partition < map.assignments().size(); partition++) {
            Assignment assignment = map.getAssignment(partition);
            for (int nodeId : assignment.current().listNodeIds()) {
                if (canReport(map, assignment, nodeId, isAlive)) {
                    reports.computeIfAbsent(nodeId, _ -> new ArrayList<>())
                            .add(new LedgerRequest.SyncReport(partition, map.epoch()));
                    copyCount += Layout.isIncoming(assignment, nodeId) ? 1 : 0;
                }
            }
        }
        applyCommand(new Command.ApplyReports(
                0,
                reports.entrySet().stream()
                        .map(node -> new Command.NodeReports(
                                node.getKey(), map.getNode(node.getKey()).incarnation(), node.getValue(), List.of()))
                        .toList()));
        return !reports.isEmpty();
    }

    /** Whether a current member that has pulled from all reachable nodes has a sync report to make (P7). */
    public static boolean canReport(ClusterMap map, Assignment assignment, int nodeId, IntPredicate isReachable) {
        return !assignment.isDeferred(nodeId)
                && !map.getNode(nodeId).isFull()
                && ReportRule.isReportRelevant(map, assignment, nodeId, map.epoch())
                && isReachable.test(nodeId)
                && CoverRule.coversPreviousSets(map, assignment, isReachable);
    }

    public void runUntilIdle() {
        for (int round = 0; round < 10_000; round++) {
            if (!applyPlan().isEmpty()) {
                continue;
            }
            boolean hasConfirmed = confirmLosses();
            completeOperations();
            if (!syncNodes() && !releasePartitions() && !hasConfirmed) {
                return;
            }
        }
        throw new AssertionError("the cluster is still changing after 10,000 rounds");
    }

    /** Does for declared losses what the leader does after its waits, and returns whether the state has changed. */
    public boolean confirmLosses() {
        List<Command> commands = new ArrayList<>();
        state.listActiveOperations().stream()
                .filter(Operation::isAwaitingFence)
                .forEach(operation -> commands.add(new Command.ConfirmLoss(0, operation.id())));
        if (!ReplacementGate.listDeclaredGates(state).isEmpty()) {
            commands.add(new Command.OpenGates(state.getEpoch()));
        }
        commands.forEach(this::applyCommand);
        return !commands.isEmpty();
    }

    /** Commits the release of every settled partition by its running former holders (P10), and returns whether there was one. */
    public boolean releasePartitions() {
        ClusterMap map = getMap();
        List<Command.NodeReports> reports = new ArrayList<>();
        state.partitionIndex()
                .streamIrregular()
                .filter(partition -> map.getAssignment(partition).isSettled())
                .forEach(partition -> {
                    for (int nodeId : map.getAssignment(partition).formerHolderIds()) {
                        NodeInfo node = map.getNode(nodeId);
                        boolean keepsData = (node.state() == NodeState.DRAINING || node.state() == NodeState.DRAINED)
                                && !node.isRetiring();
                        if (!keepsData && !deadNames.contains(node.name())) {
                            reports.add(new Command.NodeReports(
                                    nodeId,
                                    node.incarnation(),
                                    List.of(),
                                    List.of(new LedgerRequest.HolderReport(partition, map.epoch(), false))));
                        }
                    }
                });
        applyCommand(new Command.ApplyReports(0, reports));
        return !reports.isEmpty();
    }

    private void completeOperations() {
        for (Operation operation : state.listActiveOperations()) {
            ClusterObservation observation = observeCluster();
            if (new OperationProgress(state, observation, new Layout(state, observation), operation).isComplete()) {
                applyCommand(new Command.CompleteOperation(0, operation.id()));
            }
        }
    }

    public List<List<Integer>> listMembers() {
        return getMap().assignments().stream()
                .map(assignment -> assignment.current().listNodeIds())
                .toList();
    }

    public String getMemberName(int partition, int slot) {
        return getMap().getNode(getMap().getAssignment(partition).current().getNodeId(slot))
                .name();
    }

    public boolean isSettled() {
        return getMap().assignments().stream().allMatch(Assignment::isSettled);
    }

    public int getMinLiveCopies() {
        return getMap().assignments().stream()
                .mapToInt(getMap()::countLiveCopies)
                .min()
                .orElseThrow();
    }
}
