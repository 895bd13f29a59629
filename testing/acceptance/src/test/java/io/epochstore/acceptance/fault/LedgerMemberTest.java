package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.acceptance.fixture.LedgerObserver;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.common.Polling;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One cluster under load takes each change and fault of the ledger's members in turn. Each leaves three members. */
class LedgerMemberTest extends SharedClusterTestBase {
    /** Longer than a starting member waits for an absent one, plus several election timeouts. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(5);

    private LocalCluster processes;
    private LedgerObserver ledger;
    private int decisionCount;

    private String leader;
    private List<String> followers;

    @BeforeAll
    void startCluster() {
        cluster = LoadedCluster.start(fixture, LoadedCluster.createOptions().setNodeCount(3));
        processes = cluster.processes();
        ledger = new LedgerObserver(fixture);
    }

    @BeforeEach
    void findRoles() {
        leader = processes.waitForLeader();
        followers =
                listMemberNames().stream().filter(name -> !name.equals(leader)).toList();
    }

    @Override
    void verifyRecovery() {
        List<String> memberNames = listMemberNames();
        assertThat(memberNames).hasSize(3);
        processes.waitUntilReady(memberNames);
        commitDecision();
        cluster.verifyRecovery();
        ledger.assertOneOrderedHistory(memberNames);
    }

    @Test
    void growsToFiveMembersAndShrinksToThree() {
        List<String> newNames = List.of(spawnMember(), spawnMember());
        newNames.forEach(name -> changeMembers(List.of(name), List.of()));
        assertThat(listMemberNames()).hasSize(5);
        processes.waitUntilReady(newNames);

        List<String> removedNames = List.of(leader, followers.getFirst());
        removedNames.forEach(processes::killProcess);
        commitDecision();
        processes.startProcesses(removedNames);
        processes.waitUntilReady(removedNames);

        for (int count = 0; count < 2; count++) {
            String name = processes.waitForLeader();
            changeMembers(List.of(), List.of(name));
            Polling.waitUntil(
                    name + " to exit",
                    TIMEOUT,
                    () -> processes.findProcess(name).isEmpty());
            commitDecision();
        }
    }

    @Test
    void replacesADeadMemberWhoseReturnHasNoEffect() {
        processes.killProcess(leader);
        String newName = spawnMember();
        changeMembers(List.of(newName), List.of(leader));
        assertThat(listMemberNames()).contains(newName).doesNotContain(leader);
        processes.waitUntilReady(List.of(newName));

        // The new member is now needed for a majority, and the removed one must not count in it.
        processes.killProcess(followers.getFirst());
        commitDecision();
        processes.startProcesses(List.of(leader));
        commitDecision();
        assertThat(listMemberNames()).doesNotContain(leader);
        processes.killProcess(leader);
        cluster.startProcess(followers.getFirst());
    }

    @Test
    void readmitsAMemberWithAnEmptyDisk() {
        processes.wipeProcess(leader);
        commitDecision();
        cluster.startProcess(leader);

        processes.killProcess(followers.getFirst());
        commitDecision();
        cluster.startProcess(followers.getFirst());
    }

    /** Two members commit an epoch. One of them forgets it, and with the third member it is a majority. */
    @Test
    void waitsForTheOnlyMemberThatHasAReportedEpoch() throws IOException {
        String restoredName = followers.getFirst();
        var directory = new DataDirectory(fixture, restoredName);
        followers.forEach(processes::killProcess);
        directory.saveCopy();
        cluster.startProcess(restoredName);
        commitDecision();

        processes.killProcess(leader);
        processes.killProcess(restoredName);
        directory.restoreCopy();
        processes.startProcesses(followers);
        assertNoLeader(followers);
        cluster.load().assertAllReadable();
        processes.startProcesses(List.of(leader));
        resumeAfterOutage();
    }

    @Test
    void resumesAfterTwoOfThreeMembersRestart() {
        List<String> names = List.of(leader, followers.getFirst());
        names.forEach(processes::killProcess);
        cluster.load().assertAllReadable();
        processes.startProcesses(names);
        resumeAfterOutage();
    }

    @Test
    void startsNoSecondLedgerOnEmptyDisks() throws IOException {
        List<String> names = listMemberNames();
        List<DataDirectory> directories =
                names.stream().map(name -> new DataDirectory(fixture, name)).toList();
        names.forEach(processes::killProcess);
        directories.forEach(DataDirectory::saveCopy);
        names.forEach(processes::wipeProcess);
        processes.startProcesses(names);
        assertNoLeader(names);
        try (EpochstoreClient client = fixture.createClient(builder -> builder.timeout(Duration.ofSeconds(1)))) {
            assertThatThrownBy(() -> client.put(new byte[] {1})).isInstanceOf(OperationFailedException.class);
        }
        cluster.load().assertAllReadable();

        // With one real disk the empty members are still no majority. With two, the third is readmitted.
        for (int index = 0; index < 2; index++) {
            processes.killProcess(names.get(index));
            directories.get(index).restoreCopy();
            processes.startProcesses(List.of(names.get(index)));
            if (index == 0) {
                assertNoLeader(names);
            }
        }
        resumeAfterOutage();
    }

    private String spawnMember() {
        String name = processes.spawnLedgerMember();
        ledger.observeMember(name);
        return name;
    }

    /** Repeats the change while the ledger cannot decide it, as an operator does. */
    private void changeMembers(List<String> addedNames, List<String> removedNames) {
        List<String> addresses = addedNames.stream()
                .map(name -> ((ProcessEntry.Ledger) processes.getManifest().getProcess(name)).formatMemberAddress())
                .toList();
        cluster.admin().waitUntil("the change of the members", TIMEOUT, () -> {
            cluster.admin().changeMembers(addresses, removedNames);
            return true;
        });
    }

    private List<String> listMemberNames() {
        processes.waitForLeader();
        return cluster.admin().listMemberNames();
    }

    /** Makes an epoch, and waits until blobs are saved in it. */
    private void commitDecision() {
        Map<String, String> settings = Map.of("maintenance_timeout", (100 + ++decisionCount) + "m");
        cluster.admin().waitUntil("a new epoch", TIMEOUT, () -> {
            cluster.admin().updateSettings(settings);
            return true;
        });
        cluster.load().waitForWrites(50);
    }

    private void assertNoLeader(List<String> names) {
        long endNanos = System.nanoTime() + OBSERVATION_TIME.toNanos();
        do {
            for (String name : names) {
                try (AdminClient client = processes.createMemberClient(name)) {
                    ClusterStatus status = client.getStatus();
                    assertThat(status.epoch()).as("the epoch of %s", name).isNull();
                    assertThat(status.ledger().leader())
                            .as("the leader of %s", name)
                            .isNull();
                }
            }
            Polling.sleep(Duration.ofMillis(200));
        } while (System.nanoTime() - endNanos < 0);
    }

    /** Writes fail while there is no majority. */
    private void resumeAfterOutage() {
        processes.waitUntilReady(listMemberNames());
        cluster.load().restartWithoutFailures();
    }
}
