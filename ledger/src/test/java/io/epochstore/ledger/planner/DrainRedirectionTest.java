package io.epochstore.ledger.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Move;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DrainRedirectionTest {
    private static final int RACK_COUNT = 4;
    private static final long PARTITION_BYTES = 64 << 20;

    /** The added node is in the rack of node-1, and so can take all of its slots. */
    @ParameterizedTest
    @ValueSource(ints = {12, 60})
    void copiesEachPartitionOnceIfAnAddFollowsTheFirstWave(int nodeCount) {
        LedgerFixture fixture = new LedgerFixture(12, 1);
        fixture.partitionBytes = PARTITION_BYTES;
        fixture.addNodes(fixture.registerNodes(nodeCount, RACK_COUNT));
        int drainedCount = fixture.getLoad("node-1");
        fixture.submitOperation(OperationType.DRAIN, "node-1");
        fixture.applyPlan();

        fixture.addNodes(fixture.registerNodes(1, RACK_COUNT));

        assertThat(fixture.getLoad("node-1")).isZero();
        assertThat(fixture.copyCount).isLessThanOrEqualTo(drainedCount * 11 / 10);
    }

    @Test
    void leavesRepairWithItsReceivers() {
        LedgerFixture fixture = LedgerFixture.createCluster(12, RACK_COUNT);
        fixture.partitionBytes = PARTITION_BYTES;
        fixture.submitOperation(OperationType.DRAIN, "node-1");
        List<Integer> partitions =
                fixture.applyPlan().stream().map(Move::partition).toList();
        fixture.setHealth(NodeHealth.DOWN, "node-1");

        fixture.submitOperation(
                OperationType.ADD, fixture.registerNodes(1, RACK_COUNT).getFirst());

        assertThat(fixture.applyPlan()).noneMatch(move -> partitions.contains(move.partition()));
    }
}
