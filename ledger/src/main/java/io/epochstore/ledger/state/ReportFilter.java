package io.epochstore.ledger.state;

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
                && ReportRule.isReportRelevant(map, map.getAssignment(report.partition()), nodeId, report.epoch());
    }
}
