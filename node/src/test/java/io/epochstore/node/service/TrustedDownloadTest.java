package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Downloads of whole blobs by a gateway with TLS, which leaves their verification to the replicas. */
class TrustedDownloadTest extends ServiceTestBase {
    private static final int MEDIUM_BYTES = 200_000;
    private static final int LARGE_BYTES = 3 * Limits.CHUNK_BYTES - 7;

    private byte[] content;
    private Digest digest;
    private boolean isTrustIgnored;

    @Override
    boolean hasTls() {
        return true;
    }

    /** A node that ignores the trust answers as one whose copy has no tags. */
    @Override
    Request rewriteRequest(Request request) {
        return isTrustIgnored && request instanceof BlobRequest.Read read ? read.withTrust(false) : request;
    }

    @Override
    long getCacheBytes() {
        return LARGE_BYTES;
    }

    @ParameterizedTest
    @CsvSource({"200000, 1", "3145721, 3"})
    void asksOnceForEachChunkAndHasEachVerified(int size, int expectedRequestCount) {
        saveContent(size);
        sentRequests.clear();

        assertThat(downloadBlob()).isInstanceOf(GetResult.Found.class);

        List<BlobRequest.Read> reads = listSentRequests(BlobRequest.Read.class);
        assertThat(listSentRequests(BlobRequest.class)).hasSize(expectedRequestCount);
        assertThat(reads).allMatch(BlobRequest.Read::trustsNode);
        assertThat(reads.stream().skip(1)).noneMatch(read -> read.isHashedByReader() || read.isVerifiedByReader());
    }

    /** A hash at the gateway would find the damage only after the earlier chunks have left. */
    @ParameterizedTest
    @ValueSource(ints = {MEDIUM_BYTES, LARGE_BYTES})
    void replacesAChunkWhoseDamagePreservesItsChecksums(int size) {
        saveContent(size);
        disks.get(Route.getPrimaryIndex(digest)).corruptBlobPreservingChecksums(digest, content);

        assertThat(downloadBlob()).isInstanceOf(GetResult.Found.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {MEDIUM_BYTES, LARGE_BYTES})
    void failsIfEveryCopyIsDamaged(int size) {
        saveContent(size);
        disks.forEach(disk -> disk.corruptBlobPreservingChecksums(digest, content));

        assertThat(downloadBlob()).isInstanceOf(Failed.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {MEDIUM_BYTES, LARGE_BYTES})
    void hashesABlobWhoseFirstChunkIsNotVerified(int size) {
        saveContent(size);
        isTrustIgnored = true;
        assertThat(downloadBlob()).isInstanceOf(GetResult.Found.class);
        assertThat(listSentRequests(BlobRequest.Read.class)).allMatch(BlobRequest.Read::isHashedByReader);

        disks.forEach(disk -> disk.corruptBlobPreservingChecksums(digest, content));

        assertThat(downloadBlob()).isInstanceOf(Failed.class);
    }

    @Test
    void servesAHotBlobFromVerifiedChunks() {
        saveContent(LARGE_BYTES);
        disks.get(Route.getPrimaryIndex(digest)).corruptBlobPreservingChecksums(digest, content);
        for (int count = 0; count < 2 * ChunkCache.MIN_DEMAND; count++) {
            sentRequests.clear();
            assertThat(downloadBlob()).isInstanceOf(GetResult.Found.class);
        }

        assertThat(listSentRequests(BlobRequest.class)).isEmpty();
    }

    @Test
    void hashesABlobThatANativeReaderHasLoadedIntoTheCache() {
        saveContent(LARGE_BYTES);
        disks.forEach(disk -> disk.corruptBlobPreservingChecksums(digest, content));
        var handler = new CacheHandler(loop, (_, _) -> {});
        handler.attachCache(service.chunks);
        handler.handleRequest(new BlobRequest.Read(1, digest, 0, 1, false, LARGE_BYTES), _ -> {});
        waitUntil(() -> service.chunks.findBlobSize(digest, LARGE_BYTES - 1) == LARGE_BYTES);

        assertThat(downloadBlob()).isInstanceOf(Failed.class);
    }

    @Test
    void continuesOnABulkLoopWithoutRepeatingARequest() {
        saveContent(LARGE_BYTES);
        List<Consumer<BlobService>> continuations = new ArrayList<>();
        var listener = new HashingListener() {
            @Override
            public boolean moveToBulkLoop(Consumer<BlobService> continuation) {
                return continuations.add(continuation);
            }
        };
        sentRequests.clear();

        createService(false)
                .createDownload(digest, ByteRange.WHOLE, Download.UNKNOWN_SIZE, listener)
                .start();
        waitUntil(() -> !continuations.isEmpty());
        continuations.getFirst().accept(service);
        waitUntil(() -> listener.result != null);

        assertThat(listener.computeDigest()).isEqualTo(digest);
        assertThat(continuations).hasSize(1);
        assertThat(listSentRequests(BlobRequest.ReadInline.class)).hasSize(1);
        assertThat(listSentRequests(BlobRequest.Read.class)).hasSize(3);
    }

    private void saveContent(int size) {
        content = createContent(size);
        digest = saveUnscrubbedBlob(content);
    }

    /** Fails the test if the download succeeds with wrong bytes. */
    private GetResult downloadBlob() {
        var listener = new HashingListener();
        service.createDownload(digest, ByteRange.WHOLE, Download.UNKNOWN_SIZE, listener)
                .start();
        waitUntil(() -> listener.result != null);
        if (listener.result instanceof GetResult.Found) {
            assertThat(listener.computeDigest()).isEqualTo(digest);
        }
        return listener.result;
    }
}
