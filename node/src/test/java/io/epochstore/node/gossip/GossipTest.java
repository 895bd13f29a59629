package io.epochstore.node.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.testkit.NetworkConditions;
import io.epochstore.testkit.SimulatedTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GossipTest {
    @ParameterizedTest(name = "nodeCount={0}")
    @ValueSource(ints = {3, 12, 1000})
    void suspectsKilledNodeUntilItRestarts(int nodeCount) {
        GossipCluster cluster = new GossipCluster(nodeCount);
        cluster.getLoop(0).kill();

        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(cluster.countReportingRacks(0)).isGreaterThanOrEqualTo(Math.min(3, nodeCount - 1));
        cluster.scheduler.runFor(Duration.ofSeconds(12));
        assertThat(cluster.countSuspecters(0)).isEqualTo(nodeCount - 1);
        assertThat(cluster.listReportedIds()).containsExactly(0);

        cluster.startNode(0, GossipCluster.CLUSTER_ID);
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(cluster.countSuspecters(0)).isZero();
    }

    @ParameterizedTest(name = "nodeCount={0}")
    @ValueSource(ints = {12, 1000})
    void sendsTenDatagramsPerSecondWhenIdle(int nodeCount) {
        GossipCluster cluster = new GossipCluster(nodeCount);
        List<Object> datagrams = new ArrayList<>();
        cluster.network.setMessageFilter((source, target, message) -> !datagrams.add(message));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(datagrams.size() / 5.0 / nodeCount).isBetween(9.5, 10.5);
    }

    @Test
    void retiredDirectorySuspectsNoPeerAfterItsNameIsReused() {
        GossipCluster cluster = new GossipCluster(3);

        cluster.reuseName(0);
        cluster.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(cluster.countSuspecters(1) + cluster.countSuspecters(2)).isZero();
    }

    @Test
    void pausedNodeRefutesAndAccusesNoPeer() {
        GossipCluster cluster = new GossipCluster(40);
        for (int round = 0; round < 5; round++) {
            cluster.getLoop(0).pause();
            cluster.scheduler.runFor(Duration.ofSeconds(3));
            assertThat(cluster.listReportedIds()).containsExactly(0);
            cluster.getLoop(0).resume();
            cluster.scheduler.runFor(Duration.ofSeconds(1));
            assertThat(cluster.listReportedIds()).isEmpty();
            assertThat(cluster.countSuspecters(0)).isZero();
        }
    }

    @Test
    void reachesPeerThroughRelaysWhenOneLinkFails() {
        GossipCluster cluster = new GossipCluster(6);
        cluster.network.blockLink(cluster.getEndpoint(1), cluster.getEndpoint(0));
        assertThat(cluster.scheduler.runUntil(() -> cluster.countSuspecters(0) > 0, Duration.ofSeconds(30)))
                .isFalse();
    }

    @Test
    void reportsNoNodeUnderPacketLoss() {
        GossipCluster cluster = new GossipCluster(20);
        cluster.network.setConditions(NetworkConditions.RELIABLE.withLoss(0.05).withDuplication(0.05));
        assertThat(cluster.scheduler.runUntil(() -> !cluster.listReportedIds().isEmpty(), Duration.ofSeconds(60)))
                .isFalse();
    }

    @Test
    void slowsDownWhileRoundTripsExceedTheTimeouts() {
        GossipCluster cluster = new GossipCluster(200);
        cluster.network.setConditions(
                NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(100), Duration.ofMillis(500)));
        cluster.scheduler.runFor(Duration.ofSeconds(60));

        List<Object> datagrams = new ArrayList<>();
        cluster.network.setMessageFilter((source, target, message) -> !datagrams.add(message));
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(datagrams.size() / 10.0 / 200).isLessThan(10);
        assertThat(cluster.listReportedIds()).isEmpty();

        cluster.getLoop(0).kill();
        cluster.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(cluster.listReportedIds()).containsExactly(0);
    }

    @Test
    void confirmsOnlyTheNodeThatCannotReceive() {
        GossipCluster cluster = new GossipCluster(20);
        cluster.network.setMessageFilter((source, target, message) -> target.equals(cluster.getEndpoint(0)));
        for (int second = 0; second < 20; second++) {
            cluster.scheduler.runFor(Duration.ofSeconds(1));
            // Node 0 accuses every peer, but no other node repeats that to the ledger.
            assertThat(IntStream.range(1, 20).mapToLong(cluster::countReportingRacks))
                    .allMatch(count -> count <= 1);
        }
        assertThat(cluster.countReportingRacks(0)).isEqualTo(8);
    }

    @Test
    void clearsAllSuspicionAfterPartitionHeals() {
        GossipCluster cluster = new GossipCluster(200);
        List<Endpoint> endpoints =
                IntStream.range(0, 200).mapToObj(cluster::getEndpoint).toList();
        cluster.network.partition(endpoints.subList(0, 50), endpoints.subList(50, 200));
        cluster.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(cluster.listReportedIds()).hasSize(200);
        cluster.network.healPartitions();
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(IntStream.range(0, 200).mapToLong(cluster::countSuspecters).sum())
                .isZero();
    }

    @Test
    void suspectsNodeWhileItsDiskIsUnhealthy() {
        GossipCluster cluster = new GossipCluster(12);
        cluster.unhealthyDiskIds.add(0);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(cluster.countSuspecters(0)).isEqualTo(11);
        cluster.unhealthyDiskIds.clear();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(cluster.countSuspecters(0)).isZero();
    }

    @Test
    void ignoresNodeOfAnotherClusterAndForgetsRemovedNode() {
        GossipCluster cluster = new GossipCluster(5);
        cluster.getLoop(0).kill();
        cluster.startNode(0, new UUID(2, 2));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(cluster.countSuspecters(0)).isEqualTo(4);
        cluster.removeFromMap(0);
        assertThat(cluster.listReportedIds()).isEmpty();
    }

    @Test
    void survivesMalformedDatagrams() {
        GossipCluster cluster = new GossipCluster(5);
        SimulatedTransport sender = cluster.network.attach(new Endpoint("x", "x", 1), cluster.scheduler.createLoop());
        byte[] valid = new Datagram(GossipCluster.CLUSTER_ID, 1, 0, new Datagram.Ping(1, 0), List.of()).encode(0);
        RandomGenerator random = cluster.scheduler.splitRandom();
        for (int count = 0; count < 10_000; count++) {
            byte[] payload = Arrays.copyOf(valid, random.nextInt(valid.length + 4));
            if (payload.length > 0) {
                payload[random.nextInt(payload.length)] = (byte) random.nextInt();
            }
            sender.sendDatagram(cluster.getEndpoint(0), payload);
        }
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(cluster.listReportedIds()).isEmpty();
    }

    @Test
    void largestDatagramFitsThePayloadLimit() {
        Datagram.Rumor rumor = new Datagram.Rumor(-1, -1, Collections.nCopies(Peer.MAX_WITNESS_COUNT, -1));
        List<Datagram.Rumor> rumors = Collections.nCopies(Datagram.MAX_RUMOR_COUNT, rumor);
        assertThat(new Datagram(GossipCluster.CLUSTER_ID, -1, -1, new Datagram.RelayPing(-1, -1), rumors).encode(0))
                .hasSizeLessThanOrEqualTo(DatagramTransport.MAX_PAYLOAD_BYTES);
    }

    @Test
    void suspicionWithTheHighestGenerationDoesNotLast() {
        GossipCluster cluster = new GossipCluster(12);
        var rumor = new Datagram.Rumor(0, Long.MAX_VALUE, List.of(1));
        cluster.network
                .attach(new Endpoint("other", "other", 1), cluster.scheduler.createLoop())
                .sendDatagram(
                        cluster.getEndpoint(2),
                        new Datagram(GossipCluster.CLUSTER_ID, 1, 0, new Datagram.RumorsOnly(), List.of(rumor))
                                .encode(2));

        cluster.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(cluster.countSuspecters(0)).isZero();
    }
}
