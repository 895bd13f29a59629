package io.epochstore.core.map;

/** P7: decides whether a sync report counts. A node uses it to decide to report, and the ledger to accept. */
public final class ReportRule {
    /** The synced epoch of a full holder that covers no set, since no set ends this early. */
    public static final long UNCOVERED_SYNCED_EPOCH = 1;

    private ReportRule() {}

    /**
     * Whether the node may become a full holder without a cover. A member that restarts while another is absent finds
     * no cover until that one is {@code FAILED}, and P8 refuses to retire it while there is only one full holder.
     */
    public static boolean isUncoveredReportRelevant(
            ClusterMap map, Assignment assignment, int nodeId, long reportEpoch) {
        NodeInfo node = map.getNode(nodeId);
        return !assignment.isFullHolder(nodeId)
                && reportEpoch >= assignment.settledEpoch()
                && assignment.previous().stream()
                        .anyMatch(set -> set.contains(nodeId)
                                && node.hasRestartedSince(set)
                                && !node.isLostTo(set)
                                && set.listNodeIds().stream()
                                        .anyMatch(id -> !map.getNode(id).isLive()));
    }

    /**
     * Whether raising the node's synced epoch to {@code reportEpoch} is valid and reaches, for the first time, the end
     * of a previous set or the threshold of a maintenance request. Accepting other reports would never end, since each
     * accepted report makes an epoch.
     */
    public static boolean isReportRelevant(ClusterMap map, Assignment assignment, int nodeId, long reportEpoch) {
        if (!assignment.isAssignedTo(nodeId) || reportEpoch < assignment.settledEpoch()) {
            return false;
        }
        long syncedEpoch = assignment.getSyncedEpoch(nodeId);
        for (ReplicaSet set : assignment.previous()) {
            if (syncedEpoch < set.endEpoch() && set.endEpoch() <= reportEpoch) {
                return true;
            }
        }
        for (int assignedNodeId : assignment.listAssignedNodeIds()) {
            NodeInfo node = map.getNode(assignedNodeId);
            long requestEpoch = node.state().isMaintenance() || !map.hasVersion5Rules() ? node.stopRequestEpoch() : 0;
            if (syncedEpoch < requestEpoch && requestEpoch <= reportEpoch) {
                return true;
            }
        }
        return false;
    }
}
