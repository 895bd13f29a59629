package io.epochstore.ledger.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.Move;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Of a partition's homes, node-1 is down and node-2 is full, so node-3 may have the only live copy of a blob. The substitute, node-4,
 * has space for one and a half partitions, and is already ordered to copy another partition.
 */
class SecondCopySpaceTest {
    private final LedgerFixture fixture = LedgerFixture.createCluster(4, 4);
    private final int substituteId = fixture.getNode("node-4").id();
    private int urgentPartition;
    private int incomingPartition;

    @BeforeEach
    void createSubstituteWithIncomingPartition() {
        fixture.setHealth(NodeHealth.DOWN, "node-1");
        // Without sync reports, nothing shows that node-2 holds the writes of the previous set.
        fixture.applyPlan();
        int[] partitions = IntStream.range(0, fixture.getMap().getPartitionCount())
                .filter(partition -> fixture.getMap().getAssignment(partition).isDeferred(substituteId))
                .toArray();
        urgentPartition = partitions[0];
        incomingPartition = partitions[1];
        fixture.applyCommand(new Command.ApplyMoves(
                0,
                List.of(createBackfill(incomingPartition)),
                fixture.observeCluster().collectAdoptedEpochs()));
        assertThat(Layout.isIncoming(fixture.getMap().getAssignment(incomingPartition), substituteId))
                .isTrue();
        fixture.fillNodes("node-2");
        fixture.freeBytesByName.put("node-4", fixture.partitionBytes * 3 / 2);
        reportUsage("node-2", fixture.partitionBytes / 2, 0);
        reportUsage("node-4", 0, 0);
    }

    @Test
    void secondCopyUsesSpaceReservedForBlobsThatNoLiveNodeHolds() {
        reportUsage("node-3", fixture.partitionBytes, 0);

        assertThat(planSubstituteMoves()).containsExactly(createBackfill(urgentPartition));
    }

    @Test
    void secondCopyDoesNotUseSpaceReservedForBlobsThatALiveNodeHolds() {
        reportUsage("node-3", fixture.partitionBytes, fixture.partitionBytes);

        assertThat(planSubstituteMoves()).isEmpty();
    }

    @Test
    void reservationHoldsUntilEveryLiveSourceHasReportedItsUsage() {
        reportUsage("node-2", fixture.partitionBytes, 0);

        assertThat(planSubstituteMoves()).isEmpty();
    }

    private void reportUsage(String nodeName, long urgentBytes, long incomingBytes) {
        UsageReport report = new UsageReport(
                fixture.getState().getEpoch(),
                List.of(
                        new PartitionUsage(urgentPartition, Long.signum(urgentBytes), urgentBytes),
                        new PartitionUsage(incomingPartition, Long.signum(incomingBytes), incomingBytes)));
        fixture.contentsByName.put(nodeName, new NodeContents(report, report, Set.of(), Set.of(), Set.of()));
    }

    private List<Move> planSubstituteMoves() {
        return Planner.planMoves(fixture.getState(), fixture.observeCluster(), 1).moves().stream()
                .filter(move -> move.nodeId() == substituteId)
                .toList();
    }

    private Move createBackfill(int partition) {
        ReplicaSet set = fixture.getMap().getAssignment(partition).current();
        return new Move(
                Move.Kind.BACKFILL,
                partition,
                set.startEpoch(),
                set.listNodeIds().indexOf(substituteId),
                substituteId);
    }
}
