package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.DownloadVerifier;
import io.epochstore.client.GetResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ChunkCacheTest extends ServiceTestBase {
    private static final int CHUNK_COUNT = 3;
    private static final int BLOB_BYTES = CHUNK_COUNT * Limits.CHUNK_BYTES - 7;

    @Override
    long getCacheBytes() {
        return BLOB_BYTES;
    }

    @Test
    void servesHotBlobWithoutReplicasUntilItExpires() {
        Digest digest = saveBlob(createContent(BLOB_BYTES)).digest();
        downloadBlob(digest, 1);
        assertThat(isCached(digest)).isFalse();

        downloadBlob(digest, 2 * ChunkCache.MIN_DEMAND);
        sentRequests.clear();
        downloadBlob(digest, 1);
        assertThat(listSentRequests(BlobRequest.class)).isEmpty();

        service.chunks.expireChunks(loop.readNanos() + ChunkCache.EXPIRY_NANOS);
        assertThat(isCached(digest)).isFalse();
    }

    @Test
    void dropsAPurgedBlobAndLoadsItNoMore() {
        Digest digest = saveBlob(createContent(BLOB_BYTES)).digest();
        downloadBlob(digest, 2 * ChunkCache.MIN_DEMAND);
        assertThat(isCached(digest)).isTrue();

        namespaces = namespaces.withChanges(List.of(), Map.of(digest, 9L));
        service.chunks.discardPurgedBlobs();
        assertThat(isCached(digest)).isFalse();

        // The replicas have not yet applied the purge.
        downloadBlob(digest, 2 * ChunkCache.MIN_DEMAND);
        assertThat(isCached(digest)).isFalse();
    }

    @Test
    void replacesOnlyIdleChunksWithAnEquallyHotBlob() {
        Digest first = saveBlob(createContent(BLOB_BYTES)).digest();
        Digest second = saveBlob(createContent(BLOB_BYTES)).digest();
        downloadBlob(first, 2 * ChunkCache.MIN_DEMAND);
        downloadBlob(second, 2 * ChunkCache.MIN_DEMAND);
        assertThat(isCached(second)).isFalse();

        scheduler.runFor(Duration.ofNanos(ChunkCache.MIN_IDLE_NANOS));
        downloadBlob(second, 2 * ChunkCache.MIN_DEMAND);
        assertThat(isCached(second)).isTrue();
        assertThat(isCached(first)).isFalse();
    }

    @Test
    void lendsCachedChunksOnlyToReadsThatAskForThem() {
        byte[] content = createContent(BLOB_BYTES);
        Digest digest = saveBlob(content).digest();
        List<Request> replicaRequests = new ArrayList<>();
        var handler = new CacheHandler(loop, (request, _) -> replicaRequests.add(request));
        handler.attachCache(service.chunks);

        List<byte[]> ranges = new ArrayList<>();
        handler.handleRequest(
                new BlobRequest.Read(1, digest, 5, 100, false, BLOB_BYTES),
                response -> ranges.add(((Response.Content) response).bytes()));
        waitUntil(() -> !ranges.isEmpty());
        assertThat(ranges.getFirst()).isEqualTo(Arrays.copyOfRange(content, 5, 105));

        List<Request> otherRequests = List.of(
                new BlobRequest.CheckDigests(1, List.of(digest), true),
                new BlobRequest.Commit(1, digest, 0),
                new BlobRequest.Read(1, digest, 5, 100),
                new BlobRequest.Read(1, digest, 5, 100, false, BLOB_BYTES + 1),
                new BlobRequest.Read(1, digest, Limits.CHUNK_BYTES - 1, 2, false, BLOB_BYTES),
                new BlobRequest.Read(1, digest, BLOB_BYTES - 1, 2, false, BLOB_BYTES),
                new BlobRequest.ReportDamage(digest));
        otherRequests.forEach(request -> handler.handleRequest(request, _ -> {}));
        assertThat(replicaRequests).isEqualTo(otherRequests);
        assertThat(isCached(digest)).isFalse();
    }

    @Test
    void rejectsWrongBytesBeforeAndAfterTheDigestIsVerified() {
        byte[] content = createContent(BLOB_BYTES);
        byte[] damaged = content.clone();
        damaged[Limits.CHUNK_BYTES] ^= 1;
        Digest digest = Digest.compute(content);

        assertThat(verifyContent(digest, damaged, Limits.CHUNK_BYTES)).isFalse();
        assertThat(verifyContent(digest, damaged, Limits.CHUNK_BYTES)).isFalse();
        assertThat(verifyContent(digest, content, Limits.CHUNK_BYTES)).isTrue();
        assertThat(verifyContent(digest, damaged, Limits.CHUNK_BYTES)).isFalse();
        assertThat(verifyContent(digest, content, TransferMemory.BLOCK_BYTES)).isTrue();
    }

    @Test
    void comparesUncachedPartsWithTheFingerprintOfACachedBlob() {
        byte[] content = createContent(BLOB_BYTES);
        Digest digest = saveBlob(content).digest();
        downloadBlob(digest, 2 * ChunkCache.MIN_DEMAND);
        byte[] damaged = content.clone();
        damaged[Limits.CHUNK_BYTES] ^= 1;

        assertThat(verifyContent(digest, damaged, TransferMemory.BLOCK_BYTES)).isFalse();
        assertThat(verifyContent(digest, content, TransferMemory.BLOCK_BYTES)).isTrue();
    }

    private boolean verifyContent(Digest digest, byte[] content, int partBytes) {
        DownloadVerifier verifier = service.fingerprints.createVerifier(loop, digest, content.length);
        var consumedBytes = new AtomicInteger();
        for (int offset = 0; offset < content.length; offset += partBytes) {
            int length = Math.min(partBytes, content.length - offset);
            verifier.addChunk(new Payload(content).slice(offset, length), () -> consumedBytes.addAndGet(length));
        }
        waitUntil(() -> consumedBytes.get() == content.length);
        return verifier.verifyBlob();
    }

    private boolean isCached(Digest digest) {
        return service.chunks.findBlobSize(digest, 0) == BLOB_BYTES;
    }

    private void downloadBlob(Digest digest, int downloadCount) {
        for (int count = 0; count < downloadCount; count++) {
            var listener = new HashingListener();
            service.createDownload(digest, ByteRange.WHOLE, Download.UNKNOWN_SIZE, listener)
                    .start();
            waitUntil(() -> listener.result != null);
            assertThat(listener.result).isInstanceOf(GetResult.Found.class);
            assertThat(listener.computeDigest()).isEqualTo(digest);
        }
    }
}
