package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A drain begins while a {@code maintenance} waits for the reports of node-3. */
class MaintenanceHoldTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(5, 5);

    @BeforeEach
    void startOperations() {
        fixture.nodes.get("node-3").canSync = false;
        CoordinatorFixture.getValue(fixture.submitOperation(OperationType.MAINTENANCE, false, "node-1"));
        CoordinatorFixture.getValue(fixture.submitOperation(OperationType.DRAIN, false, "node-2"));
        fixture.runSeconds(5);
    }

    @Test
    void holdsSharedPartitionsUntilTheNodeIsInMaintenance() {
        assertThat(countMemberships("node-2")).isPositive();

        fixture.nodes.get("node-3").canSync = true;

        fixture.runUntil(() -> getNodeState("node-1") == NodeState.MAINTENANCE, 3);
        assertThat(getNodeState("node-2")).isEqualTo(NodeState.DRAINING);
        fixture.runUntil(() -> countMemberships("node-2") == 0, 3);
    }

    @Test
    void endsTheHoldOfABlockedMaintenance() {
        fixture.runSeconds(MaintenanceHold.MAX_HOLD_MILLIS / 1e3);

        assertThat(getNodeState("node-1")).isEqualTo(NodeState.ENTERING_MAINTENANCE);
        assertThat(countMemberships("node-2")).isZero();
    }

    private NodeState getNodeState(String name) {
        return fixture.getState().map().findNode(name).state();
    }

    private long countMemberships(String name) {
        int nodeId = fixture.getState().map().findNode(name).id();
        return fixture.getState().map().assignments().stream()
                .filter(assignment -> assignment.current().contains(nodeId))
                .count();
    }
}
