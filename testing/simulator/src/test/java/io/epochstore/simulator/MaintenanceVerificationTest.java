package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenanceVerificationTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** At these settings, verification takes several times {@code maintenance_timeout}. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void peersRepairUnknownDamageBeforeTheNodeMayStop(boolean isEnabled) {
        Settings settings = Settings.DEFAULTS
                .withValue("verification_max_age", isEnabled ? "0" : "unlimited")
                .withValue("scrub_rate", "0")
                .withValue("repair_node_rate", "128KiB")
                .withValue("maintenance_timeout", "5s");
        RunResult result = RunResult.runScript(1, null, environment -> {
            Simulation simulation = new Simulation(environment, new ClusterShape(3, 0, 3, 3, 1, settings));
            Cluster cluster = simulation.cluster;
            List<Digest> digests = saveBlobs(simulation);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainedNodeIsSafeToStopWithTwoLiveCopiesOnlyOnceTheyAreVerified(boolean isRetired) {
        Settings settings = Settings.DEFAULTS.withValue("scrub_rate", "0").withValue("repair_node_rate", "128KiB");
        RunResult result = RunResult.runScript(1, null, environment -> {
            Simulation simulation = new Simulation(environment, new ClusterShape(4, 0, 4, 3, 1, settings));
            Cluster cluster = simulation.cluster;
            List<Digest> digests = saveBlobs(simulation);
            Digest digest = digests.getLast();
            List<StorageMachine> holders = cluster.listIntactHolders(digest);
            String drainedName = holders.get(0).getName();
            simulation.operator.submitOperation(
                    cluster.log.findLeader(), OperationType.DRAIN, List.of(drainedName), _ -> {});
            simulation.waitUntil(
                    "the node is drained",
                    TIMEOUT,
                    () -> cluster.getMap().findNode(drainedName).state() == NodeState.DRAINED);
            holders.get(1).getDirectory().corruptCopy(digest);
            assertThat(isSafeToStop(simulation, drainedName)).isTrue();

            if (isRetired) {
                holders.get(0).stop(StorageMachine.StopKind.KILL);
                environment.scheduler.runFor(Duration.ofSeconds(6));
            }
            holders.get(2).stop(StorageMachine.StopKind.KILL);
            environment.scheduler.runFor(Duration.ofSeconds(6));
            if (isRetired) {
                retireStoppedNode(simulation, holders.get(0));
            } else {
                waitUntilSafeToStop(simulation, drainedName);
            }

            assertThat(holders.get(1).getDirectory().hasIntactCopy(digest)).isTrue();
        });

        assertThat(result.violation()).isNull();
    }

    @Test
    void peerThatReturnsDuringAMaintenanceCountsOnlyOnceItHasVerified() {
        Settings settings = Settings.DEFAULTS.withValue("scrub_rate", "0").withValue("repair_delay", "5s");
        RunResult result = RunResult.runScript(1, null, environment -> {
            Simulation simulation = new Simulation(environment, new ClusterShape(4, 0, 4, 3, 1, settings));
            Cluster cluster = simulation.cluster;
            Digest digest = saveBlobs(simulation).getFirst();
            List<StorageMachine> holders = cluster.listIntactHolders(digest);
            String name = holders.get(0).getName();
            StorageMachine returningPeer = holders.get(1);
            StorageMachine substitute = cluster.listMachines().stream()
                    .filter(machine -> !holders.contains(machine))
                    .findFirst()
                    .orElseThrow();
            // After a checkpoint, a start replays no record, and so does not find the damage.
            environment.scheduler.runFor(Duration.ofMinutes(1));
            returningPeer.stop(StorageMachine.StopKind.KILL);
            environment.scheduler.runFor(Duration.ofMinutes(1));
            simulation.operator.submitOperation(
                    cluster.log.findLeader(), OperationType.MAINTENANCE, List.of(name), _ -> {});
            simulation.waitUntil(
                    "the node is in maintenance",
                    TIMEOUT,
                    () -> cluster.getMap().findNode(name).state() == NodeState.MAINTENANCE);
            substitute.stop(StorageMachine.StopKind.KILL);
            environment.scheduler.runFor(Duration.ofSeconds(10));
            assertThat(isSafeToStop(simulation, name)).isFalse();

            returningPeer.getDirectory().corruptCopy(digest);
            returningPeer.start();
            waitUntilSafeToStop(simulation, name);

            assertThat(returningPeer.getDirectory().hasIntactCopy(digest)).isTrue();
        });

        assertThat(result.violation()).isNull();
    }

    static Set<String> listScheduleNames() {
        return VerificationSchedule.SCHEDULES.keySet();
    }

    @ParameterizedTest
    @MethodSource("listScheduleNames")
    void findsDamageInSpiteOfTheMaximumAge(String name) {
        assertThat(VerificationSchedule.runSchedule(name).violation()).as(name).isNull();
    }

    /** With {@code repair_node_rate=0}, a peer that had to read any copy would block the maintenance. */
    @Test
    void restartedPeersReadNothingWhileTheScrubIsWithinTheMaximumAge() {
        Settings settings =
                Settings.DEFAULTS.withValue("verification_max_age", "40s").withValue("scrub_rate", "1KiB");
        RunResult result = RunResult.runScript(1, null, environment -> {
            Simulation simulation = new Simulation(environment, new ClusterShape(3, 0, 3, 3, 1, settings));
            Cluster cluster = simulation.cluster;
            saveBlobs(simulation);
            environment.scheduler.runFor(Duration.ofMinutes(2));
            simulation.operator.changeSetting(Setting.REPAIR_NODE_RATE, "0");
            cluster.getMachine("B").restart();
            environment.scheduler.runFor(Duration.ofSeconds(3));

            simulation.operator.submitOperation(
                    cluster.log.findLeader(), OperationType.MAINTENANCE, List.of("A"), _ -> {});

            simulation.waitUntil(
                    "A is in maintenance",
                    Duration.ofSeconds(5),
                    () -> cluster.getMap().findNode("A").state() == NodeState.MAINTENANCE);
        });

        assertThat(result.violation()).isNull();
    }

    private static void retireStoppedNode(Simulation simulation, StorageMachine machine) {
        Cluster cluster = simulation.cluster;
        simulation.operator.submitOperation(
                cluster.log.findLeader(), OperationType.RETIRE, List.of(machine.getName()), _ -> {});
        simulation.waitUntil("the node is retired", TIMEOUT, () -> cluster.isRetired(machine));
    }

    private static void waitUntilSafeToStop(Simulation simulation, String name) {
        for (int count = 0; count < 600 && !isSafeToStop(simulation, name); count++) {
            simulation.environment.scheduler.runFor(Duration.ofMillis(200));
        }
        assertThat(isSafeToStop(simulation, name)).isTrue();
    }

    private static boolean isSafeToStop(Simulation simulation, String name) {
        return simulation.operator.fetchNodeStatuses().orElseThrow().stream()
                .anyMatch(node -> node.name().equals(name) && node.safeToStop());
    }

    private static List<Digest> saveBlobs(Simulation simulation) {
        Client client = new Client(simulation.cluster, simulation.checkers, "client");
        List<Digest> digests = Stream.generate(() -> simulation.environment.createBlob(100))
                .limit(600)
                .toList();
        digests.forEach(digest -> client.putBlob(digest, _ -> {}));
        simulation.waitUntil("the writes end", TIMEOUT, client::isIdle);
        simulation.environment.scheduler.runFor(Duration.ofSeconds(3));
        return digests;
    }
}
