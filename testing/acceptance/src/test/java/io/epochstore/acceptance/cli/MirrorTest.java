package io.epochstore.acceptance.cli;

import static io.epochstore.acceptance.fixture.LocalTrees.writeRandomFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.mirror.BlobCollection;
import io.epochstore.client.mirror.BlobDirectory;
import io.epochstore.client.mirror.BlobNamespace;
import io.epochstore.client.mirror.Mirror;
import io.epochstore.client.mirror.MirrorProgress;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.net.security.Role;
import io.epochstore.reapi.SizedDigests;
import io.epochstore.reapi.proto.Directory;
import io.epochstore.reapi.proto.DirectoryNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The commands that work on a namespace's blobs: {@code mirror}, {@code renew} and {@code put --namespace}. */
class MirrorTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private Path workDirectory;
    private Path backup;
    private EpochstoreClient source;
    private EpochstoreClient target;

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createC1Options()
                .setNodeCount(3)
                .setLedgerCount(1)
                .setTlsEnabled(true));
    }

    @BeforeEach
    void createNamespaces() throws IOException {
        workDirectory = Files.createTempDirectory(FIXTURE.getScratchDirectory(), "work");
        backup = workDirectory.resolve("backup");
        source = createNamespace();
        target = createNamespace();
    }

    @Test
    void copiesBetweenNamespacesWithTheTargetsOwnCredentials() throws IOException {
        List<Digest> digests = putBlobs(source, 0, 100, 500_000, 3_000_000);
        List<Digest> otherDigests = putBlobs(target, 100);
        var manifest = FIXTURE.getCluster().getManifest();
        var seed = manifest.listNodeEndpoints().getFirst();
        ProcessBuilder command = FIXTURE.createCli(
                "mirror",
                formatNamespace(source),
                formatNamespace(target),
                "--json",
                "--target-seed=" + seed.host() + ":" + seed.port(),
                "--target-ca-file=" + manifest.caFile());
        command.environment().put("EPOCHSTORE_TOKEN", manifest.adminToken());

        Commands.runProcess(command).assertFailure(1, "UNAUTHORIZED");
        command.command()
                .add("--target-token-file="
                        + FIXTURE.getCluster().getCredentials().getTokenFile(Role.WRITE));
        JsonNode totals = Commands.runProcess(command).assertSuccess().parseJson();

        assertThat(totals.path("copied_blob_count").asInt()).isEqualTo(4);
        assertThat(totals.path("copied_bytes").asInt()).isEqualTo(3_500_100);
        assertThat(target.findMissing(digests).missing()).isEmpty();
        assertThat(target.findMissing(otherDigests).missing()).isEmpty();
    }

    @Test
    void copiesEveryBatchOfSeveralPages() throws IOException {
        runMirror(formatNamespace(source), backup).assertSuccess();
        List<String> digests = new ArrayList<>();
        for (int index = 0; index < 4500; index++) {
            digests.add(writeBackupFile(16).getFileName().toString());
        }
        Path secondBackup = workDirectory.resolve("second-backup");

        runMirror(backup, formatNamespace(target)).assertSuccess();
        CommandResult result = runMirror(formatNamespace(target), secondBackup).assertSuccess();

        assertThat(listDigests(target)).isEqualTo(digests.stream().sorted().toList());
        assertThat(result.stdout()).contains("0 were present already; copied 4,500");
        assertThat(runMirror(formatNamespace(target), secondBackup).stdout()).contains("4,500 were present already");
    }

    @Test
    void backupReplacesDamagedFilesAndDeletesNothing() throws IOException {
        List<Digest> digests = putBlobs(source, 100, 3_000_000, 200);
        runMirror(formatNamespace(source), backup).assertSuccess();
        writeRandomFile(getBackupFile(digests.get(0)), 99);
        // As the decay of a disk would leave it.
        Files.setLastModifiedTime(writeRandomFile(getBackupFile(digests.get(1)), 3_000_000), FileTime.fromMillis(0));
        Path otherFile = writeBackupFile(10);

        assertThat(runMirror(formatNamespace(source), backup).assertSuccess().stdout())
                .contains("1 were present already; copied 2 (2.9 MiB)")
                .doesNotContain("not read");
        writeRandomFile(getBackupFile(digests.get(1)), 3_000_000);
        assertThat(runMirror(formatNamespace(source), backup, "--verify")
                        .assertSuccess()
                        .stdout())
                .contains("2 were present already; copied 1 (2.9 MiB)");

        for (Digest digest : digests) {
            assertThat(getBackupFile(digest)).hasDigest("SHA-256", digest.toString());
        }
        assertThat(otherFile).exists();
        assertThat(Files.getPosixFilePermissions(backup)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void restoreNamesEachDamagedFileAndCopiesTheOthers() throws IOException {
        runMirror(formatNamespace(source), backup).assertSuccess();
        List<String> damagedDigests = new ArrayList<>();
        List<String> intactDigests = new ArrayList<>();
        for (int size : List.of(100, 500_000, 3_000_000)) {
            damagedDigests.add(
                    writeRandomFile(writeBackupFile(size), size).getFileName().toString());
            intactDigests.add(writeBackupFile(size).getFileName().toString());
        }

        CommandResult result = runMirror(backup, formatNamespace(target));

        result.assertFailure(
                1,
                damagedDigests.stream()
                        .map("failed %s: the source's copy is damaged"::formatted)
                        .toArray(String[]::new));
        assertThat(result.stdout()).contains("copied 3", "FAILED to copy 3");
        assertThat(listDigests(target)).containsExactlyInAnyOrderElementsOf(intactDigests);
    }

    @Test
    void restoreNamesTheFilesThatWereDeletedOrCannotBeAccessed() throws IOException {
        List<Digest> digests = putBlobs(source, 100, 200, 300);
        runMirror(formatNamespace(source), backup).assertSuccess();
        Files.delete(getBackupFile(digests.get(0)));
        Path inaccessibleFile = writeBackupFile(10);
        Files.delete(inaccessibleFile);
        Files.createSymbolicLink(inaccessibleFile, inaccessibleFile);

        runMirror(backup, formatNamespace(target))
                .assertFailure(1, "failed " + digests.get(0), "failed " + inaccessibleFile.getFileName());

        assertThat(target.findMissing(digests).missing()).containsExactly(digests.get(0));
    }

    @Test
    void backupReportsOnceThatItHasLostABlobThatTheSourceLacks() throws IOException {
        runMirror(formatNamespace(source), backup).assertSuccess();
        Path file = writeBackupFile(10);
        runMirror(formatNamespace(source), backup).assertSuccess();
        Files.delete(file);

        runMirror(formatNamespace(source), backup).assertFailure(1, file + " was deleted");
        runMirror(formatNamespace(source), backup).assertSuccess();
    }

    @Test
    void directoryOfRelease4RestoresAndBecomesPrivateWithTheNextBackup() throws IOException {
        Files.createFile(Files.createDirectory(backup).resolve("epochstore-mirror-1"));
        Path oldFile = writeBackupFile(10);
        Files.setPosixFilePermissions(oldFile.getParent(), PosixFilePermissions.fromString("rwxr-xr-x"));
        Path newFile = getBackupFile(putBlobs(source, 100).getFirst());

        runMirror(backup, formatNamespace(target)).assertSuccess();
        runMirror(formatNamespace(source), backup).assertSuccess();

        assertThat(listDigests(target)).containsExactly(oldFile.getFileName().toString());
        assertThat(List.of(
                        Files.getPosixFilePermissions(oldFile.getParent()),
                        Files.getPosixFilePermissions(newFile.getParent()),
                        Files.getPosixFilePermissions(newFile)))
                .map(PosixFilePermissions::toString)
                .containsExactly("rwx------", "rwx------", "rw-------");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOnceTheDirectoryHasBecomeAnEmptyMountPoint(boolean isRestore) throws IOException {
        putBlobs(source, 100);
        runMirror(formatNamespace(source), backup).assertSuccess();
        BlobDirectory directory = BlobDirectory.openDirectory(backup);
        Mirror mirror = isRestore
                ? new Mirror(directory, new BlobNamespace(target, workDirectory), false, 0, _ -> {})
                : new Mirror(new BlobNamespace(source, workDirectory), directory, false, 0, _ -> {});
        Files.move(backup, workDirectory.resolve("unmounted"));
        Files.createDirectory(backup);

        assertThatThrownBy(mirror::copyBlobs).hasMessageContaining("check that the file system is mounted");

        assertThat(backup).isEmptyDirectory();
    }

    @Test
    void backupRecordsPurgesAndARestoreSkipsThem() throws IOException {
        Digest purgedDigest = putBlobs(source, 100).getFirst();
        runMirror(formatNamespace(source), backup).assertSuccess();
        FIXTURE.runCli("purge", purgedDigest).assertSuccess();
        runMirror(formatNamespace(source), backup).assertSuccess();
        Path purgedList = backup.resolve("epochstore-purged");
        assertThat(Files.readAllLines(purgedList)).contains(purgedDigest.toString());
        // This cluster has not purged it, as a new one would not have.
        String secretDigest = writeBackupFile(10).getFileName().toString();
        Files.writeString(purgedList, secretDigest + "\n", StandardOpenOption.APPEND);

        CommandResult restore = runMirror(backup, formatNamespace(target)).assertSuccess();

        assertThat(restore.stderr()).contains("epochstore purge " + secretDigest);
        assertThat(listDigests(target)).isEmpty();
        source.put(getBackupFile(Digest.parse(secretDigest)));
        runMirror(backup, formatNamespace(target)).assertFailure(1, "the target serves", secretDigest);
    }

    @Test
    void renewalOfAnEmptyListFails() throws IOException {
        Path emptyList = Files.writeString(workDirectory.resolve("roots.txt"), "\n");

        Commands.runProcess(FIXTURE.createCli("renew", "--tree", "-").redirectInput(emptyList.toFile()))
                .assertFailure(2, "stdin has no digest");
    }

    /** A lower bound on the time holds on any machine. */
    @Test
    void rateLimitsDownloadsAndUploads() throws IOException {
        putBlobs(source, 1 << 20, 1 << 20, 6 << 20);
        BlobDirectory directory = BlobDirectory.createDirectory(backup);

        Duration downloadTime = measureMirror(new BlobNamespace(source, workDirectory), directory);
        // A replica that has a blob receives no content.
        writeBackupFile(6 << 20);
        Duration uploadTime = measureMirror(directory, new BlobNamespace(target, workDirectory));

        assertThat(List.of(downloadTime, uploadTime)).allMatch(time -> time.toMillis() >= 1800);
    }

    @Test
    void mistypedArgumentsCopyNothing() throws IOException {
        writeRandomFile(workDirectory.resolve("unrelated"), 1);

        runMirror(formatNamespace(source), workDirectory).assertFailure(1, "not a mirror's directory");
        runMirror(backup, formatNamespace(target)).assertFailure(1, "not a mirror's directory");
        runMirror("films", backup).assertFailure(2, "ns:NAME");
        runMirror(formatNamespace(source), formatNamespace(source)).assertFailure(2, "are the same");
        runMirror(formatNamespace(source), "ns:absent").assertFailure(1, "UNKNOWN_NAMESPACE");
        runMirror("ns:absent", backup).assertFailure(1, "UNKNOWN_NAMESPACE");
    }

    @Test
    void refusesATargetClusterThatIsTheSource() throws IOException {
        putBlobs(source, 100);
        var manifest = FIXTURE.getCluster().getManifest();
        var seed = manifest.listNodeEndpoints().getLast();

        CommandResult result = runMirror(
                formatNamespace(source),
                formatNamespace(source),
                "--target-seed=" + seed.host() + ":" + seed.port(),
                "--target-ca-file=" + manifest.caFile(),
                "--target-token-file=" + FIXTURE.getCluster().getCredentials().getTokenFile(Role.WRITE));

        result.assertFailure(2, "are the same");
    }

    @Test
    void restoreFailsIfASubdirectoryIsADanglingLink() throws IOException {
        Digest digest = putBlobs(source, 100).getFirst();
        runMirror(formatNamespace(source), backup).assertSuccess();
        Path subdirectory = getBackupFile(digest).getParent();
        Files.move(subdirectory, workDirectory.resolve("moved"));
        Files.createSymbolicLink(subdirectory, workDirectory.resolve("unmounted"));

        runMirror(backup, formatNamespace(target)).assertFailure(1, subdirectory.toString());
    }

    @Test
    void putAddsAWholeTreeToANamespaceAndRenewNamesWhatIsMissing() throws IOException {
        Path directory = workDirectory.resolve("shot");
        writeRandomFile(directory.resolve("a/b/small"), 100);
        writeRandomFile(directory.resolve("a/large"), 2_000_000);
        Digest tree = new TreeClient(source).putTree(directory).digest();

        CommandResult before = FIXTURE.runCli("renew", "--tree", tree, "--namespace", target.getNamespaceName());
        FIXTURE.runCli("put", "--tree", directory, "--namespace", target.getNamespaceName())
                .assertSuccess();
        CommandResult after = FIXTURE.runCli("renew", "--tree", tree, "--namespace", target.getNamespaceName());

        assertThat(before.assertFailure(1, "5 are missing").stdout().lines()).isEqualTo(listDigests(source));
        assertThat(after.assertSuccess().stdout()).isEmpty();
        assertThat(after.stderr()).contains("checked 5 blobs");
        assertThat(listDigests(target)).isEqualTo(listDigests(source));
    }

    @Test
    void renewalContinuesAfterAMissingDirectory() throws IOException {
        writeRandomFile(workDirectory.resolve("file"), 100);
        TreeClient trees = new TreeClient(source);
        var present = trees.putTree(workDirectory);
        Digest absentDigest = Digest.compute(Files.readAllBytes(writeRandomFile(workDirectory.resolve("other"), 10)));
        Digest root = source.put(Directory.newBuilder()
                        .addDirectories(DirectoryNode.newBuilder()
                                .setName("a")
                                .setDigest(SizedDigests.createMessage(absentDigest, 10)))
                        .addDirectories(DirectoryNode.newBuilder()
                                .setName("b")
                                .setDigest(SizedDigests.createMessage(present.digest(), present.size())))
                        .build()
                        .toByteArray())
                .digest();

        var result = trees.renewTree(root);

        assertThat(result.missing()).containsExactly(absentDigest);
        assertThat(result.checkedBlobCount()).isEqualTo(4);
        assertThat(trees.renewBlobs(List.of(root, absentDigest)).missing()).containsExactly(absentDigest);
    }

    private static Duration measureMirror(BlobCollection from, BlobCollection to) throws IOException {
        long startNanos = System.nanoTime();
        MirrorProgress totals = new Mirror(from, to, false, 4 << 20, _ -> {}).copyBlobs();
        assertThat(totals.copiedBlobCount()).isEqualTo(totals.listedBlobCount());
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private static EpochstoreClient createNamespace() {
        String name = UUID.randomUUID().toString();
        FIXTURE.getAdminClient().submitOperation(OperationRequest.ofNamespace(OperationType.CREATE_NAMESPACE, name));
        return FIXTURE.getClient().withNamespace(name);
    }

    private List<Digest> putBlobs(EpochstoreClient namespace, int... sizes) throws IOException {
        List<Digest> digests = new ArrayList<>();
        for (int size : sizes) {
            digests.add(namespace
                    .put(Files.readAllBytes(writeRandomFile(workDirectory.resolve("blob"), size)))
                    .digest());
        }
        return digests;
    }

    /** Adds a blob that the cluster has never had. */
    private Path writeBackupFile(int size) throws IOException {
        Path file = writeRandomFile(workDirectory.resolve("blob"), size);
        Path backupFile = getBackupFile(Digest.compute(Files.readAllBytes(file)));
        Files.createDirectories(backupFile.getParent());
        return Files.move(file, backupFile);
    }

    private Path getBackupFile(Digest digest) {
        return backup.resolve(digest.toString().substring(0, 2)).resolve(digest.toString());
    }

    private static List<String> listDigests(EpochstoreClient namespace) {
        List<String> digests = new ArrayList<>();
        Digest afterDigest = null;
        do {
            var page = namespace.listBlobs(afterDigest);
            page.blobs().forEach(blob -> digests.add(blob.digest().toString()));
            afterDigest = page.nextAfterDigest();
        } while (afterDigest != null);
        return digests;
    }

    private static String formatNamespace(EpochstoreClient namespace) {
        return "ns:" + namespace.getNamespaceName();
    }

    private static CommandResult runMirror(Object... arguments) {
        return FIXTURE.runCli(
                Stream.concat(Stream.of("mirror"), Stream.of(arguments)).toArray());
    }
}
