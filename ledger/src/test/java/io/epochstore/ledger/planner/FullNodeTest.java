package io.epochstore.ledger.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six nodes in three racks. A full node has reached its capacity with its 128 partitions, and cannot sync. */
class FullNodeTest {
    private static final String[] ALL_NAMES = {"node-1", "node-2", "node-3", "node-4", "node-5", "node-6"};

    private final LedgerFixture fixture = LedgerFixture.createCluster(6, 3);

    @BeforeEach
    void setSizes() {
        fixture.partitionBytes = LedgerFixture.CAPACITY_BYTES / 128;
        for (String name : ALL_NAMES) {
            fixture.freeBytesByName.put(name, 4 * LedgerFixture.CAPACITY_BYTES);
        }
    }

    @Test
    void substitutesCopyNoStoredData() {
        fixture.fillNodes("node-1");

        fixture.runUntilIdle();

        assertThat(fixture.getLoad("node-1")).isZero();
        assertThat(fixture.copyCount).isZero();
    }

    @Test
    void partitionWithAFullAndADeadMemberGetsASecondCopyAtOnce() {
        fixture.fillNodes("node-1");
        fixture.runUntilIdle();

        fixture.setHealth(NodeHealth.DOWN, "node-2");
        fixture.runUntilIdle();

        assertThat(fixture.getMinLiveCopies()).isEqualTo(2);
    }

    @Test
    void operationsCompleteWhileANodeStaysFull() {
        fixture.fillNodes("node-1");
        fixture.runUntilIdle();

        fixture.runOperation(OperationType.MAINTENANCE, "node-1");
        fixture.runOperation(OperationType.RESUME, "node-1");
        fixture.runOperation(OperationType.RETIRE, "node-2");
    }

    @Test
    void addedNodesFreeSpaceOnEveryFullNodeAndCopyOnlyTheirShare() {
        fixture.fillNodes(ALL_NAMES);

        fixture.submitOperation(OperationType.ADD, fixture.registerNodes(3, 3).toArray(String[]::new));
        for (int round = 0; round < 200; round++) {
            fixture.applyPlan();
            fixture.syncNodes();
            Stream.of(ALL_NAMES).filter(name -> countPartitions(name) < 126).forEach(fixture::clearFullness);
        }
        fixture.runUntilIdle();

        assertThat(ALL_NAMES).allMatch(name -> countPartitions(name) < 90);
        assertThat(fixture.isSettled()).isTrue();
        assertThat(fixture.copyCount).isBetween(240, 270);
    }

    @Test
    void nearlyFullNodesLeaveEachPartitionTwoMembersWithAllItsBlobs() {
        Stream.of(ALL_NAMES).forEach(name -> fixture.freeBytesByName.put(name, LedgerFixture.CAPACITY_BYTES / 50));
        for (String name : ALL_NAMES) {
            fixture.fillNodes(name);
            fixture.runUntilIdle();
            assertThat(fixture.getMap().assignments())
                    .allMatch(assignment -> assignment.deferredNodeIds().size() <= 1);
        }
        assertThat(fixture.getMap().assignments())
                .anyMatch(assignment -> assignment.deferredNodeIds().size() == 1);
    }

    private long countPartitions(String name) {
        int nodeId = fixture.getNode(name).id();
        return fixture.getMap().assignments().stream()
                .filter(assignment -> assignment.isAssignedTo(nodeId))
                .count();
    }
}
