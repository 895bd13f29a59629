package io.epochstore.ledger.coordinator;

import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.SafetyCheck;
import java.util.Collection;

/**
 * Divides {@code repair_cluster_rate} among the nodes, up to {@code repair_node_rate} each.
 *
 * @param urgentRate for a node that is copying a partition with fewer than two live copies
 * @param normalRate for a node that is copying other partitions
 * @param idleRate for a node that is copying nothing yet: its share if all nodes started at once
 */
record RepairBudget(long urgentRate, long normalRate, long idleRate) {
    /** Urgent repair leaves one part in this many to the rest, so that no node stalls with a budget of 0. */
    private static final int NORMAL_RESERVE_DIVISOR = 20;

    static RepairBudget divideRates(Settings settings, Collection<NodeObservation> nodes) {
        int urgentCount = 0;
        int normalCount = 0;
        for (NodeObservation node : nodes) {
            if (node.isResponsive() && node.getStatistics().backfillPartitionCount() > 0) {
                urgentCount += isUrgent(node.getStatistics()) ? 1 : 0;
                normalCount += isUrgent(node.getStatistics()) ? 0 : 1;
            }
        }
        long nodeRate = settings.getValue(Setting.REPAIR_NODE_RATE);
        long clusterRate = settings.getValue(Setting.REPAIR_CLUSTER_RATE);
        long urgentRate = divideRate(clusterRate - clusterRate / NORMAL_RESERVE_DIVISOR, urgentCount, nodeRate);
        long remainingRate = clusterRate - urgentRate * urgentCount;
        return new RepairBudget(
                urgentRate,
                divideRate(remainingRate, normalCount, nodeRate),
                divideRate(remainingRate, nodes.size() - urgentCount, nodeRate));
    }

    long getRate(NodeStatistics statistics) {
        if (statistics.backfillPartitionCount() == 0) {
            return idleRate;
        }
        return isUrgent(statistics) ? urgentRate : normalRate;
    }

    private static boolean isUrgent(NodeStatistics statistics) {
        return statistics.minBackfillLiveCopies() < SafetyCheck.MIN_LIVE_COPIES;
    }

    private static long divideRate(long rate, int nodeCount, long maxNodeRate) {
        return Math.min(maxNodeRate, Math.ceilDiv(rate, Math.max(1, nodeCount)));
    }
}
