package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares status with the disks while members of partition 0 miss writes, and its backfills take minutes. Random runs have too few
 * blobs for that. The property {@code epochstore.missedWrites.seedCount} sets the number of random schedules.
 */
class MissedWriteCountTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    /** Longer than the failure detector and the nodes' reports of lag take. */
    private static final Duration DETECTION_TIME = Duration.ofSeconds(25);

    private static final int STEP_COUNT = 8;

    @Test
    void returningMemberIsNoCopyOfWritesThatItMissedBeforeItWasDown() {
        runScenario(1, scenario -> {
            List<StorageMachine> members = scenario.listMembers();
            scenario.isolateMachine(members.get(2));
            scenario.saveBlobs(20, 60_000);
            scenario.drainMachine(members.get(0));
            scenario.checkStatus();
            scenario.endFaults();
            scenario.checkStatus();
            assertThat(scenario.listMembers()).contains(members.get(2));

            members.get(0).stop(StorageMachine.StopKind.KILL);
            scenario.checkStatus();
        });
    }

    @Test
    void substituteCopiesTheWritesThatALaggingMemberCannotPull() {
        runScenario(1, scenario -> {
            List<StorageMachine> members = scenario.listMembers();
            scenario.blockReplication(members.get(2), members.subList(0, 2));
            List<Digest> digests = scenario.saveBlobs(5, 100);
            scenario.checkStatus();
            members.get(0).stop(StorageMachine.StopKind.KILL);
            scenario.checkStatus();
            scenario.saveBlobs(50, 100);
            scenario.checkStatus();

            scenario.simulation.waitUntil(
                    "the missed writes have 2 live copies",
                    TIMEOUT,
                    () -> digests.stream()
                            .allMatch(digest -> scenario.cluster.listIntactHolders(digest).stream()
                                            .filter(StorageMachine::isRunning)
                                            .count()
                                    >= 2));
        });
    }

    /** The first missed blob arrives in time, and the leaving node's blob count makes up for the others. */
    @Test
    void memberLagsWhileAnyBlobOfALogPageIsOverdue() {
        runScenario(1, scenario -> {
            List<StorageMachine> members = scenario.listMembers();
            scenario.drainMachine(members.get(0));
            scenario.checkStatus();
            scenario.blockReplication(members.get(1), scenario.cluster.listMachines());
            scenario.saveBlobs(20, 60_000);
            scenario.endFaults();
            scenario.checkStatus();
        });
    }

    @Test
    void memberIsNoCopyOfMissedWritesWhenItFinishesCatchingUp() {
        runScenario(1, MissedWriteCountTest::missWritesDuringBackfill);
    }

    /** The backfill is one log page, which the joining member pulls before it misses the writes. */
    private static void missWritesDuringBackfill(Scenario scenario) {
        List<StorageMachine> oldMembers = scenario.listMembers();
        scenario.drainMachine(oldMembers.getFirst());
        scenario.checkStatus();
        StorageMachine newMember = scenario.listMembers().stream()
                .filter(member -> !oldMembers.contains(member))
                .findFirst()
                .orElseThrow();
        scenario.blockReplication(newMember, List.of());
        List<Digest> digests = scenario.saveBlobs(60, 60_000);
        scenario.checkStatus();
        scenario.simulation.waitUntil(
                "partition 0 has settled",
                TIMEOUT,
                () -> scenario.cluster.getMap().getAssignment(0).isSettled());
        assertThat(digests).anyMatch(digest -> !newMember.holdsCopy(digest));
        scenario.checkStatusEverySecond(30);

        scenario.simulation.waitUntil(
                "the missed writes have 3 copies",
                TIMEOUT,
                () -> digests.stream().allMatch(newMember::holdsCopy));
        scenario.checkStatus();
        assertThat(scenario.simulation
                        .operator
                        .fetchClusterStatus()
                        .orElseThrow()
                        .minLiveCopies())
                .isEqualTo(3);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("epochstore.missedWrites.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void statusIsALowerBoundAfterEachRandomStep(long seed) {
        runScenario(seed, scenario -> {
            for (int step = 0; step < STEP_COUNT; step++) {
                scenario.applyRandomChange();
                scenario.saveBlobs(10, scenario.environment.pickElement(List.of(100, 60_000)));
                if (scenario.environment.drawChance(0.4)) {
                    scenario.applyRandomChange();
                }
                scenario.checkStatus();
            }
        });
    }

    private static void runScenario(long seed, Consumer<Scenario> script) {
        RunResult result = RunResult.runScript(seed, null, environment -> script.accept(new Scenario(environment)));
        assertThat(result.violation()).as("seed=%d", seed).isNull();
    }

    private static final class Scenario {
        final Environment environment;
        final Simulation simulation;
        final Cluster cluster;
        private final Client client;
        private final List<Runnable> faultEndActions = new ArrayList<>();
        private final List<StorageMachine> isolatedMachines = new ArrayList<>();

        Scenario(Environment environment) {
            this.environment = environment;
            Settings settings = Settings.DEFAULTS.withValue("repair_node_rate", "16KiB");
            simulation = new Simulation(environment, new ClusterShape(6, 0, 3, 3, 1, settings));
            cluster = simulation.cluster;
            client = new Client(cluster, simulation.checkers, "client");
            saveBlobs(100, 30_000);
            environment.scheduler.runFor(Duration.ofSeconds(3));
        }

        void applyRandomChange() {
            List<StorageMachine> members = environment.pickElements(listMembers(), 3);
            StorageMachine member = members.getFirst();
            int changeIndex = environment.random.nextInt(8);
            environment.trace(() -> "changeIndex=%d, members=%s".formatted(changeIndex, members));
            switch (changeIndex) {
                case 0 -> isolateMachine(member);
                case 1 -> blockReplication(member, members.subList(1, environment.random.nextInt(2, 4)));
                case 2 -> blockReplication(member, cluster.listMachines());
                case 3 -> drainMachine(member);
                case 4 -> stopMachine(environment.pickElement(cluster.listMachines()));
                case 5 -> {
                    if (member.isRunning()) {
                        member.restart();
                    }
                }
                default -> endFaults();
            }
        }

        void isolateMachine(StorageMachine machine) {
            Endpoint endpoint = machine.getEndpoint();
            isolatedMachines.add(machine);
            faultEndActions.add(environment.network.blockLinks(
                    (source, target) -> source.equals(endpoint) || target.equals(endpoint)));
        }

        /** The machine stays {@code UP}, gets no client's write, and can neither pull nor fetch from {@code peers}. */
        void blockReplication(StorageMachine machine, List<StorageMachine> peers) {
            Endpoint endpoint = machine.getEndpoint();
            List<Endpoint> peerEndpoints =
                    peers.stream().map(StorageMachine::getEndpoint).toList();
            faultEndActions.add(environment.addFilter((source, target, message) -> (message instanceof BlobRequest.Put
                            && target.equals(endpoint))
                    || (message instanceof SyncRequest && source.equals(endpoint) && peerEndpoints.contains(target))));
        }

        void stopMachine(StorageMachine machine) {
            if (machine.isRunning()) {
                machine.stop(StorageMachine.StopKind.KILL);
                faultEndActions.add(machine::start);
            }
        }

        void drainMachine(StorageMachine machine) {
            simulation.operator.submitOperation(OperationType.DRAIN, List.of(machine.getName()));
        }

        void endFaults() {
            faultEndActions.forEach(Runnable::run);
            faultEndActions.clear();
            isolatedMachines.clear();
        }

        void checkStatus() {
            environment.scheduler.runFor(DETECTION_TIME);
            compareStatusWithDisks();
        }

        void checkStatusEverySecond(int checkCount) {
            for (int index = 0; index < checkCount; index++) {
                environment.scheduler.runFor(Duration.ofSeconds(1));
                compareStatusWithDisks();
            }
        }

        private void compareStatusWithDisks() {
            simulation
                    .checkers
                    .status()
                    .checkView(
                            simulation.operator.fetchClusterStatus().orElseThrow(),
                            machine -> !isolatedMachines.contains(machine));
        }

        List<StorageMachine> listMembers() {
            return cluster.getMap().getAssignment(0).current().listNodeIds().stream()
                    .map(cluster::getMachine)
                    .toList();
        }

        List<Digest> saveBlobs(int count, int size) {
            List<Digest> digests = Stream.generate(() -> environment.createBlob(
                            size, digest -> cluster.getMap().getPartition(digest) == 0))
                    .limit(count)
                    .toList();
            digests.forEach(digest -> client.putBlob(digest, _ -> {}));
            simulation.waitUntil("the writes have ended", TIMEOUT, client::isIdle);
            return digests;
        }
    }
}
