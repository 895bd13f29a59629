package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node returns after its loss was declared. */
class DeclaredLossTest {
    private static final Duration STEP_DURATION = Duration.ofSeconds(30);

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation =
            new Simulation(environment, new ClusterShape(7, 0, 7, 3, 3, Settings.DEFAULTS));
    private final Cluster cluster = simulation.cluster;

    @Test
    void drainedNodeSuppliesTheLastCopyAndKeepsIt() {
        Digest digest = environment.createBlob(16);
        new Client(cluster, simulation.checkers, "client").putBlob(digest, _ -> {});
        environment.scheduler.runFor(STEP_DURATION);
        StorageMachine drained = cluster.listIntactHolders(digest).getFirst();
        runOperation(OperationType.DRAIN, List.of(drained));
        List<StorageMachine> holders = cluster.listIntactHolders(digest);
        holders.forEach(machine -> machine.stop(StorageMachine.StopKind.KILL));
        environment.scheduler.runFor(STEP_DURATION);
        runOperation(OperationType.DECLARE_LOSS, holders);
        assertThat(cluster.getMap().assignments()).allMatch(Assignment::isSettled);

        // The process that has seen the declaration ends before it has supplied the blob.
        Runnable removeFilter = environment.addFilter((_, _, message) -> message instanceof SyncRequest.FetchBlobs);
        drained.start();
        environment.scheduler.runFor(STEP_DURATION);
        drained.restart();
        removeFilter.run();
        environment.scheduler.runFor(STEP_DURATION);

        assertThat(cluster.listIntactHolders(digest))
                .filteredOn(StorageMachine::isRunning)
                .contains(drained)
                .hasSize(4);
    }

    private void runOperation(OperationType type, List<StorageMachine> machines) {
        List<String> names = machines.stream().map(StorageMachine::getName).toList();
        simulation.operator.submitOperation(cluster.log.findLeader(), type, names, _ -> {});
        environment.scheduler.runFor(STEP_DURATION);
    }
}
