package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.Traffic;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.planner.NodeContents;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.Reachability;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairBudgetTest {
    private static final Settings SETTINGS =
            Settings.DEFAULTS.withValue("repair_node_rate", "600").withValue("repair_cluster_rate", "1000");
    private static final NodeObservation IDLE = createNode(0, 3);
    private static final NodeObservation NORMAL = createNode(5, 2);
    private static final NodeObservation URGENT = createNode(5, 1);

    @Test
    void partitionsWithOneCopyGetTheClusterBudgetFirst() {
        assertThat(RepairBudget.divideRates(SETTINGS, List.of(URGENT, NORMAL, NORMAL)))
                .isEqualTo(new RepairBudget(600, 200, 200));
        assertThat(RepairBudget.divideRates(SETTINGS, List.of(URGENT, URGENT, NORMAL, NORMAL)))
                .isEqualTo(new RepairBudget(475, 25, 25));
    }

    @Test
    void idleNodesCanAllStartAtOnceWithinTheBudget() {
        RepairBudget budget = RepairBudget.divideRates(SETTINGS, List.of(IDLE, IDLE, IDLE, IDLE));

        assertThat(budget.getRate(IDLE.getStatistics())).isEqualTo(250);
    }

    private static NodeObservation createNode(int backfillPartitionCount, int minLiveCopies) {
        NodeStatistics statistics =
                new NodeStatistics(0, 0, 1, 0, 0, 0, backfillPartitionCount, minLiveCopies, 0, 0, 0, 0, 0, 0, 0);
        LedgerRequest.Heartbeat heartbeat = new LedgerRequest.Heartbeat(
                1, 1, 1, true, List.of(), List.of(), statistics, null, List.of(), List.of(), List.of(), List.of());
        return new NodeObservation(
                heartbeat, 1, 0, true, false, Traffic.NONE, NodeContents.UNKNOWN, Reachability.UNTESTED);
    }
}
