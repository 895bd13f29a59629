package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import io.epochstore.simulator.driver.RepairAudit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two homes of partition 0 are full, and the only other node can replace just one of them. */
class FullMemberRepairTest {
    private static final Duration DETECTION_TIME = Duration.ofSeconds(30);

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation =
            new Simulation(environment, new ClusterShape(4, 0, 3, 3, 1, Settings.DEFAULTS));
    private final Cluster cluster = simulation.cluster;
    private final Client client = new Client(cluster, simulation.checkers, "client");
    private final List<StorageMachine> homes = listMembers();
    private final StorageMachine substitute = cluster.listMachines().stream()
            .filter(machine -> !homes.contains(machine))
            .findFirst()
            .orElseThrow();

    /** The substitute shares the rack of the third home, so no rebalance moves their slots to it. */
    private final List<StorageMachine> fullHomes = homes.stream()
            .filter(home -> !home.getRack().equals(substitute.getRack()))
            .toList();

    @Test
    void substituteCopiesTheWriteThatAFullMemberRefused() {
        fillDisk(substitute);
        fillDisk(fullHomes.getLast());
        Digest digest = saveBlob();
        replaceFirstHome();

        new RepairAudit(cluster, simulation.checkers, simulation.operator, _ -> true).awaitCopies();
        assertThat(cluster.listIntactHolders(digest)).hasSize(3).contains(substitute);
    }

    @Test
    void substituteDoesNotBackfillIfTheFullMemberHasRefusedNoWrite() {
        Digest digest = saveBlob();
        fillDisk(substitute);
        fillDisk(fullHomes.getLast());
        replaceFirstHome();

        assertThat(getAssignment().deferredNodeIds()).hasSize(1);
        assertThat(cluster.listIntactHolders(digest)).containsExactlyInAnyOrderElementsOf(homes);
    }

    private void replaceFirstHome() {
        fillDisk(fullHomes.getFirst());
        substitute.getDisk().setCapacityBytes(Long.MAX_VALUE);
        environment.scheduler.runFor(DETECTION_TIME.multipliedBy(3));
        assertThat(listMembers()).contains(substitute, fullHomes.getLast()).doesNotContain(fullHomes.getFirst());
    }

    private void fillDisk(StorageMachine machine) {
        machine.getDisk().setCapacityBytes(machine.getDisk().getAllocatedBytes());
        environment.scheduler.runFor(DETECTION_TIME);
    }

    private Digest saveBlob() {
        Digest digest =
                environment.createBlob(60_000, candidate -> cluster.getMap().getPartition(candidate) == 0);
        client.putBlob(digest, _ -> {});
        environment.scheduler.runFor(DETECTION_TIME);
        return digest;
    }

    private Assignment getAssignment() {
        return cluster.getMap().getAssignment(0);
    }

    private List<StorageMachine> listMembers() {
        return getAssignment().current().listNodeIds().stream()
                .map(cluster::getMachine)
                .toList();
    }
}
