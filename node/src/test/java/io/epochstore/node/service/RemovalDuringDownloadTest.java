package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.node.ScriptedLedger;
import io.epochstore.store.ReclaimPolicy;
import io.epochstore.store.StoreOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Downloads during which claims end, or copies are compacted or released. */
class RemovalDuringDownloadTest extends ServiceTestBase {
    private static final int BLOB_BYTES = 8 << 20;
    private static final int SEGMENT_BYTES = 512 << 10;

    /** Takes no chunk after its first until {@link #finishDownload}. */
    private final class PausingListener extends HashingListener {
        private @Nullable Runnable continuation;
        private boolean isPaused = true;

        @Override
        public void writeChunk(Payload content, Runnable onWritten) {
            super.writeChunk(content, isPaused ? () -> continuation = onWritten : onWritten);
        }

        GetResult finishDownload() {
            isPaused = false;
            continuation.run();
            waitUntil(() -> result != null);
            return result;
        }
    }

    @Override
    boolean hasTls() {
        return true;
    }

    @Override
    long getCacheBytes() {
        return Limits.CHUNK_BYTES;
    }

    /** Without holes, only a compaction frees a part of a segment. */
    @Override
    protected StoreOptions createStoreOptions(String nodeName) {
        return new StoreOptions(
                ScriptedLedger.CLUSTER_ID,
                nodeName,
                Long.MAX_VALUE,
                SEGMENT_BYTES,
                64 << 20,
                4,
                new ReclaimPolicy(0, 0.3, 64 << 20));
    }

    @Test
    void survivesTheEndOfARenewedClaim() {
        byte[] content = createContent(BLOB_BYTES);
        Digest digest = saveUnscrubbedBlob(content);
        PausingListener listener = startPausedDownload(digest);

        long generation = openGeneration();
        saveBlob(content);
        endGenerationsBefore(generation);

        assertCompletes(listener, digest);
    }

    @Test
    void survivesTheEndOfAnotherNamespacesClaim() {
        byte[] content = createContent(BLOB_BYTES);
        Digest digest = saveUnscrubbedBlob(content);
        ledger.publishNamespace(Namespace.createPermanent(ledger.getEpoch() + 1, "show"));
        namespaces = ledger.getMap().namespaces();
        scheduler.runFor(Duration.ofSeconds(1));
        service = service.withNamespace("show");
        saveBlob(content);
        PausingListener listener = startPausedDownload(digest);

        endGenerationsBefore(openGeneration());

        assertCompletes(listener, digest);
    }

    /** The slow disk makes reads overlap with each step of the compaction. */
    @Test
    void survivesCompaction() {
        diskLatency = Duration.ofMillis(3);
        IntStream.range(0, 3).forEach(_ -> saveBlob(createContent(100_000)));
        long generation = openGeneration();
        byte[] content = createContent(100_000);
        Digest digest = saveUnscrubbedBlob(content);
        saveBlob(createContent(SEGMENT_BYTES - 390_000));
        saveBlob(createContent(100_000));
        List<String> formerFiles = disks.getFirst().listFilesWithBlob(digest, content);
        publishCutoff(generation);

        for (int count = 0; count < 600; count++) {
            HashingListener listener = downloadBlob(digest);
            assertThat(listener.result).isInstanceOf(GetResult.Found.class);
            assertThat(listener.computeDigest()).isEqualTo(digest);
            service.chunks.discardBlob(digest);
            scheduler.runFor(Duration.ofMillis(7));
        }
        assertThat(disks.getFirst().listFilesWithBlob(digest, content))
                .isNotEmpty()
                .doesNotContainAnyElementsOf(formerFiles);
    }

    /** The client learns of the new map only from the answers of the former replicas. */
    @Test
    void survivesTheReleaseOfAllCopiesAfterAMove() throws IOException {
        Digest digest = saveUnscrubbedBlob(createContent(BLOB_BYTES));
        PausingListener listener = startPausedDownload(digest);

        startNode(4);
        startNode(5);
        waitUntil(() -> nodes.stream().allMatch(node -> node.getReportedEpoch() > 0));
        long epoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                ReplicaSet.create(List.of(3, 4, 5), epoch, 0),
                List.of(),
                listSynced(3, 4, 5),
                List.of(),
                epoch,
                List.of(),
                List.of(0, 1, 2)));
        for (int nodeId = 0; nodeId < ReplicaSet.SIZE; nodeId++) {
            ledger.publishNode(ledger.getMap()
                    .getNode(nodeId)
                    .withState(NodeState.DRAINED, 0)
                    .withRetiring(true));
        }
        waitUntil(() -> !holds(0, digest) && !holds(1, digest) && !holds(2, digest));

        assertCompletes(listener, digest);
    }

    @Test
    void namesTheRemovalIfTheBlobExpiresAfterTheFirstChunk() {
        Digest digest = saveUnscrubbedBlob(createContent(BLOB_BYTES));
        PausingListener listener = startPausedDownload(digest);

        expireBlob(digest);

        assertThat(listener.finishDownload()).isInstanceOfSatisfying(Failed.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(failure.message()).contains("expired");
        });
        assertThat(downloadBlob(digest).result).isInstanceOf(GetResult.NotFound.class);
    }

    /** A request loop learns the size, and the content is requested after the move to a bulk loop. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void reportsNotFoundIfTheBlobExpiresBeforeTheFirstChunk(int offset) {
        Digest digest = saveUnscrubbedBlob(createContent(BLOB_BYTES));
        var listener = new HashingListener() {
            @Nullable
            Consumer<BlobService> continuation;

            @Override
            public boolean moveToBulkLoop(Consumer<BlobService> newContinuation) {
                continuation = newContinuation;
                return true;
            }
        };
        createService(false)
                .createDownload(digest, new ByteRange(offset, Long.MAX_VALUE), Download.UNKNOWN_SIZE, listener)
                .start();
        waitUntil(() -> listener.continuation != null);

        expireBlob(digest);
        listener.continuation.accept(service);
        waitUntil(() -> listener.result != null);

        assertThat(listener.result).isInstanceOf(GetResult.NotFound.class);
    }

    @Test
    void discardsTheCachedFirstChunkOfAnExpiredBlob() {
        Digest digest = saveUnscrubbedBlob(createContent(BLOB_BYTES));
        IntStream.range(0, 2 * ChunkCache.MIN_DEMAND).forEach(_ -> downloadBlob(digest));
        assertThat(service.chunks.findBlobSize(digest, 0)).isEqualTo(BLOB_BYTES);

        expireBlob(digest);
        downloadBlob(digest);

        assertThat(downloadBlob(digest).result).isInstanceOf(GetResult.NotFound.class);
    }

    private HashingListener downloadBlob(Digest digest) {
        var listener = new HashingListener();
        service.createDownload(digest, ByteRange.WHOLE, Download.UNKNOWN_SIZE, listener)
                .start();
        waitUntil(() -> listener.result != null);
        return listener;
    }

    private PausingListener startPausedDownload(Digest digest) {
        var listener = new PausingListener();
        service.createDownload(digest, ByteRange.WHOLE, Download.UNKNOWN_SIZE, listener)
                .start();
        waitUntil(() -> listener.continuation != null);
        return listener;
    }

    private static void assertCompletes(PausingListener listener, Digest digest) {
        assertThat(listener.finishDownload()).isInstanceOf(GetResult.Found.class);
        assertThat(listener.computeDigest()).isEqualTo(digest);
    }

    private void expireBlob(Digest digest) {
        endGenerationsBefore(openGeneration());
        waitUntil(() -> !holds(0, digest) && !holds(1, digest) && !holds(2, digest));
    }

    private long openGeneration() {
        long generation = ledger.getEpoch() + 1;
        ledger.publishNamespace(Namespace.INITIAL_DEFAULT.withOpenGeneration(generation));
        scheduler.runFor(Duration.ofSeconds(1));
        return generation;
    }

    private void publishCutoff(long generation) {
        ledger.publishNamespace(
                Namespace.INITIAL_DEFAULT.withOpenGeneration(generation).withCutoff(generation));
    }

    private void endGenerationsBefore(long generation) {
        publishCutoff(generation);
        scheduler.runFor(Duration.ofSeconds(5));
    }
}
