package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeHealth;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One node is smaller than its peers, and becomes full. As the only node of its rack, it is in every partition. */
class FullMemberTest {
    private static final long CAPACITY_BYTES = 1L << 30;
    private static final long SMALL_CAPACITY_BYTES = 8 << 20;
    private static final String SMALL_NODE = "node-2";
    private static final int BLOB_SIZE = 32 << 10;
    private static final int BLOB_COUNT = 400;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private AdminClient admin;

    @Test
    void countsTheBlobsThatOnlyOneLiveNodeHolds() throws IOException {
        startCluster(3);
        saveBlobs(BLOB_COUNT);

        // Otherwise the full node fetches the second copies into its reserve while the counts are compared.
        admin.updateSettings(Map.of("repair_node_rate", "0"));
        fixture.getCluster().killProcess("node-3");
        admin.waitUntil("node-3 to be DOWN", TIMEOUT, () -> getNode("node-3").health() == NodeHealth.DOWN);

        long heldCount = getNode(SMALL_NODE).blobCount();
        assertThat(heldCount).isBetween(1L, BLOB_COUNT - 100L);
        List<Long> expectedCounts = List.of(0L, BLOB_COUNT - heldCount, heldCount, 0L);
        Polling.waitUntil(
                "the blob counts " + expectedCounts,
                Duration.ofSeconds(15),
                () -> listBlobCounts().equals(expectedCounts));
        assertThat(fixture.runCli("status").stdout())
                .contains("BELOW_TWO_COPIES", "with 1 live copies (%d blobs)".formatted(BLOB_COUNT - heldCount));

        admin.updateSettings(Map.of("repair_node_rate", "1GiB"));
        Polling.waitUntil(
                "2 copies of every blob",
                TIMEOUT,
                () -> listBlobCounts().equals(List.of(0L, 0L, (long) BLOB_COUNT, 0L)));
        assertThat(getNode(SMALL_NODE).blobCount()).isEqualTo(BLOB_COUNT);
    }

    @Test
    void newBlobsGetThreeCopiesIfAnotherNodeHasSpace() throws IOException {
        startCluster(4);
        saveBlobs(BLOB_COUNT);
        admin.waitUntil(
                "the substitutes",
                Duration.ofSeconds(30),
                () -> admin.listHistory(0, 1000).stream()
                        .dropWhile(entry -> !entry.type().equals("full"))
                        .anyMatch(entry -> entry.reason().contains("substitute")));

        for (Digest digest : saveBlobs(50)) {
            admin.waitUntil(
                    "3 copies of " + digest,
                    TIMEOUT,
                    () -> admin.locateBlob(digest).holders().size() == 3);
        }
    }

    private void startCluster(int nodeCount) throws IOException {
        fixture.startCluster(ClusterFixture.createC1Options()
                .setNodeCount(nodeCount)
                .setRackCount(3)
                .setLedgerCount(1)
                .setNodeCapacityBytes(CAPACITY_BYTES));
        admin = fixture.getAdminClient();

        Path manifest = fixture.getClusterDirectory().resolve("cluster.json");
        Files.writeString(
                manifest,
                Files.readString(manifest).replace(Long.toString(CAPACITY_BYTES), Long.toString(SMALL_CAPACITY_BYTES)));
        fixture.getCluster().restartProcesses(SMALL_NODE);
        admin.waitUntilSettled(TIMEOUT);
    }

    private List<Digest> saveBlobs(int count) {
        return Stream.generate(() -> {
                    byte[] content = new byte[BLOB_SIZE];
                    ThreadLocalRandom.current().nextBytes(content);
                    return fixture.getClient().put(content).digest();
                })
                .limit(count)
                .toList();
    }

    private NodeStatus getNode(String name) {
        return admin.findNode(name).orElseThrow();
    }

    private List<Long> listBlobCounts() {
        return admin.getStatus().redundancy().stream()
                .map(ClusterStatus.Redundancy::blobCount)
                .toList();
    }
}
