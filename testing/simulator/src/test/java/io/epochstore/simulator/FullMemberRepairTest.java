package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.state.Command;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.cluster.Violation;
import io.epochstore.simulator.driver.Client;
import io.epochstore.simulator.driver.RepairAudit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two homes of partition 0 are full or failed, and the only other node can replace just one of them. */
class FullMemberRepairTest {
    private static final Duration DETECTION_TIME = Duration.ofSeconds(30);
    private static final int BLOB_BYTES = 60_000;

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

        awaitCopies();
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

    @Test
    void substituteBackfillsAThirdCopyThatFits() {
        Digest digest = saveBlob();
        fillDisk(fullHomes.getFirst());
        setFreeBytes(substitute, 4 * BLOB_BYTES);
        failLastHome();

        awaitCopies();
        assertThat(cluster.listIntactHolders(digest)).hasSize(3).contains(substitute);
    }

    /** No move is applied, as with a planner that orders no backfill. */
    @Test
    void auditRequiresAThirdCopyExactlyIfItsBackfillFits() {
        saveBlob();
        fillDisk(fullHomes.getFirst());
        cluster.log.setCommandFilter(command -> command instanceof Command.ApplyMoves moves
                ? new Command.ApplyMoves(moves.timeMillis(), List.of(), moves.adoptedEpochs())
                : command);
        failLastHome();
        assertThat(getAssignment().deferredNodeIds()).hasSize(1);

        setFreeBytes(substitute, BLOB_BYTES - 1);
        awaitCopies();

        setFreeBytes(substitute, BLOB_BYTES);
        assertThatThrownBy(this::awaitCopies).isInstanceOf(Violation.class).hasMessageStartingWith("REPAIR: ");
    }

    private void awaitCopies() {
        new RepairAudit(cluster, simulation.checkers, simulation.operator, _ -> true).awaitCopies();
    }

    private void failLastHome() {
        fullHomes.getLast().destroy();
        environment.scheduler.runFor(DETECTION_TIME.plusNanos(Settings.DEFAULTS.getValue(Setting.REPAIR_DELAY)));
    }

    private void setFreeBytes(StorageMachine machine, long freeBytes) {
        long capacityBytes = machine.getDisk().getAllocatedBytes() + (1 << 30);
        machine.getDisk().setCapacityBytes(capacityBytes);
        environment.scheduler.runFor(DETECTION_TIME);
        machine.getDisk().setCapacityBytes(capacityBytes + freeBytes - getFreeBytes(machine));
        environment.scheduler.runFor(DETECTION_TIME);
        assertThat(getFreeBytes(machine)).isEqualTo(freeBytes);
    }

    private static long getFreeBytes(StorageMachine machine) {
        return machine.getStore().getStatus().freeBytes();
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
                environment.createBlob(BLOB_BYTES, candidate -> cluster.getMap().getPartition(candidate) == 0);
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
