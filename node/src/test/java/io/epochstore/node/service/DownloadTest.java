package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DownloadTest extends ServiceTestBase {
    private static final int BLOB_BYTES = 12 << 20;

    /** What the socket buffers of a client take even if it never reads. */
    private static final int SOCKET_BYTES = 300 << 10;

    private Digest digest;

    /** Takes {@code promptBytes} at once, and then each byte after {@code nanosPerByte}. */
    private final class TestReader implements Download.Listener {
        private final MessageDigest hasher = Digest.createHasher();
        private final Download download = service.createDownload(digest, ByteRange.WHOLE, Download.UNKNOWN_SIZE, this);
        private final long promptBytes;
        private final long nanosPerByte;
        private long receivedBytes;
        private @Nullable GetResult result;

        TestReader(long promptBytes, long nanosPerByte) {
            this.promptBytes = promptBytes;
            this.nanosPerByte = nanosPerByte;
        }

        @Override
        public void beginBlob(long size) {
            assertThat(size).isEqualTo(BLOB_BYTES);
        }

        @Override
        public void writeChunk(Payload content, Runnable onWritten) {
            content.forEachPart(hasher::update);
            receivedBytes += content.getLength();
            loop.schedule(receivedBytes <= promptBytes ? 0 : content.getLength() * nanosPerByte, onWritten);
        }

        @Override
        public void handleResult(GetResult newResult) {
            result = newResult;
        }
    }

    private final List<TestReader> readers = new ArrayList<>();

    @BeforeEach
    void saveLargeBlob() {
        digest = saveBlob(createContent(BLOB_BYTES)).digest();
    }

    @AfterEach
    void cancelDownloads() {
        readers.forEach(reader -> reader.download.cancel());
    }

    @Test
    void keepsReadAheadOfPausedClientsWithinTheBudgetAndServesOthers() {
        startPausedReaders(200);

        long requestedBytes = listSentRequests(BlobRequest.Read.class).stream()
                .mapToLong(BlobRequest.Read::maxLength)
                .sum();
        assertThat(requestedBytes).isLessThan(service.getBudget().getUsedBytes() + 200L * SOCKET_BYTES);
        assertThat(service.getBudget().getUsedBytes()).isLessThan(MEMORY_BYTES);
        assertThat(readers).allMatch(reader -> reader.receivedBytes > 0 && reader.result == null);
        assertCompletes(startReader(BLOB_BYTES, 0));
    }

    @Test
    void refusesDownloadsBeyondTheBudgetBeforeAnyContent() {
        startPausedReaders(500);

        assertThat(service.getBudget().getUsedBytes()).isLessThan(MEMORY_BYTES);
        assertThat(readers.getLast().receivedBytes).isZero();
        assertThat(readers.getLast().result)
                .isInstanceOfSatisfying(
                        Failed.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
    }

    @Test
    void shrinksWindowOfSlowClientToOneBlock() {
        startReader(SOCKET_BYTES, 4000);
        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(service.getBudget().getUsedBytes()).isEqualTo(TransferMemory.BASE_BYTES);
    }

    @Test
    void fetchesWholeChunksForFastClient() {
        assertCompletes(startReader(BLOB_BYTES, 0));

        assertThat(listSentRequests(BlobRequest.Read.class)).allMatch(read -> read.maxLength() == Limits.CHUNK_BYTES);
    }

    private void startPausedReaders(int count) {
        for (int index = 0; index < count; index++) {
            startReader(SOCKET_BYTES, TimeUnit.SECONDS.toNanos(1));
            scheduler.runFor(Duration.ofMillis(20));
        }
    }

    private TestReader startReader(long promptBytes, long nanosPerByte) {
        readers.add(new TestReader(promptBytes, nanosPerByte));
        readers.getLast().download.start();
        return readers.getLast();
    }

    private void assertCompletes(TestReader reader) {
        waitUntil(() -> reader.result != null);
        assertThat(reader.result).isInstanceOf(GetResult.Found.class);
        assertThat(Digest.fromBytes(reader.hasher.digest())).isEqualTo(digest);
    }
}
