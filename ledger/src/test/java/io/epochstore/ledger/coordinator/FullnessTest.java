package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.NodeStatus;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.PartitionRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node of six fills its whole capacity, and so keeps its share of the homes. */
class FullnessTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(6, 3);
    private final CoordinatorFixture.FakeNode node = fixture.nodes.get("node-1");

    @BeforeEach
    void fillNode() {
        node.usedBytes = LedgerFixture.CAPACITY_BYTES;
        node.freeBytes = 0;
    }

    @Test
    void fullMemberHasASubstituteUntilOnePercentIsFree() {
        List<List<Integer>> expectedMembers = listMembers();

        fixture.runSeconds(3);
        assertThat(listMembers()).noneMatch(ids -> ids.contains(node.registration.nodeId()));
        assertThat(fixture.describeNode("node-1").full()).isTrue();
        assertThat(fixture.getCheck("NODE_FULL").message()).contains(" 0 partitions save new blobs with only 2 copies");

        node.freeBytes = LedgerFixture.CAPACITY_BYTES / 200;
        fixture.runSeconds(10);
        assertThat(fixture.describeNode("node-1").full()).isTrue();

        node.freeBytes = LedgerFixture.CAPACITY_BYTES / 50;
        fixture.runSeconds(4);
        assertThat(listMembers()).isEqualTo(expectedMembers);
        assertThat(fixture.getState().map().assignments()).allMatch(Assignment::isSettled);
    }

    @Test
    void checkCountsNoRefusalsOnceSomeSpaceIsFree() {
        fixture.nodes.values().forEach(other -> {
            other.usedBytes = LedgerFixture.CAPACITY_BYTES;
            other.freeBytes = 0;
        });
        fixture.runSeconds(3);
        int partitionCount = fixture.getState().map().assignments().size();
        assertThat(fixture.getCheck("NODE_FULL").message()).contains(" %d refuse writes".formatted(partitionCount));

        fixture.nodes.values().forEach(other -> other.freeBytes = LedgerFixture.CAPACITY_BYTES / 200);
        fixture.runSeconds(3);

        assertThat(fixture.getCheck("NODE_FULL").message())
                .contains(" 0 partitions save new blobs with only 2 copies, and 0 refuse writes");
    }

    @Test
    void checkCountsAMemberThatIsDownAsRefusing() {
        var cluster = new CoordinatorFixture(3, 3);
        cluster.killNodes("node-2");
        cluster.nodes.get("node-1").freeBytes = 0;
        cluster.runSeconds(3);

        assertThat(cluster.getCheck("NODE_FULL").message())
                .contains(" 0 partitions save new blobs with only 2 copies, and 128 refuse writes");
    }

    @Test
    void nodeThatIsFullInOneHeartbeatMakesNoEpoch() {
        long expectedEpoch = fixture.getState().getEpoch();

        fixture.runSeconds(0.5);
        node.freeBytes = 1;
        fixture.runSeconds(5);

        assertThat(fixture.getState().getEpoch()).isEqualTo(expectedEpoch);
    }

    @Test
    void fullNodeKeepsItsTargetWhileReleasedBlobsAwaitCompaction() {
        fixture.runSeconds(3);
        int expectedTarget = fixture.describeNode("node-1").targetPartitionCount();
        List<List<Integer>> expectedHomes = listHomes();

        node.reclaimableBytes = node.usedBytes / 2;
        node.usedBytes -= node.reclaimableBytes;
        fixture.runSeconds(10);

        assertThat(fixture.describeNode("node-1").targetPartitionCount()).isEqualTo(expectedTarget);
        assertThat(listHomes()).isEqualTo(expectedHomes);
    }

    @Test
    void addToFullNodesIsDoneOnlyWhenTheNewNodesHaveTheirShare() {
        fixture.nodes.values().forEach(fullNode -> {
            fullNode.usedBytes = LedgerFixture.CAPACITY_BYTES;
            fullNode.freeBytes = 0;
        });
        fixture.runSeconds(3);
        String[] addedNames = fixture.startNodes(6);

        long operationId = CoordinatorFixture.getValue(fixture.submitOperation(OperationType.ADD, false, addedNames))
                .id();
        fixture.runUntil(() -> !fixture.getState().operations().get(operationId).isActive(), 60);

        for (String name : addedNames) {
            NodeStatus added = fixture.describeNode(name);
            assertThat(listHomes())
                    .filteredOn(homeIds -> homeIds.contains(added.id()))
                    .hasSizeGreaterThanOrEqualTo(added.targetPartitionCount() - 1);
        }
    }

    private List<List<Integer>> listHomes() {
        return fixture.getState().partitionRecords().stream()
                .map(PartitionRecord::homeIds)
                .toList();
    }

    private List<List<Integer>> listMembers() {
        return fixture.getState().map().assignments().stream()
                .map(assignment -> assignment.current().listNodeIds())
                .toList();
    }
}
