package io.epochstore.core.map;

/** P7: decides whether a sync report counts. A node uses it to decide to report, and the ledger to accept. */
public final class ReportRule {
    private ReportRule() {}

    /**
     * Whether raising the node's synced epoch to {@code reportEpoch} is valid and reaches, for the first time, the end
     * of a previous set or the threshold of a maintenance request. Accepting other reports would never end, since each
     * accepted report makes an epoch.
     */
    public static boolean isReportRelevant(ClusterMap map, Assignment assignment, int nodeId, long reportEpoch) {
        if (!assignment.namesNode(nodeId) || reportEpoch < assignment.settledEpoch()) {
            return false;
        }
        long syncedEpoch = assignment.getSyncedEpoch(nodeId);
        for (ReplicaSet set : assignment.previous()) {
            if (syncedEpoch < set.endEpoch() && set.endEpoch() <= reportEpoch) {
                return true;
            }
        }
        for (int namedNodeId : assignment.listNamedNodeIds()) {
            long requestEpoch = map.getNode(namedNodeId).stopRequestEpoch();
            if (syncedEpoch < requestEpoch && requestEpoch <= reportEpoch) {
                return true;
            }
        }
        return false;
    }
}
