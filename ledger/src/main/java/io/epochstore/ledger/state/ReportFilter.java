package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReportRule;
import io.epochstore.core.message.LedgerRequest;

/** Decides whether the ledger accepts a sync report (P7). The leader applies it too, to keep void reports out of the log. */
public final class ReportFilter {
    private ReportFilter() {}

    public static boolean isAcceptable(ClusterMap map, int nodeId, long incarnation, LedgerRequest.SyncReport report) {
        NodeInfo node = map.findNode(nodeId);
        return node != null
                && node.incarnation() == incarnation
                && report.epoch() >= incarnation
                && report.epoch() <= map.epoch()
                && report.partition() >= 0
                && report.partition() < map.assignments().size()
                && isRelevant(map, nodeId, report);
    }

    private static boolean isRelevant(ClusterMap map, int nodeId, LedgerRequest.SyncReport report) {
        Assignment assignment = map.getAssignment(report.partition());
        return report.hasCover()
                ? ReportRule.isReportRelevant(map, assignment, nodeId, report.epoch())
                : ReportRule.isUncoveredReportRelevant(map, assignment, nodeId, report.epoch());
    }
}
