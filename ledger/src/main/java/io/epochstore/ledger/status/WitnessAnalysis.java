package io.epochstore.ledger.status;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.raft.quorum.SupersessionRule;
import java.util.Collection;
import java.util.List;

/** Predicts from the heartbeats and pings whether enough nodes answer for the {@link SupersessionRule}. */
record WitnessAnalysis(ClusterMap map, ClusterObservation observation) {
    /** Whether an operator's change that declares the loss of {@code lostNodeNames} finds enough nodes. */
    boolean permitsChange(Collection<String> lostNodeNames) {
        List<NodeObservation> answeringNodes = map.nodes().stream()
                .filter(node -> node.state() != NodeState.RETIRED)
                .map(node -> observation.getNode(node.id()))
                .filter(WitnessAnalysis::canAnswer)
                .toList();
        long registeredCount =
                answeringNodes.stream().filter(NodeObservation::isResponsive).count();
        return createRule(lostNodeNames).isConfirmedByCounts(answeringNodes.size(), registeredCount);
    }

    /** Whether the node's process runs, and too few nodes answer for its registration. */
    boolean isRegistrationBlocked(int nodeId) {
        NodeObservation node = observation.getNode(nodeId);
        return canAnswer(node)
                && !node.isResponsive()
                && createRule(List.of()).toleratesOldDisk()
                && !permitsChange(List.of());
    }

    /** Returns the nodes that the rule waits for, and whose loss can be declared. */
    List<Integer> listSilentNodeIds() {
        return map.nodes().stream()
                .filter(node -> node.state() != NodeState.RETIRED && node.state() != NodeState.PENDING)
                .filter(node -> node.health() != NodeHealth.UP && !node.isLossDeclared())
                .map(NodeInfo::id)
                .filter(id -> !observation.getNode(id).isRunning())
                .toList();
    }

    /** The term matters only for marks. */
    private SupersessionRule createRule(Collection<String> lostNodeNames) {
        return new SupersessionRule(map, 0, lostNodeNames);
    }

    private static boolean canAnswer(NodeObservation node) {
        return node.isRunning() && node.reachability().versionRefusal() == null;
    }
}
