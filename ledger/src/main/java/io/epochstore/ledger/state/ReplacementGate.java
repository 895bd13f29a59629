package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import java.util.Map;
import java.util.Set;

/** P4: every way in which a partition's {@link PartitionRecord#gate} closes and opens. */
public final class ReplacementGate {
    private ReplacementGate() {}

    /**
     * Whether the partition may have its next replacement. Until then, all three members of a superseded set could still
     * be at its epoch, and a reader would take their agreement as proof that its map is fresh (P6).
     */
    public static boolean isOpen(ClusterMap map, PartitionRecord record, Map<Integer, Long> adoptedEpochs) {
        ReplicaSet gate = record.gate();
        return gate == null
                || (gate.isLossDeclared() && gate.listNodeIds().stream().noneMatch(id -> hasReturned(map, id)))
                || gate.listNodeIds().stream().anyMatch(id -> adoptedEpochs.getOrDefault(id, 0L) >= gate.endEpoch());
    }

    /** Returns the gate after a replacement. Nodes that are declared gone can neither open one nor mislead a reader. */
    static ReplicaSet createGate(Draft draft, ReplicaSet superseded) {
        return markGate(superseded, superseded.isLossDeclared() && haveAllFailed(draft, superseded));
    }

    /** A synced epoch is evidence of adoption that is in the log, so it outlasts the node and the leader. */
    static void openIfSynced(Draft draft, int partition, Assignment assignment) {
        PartitionRecord record = draft.getPartitionRecord(partition);
        ReplicaSet gate = record.gate();
        if (gate != null
                && gate.listNodeIds().stream().anyMatch(id -> assignment.getSyncedEpoch(id) >= gate.endEpoch())) {
            draft.putPartitionRecord(partition, record.withGate(null));
        }
    }

    /**
     * No member of a gate whose nodes are all gone can open it, and none can mislead a reader. The others may have
     * failed earlier: a reader needs all three, so one that is really gone suffices. A member that is up has lost only
     * its data: it still answers readers, and opens the gate itself.
     */
    static void openIfGone(Draft draft, int partition, Set<Integer> nodeIds) {
        PartitionRecord record = draft.getPartitionRecord(partition);
        ReplicaSet gate = record.gate();
        if (gate != null
                && !gate.isLossDeclared()
                && gate.listNodeIds().stream().anyMatch(nodeIds::contains)
                && haveAllFailed(draft, gate)) {
            draft.putPartitionRecord(partition, record.withGate(markGate(gate, true)));
        }
    }

    private static ReplicaSet markGate(ReplicaSet gate, boolean isLossDeclared) {
        return ReplicaSet.create(gate.listNodeIds(), gate.startEpoch(), gate.endEpoch(), isLossDeclared);
    }

    /** A member that returns refutes the declaration, and can open the gate itself. */
    private static boolean hasReturned(ClusterMap map, int nodeId) {
        NodeInfo node = map.findNode(nodeId);
        return node != null && node.state() != NodeState.RETIRED && node.health() != NodeHealth.FAILED;
    }

    private static boolean haveAllFailed(Draft draft, ReplicaSet set) {
        return draft.countFailedNodes(set.listNodeIds()) == ReplicaSet.SIZE;
    }
}
