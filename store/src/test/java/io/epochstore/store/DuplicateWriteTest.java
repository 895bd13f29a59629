package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk.RecordPart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write of an indexed blob succeeds only if an intact copy is then on the disk. */
final class DuplicateWriteTest {
    private static final int LARGE_SIZE = 2 * Limits.CHUNK_BYTES + 1;

    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);

    @ParameterizedTest
    @ValueSource(ints = {30_000, Limits.CHUNK_BYTES})
    void replacesCorruptCopyWithMatchingChecksum(int size) {
        TestBlob blob = fixture.storeBlob(size);
        String fileName = fixture.listFilesWithBlob(blob).getFirst();
        // Adding the generator polynomial leaves a CRC32C unchanged.
        BitSet.valueOf(new long[] {0x105EC76F1L}).stream()
                .forEach(bitIndex -> fixture.disk.flipBit(fileName, 1000L * Byte.SIZE + bitIndex));

        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);

        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DURABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, Limits.CHUNK_BYTES, LARGE_SIZE})
    void replacesSilentlyCorruptCopy(int size) {
        for (RecordPart part : RecordPart.values()) {
            TestBlob blob = fixture.storeBlob(size);
            fixture.corruptBlob(blob, part);

            assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);
            fixture.restartAfterPowerLoss();

            assertThat(fixture.isReadable(blob)).isTrue();
            assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DURABLE);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, LARGE_SIZE})
    void replacesCopyWhoseFileIsDeletedAfterARead(int size) throws IOException {
        TestBlob blob = fixture.storeBlob(size);
        assertThat(fixture.isReadable(blob)).isTrue();
        fixture.disk.deleteFile(fixture.listFilesWithBlob(blob).getFirst());

        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);

        assertThat(fixture.listFilesWithBlob(blob)).hasSize(1);
    }

    @Test
    void concurrentReadsOfRealDiskFindEachCorruptCopy(@TempDir Path directory) throws IOException {
        StoreOptions options = StoreOptions.createDefault(StoreFixture.TINY.clusterId(), "node-1");
        try (var real = new RealStoreFixture(directory, options, StoreFixture.PARTITION_BITS)) {
            List<TestBlob> blobs = IntStream.range(0, 400)
                    .mapToObj(_ -> TestBlob.createRandom(fixture.random, 5000))
                    .toList();
            real.writeBlobs(blobs);
            // They are too far apart to share a read.
            List<TestBlob> duplicates = IntStream.range(0, 40)
                    .mapToObj(index -> blobs.get(10 * index))
                    .toList();
            long recordBytes = RecordFormat.countDiskBytes(5000);
            Path segmentFile = directory.resolve(FileNames.formatSegment(1));
            try (FileChannel channel = FileChannel.open(segmentFile, StandardOpenOption.WRITE)) {
                channel.write(ByteBuffer.allocate(16), 70 * recordBytes + 4000);
                channel.write(ByteBuffer.allocate(16), 390 * recordBytes);
            }

            assertThat(real.writeBlobs(duplicates)).containsOnly(WriteResult.OK);

            assertThat(Files.size(segmentFile)).isEqualTo(402 * recordBytes);
            for (TestBlob blob : duplicates) {
                var found = (ReadResult.Found) real.readRange(blob.digest(), 0, Integer.MAX_VALUE);
                assertThat(StoreFixture.takeBytes(found)).isEqualTo(blob.content());
            }
        }
    }

    @Test
    void duplicatesShareTasksAndBulkVerificationYieldsToThem() {
        List<Runnable> bulkTasks = new ArrayList<>();
        List<Runnable> readTasks = new ArrayList<>();
        fixture.executorFactory =
                executor -> new StoreExecutors(executor, readTasks::add, bulkTasks::add, executor, executor, executor);
        fixture.restart();
        List<Digest> largeDigests = fixture.storeBlobs(4, Limits.CHUNK_BYTES).stream()
                .map(TestBlob::digest)
                .toList();
        List<TestBlob> blobs = fixture.storeBlobs(20, 100);

        blobs.forEach(blob -> blob.submitTo(fixture.store, _ -> {}));
        fixture.store.verifyBlobs(largeDigests, (_, _) -> {});
        fixture.runForSeconds(2);
        assertThat(readTasks).hasSize(1);
        assertThat(bulkTasks).hasSize(1);

        bulkTasks.removeFirst().run();
        fixture.runForSeconds(1);
        assertThat(bulkTasks).hasSize(3);
    }

    @Test
    void bulkVerificationStartsOnlyBetweenCommits() {
        List<Runnable> commitTasks = new ArrayList<>();
        List<Runnable> bulkTasks = new ArrayList<>();
        TestBlob blob = fixture.storeBlob(100);
        fixture.executorFactory = executor ->
                new StoreExecutors(commitTasks::add, executor, bulkTasks::add, executor, executor, executor);
        fixture.restart();
        TestBlob.createRandom(fixture.random, 100).submitTo(fixture.store, _ -> {});
        fixture.runForSeconds(1);
        TestBlob.createRandom(fixture.random, 100).submitTo(fixture.store, _ -> {});

        fixture.store.verifyBlobs(List.of(blob.digest()), (_, _) -> {});
        assertThat(bulkTasks).isEmpty();

        commitTasks.removeFirst().run();
        fixture.runForSeconds(1);
        assertThat(bulkTasks).hasSize(1);
        assertThat(commitTasks).hasSize(1);
    }

    @Test
    void replacesCopyThatIsIntactOnlyInThePageCache() {
        TestBlob blob = fixture.storeBlob(100);
        LogPosition oldEnd = fixture.store.getLogEnd(blob.getPartition());
        fixture.disk.corruptBlobOnDevice(blob.digest(), blob.content());

        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);

        assertThat(fixture.listLog(blob.getPartition(), oldEnd)).containsExactly(blob.digest());
    }

    @Test
    void verifiesNoCopyByThePageCache() {
        TestBlob blob = fixture.storeBlob(100);
        fixture.disk.corruptBlobOnDevice(blob.digest(), blob.content());

        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DAMAGED);
    }

    @Test
    void acknowledgesNothingInDeletedActiveSegment() throws IOException {
        TestBlob blob = fixture.storeBlob(100);
        fixture.disk.deleteFile(FileNames.formatSegment(1));

        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.DISK_ERROR);
    }

    @Test
    void refusesDuplicateOfCorruptCopyOnFullDisk() {
        TestBlob blob = fixture.storeBlob(100);
        fixture.corruptBlob(blob, RecordPart.CONTENT);
        fixture.disk.setCapacityBytes(0);

        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.NO_SPACE);
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DAMAGED);
    }

    @Test
    void fenceWaitsForVerificationAndTheWriteThatFollowsIt() {
        TestBlob blob = fixture.storeBlob(100);
        LogPosition oldEnd = fixture.store.getLogEnd(blob.getPartition());
        fixture.corruptBlob(blob, RecordPart.CONTENT);
        List<WriteResult> results = new ArrayList<>();

        blob.submitTo(fixture.store, results::add);
        blob.submitTo(fixture.store, results::add);
        List<WriteResult> resultsAtFence =
                fixture.awaitResult(callback -> fixture.store.awaitWrites(() -> callback.accept(List.copyOf(results))));

        assertThat(resultsAtFence).containsExactly(WriteResult.OK, WriteResult.OK);
        assertThat(fixture.listLog(blob.getPartition(), oldEnd)).containsExactly(blob.digest());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, Limits.CHUNK_BYTES})
    void writesNothingForIntactCopy(int size) {
        TestBlob blob = fixture.storeBlob(size);
        fixture.runForSeconds(2);
        long expectedBytes = fixture.disk.getWrittenBytes();

        for (int count = 0; count < 10; count++) {
            assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);
        }

        assertThat(fixture.disk.getWrittenBytes()).isEqualTo(expectedBytes);
    }
}
