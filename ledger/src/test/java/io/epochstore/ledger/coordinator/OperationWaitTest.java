package io.epochstore.ledger.coordinator;

import static io.epochstore.ledger.coordinator.CoordinatorFixture.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a retire and a declared loss wait for, and how they show it. */
class OperationWaitTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(6, 3);
    private final CoordinatorFixture.FakeNode node = fixture.nodes.get("node-1");

    @Test
    void retireRunsWhileItsReleaseIsVerifiedAndIsBlockedByDamage() {
        node.canRelease = false;
        long operationId = submitOperation(OperationType.RETIRE).id();
        assertOperation(operationId, OperationState.RUNNING, "AWAITING_RELEASE");
        assertThat(fixture.listCheckCodes()).isEmpty();

        fixture.nodes.get("node-4").damagedPartitions = List.of(node.heldPartitions.nextSetBit(0));
        assertOperation(operationId, OperationState.BLOCKED, "DAMAGED_COPIES");

        fixture.nodes.get("node-4").damagedPartitions = List.of();
        node.canRelease = true;
        assertOperation(operationId, OperationState.DONE);
    }

    @Test
    void releaseDoesNotWaitForTheEndOfAPeersMaintenance() {
        fixture.runOperation(OperationType.DRAIN, "node-1");
        fixture.runOperation(OperationType.MAINTENANCE, "node-2");

        assertOperation(submitOperation(OperationType.RETIRE).id(), OperationState.DONE);
    }

    @Test
    void retireOfADrainedNodeThatDiesBeforeItsReleaseCompletes() {
        fixture.runOperation(OperationType.DRAIN, "node-1");
        node.canRelease = false;
        long operationId = submitOperation(OperationType.RETIRE).id();

        fixture.killNodes("node-1");

        assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.FAILED);
        assertOperation(operationId, OperationState.DONE);
    }

    @Test
    void declaredLossShowsItsWaitForTheMajority() {
        fixture.killNodes("node-1");

        OperationStatus view = submitOperation(OperationType.DECLARE_LOSS);

        assertThat(view.state()).isEqualTo(OperationState.RUNNING);
        assertThat(view.blockers()).extracting(OperationBlocker::code).containsExactly("AWAITING_FENCE");
    }

    private OperationStatus submitOperation(OperationType type) {
        return getValue(fixture.submitOperation(type, false, "node-1"));
    }

    private void assertOperation(long operationId, OperationState expectedState, String... expectedCodes) {
        fixture.runSeconds(5);
        OperationStatus view = getValue(fixture.<AdminResult<OperationStatus>>awaitResult(
                callback -> fixture.coordinator.getAdmin().describeOperation(operationId, callback)));

        assertThat(view.blockers()).extracting(OperationBlocker::code).containsExactly(expectedCodes);
        assertThat(view.state()).isEqualTo(expectedState);
    }
}
