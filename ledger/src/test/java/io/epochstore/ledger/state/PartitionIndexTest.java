package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionIndexTest {
    private final LedgerFixture fixture = LedgerFixture.createCluster(12, 4);

    @Test
    void agreesWithAScanThroughFailuresAndOperations() {
        assertThat(fixture.getState().partitionIndex().streamIrregular()).isEmpty();
        List<Runnable> events = List.of(
                () -> fixture.setHealth(NodeHealth.DOWN, "node-1"),
                () -> fixture.submitOperation(OperationType.DRAIN, "node-5"),
                () -> fixture.restartNode("node-1"),
                () -> fixture.setHealth(NodeHealth.UP, "node-1"),
                () -> fixture.submitOperation(OperationType.MAINTENANCE, "node-3"),
                () -> fixture.submitOperation(OperationType.RESUME, "node-3"),
                () -> fixture.submitOperation(OperationType.RETIRE, "node-5"));

        for (Runnable event : events) {
            event.run();
            assertIndexMatchesScan();
            fixture.applyPlan();
            assertIndexMatchesScan();
            fixture.syncNodes();
            assertIndexMatchesScan();
            fixture.runUntilIdle();
            assertIndexMatchesScan();
        }

        assertThat(fixture.getState().partitionIndex().streamIrregular()).isEmpty();
    }

    private void assertIndexMatchesScan() {
        LedgerState state = fixture.getState();
        assertThat(state.partitionIndex()).isEqualTo(PartitionIndex.createIndex(state.map(), state.partitionRecords()));
        assertThat(state.partitionIndex().countMemberships(state.lastNodeId())).isEqualTo(fixture.countLoads());
        assertThat(state.streamUnsettled().toList())
                .isEqualTo(state.map().assignments().stream()
                        .filter(assignment -> !assignment.isSettled())
                        .toList());
        for (NodeInfo node : state.map().nodes()) {
            NodeFilter filter = new NodeFilter(Set.of(node.id()));
            assertThat(SafetyCheck.listAffectedPartitions(state, Set.of(node.id())))
                    .isEqualTo(IntStream.range(0, state.map().getPartitionCount())
                            .filter(partition -> filter.isAssignedTo(state, partition))
                            .boxed()
                            .toList());
        }
    }
}
