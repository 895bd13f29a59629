package io.epochstore.node;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.message.LedgerRequest.Heartbeat;
import io.epochstore.core.message.LedgerRequest.ProbeMajority;
import io.epochstore.core.message.LedgerRequest.Register;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/** Three ledger members that admit every node, and otherwise publish only the placements that a test dictates. */
public final class ScriptedLedger {
    public static final UUID CLUSTER_ID = new UUID(1, 1);
    public static final List<Endpoint> MEMBERS = IntStream.range(0, 3)
            .mapToObj(index -> new Endpoint("ledger-" + index, "ledger", index))
            .toList();

    public final Map<Integer, Heartbeat> lastHeartbeats = new HashMap<>();
    public final Set<UUID> retiredStoreIds = new HashSet<>();

    public long repairBytesPerSecond = 1 << 30;
    final List<Register> registrations = new ArrayList<>();

    /** How far each member's log is ahead of what it has applied. */
    long unappliedEntryCount;

    int probeCount;
    int probeSpacingMicros = 1000;

    /** Whether the members answer probes as they do between their start and their admission. */
    boolean isStarting;

    private final MapHistory history = new MapHistory();
    private LedgerMembership membership;

    ScriptedLedger(Scheduler scheduler, SimulatedNetwork network, int partitionBits) {
        history.adoptSnapshot(
                new ClusterMap(CLUSTER_ID, 1, partitionBits, Settings.DEFAULTS, List.of(), List.of(), List.of()));
        setMembers(MEMBERS, scheduler, network);
    }

    /** Starts {@code members}, and makes them the voters. Former members keep answering. */
    void setMembers(List<Endpoint> members, Scheduler scheduler, SimulatedNetwork network) {
        membership = new LedgerMembership(membership == null ? 1 : membership.version() + 1, members, List.of());
        for (Endpoint member : members) {
            network.attach(member, scheduler.createLoop())
                    .setRequestHandler((request, responder) -> responder.accept(answer(member, request)));
        }
    }

    public long getEpoch() {
        return history.getEpoch();
    }

    public ClusterMap getMap() {
        return history.findMap();
    }

    public void publishNode(NodeInfo node) {
        publish(List.of(node), List.of());
    }

    /** Gives all partitions this assignment in the next epoch. */
    public void publishAssignment(Assignment assignment) {
        publish(
                List.of(),
                IntStream.range(0, 1 << getMap().partitionBits())
                        .mapToObj(partition -> new MapDelta.Change(partition, assignment))
                        .toList());
    }

    public void publishNamespace(Namespace namespace) {
        publishNamespaces(List.of(namespace), Map.of());
    }

    public void publishPurge(Digest digest) {
        publishNamespaces(List.of(), Map.of(digest, getEpoch() + 1));
    }

    /** Publishes a snapshot with {@code table}, as a recovery from an old backup does. */
    public void recoverWithNamespaces(NamespaceTable table) {
        history.adoptSnapshot(new MapDelta(getEpoch() + 1, List.of(), List.of(), List.of(), null, null, 0)
                .applyTo(getMap())
                .withNamespaces(table));
    }

    private void publishNamespaces(List<Namespace> namespaces, Map<Digest, Long> purgeEpochs) {
        publishDelta(new MapDelta(
                getEpoch() + 1,
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                0,
                namespaces,
                new TreeMap<>(purgeEpochs)));
    }

    private void publish(List<NodeInfo> nodes, List<MapDelta.Change> changes) {
        publishDelta(new MapDelta(getEpoch() + 1, nodes, List.of(), changes, null, null, 0));
    }

    public void publishDelta(MapDelta delta) {
        history.adoptNext(delta.applyTo(history.findMap()), delta);
    }

    private Response answer(Endpoint member, Request request) {
        probeCount += request instanceof ProbeMajority ? 1 : 0;
        boolean isLeader = member.equals(MEMBERS.getFirst());
        return switch (request) {
            case GetMap getMap -> history.createUpdate(getMap.afterEpoch());
            case ProbeMajority probe ->
                new Response.ProbeAck(
                        member.name(),
                        membership,
                        isStarting ? 0 : getEpoch(),
                        getEpoch(),
                        getEpoch() + unappliedEntryCount,
                        probeSpacingMicros,
                        Math.max(
                                findLossEpoch(probe.nodeId()),
                                getMap().namespaces().getFenceEpoch()),
                        null);
            case Heartbeat heartbeat -> {
                lastHeartbeats.put(heartbeat.nodeId(), heartbeat);
                yield new Response.HeartbeatAck(getEpoch(), isLeader, membership.version(), repairBytesPerSecond, 0);
            }
            case Register register when isLeader -> registerNode(register);
            default -> new Response.Failure(ErrorCode.NOT_LEADER, "not the leader");
        };
    }

    private long findLossEpoch(int nodeId) {
        NodeInfo node = getMap().findNode(nodeId);
        return node == null ? 0 : node.lossEpoch();
    }

    private Response registerNode(Register request) {
        registrations.add(request);
        if (retiredStoreIds.contains(request.storeId())) {
            return new Response.Failure(ErrorCode.RETIRED, getEpoch(), "retired");
        }
        int nodeId = request.profile().endpoint().port();
        long incarnation = getEpoch() + 1;
        NodeInfo old = getMap().findNode(nodeId);
        publishNode(
                old != null && old.storeId().equals(request.storeId())
                        ? old.withIncarnation(request.profile(), old.storeId(), incarnation, old.storeIncarnation())
                        : new NodeInfo(
                                nodeId,
                                request.profile(),
                                request.storeId(),
                                incarnation,
                                incarnation,
                                NodeState.ACTIVE,
                                NodeHealth.UP,
                                0));
        return new Response.Registered(request.startId(), nodeId, incarnation, old == null ? 0 : old.incarnation());
    }
}
