package io.epochstore.ledger.coordinator;

import static io.epochstore.ledger.coordinator.CoordinatorFixture.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.state.Blocker;
import io.epochstore.ledger.state.OperationState;
import io.epochstore.ledger.view.OperationView;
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
        assertOperation(operationId, OperationState.RUNNING, Blocker.Code.AWAITING_RELEASE);
        assertThat(fixture.listCheckCodes()).isEmpty();

        fixture.nodes.get("node-4").damagedPartitions = List.of(node.heldPartitions.nextSetBit(0));
        assertOperation(operationId, OperationState.BLOCKED, Blocker.Code.DAMAGED_COPIES);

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

        OperationView view = submitOperation(OperationType.DECLARE_LOSS);

        assertThat(view.state()).isEqualTo(OperationState.RUNNING);
        assertThat(view.blockers()).extracting(Blocker::code).containsExactly(Blocker.Code.AWAITING_FENCE);
    }

    private OperationView submitOperation(OperationType type) {
        return getValue(fixture.submitOperation(type, false, "node-1"));
    }

    private void assertOperation(long operationId, OperationState expectedState, Blocker.Code... expectedCodes) {
        fixture.runSeconds(5);
        OperationView view = getValue(fixture.<AdminResult<OperationView>>awaitResult(
                callback -> fixture.coordinator.getAdmin().describeOperation(operationId, callback)));

        assertThat(view.blockers()).extracting(Blocker::code).containsExactly(expectedCodes);
        assertThat(view.state()).isEqualTo(expectedState);
    }
}
