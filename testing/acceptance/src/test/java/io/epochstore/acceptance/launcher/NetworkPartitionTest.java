package io.epochstore.acceptance.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.NetworkPartition;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The fault injection itself: it drops what it should, and nothing else. */
class NetworkPartitionTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void cutsOffProcessesAndClientsUntilClosed() {
        assumeTrue(NetworkPartition.isSupported(), "partitions need root and nftables");
        LocalCluster cluster = fixture.startCluster(
                ClusterFixture.createC1Options().setPartitionable(true).putSetting("down_timeout", "2s"));
        AdminClient admin = cluster.getAdminClient();
        AdminClient minorityMember = fixture.addResource(cluster.createMemberClient("ledger-3"));
        InetAddress minorityAddress = NetworkPartition.getClientAddress(0);
        EpochstoreClient minorityClient = fixture.createClient(builder -> builder.localAddress(minorityAddress));
        minorityClient.put(new byte[] {1});

        try (var _ = cluster.partitionNetwork(
                List.of("node-4", "ledger-3"), List.of(minorityAddress), NetworkPartition.Direction.BOTH)) {
            assertThatThrownBy(() -> minorityClient.put(new byte[] {2})).isInstanceOf(OperationFailedException.class);
            admin.waitUntil("node-4 to be DOWN", ClusterFixture.TIMEOUT, () -> getHealth("node-4") == NodeHealth.DOWN);
            assertThat(minorityMember.getStatus().stale()).isTrue();
            assertThat(fixture.getClient().put(new byte[] {3}).size()).isEqualTo(1);
        }

        admin.waitUntil("node-4 to be UP", ClusterFixture.TIMEOUT, () -> getHealth("node-4") == NodeHealth.UP);
        admin.waitUntil(
                "ledger-3 to rejoin",
                ClusterFixture.TIMEOUT,
                () -> !minorityMember.getStatus().stale());
    }

    @Test
    void oneWayPartitionKeepsTheOppositeRequests() {
        assumeTrue(NetworkPartition.isSupported(), "partitions need root and nftables");
        LocalCluster cluster = fixture.startCluster(
                ClusterFixture.createC1Options().setNodeCount(3).setPartitionable(true));
        Digest digest = fixture.getClient().put(new byte[] {1}).digest();
        AdminClient admin = cluster.getAdminClient();
        BooleanSupplier doesLedgerReachNode =
                () -> admin.locateBlob(digest).holders().contains("node-3");
        admin.waitUntil("node-3 to hold the blob", ClusterFixture.TIMEOUT, doesLedgerReachNode);

        try (var _ = cluster.partitionNetwork(List.of("node-3"), List.of(), NetworkPartition.Direction.TO_GROUP)) {
            assertThat(doesLedgerReachNode.getAsBoolean()).isFalse();
            admin.updateSettings(Map.of("repair_delay", "11m"));
            long epoch = admin.getStatus().epoch();
            admin.waitUntil(
                    "a heartbeat of node-3 with epoch " + epoch,
                    ClusterFixture.TIMEOUT,
                    () -> Objects.requireNonNullElse(
                                    admin.findNode("node-3").orElseThrow().lastHeartbeatEpoch(), 0L)
                            >= epoch);
        }

        try (var _ = cluster.partitionNetwork(List.of("node-3"), List.of(), NetworkPartition.Direction.FROM_GROUP)) {
            admin.waitUntil("node-3 to answer the ledger", ClusterFixture.TIMEOUT, doesLedgerReachNode);
        }
    }

    private NodeHealth getHealth(String name) {
        return fixture.getAdminClient().findNode(name).orElseThrow().health();
    }
}
