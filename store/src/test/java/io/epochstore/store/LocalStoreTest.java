package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.core.Payload;
import io.epochstore.store.disk.LocalDisk;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.CopyState;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store on a real disk, with real threads. */
final class LocalStoreTest {
    private static final StoreOptions OPTIONS = StoreFixture.deriveOptions(
            StoreOptions.createDefault(new UUID(1, 2), "node-1"), 1 << 20, ReclaimPolicy.DEFAULT);
    private static final LogPosition CURSOR = new LogPosition(1, 2);

    @TempDir
    Path directory;

    @Test
    void servesReclaimsAndRecovers() throws Exception {
        RandomGenerator random = new SplittableRandom(1);
        List<TestBlob> blobs = IntStream.range(0, 1000)
                .mapToObj(index -> TestBlob.createRandom(random, random.nextInt(index % 100 == 0 ? 4 << 20 : 8000)))
                .toList();
        try (RealStoreFixture fixture = new RealStoreFixture(directory, OPTIONS, StoreFixture.PARTITION_BITS)) {
            assertThat(fixture.writeBlobs(blobs)).containsOnly(WriteResult.OK);
            assertThat(blobs).allMatch(blob -> isReadable(fixture, blob));
            fixture.loop.execute(() -> IntStream.of(0, 1, 2).forEach(fixture.store::releasePartition));

            long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
            while (fixture.getStatus().reclaimableBytes() > fixture.getStatus().usedBytes() / 2) {
                assertThat(deadlineNanos - System.nanoTime()).isPositive();
                assertThat(blobs).allMatch(blob -> isReadable(fixture, blob) == (blob.getPartition() == 3));
            }
            fixture.loop.execute(() -> fixture.store.setCursor(3, 1, CURSOR));
        }

        try (RealStoreFixture fixture = new RealStoreFixture(directory, OPTIONS, StoreFixture.PARTITION_BITS)) {
            assertThat(blobs).allMatch(blob -> isReadable(fixture, blob) == (blob.getPartition() == 3));
            LogPosition cursor = fixture.awaitResult(callback -> callback.accept(fixture.store.getCursor(3, 1)));
            assertThat(cursor).isEqualTo(CURSOR);
        }
    }

    @ParameterizedTest
    @CsvSource({"1048576, false", "1048576, true", "2097152, false", "2097152, true"})
    void readOfAWholeChunkReportsAChangedOrTruncatedFile(int size, boolean isTruncated) throws Exception {
        TestBlob blob = TestBlob.createRandom(new SplittableRandom(1), size);
        int offset = size - Limits.CHUNK_BYTES;
        try (RealStoreFixture fixture = new RealStoreFixture(directory, OPTIONS, StoreFixture.PARTITION_BITS)) {
            assertThat(fixture.writeBlobs(List.of(blob))).containsOnly(WriteResult.OK);
            assertThat(StoreFixture.takeBytes((ReadResult.Found) readChunk(fixture, blob, offset)))
                    .isEqualTo(Arrays.copyOfRange(blob.content(), offset, size));
            for (int start : new int[] {offset + 1, size - 10}) {
                assertThat(StoreFixture.takeBytes((ReadResult.Found) readChunk(fixture, blob, start)))
                        .isEqualTo(Arrays.copyOfRange(blob.content(), start, size));
            }
            fixture.store.enableFileRanges();
            Payload payload = ((ReadResult.Found) readChunk(fixture, blob, offset)).payload();
            assertThat(payload.getLength()).isEqualTo(Limits.CHUNK_BYTES);
            payload.release();

            try (RandomAccessFile file = new RandomAccessFile(findLargestFile(), "rw")) {
                long lastPosition = RecordFormat.countDiskBytes(size) - 1;
                if (isTruncated) {
                    file.setLength(lastPosition);
                } else {
                    file.seek(lastPosition);
                    file.write(~blob.content()[size - 1]);
                }
            }

            assertThat(readChunk(fixture, blob, offset)).isEqualTo(ReadResult.Miss.DAMAGED);
            assertThat(fixture.getStatus().damagedBlobCount()).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, 200_000})
    void duplicateWriteReplacesCopyThatChangedInThePageCache(int size) throws Exception {
        TestBlob blob = TestBlob.createRandom(new SplittableRandom(1), size);
        try (RealStoreFixture fixture = new RealStoreFixture(directory, OPTIONS, StoreFixture.PARTITION_BITS)) {
            fixture.store.enableFileRanges();
            assertThat(fixture.writeBlobs(List.of(blob))).containsOnly(WriteResult.OK);
            assertThat(fixture.writeBlobs(List.of(blob))).containsOnly(WriteResult.OK);
            assertThat(fixture.store.getRemovalCount()).isZero();
            try (RandomAccessFile file = new RandomAccessFile(findLargestFile(), "rw")) {
                file.seek(RecordFormat.HEADER_BYTES);
                file.write(~blob.content()[0]);
            }

            assertThat(fixture.writeBlobs(List.of(blob))).containsOnly(WriteResult.OK);

            CopyState state = fixture.awaitResult(callback -> fixture.store.verifyBlob(blob.digest(), callback));
            assertThat(state).isEqualTo(CopyState.DURABLE);
            assertThat(fixture.store.getRemovalCount()).isOne();
        }
    }

    @ParameterizedTest
    @CsvSource({"1048576, false", "1048576, true", "3145728, false", "3145728, true"})
    void unverifiedReadHasTheChecksumThatExposesAChangedFile(int size, boolean usesFileRanges) throws Exception {
        TestBlob blob = TestBlob.createRandom(new SplittableRandom(1), size);
        int offset = size - Limits.CHUNK_BYTES;
        byte[] expectedChunk = Arrays.copyOfRange(blob.content(), offset, size);
        try (RealStoreFixture fixture = new RealStoreFixture(directory, OPTIONS, StoreFixture.PARTITION_BITS)) {
            if (usesFileRanges) {
                fixture.store.enableFileRanges();
            }
            assertThat(fixture.writeBlobs(List.of(blob))).containsOnly(WriteResult.OK);
            // The first read loads the page cache, from which the others can be served.
            for (int skippedBytes : new int[] {0, 0, 1, Limits.CHUNK_BYTES - 10}) {
                assertThat(readUnverified(fixture, blob, offset + skippedBytes)
                                .payload()
                                .toArray())
                        .isEqualTo(Arrays.copyOfRange(expectedChunk, skippedBytes, Limits.CHUNK_BYTES));
            }
            try (RandomAccessFile file = new RandomAccessFile(findLargestFile(), "rw")) {
                file.seek(RecordFormat.countDiskBytes(size) - 1);
                file.write(~blob.content()[size - 1]);
            }

            ReadResult.Found changed = readUnverified(fixture, blob, offset);

            assertThat(changed.storedChecksum())
                    .isEqualTo(new Payload(expectedChunk).computeChecksum())
                    .isNotEqualTo(changed.payload().computeChecksum());
        }
    }

    @Test
    void unlocksTheDirectoryOnceAStalledTaskHasReturned() throws Exception {
        var stallStart = new CompletableFuture<Long>();
        var stallEnd = new CompletableFuture<Long>();
        try (RealStoreFixture fixture = new RealStoreFixture(directory, OPTIONS, StoreFixture.PARTITION_BITS)) {
            // The periodic measurement of free space calls this on a thread of the store.
            fixture.store.setEvictableBytes(() -> {
                stallStart.complete(0L);
                return stallEnd.join();
            });
            stallStart.join();

            assertThatIOException()
                    .isThrownBy(() -> fixture.local.close(Duration.ofMillis(100)))
                    .withMessageContaining("stays locked");
            assertThat(canLockDirectory()).isFalse();
        }
        stallEnd.complete(0L);

        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (!canLockDirectory()) {
            assertThat(deadlineNanos - System.nanoTime()).isPositive();
            Thread.sleep(10);
        }
    }

    private boolean canLockDirectory() {
        try (var _ = LocalDisk.open(directory)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static ReadResult.Found readUnverified(RealStoreFixture fixture, TestBlob blob, int offset)
            throws IOException {
        ReadResult result = fixture.awaitResult(callback -> fixture.store.readRange(
                blob.digest(), offset, Limits.CHUNK_BYTES, ReadCheck.NONE, StoreFixture.retainResult(callback)));
        ReadResult.Found found = (ReadResult.Found) result;
        Payload content = found.payload().loadContent();
        found.payload().release();
        Payload copy = new Payload(content.toArray());
        content.release();
        return new ReadResult.Found(found.size(), found.storedChecksum(), copy);
    }

    private File findLargestFile() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.map(Path::toFile)
                    .filter(file -> file.getName().endsWith(".segment")
                            || file.getName().endsWith(".blob"))
                    .max(Comparator.comparingLong(File::length))
                    .orElseThrow();
        }
    }

    private static ReadResult readChunk(RealStoreFixture fixture, TestBlob blob, int offset) {
        return fixture.readRange(blob.digest(), offset, Limits.CHUNK_BYTES);
    }

    private static boolean isReadable(RealStoreFixture fixture, TestBlob blob) {
        ReadResult result = fixture.readRange(blob.digest(), 0, Integer.MAX_VALUE);
        return result instanceof ReadResult.Found found && Arrays.equals(StoreFixture.takeBytes(found), blob.content());
    }
}
