package io.epochstore.acceptance.format;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static io.epochstore.acceptance.format.DiskFormatArchive.MEMBER_NAME;
import static io.epochstore.acceptance.format.DiskFormatArchive.NODE_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.common.Polling;
import io.epochstore.core.Limits;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Writes a {@link DiskFormatArchive} of this version to {@code target}, for a release to pin. It runs only if it is named:
 *
 * <pre>bin/test -pl testing/acceptance -am -Dtest=DiskFormatGenerator</pre>
 */
class DiskFormatGenerator {
    /** Beyond the 4,096 entries that the state holds, so that the first are only in a history file. */
    private static final int SETTINGS_CHANGE_COUNT = 4200;

    /** Lets sync pull every log, and the node save its cursors and its map. */
    private static final Duration SAVE_DELAY = Duration.ofSeconds(10);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final List<String> digests = new ArrayList<>();

    @Test
    void writeArchive() throws IOException {
        LocalCluster cluster = fixture.startCluster(
                LoadedCluster.createOptions().setNodeCount(3).setLedgerCount(1).setPartitionCount(4));
        AdminClient admin = cluster.getAdminClient();
        IntStream.rangeClosed(1, SETTINGS_CHANGE_COUNT)
                .boxed()
                .gather(Gatherers.mapConcurrent(32, rate -> admin.updateSettings(Map.of("scrub_rate", rate + "KiB"))))
                .forEach(_ -> {});

        saveBlobs(0, 100, Limits.MAX_INLINE_BYTES + 1, 2 * Limits.CHUNK_BYTES + 1);
        admin.runOperation(OperationType.MAINTENANCE, List.of(NODE_NAME), TIMEOUT);
        cluster.restartProcesses(NODE_NAME);
        cluster.waitUntilReady(List.of(NODE_NAME));
        admin.runOperation(OperationType.RESUME, List.of(NODE_NAME), TIMEOUT);
        saveBlobs(IntStream.rangeClosed(200, 263).toArray());
        admin.waitUntilSettled(TIMEOUT);
        Polling.sleep(SAVE_DELAY);

        List<String> history = admin.listHistory(0, 100_000).stream()
                .map(entry -> DiskFormatArchive.formatHistoryLine(
                        entry.epoch(), entry.time(), entry.type(), entry.nodes(), entry.operator(), entry.reason()))
                .toList();
        // SIGKILL leaves a segment without a summary, and a log tail after the snapshot.
        cluster.killAll();
        try (FileSystem archive = DiskFormatArchive.createArchive()) {
            Files.write(archive.getPath(DiskFormatArchive.DIGESTS_FILE), digests);
            Files.write(archive.getPath(DiskFormatArchive.HISTORY_FILE), history);
            for (String name : List.of(NODE_NAME, MEMBER_NAME)) {
                DiskFormatArchive.copyTree(
                        Path.of(cluster.getManifest().getProcess(name).dataDir()), archive.getPath(name));
            }
        }
    }

    /** The content is compressible, which keeps the archive small. */
    private void saveBlobs(int... sizes) {
        for (int size : sizes) {
            byte[] content = Arrays.copyOf(("size=" + size).getBytes(UTF_8), size);
            digests.add(fixture.getClient().put(content).digest().toString());
        }
    }
}
