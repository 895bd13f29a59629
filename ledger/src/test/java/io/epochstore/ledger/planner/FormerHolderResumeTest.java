package io.epochstore.ledger.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.status.OperationProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The resume of a drained node that has kept its 192 partitions, each of which has grown since. */
class FormerHolderResumeTest {
    private static final String VICTIM = "node-1";
    private static final int FORMER_LOAD = 192;
    private static final long RETAINED_PARTITION_BYTES = 1_000_000;

    private final LedgerFixture fixture = LedgerFixture.createCluster(4, 4);
    private long diskBytes;

    @Test
    void nearlyFullNodeKeepsWhatFitsIn90Percent() {
        startResume(0.92, 0.004);

        restoreWithoutRelease();

        assertThat(fixture.getLoad(VICTIM)).isEqualTo(countFittingPartitions());
    }

    @Test
    void resumeWaitsForTheReleaseThatMakesRoom() {
        Operation resume = startResume(0.92, 0.2);
        restoreWithoutRelease();
        assertThat(fixture.getLoad(VICTIM)).isZero();
        assertThat(isComplete(resume)).isFalse();

        fixture.releasePartitions();
        restoreWithoutRelease();

        assertThat(fixture.getLoad(VICTIM)).isEqualTo(countFittingPartitions());
        assertThat(isComplete(resume)).isTrue();
    }

    @Test
    void resumeDoesNotWaitForAReleaseThatASilentMemberBlocks() {
        Operation resume = startResume(0.92, 0.2);

        fixture.deadNames.add("node-2");

        assertThat(isComplete(resume)).isTrue();
    }

    @Test
    void restoresLeaveHalfOfTheFreeSpaceUntilTheRelease() {
        startResume(0.88, 0.06);

        restoreWithoutRelease();

        assertThat(fixture.getLoad(VICTIM)).isGreaterThan(FORMER_LOAD / 2);
        assertThat(fixture.freeBytesByName.get(VICTIM)).isGreaterThan((long) (0.059 * diskBytes));
    }

    @Test
    void copyInProgressReservesOnlyItsMissingBytes() {
        startResume(0.5, 0.25);
        int nodeId = fixture.getNode(VICTIM).id();
        double oldSpareBytes = createLayout().getSpareBytes(nodeId);

        fixture.applyPlan();

        assertThat(fixture.getLoad(VICTIM)).isPositive();
        assertThat(oldSpareBytes - createLayout().getSpareBytes(nodeId))
                .isEqualTo(fixture.getLoad(VICTIM) * 0.25 * RETAINED_PARTITION_BYTES);
    }

    private Operation startResume(double usedFraction, double growthFraction) {
        fixture.runOperation(OperationType.DRAIN, VICTIM);
        fixture.partitionBlobCount = 1;
        diskBytes = (long) (FORMER_LOAD * RETAINED_PARTITION_BYTES / usedFraction);
        fixture.partitionBytes = Math.round(RETAINED_PARTITION_BYTES * (1 + growthFraction));
        reportUsage();
        return fixture.submitOperation(OperationType.RESUME, VICTIM);
    }

    private void restoreWithoutRelease() {
        do {
            reportUsage();
            fixture.applyPlan();
        } while (fixture.syncNodes());
    }

    private void reportUsage() {
        int nodeId = fixture.getNode(VICTIM).id();
        List<PartitionUsage> usages = new ArrayList<>();
        for (int partition = 0; partition < fixture.getMap().getPartitionCount(); partition++) {
            Assignment assignment = fixture.getMap().getAssignment(partition);
            if (assignment.isAssignedTo(nodeId)) {
                usages.add(new PartitionUsage(partition, 1, fixture.partitionBytes));
            } else if (assignment.formerHolderIds().contains(nodeId)) {
                usages.add(new PartitionUsage(partition, 1, RETAINED_PARTITION_BYTES));
            }
        }
        var report = new UsageReport(fixture.getMap().epoch(), usages);
        long usedBytes = usages.stream().mapToLong(PartitionUsage::byteCount).sum();
        fixture.contentsByName.put(VICTIM, new NodeContents(report, report, Set.of(), Set.of(), Set.of()));
        fixture.usedBytesByName.put(VICTIM, usedBytes);
        fixture.freeBytesByName.put(VICTIM, diskBytes - usedBytes);
    }

    private int countFittingPartitions() {
        return (int) (0.9 * diskBytes / fixture.partitionBytes);
    }

    private boolean isComplete(Operation operation) {
        return new OperationProgress(fixture.getState(), fixture.observeCluster(), createLayout(), operation)
                .isComplete();
    }

    private Layout createLayout() {
        return new Layout(fixture.getState(), fixture.observeCluster());
    }
}
