package io.epochstore.acceptance.gateway;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static io.epochstore.acceptance.gateway.GatewayClient.assertError;
import static io.epochstore.acceptance.gateway.GatewayClient.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.acceptance.fixture.LoopDisk;
import io.epochstore.common.Polling;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.ClusterOptions;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.store.StoreOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Cache entries through restarts, failures, changes of membership and a shortage of space. */
class CacheFaultTest {
    private static final int ENTRY_COUNT = 500;
    private static final int MIN_HIT_COUNT = ENTRY_COUNT * 99 / 100;

    /** What a small disk has left for blobs. */
    private static final int FREE_BYTES = 40 << 20;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Map<String, byte[]> valuesByPath = new HashMap<>();

    @Test
    void keepsHitsThroughRestartsFailuresAddAndDrain() {
        LocalCluster cluster = fixture.startCluster(createOptions());
        writeEntries("node-1");

        cluster.killAll();
        cluster.startAll();
        assertThat(countHits("node-2"))
                .as("hits after all processes were killed")
                .isEqualTo(ENTRY_COUNT);

        cluster.pauseProcess("node-3");
        assertHitsAreKept("node-1", "node-3 is paused");
        writeEntries("node-1");
        cluster.resumeProcess("node-3");
        assertHitsAreKept("node-3", "node-3 has missed a replacement of each entry");

        // Without blobs each operation ends at once, so the reads that follow it race the handoff.
        runOperation(OperationType.ADD, cluster.spawnNodes(3));
        assertHitsAreKept("node-4", "3 nodes were added to 3");
        List<String> oldNodes = List.of("node-1", "node-2", "node-3");
        runOperation(OperationType.DRAIN, oldNodes);
        assertHitsAreKept("node-5", "the 3 old nodes were drained");

        oldNodes.forEach(name -> waitUntilEntryBytesAreAtMost(name, 0));
        oldNodes.forEach(cluster::killProcess);
        cluster.killProcess("node-4");
        assertHitsAreKept("node-6", "the drained nodes and one more were killed");
    }

    @Test
    void evictsLeastRecentlyUsedEntriesOnAllReplicas() {
        LocalCluster cluster = fixture.startCluster(createOptions().putSetting("cache_size", "4MiB"));
        var client = new CacheClient(fixture, "node-1");
        byte[] value = createContent(100_000);
        client.putValue("/cache/used", value);
        client.putValue("/cache/unused", value);

        for (int index = 0; index < 100; index++) {
            client.putValue("/cache/" + index, value);
            client.assertHit("/cache/used", value);
        }

        client.assertMiss("/cache/unused");
        assertError(client.sendPut("/cache/too-large", createContent(3 << 20)), 507, "NO_SPACE");
        cluster.killProcess("node-1");
        cluster.killProcess("node-2");
        new CacheClient(fixture, "node-3").assertHit("/cache/used", value);
        assertThat(countEntryBytes("node-3")).isBetween(3L << 20, 4L << 20);
        assertThat(new GatewayClient(fixture, "node-3").getPath("/metrics").body())
                .asString(StandardCharsets.UTF_8)
                .containsPattern("epochstore_node_cache_entries\\S+ [34]\\d\\.0");

        cluster.startProcesses(List.of("node-2")); // A change needs 2 storage nodes.
        cluster.waitUntilReady(List.of("node-2"));
        assertThat(countEntryBytes("node-3")).as("bytes before the change").isPositive();
        fixture.getAdminClient().updateSettings(Map.of("cache_size", "0"));
        waitUntilEntryBytesAreAtMost("node-3", 0);
    }

    @Test
    void givesItsSpaceToABlobThatNeedsIt() throws IOException {
        assumeTrue(LoopDisk.isSupported(fixture), LoopDisk.REQUIREMENTS);
        LocalCluster cluster = fixture.startCluster(createOptions().setNodeCapacityBytes(LoopDisk.NODE_CAPACITY_BYTES));
        LoopDisk disk = LoopDisk.moveNodeToDisk(fixture, "node-1");
        long fillerBytes = disk.getFreeBytes() - 2L * StoreOptions.MAX_SEGMENT_BYTES - FREE_BYTES;
        Path filler = Path.of(cluster.getManifest().getProcess("node-1").dataDir(), "filler");
        Commands.runProcess(Commands.createProgram("fallocate", "-l", fillerBytes, filler))
                .assertSuccess();
        // Every write now needs node-1.
        cluster.killProcess("node-3");

        var client = new CacheClient(fixture, "node-2");
        byte[] value = createContent(1 << 20);
        IntStream.range(0, FREE_BYTES >> 20).forEach(index -> client.putValue("/cache/" + index, value));
        waitUntilEntryBytesAreAtMost("node-1", FREE_BYTES / 2);
        assertThat(countEntryBytes("node-1")).isGreaterThan(FREE_BYTES / 4);

        fixture.getClient().put(createContent(FREE_BYTES / 10 * 9));

        waitUntilEntryBytesAreAtMost("node-1", FREE_BYTES / 10);
    }

    private static ClusterOptions createOptions() {
        return ClusterFixture.createOptions().setNodeCount(3).setRackCount(3).setLedgerCount(1);
    }

    /** Writes or replaces every entry. One in 50 has several chunks. */
    private void writeEntries(String nodeName) {
        var client = new CacheClient(fixture, nodeName);
        for (int index = 0; index < ENTRY_COUNT; index++) {
            valuesByPath.put("/cache/" + index, createContent(index % 50 == 0 ? 600_000 : 60 * index));
        }
        valuesByPath.forEach(client::putValue);
    }

    private long countHits(String nodeName) {
        return new CacheClient(fixture, nodeName).countHits(valuesByPath);
    }

    private void assertHitsAreKept(String nodeName, String situation) {
        assertThat(countHits(nodeName)).as("hits when " + situation).isGreaterThanOrEqualTo(MIN_HIT_COUNT);
    }

    private void runOperation(OperationType type, List<String> nodeNames) {
        assertThat(fixture.getAdminClient()
                        .runOperation(type, nodeNames, TIMEOUT)
                        .state())
                .isEqualTo(OperationState.DONE);
    }

    private void waitUntilEntryBytesAreAtMost(String nodeName, long maxBytes) {
        Polling.waitUntil(
                "%s to hold at most %d bytes of entries".formatted(nodeName, maxBytes),
                TIMEOUT,
                () -> countEntryBytes(nodeName) <= maxBytes);
    }

    private long countEntryBytes(String nodeName) {
        return new DataDirectory(fixture, nodeName).countEntryBytes();
    }
}
