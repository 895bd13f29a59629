package io.epochstore.ledger.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Command;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that returns with an empty disk. The time of a repair is that of the node with the most to fetch. */
class ReplacedDiskTest {
    private static final String VICTIM = "node-1";

    @ParameterizedTest(name = "nodeCount={0}, rackCount={1}")
    @CsvSource({"6, 3", "12, 3", "12, 6", "48, 8"})
    void thirdCopiesTakeNoLongerThanAfterADeathAndTheSlotsReturn(int nodeCount, int rackCount) {
        LedgerFixture dead = createCluster(nodeCount, rackCount);
        dead.setHealth(NodeHealth.DOWN, VICTIM);
        dead.setHealth(NodeHealth.FAILED, VICTIM);
        applyPlans(dead);
        LedgerFixture fixture = createCluster(nodeCount, rackCount);
        List<List<Integer>> oldMembers = fixture.listMembers();

        fixture.restartNode(VICTIM, fixture.createId());
        applyPlans(fixture);

        assertThat(countMaxFetches(fixture)).isLessThanOrEqualTo(countMaxFetches(dead));
        fixture.syncNodes();
        assertThat(fixture.getMinLiveCopies()).isEqualTo(3);
        fixture.runUntilIdle();
        assertThat(fixture.listMembers()).isEqualTo(oldMembers);
        assertThat(fixture.isSettled()).isTrue();
    }

    @ParameterizedTest(name = "nodeCount={0}, partitionBytes={1}")
    @CsvSource({"12, 1000000", "3, 1000000000"})
    void refillsInPlaceIfItIsSmallOrNoOtherNodeCanHelp(int nodeCount, long partitionBytes) {
        LedgerFixture fixture = createCluster(nodeCount, 3);
        fixture.partitionBytes = partitionBytes;

        fixture.restartNode(VICTIM, fixture.createId());

        assertThat(fixture.applyPlan()).isEmpty();
    }

    @Test
    void twoEmptyDisksDoNotFillEachOther() {
        LedgerFixture fixture = createCluster(24, 3);
        int oldLoad = fixture.getLoad(VICTIM);

        fixture.restartNode(VICTIM, fixture.createId());
        applyPlans(fixture);
        fixture.restartNode("node-4", fixture.createId());
        applyPlans(fixture);

        // The 8 nodes of the rack share both refills.
        assertThat(countMaxFetches(fixture)).isLessThanOrEqualTo(2 * oldLoad / 8 + 1);
    }

    @Test
    void convergesIfAHelpingNodeDies() {
        LedgerFixture fixture = createCluster(12, 3);
        fixture.restartNode(VICTIM, fixture.createId());
        applyPlans(fixture);

        fixture.deadNames.add("node-4");
        fixture.setHealth(NodeHealth.DOWN, "node-4");
        fixture.setHealth(NodeHealth.FAILED, "node-4");
        fixture.runUntilIdle();

        assertThat(fixture.isSettled()).isTrue();
        assertThat(fixture.getMinLiveCopies()).isEqualTo(3);
    }

    /** The node that has repaired the empty disk's slot is the only one that can replace the drained substitute. */
    @Test
    void substituteIsDrainedWhileAnEmptyDiskWaitsForItsSlot() {
        var fixture = new LedgerFixture(1, 1);
        fixture.addNodes(fixture.registerNodes(5, 5));
        String originName = fixture.getMemberName(0, 0);
        String absentName = fixture.getMemberName(0, 1);
        fixture.setHealth(NodeHealth.DOWN, originName);
        fixture.setHealth(NodeHealth.FAILED, originName);
        applyPlans(fixture);
        // All nodes but one report their sync, so that its partitions do not settle.
        List<LedgerRequest.SyncReport> reports = IntStream.range(
                        0, fixture.getMap().getPartitionCount())
                .mapToObj(partition ->
                        new LedgerRequest.SyncReport(partition, fixture.getMap().epoch()))
                .toList();
        fixture.applyCommand(new Command.ApplyReports(
                0,
                fixture.getMap().nodes().stream()
                        .filter(node -> node.isLive() && !node.name().equals(absentName))
                        .map(node -> new Command.NodeReports(node.id(), node.incarnation(), reports, List.of()))
                        .toList()));
        fixture.setHealth(NodeHealth.DOWN, absentName);
        fixture.runUntilIdle();
        fixture.restartNode(originName, fixture.createId());
        fixture.setHealth(NodeHealth.UP, originName);
        fixture.syncNodes();
        assertThat(fixture.getMap().getAssignment(0).deferredNodeIds()).hasSize(1);
        String substituteName = fixture.getMemberName(0, 1);

        fixture.runOperation(OperationType.DRAIN, substituteName);
    }

    /** The disk holds 64 of the 192 former partitions. Its configured capacity is either its size, or the former one. */
    @ParameterizedTest(name = "capacityGib={0}")
    @CsvSource({"64, 16", "1024, 57"})
    void resumeFillsASmallerDiskOnlyToItsTargetAndTo90Percent(long capacityGib, int maxLoad) {
        LedgerFixture fixture = createCluster(4, 4);
        fixture.runOperation(OperationType.DRAIN, VICTIM);
        NodeProfile profile = LedgerFixture.createProfile(VICTIM, "rack-0", "host-0", capacityGib << 30);
        fixture.registerNode(new LedgerRequest.Register(
                LedgerFixture.CLUSTER_ID, profile, fixture.createId(), fixture.createId(), 0));

        assertResumeFillsTo(fixture, 64, maxLoad);
    }

    /** The node had 192 partitions, and its target is now 96. It reports none of their present blobs. */
    @ParameterizedTest(name = "diskGib={0}")
    @CsvSource({"64, 57", "1024, 96"})
    void resumeFillsAFormerHolderOnlyToItsTargetAndTo90Percent(long diskGib, int maxLoad) {
        LedgerFixture fixture = createCluster(4, 4);
        fixture.runOperation(OperationType.DRAIN, VICTIM);
        fixture.addNodes(fixture.registerNodes(4, 4));

        assertResumeFillsTo(fixture, diskGib, maxLoad);
    }

    @Test
    void restoreKeepsRacksDistinctIfAnotherOriginHasNoSpace() {
        LedgerFixture fixture = createCluster(12, 4);
        fixture.runOperation(OperationType.DRAIN, VICTIM, "node-2");
        fixture.freeBytesByName.put("node-2", 1L);
        fixture.submitOperation(OperationType.RESUME, VICTIM, "node-2");

        do {
            fixture.applyPlan();
            assertThat(fixture.listMembers())
                    .allSatisfy(memberIds -> assertThat(memberIds)
                            .map(id -> fixture.getMap().getNode(id).profile().rack())
                            .doesNotHaveDuplicates());
        } while (fixture.syncNodes());

        assertThat(fixture.getLoad(VICTIM)).isPositive();
    }

    private static void assertResumeFillsTo(LedgerFixture fixture, long diskGib, int maxLoad) {
        fixture.submitOperation(OperationType.RESUME, VICTIM);

        do {
            fixture.freeBytesByName.put(VICTIM, (diskGib - fixture.getLoad(VICTIM)) << 30);
            fixture.applyPlan();
            assertThat(fixture.getLoad(VICTIM)).isLessThanOrEqualTo(maxLoad);
        } while (fixture.syncNodes());

        assertThat(fixture.getLoad(VICTIM)).isGreaterThanOrEqualTo(maxLoad - 1);
    }

    private static LedgerFixture createCluster(int nodeCount, int rackCount) {
        LedgerFixture fixture = LedgerFixture.createCluster(nodeCount, rackCount);
        fixture.partitionBytes = 1L << 30;
        return fixture;
    }

    private static void applyPlans(LedgerFixture fixture) {
        for (int round = 0; round < 10; round++) {
            fixture.applyPlan();
        }
        assertThat(fixture.applyPlan())
                .as("the moves of a plan while no copy completes")
                .isEmpty();
    }

    private static long countMaxFetches(LedgerFixture fixture) {
        return Collections.max(fixture.getMap().assignments().stream()
                .flatMap(assignment ->
                        assignment.current().listNodeIds().stream().filter(id -> !assignment.isFullHolder(id)))
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .values());
    }
}
