package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.ReplacementGate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All three members of partition 0 are cut off, and declared lost. */
class LossFenceTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(8, 4);
    private final List<String> names = fixture.getState()
            .map()
            .listNames(fixture.getState().map().getAssignment(0).current().listNodeIds());

    @BeforeEach
    void declareLoss() {
        names.forEach(name -> fixture.nodes.get(name).setRunning(false));
        fixture.runUntil(() -> names.stream().allMatch(name -> fixture.getHealth(name) == NodeHealth.DOWN), 20);
        fixture.runSeconds(20);
        fixture.submitOperation(OperationType.DECLARE_LOSS, false, names.toArray(String[]::new));
    }

    @Test
    void declarationAndGateEachWaitForTheLeasesToExpire() {
        fixture.runSeconds(2.4);
        assertThat(isDeclared()).isFalse();
        fixture.runUntil(this::isDeclared, 1);

        fixture.runSeconds(2.4);
        assertThat(ReplacementGate.listDeclaredGates(fixture.getState())).contains(0);
        assertThat(fixture.appendedCommands).noneMatch(Command.OpenGates.class::isInstance);
        fixture.runUntil(() -> fixture.getState().map().getAssignment(0).isSettled(), 10);
    }

    @Test
    void declarationWaitsUntilAMajorityHasAppliedIt() {
        fixture.answersProbes = false;
        fixture.runSeconds(20);
        assertThat(isDeclared()).isFalse();

        fixture.answersProbes = true;
        fixture.runUntil(this::isDeclared, 3);
    }

    private boolean isDeclared() {
        return fixture.getState().map().findNode(names.getFirst()).isLossDeclared();
    }
}
