package io.epochstore.node.sync;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;

/**
 * The order in which partitions are copied, lowest rank first: those below two live copies, then those for which a {@code
 * maintenance} request waits, and then the others by their live copies.
 */
final class SyncRank {
    private static final int MAINTENANCE_RANK = ReplicaSet.WRITE_QUORUM;

    private SyncRank() {}

    static int computeRank(ClusterMap map, Assignment assignment) {
        int liveCopies = map.countLiveCopies(assignment);
        if (liveCopies < ReplicaSet.WRITE_QUORUM) {
            return liveCopies;
        }
        for (int nodeId : assignment.listAssignedNodeIds()) {
            if (map.getNode(nodeId).state() == NodeState.ENTERING_MAINTENANCE) {
                return MAINTENANCE_RANK;
            }
        }
        return liveCopies + 1;
    }

    /** Whether a partition of {@code rank} lacks a second live copy. */
    static boolean isUrgent(int rank) {
        return rank < MAINTENANCE_RANK;
    }
}
