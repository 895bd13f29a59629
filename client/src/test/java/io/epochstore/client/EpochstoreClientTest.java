package io.epochstore.client;

import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.routing.Route;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.RpcServer;
import io.epochstore.net.ServerConfig;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The public API, on real sockets and threads. */
class EpochstoreClientTest {
    private static final Digest ABSENT = new Digest(1, 2, 3, 4);

    private final List<Throwable> serverErrors = Collections.synchronizedList(new ArrayList<>());
    private final NettyEventLoop serverLoop = new NettyEventLoop("replicas", serverErrors::add);
    private final List<RpcServer> servers = new ArrayList<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private volatile ClusterMap map;
    private List<ScriptedReplica> replicas;
    private EpochstoreClient client;
    private volatile long putNanosPerByte;
    private volatile long maxPutDelayNanos;
    private long linkIdleNanos = serverLoop.readNanos();

    @TempDir
    Path directory;

    @BeforeEach
    void startReplicas() {
        replicas = startServers(new UUID(0, 1), () -> map, endpoints);
        map = ScriptedReplica.createMap(1, endpoints, ScriptedReplica.createFirstAssignment());
        serverLoop.execute(() -> replicas.forEach(replica -> replica.history.adoptSnapshot(map)));
        client = EpochstoreClient.builder()
                .seeds("127.0.0.1:" + servers.getFirst().getPort())
                .threadCount(2)
                .timeout(Duration.ofSeconds(30))
                .build();
    }

    @AfterEach
    void stopReplicas() {
        client.close();
        serverLoop.close();
        assertThat(serverErrors).isEmpty();
    }

    @Test
    void servesConcurrentCallers() {
        IntStream.range(0, 500).parallel().forEach(seed -> {
            byte[] content = createContent(seed, seed * 200);
            Digest digest = client.put(content).digest();
            assertThat(client.get(digest)).isEqualTo(content);
            assertThat(client.getSize(digest)).isEqualTo(content.length);
            assertThat(client.findMissing(List.of(digest, ABSENT)).missing()).containsExactly(ABSENT);
        });
    }

    @Test
    void firstOperationOfAJvmGeneratesNoMessageCodec() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-verbose:class",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FirstWrite.class.getName(),
                        "127.0.0.1:" + servers.getFirst().getPort())
                .redirectErrorStream(true)
                .start();
        List<String> lines = process.inputReader().lines().toList();

        assertThat(process.waitFor()).isZero();
        int markerIndex = IntStream.range(0, lines.size())
                .filter(index -> lines.get(index).contains(FirstWrite.MARKER))
                .findFirst()
                .orElseThrow();
        var codecPattern = Pattern.compile("io\\.epochstore\\.core\\.(message|map)\\.\\S*\\$\\$Codec\\d");
        assertThat(lines.subList(0, markerIndex)).anyMatch(codecPattern.asPredicate());
        assertThat(lines.subList(markerIndex, lines.size())).noneMatch(codecPattern.asPredicate());
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE / 1_000_000, Long.MAX_VALUE})
    void acceptsAPracticallyInfiniteTimeout(long timeoutMillis) {
        byte[] content = createContent(1, 3 * Limits.CHUNK_BYTES);
        try (EpochstoreClient otherClient = EpochstoreClient.builder()
                .seeds(endpoints)
                .timeout(Duration.ofMillis(timeoutMillis))
                .build()) {
            assertThat(otherClient.get(otherClient.put(content).digest())).isEqualTo(content);
        }
    }

    @Test
    void transfersAFileWhileAReplicaIsDown() throws IOException {
        byte[] content = createContent(1, 12 * Limits.CHUNK_BYTES + 3);
        Path input = Files.write(directory.resolve("input"), content);
        Path output = directory.resolve("output");
        servers.getLast().close();

        Digest digest = client.putAsync(input).join().digest();

        assertThat(client.getAsync(digest, output).join()).isEqualTo(content.length);
        assertThat(Files.mismatch(input, output)).isEqualTo(-1);
        assertThat(client.getRange(digest, 5, 10)).isEqualTo(Arrays.copyOfRange(content, 5, 15));
    }

    @Test
    void failedDownloadLeavesTheFileUnchanged() throws IOException {
        Path output = Files.writeString(directory.resolve("output"), "old");

        assertThatThrownBy(() -> client.get(ABSENT, output)).isInstanceOf(BlobNotFoundException.class);

        assertThat(directory.toFile().list()).containsExactly("output");
        assertThat(output).hasContent("old");
    }

    @Test
    void downloadReplacesNeitherALinkNorASpecialFile() throws IOException {
        Digest digest = client.put(new byte[] {1}).digest();
        Path target = Files.writeString(directory.resolve("target"), "old");
        Path link = Files.createSymbolicLink(directory.resolve("link"), target);
        Path socket = directory.resolve("socket");
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                .bind(UnixDomainSocketAddress.of(socket))
                .close();

        client.get(digest, link);

        assertThat(link).isSymbolicLink();
        assertThat(target).hasBinaryContent(new byte[] {1});
        assertThatThrownBy(() -> client.get(digest, socket)).hasMessageContaining("not a regular file");
    }

    @Test
    void downloadKeepsThePermissionsOfTheFileThatItReplaces() throws IOException {
        var permissions = PosixFilePermissions.fromString("rwx------");
        Path output = Files.setPosixFilePermissions(Files.writeString(directory.resolve("output"), "old"), permissions);

        client.get(client.put(new byte[] {1}).digest(), output);

        assertThat(output).hasBinaryContent(new byte[] {1});
        assertThat(Files.getPosixFilePermissions(output)).isEqualTo(permissions);
    }

    @Test
    void refusesWhatIsNotARegularFile() {
        assertThatThrownBy(() -> client.put(directory))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("not a regular file");
        assertThatThrownBy(() -> client.put(directory.resolve("missing")))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("missing");
    }

    @Test
    void refusesABlockingCallOnItsOwnThread() {
        var future = CompletableFuture.supplyAsync(
                () -> client.get(ABSENT), client.listLoops().getFirst().eventLoop());

        assertThatThrownBy(future::join).hasCauseInstanceOf(IllegalStateException.class);
    }

    @Test
    void closeFailsPendingAndLaterOperations() {
        servers.forEach(RpcServer::close);
        CompletableFuture<byte[]> pending = client.getAsync(ABSENT);

        client.close();

        assertThatThrownBy(pending::join).hasCauseInstanceOf(OperationFailedException.class);
        assertThatThrownBy(() -> client.get(ABSENT)).hasMessageContaining("closed");
    }

    @Test
    void rewritesAFileFromTheOnlyIntactReplica() throws IOException {
        byte[] content = createContent(1, 3 * Limits.CHUNK_BYTES);
        Digest digest = Digest.compute(content);
        serverLoop.execute(() -> replicas.forEach(replica -> replica.blobs.put(digest, content)));
        replicas.forEach(replica -> replica.flippedOffset = 5);
        replicas.get((Route.getPrimaryIndex(digest) + 1) % 3).flippedOffset = -1;
        Path output = directory.resolve("output");

        client.get(digest, output);

        assertThat(Digest.compute(Files.readAllBytes(output))).isEqualTo(digest);
    }

    @Test
    void completesADownloadWhoseOutputThrowsAnError() {
        Digest digest = client.put(createContent(1, 2 * Limits.CHUNK_BYTES)).digest();
        OutputStream output = new ByteArrayOutputStream() {
            @Override
            public void write(byte[] bytes) {
                throw new OutOfMemoryError("scripted");
            }
        };

        assertThat(client.getAsync(digest, output))
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableThat()
                .withMessageContaining("scripted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsPendingOperationsAfterAnUncaughtErrorAndServesLaterOnes(boolean isThrownOnWorker) {
        Digest digest = client.put(new byte[] {1}).digest();
        serverLoop.execute(
                () -> replicas.forEach(replica -> replica.override = EpochstoreClientTest::refuseInlineRead));
        try (EpochstoreClient failingClient = EpochstoreClient.builder()
                .seeds(endpoints)
                .timeout(Duration.ofHours(1))
                .build()) {
            CompletableFuture<byte[]> pending = failingClient.getAsync(digest);
            Supplier<String> task = () -> {
                throw new OutOfMemoryError("scripted");
            };
            NettyEventLoop loop = failingClient.listLoops().getFirst().eventLoop();

            loop.execute(
                    isThrownOnWorker
                            ? () -> loop.offload(task, _ -> {})
                            : () -> assertThat(task.get()).isNull());

            assertThat(pending)
                    .failsWithin(Duration.ofSeconds(20))
                    .withThrowableThat()
                    .withCauseInstanceOf(OperationFailedException.class)
                    .withMessageContaining("scripted");
            assertThat(failingClient.getSize(digest)).isOne();
        }
    }

    @Test
    void allThreadsUseOneClusterAlthoughTheSeedsSpanTwo() {
        List<Endpoint> otherEndpoints = new ArrayList<>();
        AtomicReference<ClusterMap> otherMap = new AtomicReference<>();
        List<ScriptedReplica> otherReplicas = startServers(new UUID(0, 2), otherMap::get, otherEndpoints);
        otherMap.set(ScriptedReplica.createMap(1, otherEndpoints, ScriptedReplica.createFirstAssignment()));
        serverLoop.execute(() -> otherReplicas.forEach(replica -> replica.history.adoptSnapshot(otherMap.get())));

        try (EpochstoreClient mixedClient = EpochstoreClient.builder()
                .seeds(List.of(endpoints.getFirst(), otherEndpoints.getFirst()))
                .threadCount(16)
                .timeout(Duration.ofSeconds(30))
                .build()) {
            for (int seed = 0; seed < 50; seed++) {
                byte[] content = createContent(seed, 100);
                assertThat(mixedClient.get(mixedClient.put(content).digest())).isEqualTo(content);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedDownloadCompletesOnlyAfterItsLastWriteOrAtClose(boolean closesClient) {
        Digest digest = client.put(createContent(1, 3 * Limits.CHUNK_BYTES)).digest();
        CompletableFuture<Void> writeStart = new CompletableFuture<>();
        CompletableFuture<Void> writePermit = new CompletableFuture<>();
        CompletableFuture<Long> download = client.getAsync(digest, new ByteArrayOutputStream() {
            @Override
            public void write(byte[] bytes) {
                writeStart.complete(null);
                writePermit.join();
            }
        });
        writeStart.join();
        try {
            Failed failure = new Failed(ErrorCode.UNAVAILABLE, "scripted");
            client.listLoops()
                    .forEach(loop -> CompletableFuture.runAsync(
                                    () -> loop.client().abortTransfers(failure), loop.eventLoop())
                            .join());
            assertThat(download).failsWithin(Duration.ofMillis(200)).withThrowableOfType(TimeoutException.class);

            if (closesClient) {
                client.close();
            } else {
                writePermit.complete(null);
            }

            assertThat(download)
                    .failsWithin(Duration.ofSeconds(20))
                    .withThrowableThat()
                    .withCauseInstanceOf(OperationFailedException.class);
        } finally {
            writePermit.complete(null);
        }
    }

    @Test
    void streamsThatBlockInNativeCodeDelayNoOtherTransfer() throws Exception {
        Digest digest = client.put(new byte[] {1}).digest();
        File fifo = directory.resolve("fifo").toFile();
        assertThat(new ProcessBuilder("mkfifo", fifo.getPath()).start().waitFor())
                .isZero();
        int streamCount = Runtime.getRuntime().availableProcessors();
        CountDownLatch writeStarts = new CountDownLatch(streamCount);
        BlobOutput blockedOutput = (_, _) -> {
            writeStarts.countDown();
            new FileOutputStream(fifo).close();
        };
        List<CompletableFuture<Long>> blockedDownloads = IntStream.range(0, streamCount)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> client.get(digest, blockedOutput), Thread.ofPlatform()::start))
                .toList();
        try {
            assertThat(writeStarts.await(20, TimeUnit.SECONDS)).isTrue();

            assertThat(client.getAsync(digest, new ByteArrayOutputStream())).succeedsWithin(Duration.ofSeconds(20));
            assertThat(client.getAsync(digest, directory.resolve("output"))).succeedsWithin(Duration.ofSeconds(20));
        } finally {
            try (var _ = new RandomAccessFile(fifo, "rw")) {
                blockedDownloads.forEach(download -> assertThat(download).succeedsWithin(Duration.ofSeconds(20)));
            }
        }
    }

    @Test
    void closeLetsAsynchronousFileTransfersFinish() throws IOException {
        Digest digest = client.put(new byte[] {1}).digest();
        Path input = Files.writeString(directory.resolve("input"), "content");
        Path output = directory.resolve("output");

        List<CompletableFuture<?>> transfers = List.of(client.putAsync(input), client.getAsync(digest, output));
        client.close(Duration.ofSeconds(30));

        transfers.forEach(transfer -> assertThat(transfer).isCompleted());
        assertThat(output).hasBinaryContent(new byte[] {1});
        assertThat(client.putAsync(input)).isCompletedExceptionally();
    }

    @Test
    void keepsItsMapAfterAnUncaughtExceptionAlthoughItsSeedIsGone() {
        try (EpochstoreClient failingClient = EpochstoreClient.builder()
                .seeds(List.of(endpoints.getFirst()))
                .timeout(Duration.ofSeconds(20))
                .build()) {
            Digest digest = failingClient.put(new byte[] {1}).digest();
            servers.getFirst().close();
            CompletableFuture.runAsync(
                            () -> replicas.forEach(
                                    replica -> replica.override = EpochstoreClientTest::refuseInlineRead),
                            serverLoop)
                    .join();
            CompletableFuture<byte[]> pending = failingClient.getAsync(digest);

            failingClient.listLoops().getFirst().eventLoop().execute(() -> {
                throw new IllegalStateException("scripted");
            });

            assertThatThrownBy(pending::join).hasMessageContaining("scripted");
            assertThat(failingClient.getSize(digest)).isOne();
        }
    }

    /** The first file is longer than its reported size, and the second shorter. */
    @ParameterizedTest
    @ValueSource(strings = {"/proc/version", "/sys/devices/system/cpu/possible"})
    void putFailsForAFileThatDoesNotEndAtItsSize(Path file) {
        assertThatThrownBy(() -> client.put(file))
                .isInstanceOf(OperationFailedException.class)
                .hasMessageStartingWith("DIGEST_MISMATCH");
    }

    @Test
    void treeUploadKeepsLittleInFlightOnASlowLink() throws IOException {
        writeFiles(60, 500_000);
        putNanosPerByte = 40;

        new TreeClient(client).putTree(directory);

        assertThat(Duration.ofNanos(maxPutDelayNanos)).isLessThan(Duration.ofMillis(1500));
    }

    @Test
    void treeUploadOutlastsABacklogThatExceedsTheTimeout() throws IOException {
        List<Digest> digests = writeFiles(1500, 100);
        putNanosPerByte = 10_000;

        putTreeWithShortTimeout();

        assertThat(client.findMissing(digests).missing()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, Limits.CHUNK_BYTES + 1})
    void treeUploadRepeatsAWriteThatIsRefusedForLongerThanTheTimeout(int fileBytes) throws IOException {
        List<Digest> digests = writeFiles(3, fileBytes);
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(2500);
        refuseAsOverloaded(request -> System.nanoTime() - endNanos < 0 && isWriteOf(request, digests.getFirst()));

        putTreeWithShortTimeout();

        assertThat(client.findMissing(digests).missing()).isEmpty();
    }

    @Test
    @Timeout(30)
    void treeUploadFailsOnceItMakesNoProgress() throws IOException {
        List<Digest> digests = writeFiles(3, 100);
        refuseAsOverloaded(request -> isWriteOf(request, digests.getFirst()));

        assertThatThrownBy(this::putTreeWithShortTimeout).isInstanceOf(OperationFailedException.class);

        assertThat(client.findMissing(digests).missing()).containsExactly(digests.getFirst());
    }

    private List<Digest> writeFiles(int fileCount, int fileBytes) throws IOException {
        List<Digest> digests = new ArrayList<>();
        for (int seed = 0; seed < fileCount; seed++) {
            byte[] content = createContent(seed, fileBytes);
            Files.write(directory.resolve("file-" + seed), content);
            digests.add(Digest.compute(content));
        }
        return digests;
    }

    private void putTreeWithShortTimeout() {
        try (EpochstoreClient uploadClient = EpochstoreClient.builder()
                .seeds(endpoints)
                .threadCount(1)
                .timeout(Duration.ofSeconds(1))
                .build()) {
            new TreeClient(uploadClient).putTree(directory);
        }
    }

    private void refuseAsOverloaded(Predicate<Request> requestFilter) {
        Response refusal = new Response.Failure(ErrorCode.OVERLOADED, "scripted");
        CompletableFuture.runAsync(
                        () -> replicas.forEach(
                                replica -> replica.override = request -> requestFilter.test(request) ? refusal : null),
                        serverLoop)
                .join();
    }

    private static boolean isWriteOf(Request request, Digest digest) {
        return (request instanceof BlobRequest.Put put && put.digest().equals(digest))
                || (request instanceof BlobRequest.Commit commit
                        && commit.digest().equals(digest));
    }

    /** Answers as if all {@code Put}s shared one link. */
    private void delayResponse(Request request, Response response, Consumer<Response> responder) {
        if (putNanosPerByte == 0 || !(request instanceof BlobRequest.Put put)) {
            responder.accept(response);
            return;
        }
        long nowNanos = serverLoop.readNanos();
        long delayNanos = Math.max(0, linkIdleNanos - nowNanos)
                + putNanosPerByte * put.payload().getLength();
        linkIdleNanos = nowNanos + delayNanos;
        maxPutDelayNanos = Math.max(maxPutDelayNanos, delayNanos);
        serverLoop.schedule(delayNanos, () -> responder.accept(response));
    }

    private static Response refuseInlineRead(Request request) {
        return request instanceof BlobRequest.ReadInline ? new Response.Failure(ErrorCode.UNAVAILABLE, "busy") : null;
    }

    private List<ScriptedReplica> startServers(
            UUID clusterId, Supplier<ClusterMap> mapSupplier, List<Endpoint> addedEndpoints) {
        List<ScriptedReplica> newReplicas = IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new ScriptedReplica(id, mapSupplier))
                .toList();
        for (ScriptedReplica replica : newReplicas) {
            String name = "node-" + replica.nodeId;
            servers.add(RpcServer.start(
                    serverLoop,
                    new ServerConfig(clusterId, name, "127.0.0.1", 0, null, false),
                    (request, responder) ->
                            replica.handleRequest(request, response -> delayResponse(request, response, responder))));
            addedEndpoints.add(new Endpoint(name, "127.0.0.1", servers.getLast().getPort()));
        }
        return newReplicas;
    }
}
