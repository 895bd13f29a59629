package io.epochstore.core.map;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReportRuleTest {
    @Test
    void reportCountsOnlyWhenItFirstReachesTheEndOfASet() {
        ClusterMap map = TestMaps.createMap();
        Assignment assignment = TestMaps.createAssignment(new SyncedEpoch(3, 10));

        assertThat(ReportRule.isReportRelevant(map, assignment, 4, 10)).isTrue();
        assertThat(ReportRule.isReportRelevant(map, assignment, 4, 9)).isFalse();
        assertThat(ReportRule.isReportRelevant(map, assignment, 3, 20)).isFalse();
        assertThat(ReportRule.isReportRelevant(map, assignment, 6, 20)).isFalse();
    }

    @Test
    void reportCountsWhenItReachesAMaintenanceRequest() {
        ClusterMap map = TestMaps.createMap(
                TestMaps.createNode(5, 1, 1, NodeHealth.UP).withState(NodeState.ENTERING_MAINTENANCE, 15));
        Assignment assignment = TestMaps.createAssignment(new SyncedEpoch(3, 10));

        assertThat(ReportRule.isReportRelevant(map, assignment, 3, 15)).isTrue();
        assertThat(ReportRule.isReportRelevant(map, assignment, 3, 14)).isFalse();
    }
}
