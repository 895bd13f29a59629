package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.coordinator.CoordinatorFixture.FakeNode;
import io.epochstore.ledger.state.Command;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A retiring node releases one partition in each heartbeat. */
class ReleaseReportTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(6, 6);
    private final FakeNode node = fixture.nodes.get("node-1");

    @BeforeEach
    void startRetire() {
        fixture.runOperation(OperationType.DRAIN, "node-1");
        fixture.runSeconds(10);
        node.blobCount = 1;
        node.maxReleasesPerHeartbeat = 1;
        fixture.appendedCommands.clear();
        fixture.submitOperation(OperationType.RETIRE, false, "node-1");
    }

    @Test
    void commitsReleasesOnceInFiveSeconds() {
        fixture.runSeconds(14);

        assertThat(fixture.appendedCommands)
                .filteredOn(Command.ApplyReports.class::isInstance)
                .hasSize(3);
    }

    @Test
    void commitsTheLastReleaseWithoutDelay() {
        fixture.runSeconds(1);

        node.blobCount = 0;
        node.maxReleasesPerHeartbeat = Integer.MAX_VALUE;

        fixture.runUntil(() -> fixture.getState().map().findNode("node-1").state() == NodeState.RETIRED, 2);
    }
}
