package io.epochstore.acceptance.format;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static io.epochstore.acceptance.format.DiskFormatArchive.MEMBER_NAME;
import static io.epochstore.acceptance.format.DiskFormatArchive.NODE_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.node.cache.EntryKeys;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Writes a {@link DiskFormatArchive}, with a mirror directory, and a ledger backup of this version to {@code target}, for a release to pin. It runs only if it is named:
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

    private final List<Digest> digests = new ArrayList<>();
    private final List<Digest> endedDigests = new ArrayList<>();
    private final List<Map.Entry<Digest, String>> claims = new ArrayList<>();
    private final Map<Digest, Digest> contentDigestsByKey = new TreeMap<>();

    @Test
    void writeArchive() throws IOException, InterruptedException {
        LocalCluster cluster = fixture.startCluster(
                LoadedCluster.createOptions().setNodeCount(3).setLedgerCount(1).setPartitionCount(4));
        AdminClient admin = cluster.getAdminClient();
        IntStream.rangeClosed(1, SETTINGS_CHANGE_COUNT)
                .boxed()
                .gather(Gatherers.mapConcurrent(32, rate -> admin.updateSettings(Map.of("scrub_rate", rate + "KiB"))))
                .forEach(_ -> {});

        saveBlobs(0, 100, Limits.MAX_INLINE_BYTES + 1, 2 * Limits.CHUNK_BYTES + 1);
        saveBlobs(IntStream.rangeClosed(1, 12)
                .map(index -> 2 * Limits.CHUNK_BYTES + 1 + index)
                .toArray());
        saveBlobs(IntStream.rangeClosed(101, 164).toArray());
        // The fourth node takes one partition from each of the others, which release it.
        List<String> newNames = cluster.spawnNodes(2);
        admin.runOperation(OperationType.ADD, List.of(newNames.getFirst()), TIMEOUT);
        admin.runOperation(OperationType.RETIRE, List.of(newNames.getLast()), TIMEOUT);
        admin.waitUntilSettled(TIMEOUT);
        fillNamespaces();
        admin.runOperation(OperationType.MAINTENANCE, List.of(NODE_NAME), TIMEOUT);
        Files.write(
                Path.of("target", "version-%d-backup.bin".formatted(ProcessVersion.CURRENT.maxVersion())),
                admin.downloadBackup());
        cluster.restartProcesses(NODE_NAME);
        cluster.waitUntilReady(List.of(NODE_NAME));
        admin.runOperation(OperationType.RESUME, List.of(NODE_NAME), TIMEOUT);
        saveBlobs(IntStream.rangeClosed(200, 263).toArray());
        admin.waitUntilSettled(TIMEOUT);
        for (int index = 0; index < 8; index++) {
            saveEntry("small-" + index, 100 + index);
            saveEntry("large-" + index, Limits.CHUNK_BYTES + 1 + index);
        }
        // A range read makes a replica store the chunk hashes of a large blob.
        for (Digest digest : digests) {
            fixture.sendRequest(
                    fixture.createRequest(NODE_NAME, "/cas/" + digest).header("Range", "bytes=0-0"));
        }
        Path mirror = fixture.getScratchDirectory().resolve("mirror");
        fixture.runCli("mirror", "ns:films", mirror).assertSuccess();
        Polling.sleep(SAVE_DELAY);

        Predicate<Digest> isAssigned =
                digest -> admin.locateBlob(digest).current().contains(NODE_NAME);
        Map<Boolean, List<String>> digestsByIsHeld =
                digests.stream().collect(partitioningBy(isAssigned, mapping(Digest::toString, toList())));
        endedDigests.forEach(digest -> digestsByIsHeld.get(false).add(digest.toString()));
        List<String> claimLines = claims.stream()
                .filter(claim -> isAssigned.test(claim.getKey()))
                .map(claim -> claim.getKey() + " " + claim.getValue())
                .toList();
        List<String> mirroredDigests = claims.stream()
                .filter(claim -> claim.getValue().equals("films"))
                .map(claim -> claim.getKey().toString())
                .sorted()
                .toList();
        List<String> entries = contentDigestsByKey.keySet().stream()
                .filter(isAssigned)
                .map(key -> key + " " + contentDigestsByKey.get(key))
                .toList();
        List<String> history = admin.listHistory(0, 100_000).stream()
                .map(entry -> DiskFormatArchive.formatHistoryLine(
                        entry.epoch(), entry.time(), entry.type(), entry.nodes(), entry.operator(), entry.reason()))
                .toList();
        // SIGKILL leaves a segment without a summary, and a log tail after the snapshot.
        cluster.killAll();
        try (FileSystem archive = DiskFormatArchive.createArchive()) {
            Files.write(archive.getPath(DiskFormatArchive.DIGESTS_FILE), digestsByIsHeld.get(true));
            Files.write(archive.getPath(DiskFormatArchive.RELEASED_FILE), digestsByIsHeld.get(false));
            Files.write(archive.getPath(DiskFormatArchive.ENTRIES_FILE), entries);
            Files.write(archive.getPath(DiskFormatArchive.HISTORY_FILE), history);
            Files.write(archive.getPath(DiskFormatArchive.CLAIMS_FILE), claimLines);
            Files.write(archive.getPath(DiskFormatArchive.MIRRORED_FILE), mirroredDigests);
            DiskFormatArchive.copyTree(mirror, archive.getPath(DiskFormatArchive.MIRROR_DIRECTORY));
            for (String name : List.of(NODE_NAME, MEMBER_NAME)) {
                DiskFormatArchive.copyTree(
                        Path.of(cluster.getManifest().getProcess(name).dataDir()), archive.getPath(name));
            }
        }
    }

    /** Leaves shared blobs, a quota, a retention, an applied sweep, deletion and purge, and a pending deletion. */
    private void fillNamespaces() {
        runCommand("namespace", "create", "films", "--quota=1GiB");
        runCommand("namespace", "create", "builds", "--retention=14d");
        runCommand("namespace", "create", "deleted");
        runCommand("namespace", "create", "closed");
        fixture.getAdminClient().updateSettings(Map.of("undo_period", "0s", "retention_tick", "500ms"));
        for (int index = 0; index < 8; index++) {
            endedDigests.add(putBlob("films", 400 + index));
            endedDigests.add(putBlob("deleted", 500 + index));
        }
        String generation = fixture.runCli("namespace", "open-generation", "films")
                .assertSuccess()
                .stdout()
                .strip();
        for (int index = 0; index < 8; index++) {
            for (int size : List.of(101 + index, 600 + index, 2 * Limits.CHUNK_BYTES + 1 + index)) {
                claims.add(Map.entry(putBlob("films", size), "films"));
            }
            claims.add(Map.entry(putBlob("builds", 600 + index), "builds"));
            claims.add(Map.entry(putBlob("closed", 700 + index), "closed"));
            Digest purgedDigest = putBlob("builds", 800 + index);
            endedDigests.add(purgedDigest);
            runCommand("purge", purgedDigest, "--yes");
        }
        claims.stream()
                .map(Map.Entry::getKey)
                .distinct()
                .filter(digest -> !digests.contains(digest))
                .toList()
                .forEach(digests::add);
        runCommand("namespace", "sweep", "films", "--before=" + generation, "--yes", "--wait");
        runCommand("namespace", "delete", "deleted", "--yes", "--wait");
        fixture.getAdminClient().updateSettings(Map.of("undo_period", "7d"));
        runCommand("namespace", "delete", "closed", "--yes");
    }

    private void runCommand(Object... arguments) {
        fixture.runCli(arguments).assertSuccess();
    }

    private Digest putBlob(String namespaceName, int size) {
        return fixture.getClient()
                .withNamespace(namespaceName)
                .put(createContent(size))
                .digest();
    }

    private void saveBlobs(int... sizes) {
        for (int size : sizes) {
            digests.add(fixture.getClient().put(createContent(size)).digest());
        }
    }

    private void saveEntry(String name, int size) throws IOException, InterruptedException {
        byte[] content = createContent(size);
        var request = fixture.createRequest(NODE_NAME, "/cache/" + name).PUT(BodyPublishers.ofByteArray(content));
        assertThat(fixture.sendRequest(request).statusCode()).isEqualTo(201);
        contentDigestsByKey.put(EntryKeys.computeNamedKey(name), Digest.compute(content));
    }

    /** The content is compressible, which keeps the archive small. */
    private static byte[] createContent(int size) {
        return Arrays.copyOf(("size=" + size).getBytes(UTF_8), size);
    }
}
