package io.epochstore.ledger.process;

import static io.epochstore.ledger.process.TestLedger.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.ledger.raft.ratis.UncommittedEntries;
import io.epochstore.ledger.state.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

@Execution(ExecutionMode.CONCURRENT)
class LedgerRecoveryTest {
    @TempDir
    Path directory;

    @Test
    void resumesThePlacementThatWasMadeAfterTheBackup() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode firstNode = ledger.startNode("node-1");
            Path backup = ledger.saveBackup(1);
            ledger.startNode("node-2");
            ledger.startNode("node-3");
            ledger.sendChange(1, "POST", "/v1/operations", "{'type': 'add', 'nodes': ['node-1', 'node-2', 'node-3']}")
                    .requireStatus(202);
            waitUntil(() -> assertThat(firstNode.getMap().hasPlacement()).isTrue());
            assertThatThrownBy(() -> recoverMember(ledger, 4, backup, Set.of()))
                    .hasMessageContaining("still has a leader");
            ledger.stopMembers(1, 2, 3);
            ClusterMap lostMap = firstNode.getMap();
            for (int member = 1; member <= 3; member++) {
                ledger.wipeMember(member);
            }

            long epoch = recoverMember(ledger, 1, backup, Set.of());
            ledger.startMembers(1, 2, 3);
            waitUntil(() -> assertThat(firstNode.getMap().epoch()).isGreaterThanOrEqualTo(epoch));
            assertThat(epoch).isGreaterThan(lostMap.epoch());
            assertThat(firstNode.getMap().assignments()).isEqualTo(lostMap.assignments());
            assertThat(ledger.awaitFresh(1, "/v1/cluster").findValuesAsString("code"))
                    .contains("LEDGER_NOT_REDUNDANT");

            String additions = "{'add': ['%s', '%s']}".formatted(ledger.getAddress(2), ledger.getAddress(3));
            ledger.sendChange(1, "POST", "/v1/ledger/members", additions).requireStatus(200);
            ledger.waitUntilReady(2, 3);
            assertThat(ledger.awaitFresh(1, "/v1/cluster").findValuesAsString("code"))
                    .doesNotContain("LEDGER_NOT_REDUNDANT");
            ledger.stopMembers(1);
            ledger.startNode("node-4");
            ledger.sendChange(2, "POST", "/v1/operations", "{'type': 'add', 'nodes': ['node-4']}")
                    .requireStatus(202);
            assertThat(ledger.awaitFresh(3, "/v1/history").findValuesAsString("type"))
                    .containsSubsequence("register", "recover", "add");
        }
    }

    @Test
    void opensAGenerationInEveryOpenNamespaceAndPausesDeletion() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startPlacedNodes(3).getFirst();
            Path backup = ledger.saveBackup(1);
            for (String fields : List.of(
                    "'create_namespace', 'namespace': 'builds', 'retention': '1d'",
                    "'create_namespace', 'namespace': 'show'",
                    "'delete_namespace', 'namespace': 'show'")) {
                ledger.sendChange(1, "POST", "/v1/operations", "{'type': %s}".formatted(fields))
                        .requireStatus(202);
            }
            waitUntil(() ->
                    assertThat(node.getMap().namespaces().listNamespaces()).anyMatch(Namespace::isClosed));
            long showId = node.getMap().namespaces().findByName("show").id();
            ledger.stopMembers(1, 2, 3);

            long epoch = recoverMember(ledger, 4, backup, Set.of());
            ledger.startMembers(4);

            JsonNode list = ledger.awaitFresh(4, "/v1/namespaces");
            assertThat(list.get("deletion_paused").asBoolean()).isTrue();
            assertThat(list.findValuesAsString("name")).containsExactly("default", "builds", "show");
            assertThat(list.findValuesAsString("open_generation").subList(0, 2)).containsOnly(Long.toString(epoch));
            // No node reports to the address of member 4, so its status stays stale although its state is fresh.
            assertThat(ledger.sendRequest(4, "GET", "/v1/cluster", "")
                            .requireStatus(200)
                            .findValuesAsString("code"))
                    .contains("DELETION_PAUSED", "NAMESPACE_CLOSED");
            String reopening =
                    "{'type': 'create_namespace', 'namespace': 'show', 'namespace_id': %d}".formatted(showId);
            ledger.sendChange(4, "POST", "/v1/operations", reopening).requireStatus(202);
            assertThat(ledger.awaitFresh(4, "/v1/namespaces").findValuesAsString("closed"))
                    .containsOnly("false");
        }
    }

    @Test
    void keepsACutoffThatOnlyAStoreKnows() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startPlacedNodes(3).getFirst();
            Path backup = ledger.saveBackup(1);
            ledger.stopMembers(1, 2, 3);
            node.storeCutoffs = new TreeMap<>(Map.of(Namespace.DEFAULT_ID, 3L));

            recoverMember(ledger, 4, backup, Set.of());
            ledger.startMembers(4);

            assertThat(ledger.awaitFresh(4, "/v1/namespaces").findValuesAsString("cutoff"))
                    .containsExactly("3");
        }
    }

    @Test
    void recoversFromASurvivorOnlyOnceSilentNodesAreAccountedFor() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNode("node-1").close();
            ledger.startNode("node-2").close();
            ledger.startNode("node-3");
            ledger.setScrubRate(3, 7);
            ledger.getEpoch(3);
            ledger.stopMembers(1, 2, 3);

            Path survivor = ledger.getDirectory(3);
            assertThatThrownBy(() -> recoverMember(ledger, 4, survivor, Set.of()))
                    .hasMessageContaining("[node-1, node-2]");
            long epoch = recoverMember(ledger, 4, survivor, Set.of("node-1"));
            ledger.startMembers(4);
            assertThat(ledger.getEpoch(4)).isEqualTo(epoch);
            assertThat(ledger.awaitFresh(4, "/v1/settings")
                            .at("/settings/scrub_rate")
                            .asString())
                    .isEqualTo("7B");
        }
    }

    @Test
    void admitsOnlyTheLaterOfTwoRecoveredLedgers() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            List<StubNode> nodes = ledger.startNodes(3);
            Path backup = ledger.saveBackup(1);
            ledger.stopMembers(1, 2, 3);
            recoverMember(ledger, 4, backup, Set.of());
            long epoch = recoverMember(ledger, 5, backup, Set.of());

            nodes.forEach(node -> node.setReachable(false));
            ledger.startMembers(4, 5);
            ledger.waitForObstacle(4, "0 storage nodes have reported their marks");
            nodes.forEach(node -> node.setReachable(true));

            assertThat(ledger.getEpoch(5)).isEqualTo(epoch);
            ledger.waitForObstacle(4, "a storage node holds the mark");
            ledger.sendRequest(4, "PATCH", "/v1/settings", "{'scrub_rate': '1B'}")
                    .requireStatus(503);
        }
    }

    /** The later recovery does not reach the earlier member, as if that were paused, and these nodes report no lease. */
    @Test
    void decidesNothingOnARunningMemberAfterALaterRecovery() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNodes(3);
            Path backup = ledger.saveBackup(1);
            ledger.stopMembers(1, 2, 3);
            recoverMember(ledger, 4, backup, Set.of());
            ledger.startMembers(4);
            ledger.setScrubRate(4, 1);

            recoverMember(ledger, 5, backup, Set.of());

            ledger.sendRequest(4, "PATCH", "/v1/settings", "{'scrub_rate': '2B'}")
                    .requireStatus(503);
            ledger.waitForObstacle(4, "a recovery has replaced it");
        }
    }

    /** The lost members may have replaced the survivor's last entry. */
    @Test
    void publishesNoHistoryEntryThatIsNotKnownToBeCommitted() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNodes(3);
            long committedEpoch = ledger.getEpoch(1);
            ledger.stopMembers(1, 2, 3);
            UncommittedEntries.appendCommand(
                    ledger.getDirectory(1),
                    new Command.ChangeSettings(0, new TreeMap<>(Map.of("scrub_rate", "1B")), "alice", "uncommitted"));

            long epoch = recoverMember(ledger, 4, ledger.getDirectory(1), Set.of());
            ledger.startMembers(4);

            assertThat(ledger.awaitFresh(4, "/v1/history").findValues("epoch"))
                    .map(JsonNode::asLong)
                    .endsWith(committedEpoch, epoch);
            assertThat(ledger.awaitFresh(4, "/v1/settings")
                            .at("/settings/scrub_rate")
                            .asString())
                    .isNotEqualTo("1B");
        }
    }

    /** The lost members reached the nodes' map by another request, and the survivor's entry never took effect. */
    @Test
    void resumesNoUncommittedChangeWhoseMapANodeHas() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startNodes(3).getFirst();
            ledger.getEpoch(1);
            ledger.stopMembers(1);
            ledger.setScrubRate(2, 1);
            long epoch = ledger.getEpoch(2);
            waitUntil(() -> assertThat(node.getMap().epoch()).isEqualTo(epoch));
            ledger.stopMembers(2, 3);
            UncommittedEntries.appendCommand(
                    ledger.getDirectory(1),
                    new Command.ChangeSettings(0, new TreeMap<>(Map.of("scrub_rate", "1B")), "alice", "", "key"));
            recoverMember(ledger, 4, ledger.getDirectory(1), Set.of());
            ledger.startMembers(4);
            ledger.setScrubRate(4, 2);

            ledger.sendChange(4, "PATCH", "/v1/settings", "{'scrub_rate': '1B'}", "key")
                    .requireStatus(200);

            assertThat(ledger.awaitFresh(4, "/v1/settings")
                            .at("/settings/scrub_rate")
                            .asString())
                    .isEqualTo("1B");
        }
    }

    private static long recoverMember(TestLedger ledger, int member, Path source, Set<String> absentNodeNames)
            throws IOException {
        return LedgerProcess.recoverDirectory(ledger.getConfig(member), source, List.of(), absentNodeNames);
    }
}
