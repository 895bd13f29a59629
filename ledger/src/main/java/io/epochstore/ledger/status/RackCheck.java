package io.epochstore.ledger.status;

import io.epochstore.admin.api.HealthCheck.Severity;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import java.util.HashMap;
import java.util.Map;

/** Warns of partitions whose write quorum is within one rack, so that the loss of that rack can lose saved blobs. */
final class RackCheck {
    private RackCheck() {}

    static void addCheck(LedgerState state, CheckList checks) {
        int partitionCount = countPartitionsWithSharedRack(state);
        if (partitionCount == 0) {
            return;
        }
        long rackCount = state.map().nodes().stream()
                .filter(state::canBeHome)
                .map(node -> node.profile().rack())
                .distinct()
                .count();
        checks.addCheck(
                "SHARED_RACK",
                Severity.WARNING,
                partitionCount + " partitions have 2 or more copies in one rack",
                rackCount < ReplicaSet.SIZE
                        ? "The loss of that rack can lose saved blobs. Add nodes in %d more rack(s)."
                                .formatted(ReplicaSet.SIZE - rackCount)
                        : "This ends once nodes in the other racks are in service, have space and have taken their share.");
    }

    /** Compares integers, since every status request visits all partitions. */
    private static int countPartitionsWithSharedRack(LedgerState state) {
        ClusterMap map = state.map();
        Map<String, Integer> indexesByRack = new HashMap<>();
        int[] rackIndexes = new int[state.lastNodeId() + 1];
        for (NodeInfo node : map.nodes()) {
            rackIndexes[node.id()] =
                    indexesByRack.computeIfAbsent(node.profile().rack(), _ -> indexesByRack.size());
        }
        int count = 0;
        for (Assignment assignment : map.assignments()) {
            boolean isShared = hasSharedRack(assignment.current(), rackIndexes);
            // The blobs of a previous set have not all reached the current members.
            for (ReplicaSet set : assignment.previous()) {
                isShared |= hasSharedRack(set, rackIndexes);
            }
            count += isShared ? 1 : 0;
        }
        return count;
    }

    private static boolean hasSharedRack(ReplicaSet set, int[] rackIndexes) {
        int rack0 = rackIndexes[set.nodeId0()];
        int rack1 = rackIndexes[set.nodeId1()];
        int rack2 = rackIndexes[set.nodeId2()];
        return rack0 == rack1 || rack0 == rack2 || rack1 == rack2;
    }
}
