package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.store.index.CopyState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Downloads of a blob whose copies have damage that preserves their CRC32C and CRC32. */
class ChecksumCollisionTest extends ServiceTestBase {
    private static final int LARGE_BYTES = 3 * Limits.CHUNK_BYTES - 7;
    private static final int HOT_DOWNLOAD_COUNT = 2 * ChunkCache.MIN_DEMAND;

    private byte[] content;
    private Digest digest;

    @Override
    long getCacheBytes() {
        return 2L * LARGE_BYTES;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, HOT_DOWNLOAD_COUNT})
    void repeatedDownloadNeverSucceedsWithWrongBytes(int earlierDownloadCount) {
        saveContent(LARGE_BYTES);
        for (int count = 0; count < earlierDownloadCount; count++) {
            assertThat(downloadSuffix(0)).isInstanceOf(GetResult.Found.class);
        }
        service.chunks.discardBlob(digest);
        scheduler.runFor(Duration.ofSeconds(30));
        assertThat(downloadSuffix(0)).isInstanceOf(GetResult.Found.class);
        // The reads of a recently read blob go to any replica.
        disks.forEach(disk -> disk.corruptBlobPreservingChecksums(digest, content));

        assertThat(downloadSuffix(0)).isInstanceOf(Failed.class);
    }

    @ParameterizedTest
    @CsvSource({"100000, 1", "200000, 199000", "3145721, 2097152", "3145721, 3145000"})
    void rangeComesFromAnIntactCopy(int size, int offset) {
        saveContent(size);
        corruptPrimaryCopy();

        assertThat(downloadSuffix(offset)).isInstanceOf(GetResult.Found.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {200_000, LARGE_BYTES})
    void rangeThatCoversTheBlobGetsOnlyVerifiedChunks(int size) {
        saveContent(size);
        corruptPrimaryCopy();
        var listener = new HashingListener() {
            @Override
            public boolean needsVerifiedChunks() {
                return true;
            }
        };

        service.createDownload(digest, ByteRange.WHOLE, Download.UNKNOWN_SIZE, listener)
                .start();

        waitUntil(() -> listener.result != null);
        assertThat(listener.result).isInstanceOf(GetResult.Found.class);
        assertThat(listener.computeDigest()).isEqualTo(digest);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void hotRangeIsCachedAndUsesNoChunkThatAWholeDownloadLoaded(int corruptNodeId) {
        saveContent(LARGE_BYTES);
        disks.get(corruptNodeId).corruptBlobPreservingChecksums(digest, content);
        var handler = new CacheHandler(loop, (_, _) -> {});
        handler.attachCache(service.chunks);
        handler.handleRequest(new BlobRequest.Read(1, digest, 0, 1, false, LARGE_BYTES), _ -> {});
        waitUntil(() -> service.chunks.findBlobSize(digest, LARGE_BYTES - 1) == LARGE_BYTES);

        for (int count = 0; count < HOT_DOWNLOAD_COUNT; count++) {
            sentRequests.clear();
            assertThat(downloadSuffix(LARGE_BYTES - 100)).isInstanceOf(GetResult.Found.class);
        }
        assertThat(listSentRequests(BlobRequest.class)).isEmpty();
    }

    @Test
    void firstRangeOfATaggedCopyWaitsForNoOtherChunk() {
        saveContent(24 * Limits.CHUNK_BYTES);
        diskLatency = Duration.ofMillis(400);

        long startNanos = scheduler.readNanos();
        assertThat(downloadSuffix(content.length - 100)).isInstanceOf(GetResult.Found.class);
        assertThat(Duration.ofNanos(scheduler.readNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void firstRangeOutlastsTheTimeoutWhileTheHashesAreDerived() {
        saveContent(24 * Limits.CHUNK_BYTES);
        // The last chunk's tag ends the file. Without it, a copy is read like one from before version 4.
        disks.forEach(disk -> disk.listFiles().stream()
                .filter(name -> name.endsWith(".blob"))
                .forEach(name -> disk.flipBit(name, disk.getFileSize(name) * Byte.SIZE - 1)));
        diskLatency = Duration.ofMillis(400);

        long startNanos = scheduler.readNanos();
        assertThat(downloadSuffix(content.length - 100)).isInstanceOf(GetResult.Found.class);
        assertThat(Duration.ofNanos(scheduler.readNanos() - startNanos)).isGreaterThan(ClientConfig.DEFAULT_TIMEOUT);

        scheduler.runFor(Duration.ofSeconds(3));
        startNanos = scheduler.readNanos();
        assertThat(downloadSuffix(content.length - 200)).isInstanceOf(GetResult.Found.class);
        assertThat(Duration.ofNanos(scheduler.readNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {200_000, LARGE_BYTES})
    void syncTellsASourceThatItsCopyHasAnotherDigest(int size) {
        saveContent(size);
        disks.get(1).corruptBlobPreservingChecksums(digest, content);
        stopNode(0);
        stopNode(2);

        replaceNode0WithNode3(List.of());

        waitUntil(() -> stores.get(1).getCopyState(digest) == CopyState.DAMAGED);
        assertThat(holds(3, digest)).isFalse();
    }

    private void saveContent(int size) {
        content = createContent(size);
        digest = saveUnscrubbedBlob(content);
    }

    private void corruptPrimaryCopy() {
        disks.get(Route.getPrimaryIndex(digest)).corruptBlobPreservingChecksums(digest, content);
    }

    /** Fails the test if the download succeeds with wrong bytes. */
    private GetResult downloadSuffix(int offset) {
        var listener = new HashingListener();
        service.createDownload(digest, new ByteRange(offset, Long.MAX_VALUE), Download.UNKNOWN_SIZE, listener)
                .start();
        waitUntil(() -> listener.result != null);
        if (listener.result instanceof GetResult.Found) {
            assertThat(listener.computeDigest())
                    .isEqualTo(Digest.compute(Arrays.copyOfRange(content, offset, content.length)));
        }
        return listener.result;
    }
}
