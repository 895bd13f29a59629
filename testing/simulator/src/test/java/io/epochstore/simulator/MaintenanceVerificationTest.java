package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenanceVerificationTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** At these settings, verification takes several times {@code maintenance_timeout}. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void peersRepairUnknownDamageBeforeTheNodeMayStop(boolean isEnabled) {
        Settings settings = Settings.DEFAULTS
                .withValue("maintenance_verification", isEnabled ? "1" : "0")
                .withValue("scrub_rate", "0")
                .withValue("repair_node_rate", "128KiB")
                .withValue("maintenance_timeout", "5s");
        RunResult result = RunResult.runScript(1, null, environment -> {
            Simulation simulation = new Simulation(environment, new ClusterShape(3, 0, 3, 3, 1, settings));
            Cluster cluster = simulation.cluster;
            Client client = new Client(cluster, simulation.checkers, "client");
            List<Digest> digests = Stream.generate(() -> environment.createBlob(100))
                    .limit(600)
                    .toList();
            digests.forEach(digest -> client.putBlob(digest, _ -> {}));
            simulation.waitUntil("the writes end", TIMEOUT, client::isIdle);
            environment.scheduler.runFor(Duration.ofSeconds(3));
            List<Digest> corruptDigests = List.of(digests.getFirst(), digests.getLast());
            corruptDigests.forEach(cluster.getMachine("B").getDirectory()::corruptCopy);

            simulation.operator.submitOperation(
                    cluster.log.findLeader(), OperationType.MAINTENANCE, List.of("A"), _ -> {});
            simulation.waitUntil(
                    "A is in maintenance",
                    TIMEOUT,
                    () -> cluster.getMap().findNode("A").state() == NodeState.MAINTENANCE);

            assertThat(corruptDigests)
                    .allMatch(digest -> cluster.getMachine("B").getDirectory().hasIntactCopy(digest) == isEnabled);
            assertThat(cluster.log
                            .getState()
                            .getNodeRecord(cluster.getMap().findNode("A").id())
                            .isMaintenanceExpired())
                    .isFalse();
        });

        assertThat(result.violation()).isNull();
    }
}
