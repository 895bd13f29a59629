package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A node dies, and one that shares partitions with it restarts, while other nodes keep pausing. */
class DeadAndRestartedPeersTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration PAUSE_PERIOD = Duration.ofSeconds(4);
    private static final Duration PAUSE_DURATION = Duration.ofMillis(1800);

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation =
            new Simulation(environment, new ClusterShape(24, 0, 12, 3, 10, Settings.DEFAULTS));
    private final Cluster cluster = simulation.cluster;
    private final Client client = new Client(cluster, simulation.checkers, "client");
    private boolean isPausing = true;

    @Test
    void retireNamesOnlyTheMissingCoverAndSucceedsAfterTheDeclaration() {
        for (int index = 0; index < 300; index++) {
            client.putBlob(environment.createBlob(16), _ -> {});
        }
        environment.scheduler.runFor(Duration.ofSeconds(10));
        List<StorageMachine> members = cluster.getMap().getAssignment(0).current().listNodeIds().stream()
                .map(cluster::getMachine)
                .toList();
        StorageMachine dead = members.get(0);
        StorageMachine restarted = members.get(1);
        List<StorageMachine> others = cluster.listMachines().stream()
                .filter(machine -> !members.contains(machine))
                .toList();
        dead.destroy();
        environment.scheduler.runFor(Duration.ofSeconds(3));
        restarted.stop(StorageMachine.StopKind.KILL);
        environment.scheduler.runFor(Duration.ofSeconds(34));
        restarted.start();
        environment.scheduler.runFor(Duration.ofSeconds(10));
        List<StorageMachine> slowMachines = List.of(restarted, others.get(0), others.get(1));
        for (int index = 0; index < slowMachines.size(); index++) {
            schedulePauses(
                    slowMachines.get(index), PAUSE_PERIOD.multipliedBy(index).dividedBy(slowMachines.size()));
        }
        environment.scheduler.runFor(Duration.ofSeconds(10));

        for (int attempt = 0; attempt < 10; attempt++) {
            assertThat(submitOperation(OperationType.RETIRE, dead).blockers())
                    .extracting(OperationBlocker::code)
                    .as("attempt=%d", attempt)
                    .containsExactly("NO_COVER");
            environment.scheduler.runFor(Duration.ofSeconds(1));
        }

        assertThat(submitOperation(OperationType.DECLARE_LOSS, dead).state()).isNotEqualTo(OperationState.REFUSED);
        environment.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(submitOperation(OperationType.RETIRE, dead).state()).isNotEqualTo(OperationState.REFUSED);
        environment.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(submitOperation(OperationType.MAINTENANCE, others.getLast()).state())
                .isNotEqualTo(OperationState.REFUSED);

        isPausing = false;
        simulation.recoverAndAudit(client::isIdle);
    }

    private void schedulePauses(StorageMachine machine, Duration delay) {
        environment.scheduler.schedule(delay.toNanos(), () -> {
            if (isPausing) {
                machine.getLoop().pause();
                environment.scheduler.schedule(PAUSE_DURATION.toNanos(), machine.getLoop()::resume);
                schedulePauses(machine, PAUSE_PERIOD);
            }
        });
    }

    private OperationStatus submitOperation(OperationType type, StorageMachine machine) {
        List<AdminResult<OperationStatus>> results = new ArrayList<>();
        simulation.operator.submitOperation(
                Objects.requireNonNull(cluster.log.findLeader()), type, List.of(machine.getName()), results::add);
        simulation.waitUntil("the request has an answer", TIMEOUT, () -> !results.isEmpty());
        return ((AdminResult.Success<OperationStatus>) results.getFirst()).value();
    }
}
