package io.epochstore.client;

import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.mirror.BlobCollection;
import io.epochstore.client.mirror.BlobDirectory;
import io.epochstore.client.mirror.BlobNamespace;
import io.epochstore.client.mirror.Mirror;
import io.epochstore.client.mirror.MirrorProgress;
import io.epochstore.client.tree.RenewalResult;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.RpcServer;
import io.epochstore.net.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A transfer, renewal or mirror of many blobs does all that can be done. The scripted cluster has two partitions. */
@Timeout(180)
class BulkCommandTest {
    private final List<Throwable> serverErrors = Collections.synchronizedList(new ArrayList<>());
    private final NettyEventLoop serverLoop = new NettyEventLoop("replicas", serverErrors::add);
    private final List<ScriptedReplica> replicas = new ArrayList<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final Set<Digest> checkedDigests = ConcurrentHashMap.newKeySet();
    private volatile ClusterMap map;

    /** For the setup and the assertions. */
    private EpochstoreClient client;

    /** Its requests to a replica that refuses them end sooner. */
    private EpochstoreClient shortTimeoutClient;

    @TempDir
    Path directory;

    @BeforeEach
    void startReplicas() {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            ScriptedReplica replica = new ScriptedReplica(nodeId, () -> map);
            String name = "node-" + nodeId;
            RpcServer server = RpcServer.start(
                    serverLoop,
                    new ServerConfig(new UUID(0, 1), name, "127.0.0.1", 0, null, false),
                    (request, responder) -> {
                        if (request instanceof BlobRequest.CheckDigests check) {
                            checkedDigests.addAll(check.digests());
                        }
                        replica.handleRequest(request, responder);
                    });
            replicas.add(replica);
            endpoints.add(new Endpoint(name, "127.0.0.1", server.getPort()));
        }
        map = ScriptedReplica.createMap(1, endpoints, ScriptedReplica.createFirstAssignment());
        serverLoop.execute(() -> replicas.forEach(replica -> replica.history.adoptSnapshot(map)));
        client = createClient(Duration.ofSeconds(60));
        shortTimeoutClient = createClient(Duration.ofSeconds(1));
        waitForMap(shortTimeoutClient);
    }

    @AfterEach
    void stopReplicas() {
        shortTimeoutClient.close();
        client.close();
        serverLoop.close();
        assertThat(serverErrors).isEmpty();
    }

    @Test
    void mirrorCopiesThePartitionAfterOneThatCannotBeListed() throws IOException {
        List<Digest> digests = putBlobs(20);
        refuseRequests(
                ErrorCode.UNAVAILABLE,
                request -> request instanceof BlobRequest.ListBlobs list
                        && list.firstDigest().getPartition(1) == 0);
        BlobDirectory backup = BlobDirectory.createDirectory(directory);

        assertThatThrownBy(() -> runMirror(new BlobNamespace(shortTimeoutClient, directory), backup))
                .hasMessageContaining("cannot list the digests from " + "0".repeat(64) + " to 7" + "f".repeat(63));

        assertThat(digests.stream().filter(digest -> digest.getPartition(1) == 1))
                .isNotEmpty()
                .allMatch(digest -> Files.exists(getBackupFile(digest)));
    }

    @Test
    void mirrorChecksEveryBlobAfterTheQuotaHasRefusedOne() throws IOException {
        BlobDirectory backup = BlobDirectory.createDirectory(directory);
        List<Digest> digests = writeBackupFiles(7000);
        refuseRequests(ErrorCode.QUOTA_EXCEEDED, BlobRequest.Put.class::isInstance);

        MirrorProgress totals = runMirror(backup, new BlobNamespace(client, directory));

        assertThat(totals.failedBlobCount()).isEqualTo(digests.size());
        assertThat(checkedDigests.containsAll(digests)).isTrue();
    }

    @Test
    void mirrorEndsInAnOutageOfAllPartitions() throws IOException {
        BlobDirectory backup = BlobDirectory.createDirectory(directory);
        writeBackupFiles(1000);
        refuseRequests(ErrorCode.UNAVAILABLE, BlobRequest.class::isInstance);

        assertThatThrownBy(() -> runMirror(backup, new BlobNamespace(shortTimeoutClient, directory)))
                .isInstanceOf(OperationFailedException.class);
    }

    @Test
    void renewalGoesOnAfterRootsThatAreInvalidOrUnavailable() throws IOException {
        List<Digest> fileDigests = writeFiles(directory, 3);
        Digest root = new TreeClient(client).putTree(directory).digest();
        Digest invalidRoot = client.put(new byte[] {-1, -1}).digest();
        Digest unavailableRoot = new Digest(1, 2, 3, 4);
        refuseRequests(ErrorCode.UNAVAILABLE, request -> isReadOf(request, unavailableRoot));
        checkedDigests.clear();

        RenewalResult result =
                new TreeClient(shortTimeoutClient).renewTrees(List.of(invalidRoot, unavailableRoot, root));

        assertThat(result.missing()).containsExactlyInAnyOrder(invalidRoot, unavailableRoot);
        assertThat(result.undecided()).containsExactly(unavailableRoot);
        assertThat(checkedDigests).contains(root).containsAll(fileDigests);
    }

    @Test
    void uploadSavesAllFilesButARefusedOneAndNoRoot() throws IOException {
        List<Digest> digests = writeFiles(directory, 3000);
        Digest refusedDigest = Digest.compute(
                Files.readAllBytes(directory.resolve(directory.toFile().list()[0])));
        refuseRequests(
                ErrorCode.TOO_LARGE,
                request ->
                        request instanceof BlobRequest.Put put && put.digest().equals(refusedDigest));

        assertThatThrownBy(() -> new TreeClient(client).putTree(directory))
                .isInstanceOf(OperationFailedException.class);

        assertThat(client.findMissing(digests).missing()).containsExactly(refusedDigest);
        assertThat(CompletableFuture.supplyAsync(
                                () -> List.copyOf(replicas.getFirst().blobs.keySet()), serverLoop)
                        .join())
                .allMatch(Set.copyOf(digests)::contains);
    }

    @Test
    void downloadWritesAllFilesButAnAbsentOne() {
        List<Digest> digests = new ArrayList<>(putBlobs(1000));
        digests.addFirst(new Digest(1, 2, 3, 4));

        assertThatThrownBy(() -> new TreeClient(client).getFiles(digests, directory))
                .isInstanceOf(BlobNotFoundException.class);

        assertThat(directory.toFile().list()).hasSize(1000);
    }

    @Test
    void downloadRepeatsAReadThatFailsWhileOthersSucceed() {
        List<Digest> digests = putBlobs(3);
        long endNanos = System.nanoTime() + Duration.ofMillis(1800).toNanos();
        refuseRequests(
                ErrorCode.OVERLOADED,
                request -> System.nanoTime() - endNanos < 0 && isReadOf(request, digests.getFirst()));

        new TreeClient(shortTimeoutClient).getFiles(digests, directory);

        assertThat(directory.toFile().list()).hasSize(3);
    }

    @Test
    void mirrorStartsFewDownloadsBeforeOneHasSucceeded() throws IOException {
        IntStream.range(0, 100).forEach(seed -> client.put(createContent(seed, 60_000)));
        Set<Digest> readDigests = ConcurrentHashMap.newKeySet();
        AtomicInteger requestCount = new AtomicInteger();
        // The client repeats each read, so the count is reached only after all that may start have been sent.
        refuseRequests(ErrorCode.UNAVAILABLE, request -> {
            boolean isRefused = findReadDigest(request) != null && requestCount.incrementAndGet() <= 30;
            if (isRefused) {
                readDigests.add(findReadDigest(request));
            }
            return isRefused;
        });

        MirrorProgress totals =
                runMirror(new BlobNamespace(client, directory), BlobDirectory.createDirectory(directory));

        assertThat(totals.copiedBlobCount()).isEqualTo(100);
        assertThat(readDigests).hasSizeBetween(1, 2);
    }

    /** A lower bound on the time holds on any machine. Each chunk waits at most 3 s, which alone would end the run after 6 s. */
    @Test
    void lowRateHoldsOnAverageForLargeUploads() throws IOException {
        BlobDirectory backup = BlobDirectory.createDirectory(directory);
        byte[] content = createContent(1, Limits.CHUNK_BYTES + 1);
        Path file = getBackupFile(Digest.compute(content));
        Files.createDirectories(file.getParent());
        Files.write(file, content);
        long startNanos = System.nanoTime();

        new Mirror(backup, new BlobNamespace(client, directory), false, content.length / 9, _ -> {}).copyBlobs();

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(8));
    }

    @Test
    void treeUploadFailsIfItsFirstFilesHaveEnded() throws IOException {
        writeFiles(Files.createDirectory(directory.resolve("frames")), 10);
        TreeClient trees = createTreeClient(10, () -> advanceGeneration(true));

        assertThatThrownBy(() -> trees.putTree(directory)).hasMessageContaining("outlasted");
    }

    @Test
    void uploadWithoutChecksFailsIfItsFirstFileHasEnded() throws IOException {
        List<Path> files = new ArrayList<>();
        for (int seed = 0; seed < 20; seed++) {
            files.add(Files.write(directory.resolve("file-" + seed), createContent(seed, Limits.MAX_INLINE_BYTES + 1)));
        }
        // The replicas end generation 1 once the first file is saved, and accept no other before.
        Digest firstDigest = Digest.compute(Files.readAllBytes(files.getFirst()));
        waitForMap(client);
        CompletableFuture.runAsync(
                        () -> replicas.forEach(replica -> replica.override = request -> {
                            if (request instanceof BlobRequest.Write write
                                    && !write.digest().equals(firstDigest)
                                    && map.epoch() == 1) {
                                if (replicas.stream()
                                                .filter(other -> other.blobs.containsKey(firstDigest))
                                                .count()
                                        < 2) {
                                    return new Response.Failure(ErrorCode.UNAVAILABLE, 1, "scripted");
                                }
                                applyNextGeneration(true);
                            }
                            return null;
                        }),
                        serverLoop)
                .join();

        assertThatThrownBy(() -> new TreeClient(client).putFiles(files, (_, _) -> {}))
                .hasMessageContaining("outlasted");
    }

    @Test
    void mirrorFailsIfItsLastCopyEndsWhileItIsIdle() throws IOException {
        BlobDirectory backup = BlobDirectory.createDirectory(directory);
        writeBackupFiles(1);
        AtomicBoolean hasEnded = new AtomicBoolean();
        Mirror mirror = new Mirror(backup, new BlobNamespace(client, directory), false, 0, progress -> {
            if (progress.copiedBlobCount() > 0 && !hasEnded.getAndSet(true)) {
                advanceGeneration(true);
            }
        });

        assertThatThrownBy(mirror::copyBlobs).hasMessageContaining("outlasted");
    }

    @Test
    void backupNamesTheDamagedFilesWhoseBlobsTheSourceLacks() throws IOException {
        BlobDirectory backup = BlobDirectory.createDirectory(directory);
        List<Digest> digests = writeBackupFiles(40);
        putBlobs(10);
        for (Digest digest : digests.subList(0, 30)) {
            Files.write(getBackupFile(digest), new byte[100]);
        }
        List<String> failures = Collections.synchronizedList(new ArrayList<>());
        Mirror mirror = new Mirror(new BlobNamespace(client, directory), backup, true, 0, new Mirror.Listener() {
            @Override
            public void reportProgress(MirrorProgress progress) {}

            @Override
            public void reportMessage(String message, boolean isFailure) {
                if (isFailure) {
                    failures.add(message);
                }
            }
        });

        assertThatThrownBy(mirror::copyBlobs).hasMessageContaining("is damaged");

        assertThat(failures).hasSize(20);
        assertThat(digests.subList(10, 30))
                .allMatch(digest -> failures.toString().contains(digest.toString()));
    }

    @Test
    void treeUploadRenewsItsFirstFilesInANewGeneration() throws IOException {
        List<Digest> digests = writeFiles(Files.createDirectory(directory.resolve("frames")), 10);
        TreeClient trees = createTreeClient(10, () -> {
            advanceGeneration(false);
            checkedDigests.clear();
        });

        trees.putTree(directory);

        assertThat(checkedDigests).containsAll(digests);
    }

    @Test
    void mirrorFailsIfItsFirstCopiesHaveEnded() throws IOException {
        BlobDirectory backup = BlobDirectory.createDirectory(directory);
        writeBackupFiles(500);
        AtomicBoolean hasEnded = new AtomicBoolean();
        Mirror mirror = new Mirror(backup, new BlobNamespace(client, directory), false, 0, progress -> {
            if (progress.copiedBlobCount() > 0 && !hasEnded.getAndSet(true)) {
                advanceGeneration(true);
            }
        });

        assertThatThrownBy(mirror::copyBlobs).hasMessageContaining("outlasted");
    }

    @Test
    void renewalFailsIfItsFirstClaimsHaveEnded() {
        // The fifth batch starts only after another has finished.
        List<Digest> digests = new AbstractList<>() {
            @Override
            public Digest get(int index) {
                if (index == size() - 1) {
                    advanceGeneration(true);
                }
                return new Digest(index, 1, 1, 1);
            }

            @Override
            public int size() {
                return 50_001;
            }
        };

        assertThatThrownBy(() -> new TreeClient(client).renewBlobs(digests)).hasMessageContaining("outlasted");
    }

    /** Runs {@code action} once {@code fileCount} files are saved, and so before their directories are. */
    private TreeClient createTreeClient(int fileCount, Runnable action) {
        AtomicBoolean hasRun = new AtomicBoolean();
        return new TreeClient(client).withProgressListener(progress -> {
            if (progress.doneFileCount() == fileCount && !hasRun.getAndSet(true)) {
                action.run();
            }
        });
    }

    /** Opens generation 2 of the default namespace. Replicas then refuse the requests of epoch 1, as they do at a fence. */
    private void advanceGeneration(boolean shouldEndClaims) {
        CompletableFuture.runAsync(() -> applyNextGeneration(shouldEndClaims), serverLoop)
                .join();
    }

    private void applyNextGeneration(boolean shouldEndClaims) {
        Namespace namespace = Namespace.INITIAL_DEFAULT.withOpenGeneration(2).withCutoff(shouldEndClaims ? 2 : 0);
        map = ScriptedReplica.createMap(2, endpoints, ScriptedReplica.createFirstAssignment())
                .withNamespaces(new NamespaceTable(List.of(namespace), Collections.emptyNavigableMap(), null));
        for (ScriptedReplica replica : replicas) {
            replica.history.adoptSnapshot(map);
            replica.blobs.keySet().removeIf(_ -> shouldEndClaims);
            replica.override = request -> (request instanceof BlobRequest.Put put && put.epoch() < 2)
                            || (request instanceof BlobRequest.CheckDigests check && check.epoch() < 2)
                    ? new Response.Failure(ErrorCode.STALE_EPOCH, 2, "scripted")
                    : null;
        }
    }

    private EpochstoreClient createClient(Duration timeout) {
        return EpochstoreClient.builder()
                .seeds(endpoints)
                .threadCount(1)
                .timeout(timeout)
                .build();
    }

    /** The first request of a JVM may take longer than a short timeout. */
    private static void waitForMap(EpochstoreClient newClient) {
        List<Digest> digests = List.of(new Digest(4, 3, 2, 1));
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (!newClient.findMissing(digests).undecided().isEmpty()) {
            assertThat(System.nanoTime() - deadlineNanos).isNegative();
        }
    }

    private static MirrorProgress runMirror(BlobCollection source, BlobCollection target) throws IOException {
        return new Mirror(source, target, false, 0, _ -> {}).copyBlobs();
    }

    private void refuseRequests(ErrorCode code, Predicate<Request> requestFilter) {
        Response refusal = new Response.Failure(code, map.epoch(), "scripted");
        CompletableFuture.runAsync(
                        () -> replicas.forEach(
                                replica -> replica.override = request -> requestFilter.test(request) ? refusal : null),
                        serverLoop)
                .join();
    }

    private static boolean isReadOf(Request request, Digest digest) {
        return digest.equals(findReadDigest(request));
    }

    private static Digest findReadDigest(Request request) {
        return switch (request) {
            case BlobRequest.Read read -> read.digest();
            case BlobRequest.ReadInline read -> read.digest();
            default -> null;
        };
    }

    private List<Digest> putBlobs(int blobCount) {
        return IntStream.range(0, blobCount)
                .parallel()
                .mapToObj(seed -> client.put(createContent(seed, 100)).digest())
                .toList();
    }

    private static List<Digest> writeFiles(Path parent, int fileCount) throws IOException {
        List<Digest> digests = new ArrayList<>();
        for (int seed = 0; seed < fileCount; seed++) {
            byte[] content = createContent(seed, 100);
            Files.write(parent.resolve("file-" + seed), content);
            digests.add(Digest.compute(content));
        }
        return digests;
    }

    private List<Digest> writeBackupFiles(int fileCount) throws IOException {
        List<Digest> digests = new ArrayList<>();
        for (int seed = 0; seed < fileCount; seed++) {
            byte[] content = createContent(seed, 100);
            digests.add(Digest.compute(content));
            Files.createDirectories(getBackupFile(digests.getLast()).getParent());
            Files.write(getBackupFile(digests.getLast()), content);
        }
        return digests;
    }

    private Path getBackupFile(Digest digest) {
        return directory.resolve(digest.toString().substring(0, 2)).resolve(digest.toString());
    }
}
