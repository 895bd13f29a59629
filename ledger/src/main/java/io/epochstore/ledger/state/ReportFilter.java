package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReportRule;
import io.epochstore.core.message.LedgerRequest;

/** Decides whether the ledger accepts a node's report (P7). The leader applies it too, to keep void reports out of the log. */
public final class ReportFilter {
    private ReportFilter() {}

    public static boolean isAcceptable(ClusterMap map, int nodeId, long incarnation, LedgerRequest.SyncReport report) {
        if (!isValid(map, nodeId, incarnation, report.partition(), report.epoch())) {
            return false;
        }
        Assignment assignment = map.getAssignment(report.partition());
        return report.hasCover()
                ? ReportRule.isReportRelevant(map, assignment, nodeId, report.epoch())
                : ReportRule.isUncoveredReportRelevant(map, assignment, nodeId, report.epoch());
    }

    /** A report from before the last settle is void: the node may have been assigned since. */
    public static boolean isAcceptable(
            ClusterMap map, int nodeId, long incarnation, LedgerRequest.HolderReport report) {
        if (!isValid(map, nodeId, incarnation, report.partition(), report.epoch())) {
            return false;
        }
        Assignment assignment = map.getAssignment(report.partition());
        return map.getNode(nodeId).state() != NodeState.RETIRED
                && !assignment.isAssignedTo(nodeId)
                && report.epoch() >= assignment.settledEpoch()
                && report.isHeld() != assignment.formerHolderIds().contains(nodeId);
    }

    private static boolean isValid(ClusterMap map, int nodeId, long incarnation, int partition, long epoch) {
        NodeInfo node = map.findNode(nodeId);
        return node != null
                && node.incarnation() == incarnation
                && epoch >= incarnation
                && epoch <= map.epoch()
                && partition >= 0
                && partition < map.assignments().size();
    }
}
