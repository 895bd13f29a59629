package io.epochstore.node;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.MapHistory;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.message.LedgerRequest.Heartbeat;
import io.epochstore.core.message.LedgerRequest.ProbeMajority;
import io.epochstore.core.message.LedgerRequest.Register;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** Three ledger members that admit every node, and otherwise publish only the placements that a test dictates. */
final class ScriptedLedger {
    static final UUID CLUSTER_ID = new UUID(1, 1);
    static final List<Endpoint> MEMBERS = IntStream.range(0, 3)
            .mapToObj(index -> new Endpoint("ledger-" + index, "ledger", index))
            .toList();

    final Map<Integer, Heartbeat> lastHeartbeats = new HashMap<>();

    /** How far each member's log is ahead of what it has applied. */
    long unappliedEntryCount;

    int probeCount;
    int probeSpacingMicros = 1000;

    /** Whether the members answer probes as they do between their start and their admission. */
    boolean isStarting;

    private final MapHistory history = new MapHistory();

    ScriptedLedger(Scheduler scheduler, SimulatedNetwork network) {
        history.adoptSnapshot(new ClusterMap(CLUSTER_ID, 1, 1, Settings.DEFAULTS, List.of(), List.of(), List.of()));
        for (Endpoint member : MEMBERS) {
            network.attach(member, scheduler.createLoop())
                    .setRequestHandler((request, responder) -> responder.accept(answer(member, request)));
        }
    }

    long getEpoch() {
        return history.getEpoch();
    }

    /** Gives both partitions this assignment in the next epoch. */
    void publishAssignment(Assignment assignment) {
        publish(List.of(), List.of(new MapDelta.Change(0, assignment), new MapDelta.Change(1, assignment)));
    }

    private void publish(List<NodeInfo> nodes, List<MapDelta.Change> changes) {
        var delta = new MapDelta(getEpoch() + 1, nodes, List.of(), changes, null, null, 0);
        history.adoptNext(delta.applyTo(history.findMap()), delta);
    }

    private Response answer(Endpoint member, Request request) {
        probeCount += request instanceof ProbeMajority ? 1 : 0;
        boolean isLeader = member.equals(MEMBERS.getFirst());
        return switch (request) {
            case GetMap getMap -> history.createUpdate(getMap.afterEpoch());
            case ProbeMajority _ ->
                new Response.ProbeAck(
                        member.name(),
                        new LedgerMembership(1, MEMBERS, List.of()),
                        isStarting ? 0 : getEpoch(),
                        getEpoch(),
                        getEpoch() + unappliedEntryCount,
                        probeSpacingMicros,
                        0);
            case Heartbeat heartbeat -> {
                lastHeartbeats.put(heartbeat.nodeId(), heartbeat);
                yield new Response.HeartbeatAck(getEpoch(), isLeader, 1, 1 << 30);
            }
            case Register register
            when isLeader -> {
                int nodeId = register.profile().endpoint().port();
                long incarnation = getEpoch() + 1;
                publish(
                        List.of(new NodeInfo(
                                nodeId,
                                register.profile(),
                                register.storeId(),
                                incarnation,
                                incarnation,
                                NodeState.ACTIVE,
                                NodeHealth.UP,
                                0)),
                        List.of());
                yield new Response.Registered(register.startId(), nodeId, incarnation, 0);
            }
            default -> new Response.Failure(ErrorCode.NOT_LEADER, "not the leader");
        };
    }
}
