package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes whose heartbeats and gossip work, while their RPC ports may not. */
class ReachabilityTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(6, 3);
    private final CoordinatorFixture.FakeNode node = fixture.nodes.get("node-1");
    private final long initialEpoch = fixture.getState().getEpoch();

    @Test
    void nodeWithABlockedPortIsDownUntilItCanBeReached() {
        node.isPortOpen = false;

        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.DOWN, 15);
        assertThat(fixture.getCheck("NODE_UNREACHABLE").nodes()).containsExactly("node-1");
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(2);
        assertThat(fixture.describeNode("node-1").reachable()).isFalse();

        fixture.restartNode("node-1");
        assertThat(fixture.scheduler.runUntil(
                        () -> fixture.getHealth("node-1") == NodeHealth.UP, Duration.ofSeconds(60)))
                .isFalse();

        node.isPortOpen = true;
        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.UP, 6);
    }

    @Test
    void nodeThatReturnsWithABlockedPortStaysDown() {
        fixture.killNodes("node-1");
        node.isPortOpen = false;

        fixture.restartNode("node-1");

        assertThat(fixture.scheduler.runUntil(
                        () -> fixture.getHealth("node-1") == NodeHealth.UP, Duration.ofSeconds(60)))
                .isFalse();
    }

    @Test
    void blockedRelaysDoNotIncriminateTheOtherNodes() {
        List<String> blockedNames = List.of("node-1", "node-2", "node-3", "node-4");
        blockedNames.forEach(name -> fixture.nodes.get(name).isPortOpen = false);

        fixture.runSeconds(30);

        assertThat(fixture.getState().recentHistory().stream()
                        .filter(entry -> entry.type().equals("down"))
                        .flatMap(entry -> entry.nodes().stream()))
                .containsExactlyInAnyOrderElementsOf(blockedNames);
    }

    /** The racks of the smaller side have most or all of the first sample, or leave it nearly even. */
    @ParameterizedTest
    @CsvSource({
        "20, 5, 0 1",
        "14, 14, 0 2 3 5 7 8",
        "19, 19, 1 3 5 7 9 11 13 15 17",
        "100, 5, 0 1",
        "100, 20, 1 3 5 7 10 12"
    })
    void exactlyTheSmallerSideOfATcpSplitIsDown(int nodeCount, int rackCount, String rackIndexes) {
        CoordinatorFixture cluster = new CoordinatorFixture(nodeCount, rackCount);
        List<String> racks = cluster.nodes.values().stream()
                .map(peer -> peer.profile.rack())
                .distinct()
                .sorted()
                .toList();
        List<String> minorityRacks = Stream.of(rackIndexes.split(" "))
                .map(index -> racks.get(Integer.parseInt(index)))
                .toList();
        Predicate<CoordinatorFixture.FakeNode> isInMinority = peer -> minorityRacks.contains(peer.profile.rack());

        cluster.isTcpBlocked = (source, target) -> isInMinority.test(source) != isInMinority.test(target);
        cluster.runSeconds(120);

        assertThat(cluster.getState().recentHistory().stream()
                        .filter(entry -> entry.type().equals("down"))
                        .flatMap(entry -> entry.nodes().stream()))
                .containsExactlyInAnyOrderElementsOf(cluster.nodes.keySet().stream()
                        .filter(name -> isInMinority.test(cluster.nodes.get(name)))
                        .toList());
        assertThat(cluster.getState().recentHistory())
                .noneMatch(entry -> entry.type().equals("up"));
    }

    @Test
    void portThatIsBlockedForLessThanTheTimeoutMakesNoEpoch() {
        for (int count = 0; count < 20; count++) {
            node.isPortOpen = false;
            fixture.runSeconds(6);
            node.isPortOpen = true;
            fixture.runSeconds(4.3);
        }

        assertThat(fixture.getState().getEpoch()).isEqualTo(initialEpoch);
    }

    @Test
    void nodeThatOnlyTheMemberCannotReachStaysHealthy() {
        fixture.canConnect = peer -> !peer.profile.rack().equals("rack-0");

        for (int second = 0; second < 60; second++) {
            fixture.runSeconds(1);
            assertThat(fixture.listCheckCodes()).isEmpty();
        }
    }

    /** As under overload, when the requests to the other peers time out. */
    @Test
    void onePeersReportIsNotEnoughWhileTheOthersBrieflyDoNotAnswer() {
        fixture.changeSetting("down_timeout", "5s");
        CoordinatorFixture.FakeNode reporter = fixture.nodes.get("node-2");
        fixture.isLinkBlocked = (source, target) -> source.equals(reporter) && target.equals(node);
        node.reachesLedger = false;
        fixture.runSeconds(1.4);
        fixture.canConnect = reporter::equals;
        fixture.runSeconds(6);
        fixture.canConnect = _ -> true;
        fixture.runSeconds(10);

        assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.UP);
    }

    @Test
    void memberThatReachesNoNodeReportsItAndMakesNoEpoch() {
        fixture.canConnect = _ -> false;

        fixture.runSeconds(60);

        assertThat(fixture.getState().getEpoch()).isEqualTo(initialEpoch);
        assertThat(fixture.getCheck("NODE_UNREACHABLE").nodes()).hasSize(6);

        fixture.canConnect = _ -> true;
        fixture.runSeconds(7);
        assertThat(fixture.listCheckCodes()).isEmpty();
    }

    @Test
    void memberSendsAtMostHundredPingsASecond() {
        fixture.startNodes(500);
        fixture.sentRequestCount = 0;

        fixture.runSeconds(5);

        assertThat(fixture.sentRequestCount).isBetween(400, 500);
    }
}
