package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes that pause for seconds again and again, as some of a large cluster always do under load. */
class SlowNodesTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation =
            new Simulation(environment, new ClusterShape(6, 0, 6, 3, 6, Settings.DEFAULTS));
    private final Cluster cluster = simulation.cluster;
    private final Client client = new Client(cluster, simulation.checkers, "client");
    private final List<StorageMachine> slowMachines = cluster.listMachines().subList(0, 2);
    private final StorageMachine victim = cluster.listMachines().getLast();

    SlowNodesTest() {
        for (int index = 0; index < 100; index++) {
            client.putBlob(environment.createBlob(16), _ -> {});
        }
        environment.scheduler.runFor(Duration.ofSeconds(10));
    }

    @AfterEach
    void auditCluster() {
        victim.start();
        simulation.recoverAndAudit(client::isIdle);
    }

    @Test
    void substitutesStayWhileTheirHomesKeepPausingAndThenReturnInOneEpoch() {
        for (int round = 0; round < 8; round++) {
            pauseMachines(slowMachines, Duration.ofSeconds(3));
            environment.scheduler.runFor(Duration.ofSeconds(5));
        }
        assertThat(listMoveReasons()).isNotEmpty().noneMatch(reason -> reason.contains("return"));

        simulation.waitUntil(
                "all partitions have settled",
                Duration.ofSeconds(25),
                () -> cluster.getMap().assignments().stream().allMatch(Assignment::isSettled));

        assertThat(listMoveReasons())
                .filteredOn(reason -> reason.contains("return"))
                .hasSize(1);
    }

    @Test
    void substituteThatFallsSilentIsReplacedByItsHomeAtOnce() {
        pauseMachines(slowMachines, Duration.ofSeconds(3));
        environment.scheduler.runFor(Duration.ofSeconds(5));
        int substituteId = cluster.getMap().assignments().stream()
                .flatMap(assignment -> assignment.deferredNodeIds().stream())
                .findFirst()
                .orElseThrow();

        pauseMachines(List.of(cluster.getMachine(substituteId)), Duration.ofSeconds(4));
        environment.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getMap().assignments()).noneMatch(assignment -> assignment.isDeferred(substituteId));
    }

    @ParameterizedTest
    @EnumSource(names = {"MAINTENANCE", "DRAIN"})
    void requestIsAcceptedOnceEachSlowNodeHasAnswered(OperationType type) {
        pauseMachines(slowMachines.subList(0, 1), Duration.ofMillis(1500));
        pauseMachines(slowMachines.subList(1, 2), Duration.ofSeconds(3));

        assertThat(submitOperation(type).state()).isNotEqualTo(OperationState.REFUSED);
    }

    @Test
    void retireOfADeadNodeWaitsForItsSlowPeer() {
        victim.stop(StorageMachine.StopKind.KILL);
        pauseMachines(slowMachines.subList(0, 1), Duration.ofSeconds(3));

        assertThat(submitOperation(OperationType.RETIRE).state()).isNotEqualTo(OperationState.REFUSED);
    }

    @Test
    void requestIsRefusedWithinSecondsIfAPeerStaysSilent() {
        pauseMachines(slowMachines.subList(0, 1), Duration.ofSeconds(9));
        long startNanos = environment.readNanos();

        assertThat(submitOperation(OperationType.MAINTENANCE).state()).isEqualTo(OperationState.REFUSED);

        assertThat(Duration.ofNanos(environment.readNanos() - startNanos)).isLessThan(Duration.ofSeconds(7));
    }

    private void pauseMachines(List<StorageMachine> machines, Duration duration) {
        for (StorageMachine machine : machines) {
            machine.getLoop().pause();
            environment.scheduler.schedule(duration.toNanos(), machine.getLoop()::resume);
        }
    }

    private List<String> listMoveReasons() {
        return cluster.log.getState().recentHistory().stream()
                .filter(entry -> entry.type().equals("move"))
                .map(HistoryEntry::reason)
                .toList();
    }

    private OperationStatus submitOperation(OperationType type) {
        List<AdminResult<OperationStatus>> results = new ArrayList<>();
        simulation.operator.submitOperation(
                Objects.requireNonNull(cluster.log.findLeader()), type, List.of(victim.getName()), results::add);
        simulation.waitUntil("the request has an answer", TIMEOUT, () -> !results.isEmpty());
        return ((AdminResult.Success<OperationStatus>) results.getFirst()).value();
    }
}
