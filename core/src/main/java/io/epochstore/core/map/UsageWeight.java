package io.epochstore.core.map;

/**
 * The weight of a node's claims of one partition in a namespace's usage. The nodes that have the most of the partition share {@link #TOTAL},
 * so the weighted sum counts each blob once, however many copies or partial copies there are.
 */
public final class UsageWeight {
    /** Divisible by one, two and three nodes. */
    public static final int TOTAL = 6;

    /** The weight of each member of a healthy partition. */
    public static final int DEFAULT = TOTAL / ReplicaSet.SIZE;

    /** How much of the partition a node has, in ascending order. */
    private enum Rank {
        INCOMPLETE,
        FORMER_MEMBER,
        FULL_MEMBER,
        MEMBER
    }

    private UsageWeight() {}

    public static int computeWeight(ClusterMap map, int partition, int nodeId) {
        Assignment assignment = map.getAssignment(partition);
        Rank rank = assignment.isAssignedTo(nodeId) ? computeRank(map, assignment, nodeId) : Rank.INCOMPLETE;
        if (rank == Rank.INCOMPLETE) {
            return 0;
        }
        int nodeCount = 0;
        for (int peerId : assignment.listAssignedNodeIds()) {
            int order =
                    peerId == nodeId ? 0 : computeRank(map, assignment, peerId).compareTo(rank);
            // More than three former members may qualify. The first three are the newest.
            if (order > 0 || (peerId == nodeId && nodeCount >= ReplicaSet.SIZE)) {
                return 0;
            }
            nodeCount += order == 0 ? 1 : 0;
        }
        return TOTAL / Math.min(nodeCount, ReplicaSet.SIZE);
    }

    private static Rank computeRank(ClusterMap map, Assignment assignment, int nodeId) {
        NodeInfo node = map.getNode(nodeId);
        if (!node.isLive() || !CopyRule.holdsEndedSets(map, assignment, nodeId)) {
            return Rank.INCOMPLETE;
        }
        if (!assignment.current().contains(nodeId)) {
            return Rank.FORMER_MEMBER;
        }
        return node.isFull() ? Rank.FULL_MEMBER : Rank.MEMBER;
    }
}
