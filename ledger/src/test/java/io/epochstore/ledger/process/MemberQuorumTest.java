package io.epochstore.ledger.process;

import static io.epochstore.ledger.process.TestLedger.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.ledger.state.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What the members decide, depending on the storage nodes that they reach. */
@Execution(ExecutionMode.CONCURRENT)
class MemberQuorumTest {
    /** Several admissions and elections. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(5);

    @TempDir
    Path directory;

    @Test
    void waitsWithAnOldDiskAndTheHalfOfTheNodesThatMissedADecision() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            List<StubNode> nodes = ledger.startNodes(6);
            saveDiskOfRunningMember(ledger, 2);
            ledger.stopMembers(3);
            nodes.subList(3, 6).forEach(node -> node.setReachable(false));
            ledger.setScrubRate(1, 1);
            long epoch = ledger.getEpoch(1);
            ledger.stopMembers(1, 2);
            ledger.restoreDisk(2);
            nodes.subList(0, 3).forEach(node -> node.setReachable(false));
            nodes.subList(3, 6).forEach(node -> node.setReachable(true));

            ledger.startMembers(2, 3);
            assertNoEpoch(ledger, 2);

            ledger.startMembers(1);
            assertThat(ledger.getEpoch(2)).isEqualTo(epoch);
        }
    }

    @Test
    void waitsWithAnOldDiskInAClusterWithoutNodes() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            saveDiskOfRunningMember(ledger, 2);
            ledger.stopMembers(3);
            ledger.setScrubRate(1, 1);
            ledger.stopMembers(1, 2);
            ledger.restoreDisk(2);

            ledger.startMembers(2, 3);
            assertNoEpoch(ledger, 3);

            ledger.startMembers(1);
            assertThat(ledger.getEpoch(2)).isEqualTo(2);
        }
    }

    @Test
    void waitsForTheNodesWhenAllMembersHaveOldDisks() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startNode("node-1");
            for (int member = 1; member <= 3; member++) {
                saveDiskOfRunningMember(ledger, member);
            }
            ledger.setScrubRate(1, 1);
            long epoch = ledger.getEpoch(1);
            waitUntil(() -> assertThat(node.getMap().epoch()).isEqualTo(epoch));
            node.setReachable(false);
            ledger.stopMembers(1, 2, 3);
            for (int member = 1; member <= 3; member++) {
                ledger.restoreDisk(member);
            }

            ledger.startMembers(1, 2, 3);
            assertNoEpoch(ledger, 1);

            node.setReachable(true);
            ledger.waitForObstacle(1, "a storage node holds epoch=" + epoch, "recover the ledger");
        }
    }

    @Test
    void waitsWithTwoOldDisksAlthoughTheNodesHaveForgottenTheEpochOfAChange() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            List<StubNode> nodes = ledger.startNodes(3);
            ledger.stopMembers(1, 2, 3);
            ledger.saveDisk(1);
            ledger.saveDisk(2);
            ledger.startMembers(1, 2, 3);
            ledger.waitUntilReady(1, 2, 3);
            // The first two members may have decided before the third was admitted.
            nodes.forEach(StubNode::eraseMark);
            ledger.setScrubRate(1, 1);
            // The last two members must leave no mark while they stop.
            nodes.forEach(node -> node.setReachable(false));
            ledger.stopMembers(1, 2, 3);
            nodes.forEach(node -> node.setAnsweredEpochOffset(-1));
            nodes.forEach(node -> node.setReportedEpochOffset(-1));
            nodes.forEach(node -> node.setReachable(true));
            ledger.restoreDisk(1);
            ledger.restoreDisk(2);

            ledger.startMembers(1, 2);

            ledger.waitForObstacle(1, "a storage node holds the mark");
        }
    }

    @Test
    void decidesNothingWithABareMajorityAndTooFewNodes() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            List<StubNode> nodes = ledger.startNodes(3);
            int leader = ledger.findLeader(1);
            int follower = leader % 3 + 1;
            ledger.stopMembers(follower);
            nodes.get(0).setReachable(false);
            ledger.setScrubRate(leader, 1);
            long epoch = ledger.getEpoch(leader);

            nodes.get(1).setReachable(false);
            assertThat(ledger.sendRequest(leader, "PATCH", "/v1/settings", "{'scrub_rate': '2B'}")
                            .status())
                    .isGreaterThanOrEqualTo(503);
            assertThat(nodes.get(2).getMap().epoch()).isEqualTo(epoch);
            ledger.waitForObstacle(leader, "needs 2 of 3 storage nodes");

            ledger.startMembers(follower);
            ledger.setScrubRate(follower, 3);
        }
    }

    @Test
    void readmitsAMemberWithOneOfThreeMachinesDownUnlessANodeHasRestartedToo() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            List<StubNode> nodes = ledger.startNodes(3);
            ledger.stopMembers(3);
            nodes.get(2).setReachable(false);
            // The failure detector would take a more recent heartbeat for the node's return.
            waitUntil(() -> assertThat(ledger.awaitFresh(1, "/v1/nodes")
                            .at("/nodes/2/heartbeat_age_millis")
                            .asLong(0))
                    .isGreaterThan(3000));
            NodeInfo silentNode = nodes.get(2).getMap().findNode("node-3");
            Command markDown = new Command.ChangeHealth(
                    0, NodeHealth.DOWN, new TreeMap<>(Map.of(silentNode.id(), silentNode.incarnation())), "silent");
            waitUntil(() -> {
                MemberDivergenceTest.getMember(ledger, ledger.findLeader(1))
                        .getLog()
                        .submitCommand(markDown, _ -> {});
                assertThat(ledger.awaitFresh(1, "/v1/nodes").findValuesAsString("health"))
                        .containsExactly("UP", "UP", "DOWN");
            });
            ledger.setScrubRate(1, 1);

            ledger.stopMembers(2);
            ledger.startMembers(2);
            ledger.setScrubRate(2, 2);

            ledger.stopMembers(2);
            nodes.get(1).moveToNewPort();
            ledger.startMembers(2);
            ledger.waitForObstacle(2, "2 of 3 storage nodes have reported their marks");
            assertNoEpoch(ledger, 2);
        }
    }

    @Test
    void readmitsAMemberBeforeTheThirdNodeIsDown() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            List<StubNode> nodes = ledger.startNodes(3);
            nodes.get(2).setReachable(false);
            ledger.stopMembers(2, 3);

            ledger.startMembers(2);

            ledger.setScrubRate(2, 1);
        }
    }

    @Test
    void stopsDecidingOnceANodeReportsAnEpochBeyondTheLog() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startNode("node-1");
            int leader = ledger.findLeader(1);
            long epoch = ledger.getEpoch(leader);

            node.setReportedEpochOffset(1);

            ledger.waitForObstacle(leader, "a storage node holds epoch=" + (epoch + 1));
            ledger.sendRequest(leader, "PATCH", "/v1/settings", "{'scrub_rate': '1B'}")
                    .requireStatus(503);
            assertThat(node.getMap().epoch()).isEqualTo(epoch);
        }
    }

    @Test
    void restartsAfterAllNodesHaveMovedToOtherAddresses() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            List<StubNode> nodes = ledger.startNodes(3);
            ledger.stopMembers(1, 2, 3);
            nodes.forEach(StubNode::moveToNewPort);

            ledger.startMembers(1, 2);

            waitUntil(() -> assertThat(nodes).allMatch(StubNode::isRegistered));
        }
    }

    /** The nodes have no epoch of the recovered ledger yet, so only their marks can stop the lost one. */
    @Test
    void admitsTheRecoveredLedgerAndNotTheLostOne() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNodes(3);
            Path backup = ledger.saveBackup(1);
            ledger.stopMembers(3);
            ledger.setScrubRate(1, 1);
            ledger.stopMembers(1, 2);
            long epoch = LedgerProcess.recoverDirectory(ledger.getConfig(4), backup, List.of(), Set.of());

            ledger.startMembers(1, 2, 3);
            assertNoEpoch(ledger, 1);

            ledger.startMembers(4);
            assertThat(ledger.getEpoch(4)).isEqualTo(epoch);
        }
    }

    private static void saveDiskOfRunningMember(TestLedger ledger, int member) throws IOException {
        ledger.waitUntilReady(member);
        ledger.stopMembers(member);
        ledger.saveDisk(member);
        ledger.startMembers(member);
        ledger.waitUntilReady(member);
    }

    private static void assertNoEpoch(TestLedger ledger, int member) {
        await("no epoch of member " + member)
                .during(OBSERVATION_TIME)
                .atMost(OBSERVATION_TIME.multipliedBy(4))
                .dontCatchUncaughtExceptions()
                .until(() -> ledger.sendRequest(member, "GET", "/v1/cluster", "")
                        .json()
                        .get("epoch")
                        .isNull());
    }
}
