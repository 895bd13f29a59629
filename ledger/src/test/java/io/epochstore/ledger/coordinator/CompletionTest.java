package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.planner.Planner;
import io.epochstore.ledger.state.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompletionTest {
    @Test
    void drainCompletesInAPlanThatHasMovesOfAnAdd() {
        LedgerFixture fixture = LedgerFixture.createCluster(12, 4);
        Operation drain = fixture.submitOperation(OperationType.DRAIN, "node-1");
        while (!fixture.applyPlan().isEmpty() || fixture.syncNodes()) {
            assertThat(fixture.describeOperation(drain).isFinished()).isFalse();
        }
        fixture.submitOperation(OperationType.ADD, fixture.registerNodes(1, 4).getFirst());
        assertThat(Planner.planMoves(fixture.getState(), fixture.observeCluster(), 1)
                        .moves())
                .isNotEmpty();

        assertThat(PlacementDriver.listCompleteOperations(
                        fixture.getState(), fixture.observeCluster(), /* hasMoves= */ true))
                .extracting(Operation::id)
                .containsExactly(drain.id());
    }

    @Test
    void addWaitsForThePostponedReturnsOfPausedNodes() {
        var fixture = new CoordinatorFixture(4, 3);
        List<CoordinatorFixture.FakeNode> pausedNodes =
                List.of(fixture.nodes.get("node-2"), fixture.nodes.get("node-3"));
        pausedNodes.forEach(node -> node.setRunning(false));
        fixture.runSeconds(3);
        pausedNodes.forEach(node -> node.setRunning(true));
        fixture.runSeconds(1);

        long id = CoordinatorFixture.getValue(fixture.submitOperation(OperationType.ADD, false, fixture.startNodes(1)))
                .id();
        fixture.runUntil(() -> !fixture.getState().operations().get(id).isActive(), 60);

        var added = fixture.describeNode("node-5");
        assertThat(added.partitionCount()).isGreaterThanOrEqualTo(added.targetPartitionCount() - 3);
    }
}
