package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.message.LogPage;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release, reclamation and the full disk. */
final class ReclamationTest {
    private static final int SIZE = 1000;
    private static final int STEP_BYTES = 2 << 20;

    private final StoreFixture fixture = new StoreFixture(
            1, StoreFixture.deriveOptions(StoreFixture.TINY, 16 << 10, StoreFixture.TINY.reclaimPolicy()));

    @ParameterizedTest(name = "holeAlignmentBytes={0}")
    @ValueSource(ints = {0, 64})
    void reclaimsReleasedSpaceAndKeepsLogPositions(int holeAlignmentBytes) {
        fixture.options = StoreFixture.deriveOptions(
                fixture.options, fixture.options.segmentBytes(), new ReclaimPolicy(holeAlignmentBytes, 0.2, 1 << 20));
        fixture.restart();
        List<TestBlob> blobs = fixture.storeBlobs(400, SIZE);
        fixture.saveCursors(new LogPosition(1, 1));
        LogPage expectedLog = fixture.store.readLog(3, LogPosition.START, 1000);
        long initialBytes = fixture.disk.getAllocatedBytes();

        fixture.store.releasePartition(0);
        fixture.store.releasePartition(1);
        fixture.runForSeconds(30);
        fixture.restartAfterPowerLoss();

        assertThat(fixture.disk.getAllocatedBytes()).isLessThan(initialBytes * 6 / 10);
        assertThat(blobs).allMatch(blob -> fixture.isReadable(blob) == (blob.getPartition() >= 2));
        assertThat(fixture.store.readLog(3, LogPosition.START, 1000)).isEqualTo(expectedLog);
        assertThat(fixture.store.getCursor(0, 1)).isEqualTo(LogPosition.START);
        assertThat(fixture.store.getCursor(3, 1)).isEqualTo(new LogPosition(1, 1));
    }

    @Test
    void releasedPrefixStaysReleasedAfterPowerLossAndKeepsLaterPositions() {
        List<TestBlob> blobs = fixture.storeBlobs(400, SIZE);
        fixture.saveCursors(new LogPosition(1, 1));
        LogPage prefix = fixture.store.readLog(0, LogPosition.START, 60);
        LogPage expectedLog = fixture.store.readLog(0, prefix.lastPosition(), 1000);
        long initialBytes = fixture.disk.getAllocatedBytes();

        fixture.store.releaseLogPrefix(0, prefix.lastPosition().sequence());
        fixture.runForSeconds(30);
        fixture.restartAfterPowerLoss();

        assertThat(fixture.store.readLog(0, LogPosition.START, 1000)).isEqualTo(expectedLog);
        assertThat(fixture.store.getCursor(0, 1)).isEqualTo(LogPosition.START);
        assertThat(blobs).filteredOn(fixture::isReadable).hasSize(340);
        assertThat(fixture.disk.getAllocatedBytes()).isLessThan(initialBytes - 50 * SIZE);
    }

    @Test
    void mergesSmallSegmentsAndKeepsLogPositions() {
        List<TestBlob> blobs = new ArrayList<>();
        for (int restartCount = 0; restartCount < 12; restartCount++) {
            blobs.add(fixture.storeBlob(SIZE));
            fixture.restart();
        }
        LogPage expectedLog = fixture.store.readLog(0, LogPosition.START, 1000);

        fixture.runForSeconds(60);

        assertThat(fixture.listFiles(".segment")).hasSize(4);
        fixture.restartAfterPowerLoss();
        assertThat(blobs).allMatch(fixture::isReadable);
        assertThat(fixture.store.readLog(0, LogPosition.START, 1000).entries()).isEqualTo(expectedLog.entries());
    }

    @Test
    void doesNotMergeFullSegments() {
        fixture.storeBlobs(400, SIZE);
        List<String> expectedFiles = fixture.listFiles(".segment");

        fixture.runForSeconds(60);

        assertThat(fixture.listFiles(".segment")).hasSizeGreaterThan(20).isEqualTo(expectedFiles);
    }

    @Test
    void deletesReplacedFilesWhileDuplicateUploadsContinue() {
        TestBlob blob = fixture.storeBlob(Limits.CHUNK_BYTES + 1);

        for (int uploadCount = 0; uploadCount < 150; uploadCount++) {
            assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);
            assertThat(fixture.listFiles(".blob")).hasSizeLessThan(50);
            fixture.scheduler.runFor(Duration.ofMillis(25));
        }
    }

    @Test
    void replacedLargeBlobsDoNotPostponeTheCleanupOfSegments() {
        fixture.storeBlobs(400, SIZE);
        long initialBytes = countSegmentBytes();
        fixture.store.releasePartition(0);
        TestBlob blob = TestBlob.createRandom(fixture.random, Limits.CHUNK_BYTES + 1);

        for (int uploadCount = 0; uploadCount < 10; uploadCount++) {
            fixture.writeBlob(blob);
            fixture.runForSeconds(1);
        }

        assertThat(countSegmentBytes()).isLessThan(initialBytes * 85 / 100);
    }

    @Test
    void continuousReleasesPostponeTheCleanupOfSegmentsOnlyForAWhile() {
        fixture.storeBlobs(400, SIZE);
        long initialBytes = countSegmentBytes();
        fixture.store.releasePartition(0);

        for (int releaseCount = 0; releaseCount < 15; releaseCount++) {
            fixture.store.releaseLogPrefix(
                    1,
                    fixture.store
                            .readLog(1, LogPosition.START, 1)
                            .lastPosition()
                            .sequence());
            fixture.runForSeconds(2);
        }

        assertThat(countSegmentBytes()).isLessThan(initialBytes * 85 / 100);
    }

    @Test
    void rewritesLittleAfterSmallReleaseAndNothingAgainAfterRestart() {
        fixture.storeBlobs(400, SIZE);
        fixture.runForSeconds(2);
        long initialBytes = fixture.disk.getWrittenBytes();

        fixture.store.releasePartition(0);
        fixture.runForSeconds(30);
        long bytesAfterRelease = fixture.disk.getWrittenBytes();
        fixture.restart();
        fixture.runForSeconds(30);

        assertThat(bytesAfterRelease - initialBytes).isLessThan(initialBytes / 10);
        assertThat(fixture.disk.getWrittenBytes() - bytesAfterRelease).isLessThan(2000);
    }

    @Test
    void freesDeadSegmentInSteps() {
        fillLargeSegment();
        IntStream.range(0, StoreFixture.PARTITION_COUNT).forEach(fixture.store::releasePartition);

        while (!fixture.listFiles(".segment").isEmpty()) {
            assertThat(awaitFreedBytes()).isLessThanOrEqualTo(STEP_BYTES + (16 << 10));
        }
    }

    @ParameterizedTest(name = "capacityBytes={0}")
    @ValueSource(longs = {6L * STEP_BYTES, Long.MAX_VALUE})
    void yieldsMoreToWritesOnlyWithAmpleSpace(long capacityBytes) {
        fixture.options = fixture.options.withCapacityBytes(capacityBytes);
        fillLargeSegment();
        String segmentName = fixture.listFiles(".segment").getFirst();
        IntStream.range(0, StoreFixture.PARTITION_COUNT).forEach(fixture.store::releasePartition);
        fixture.loop.scheduleRepeating(
                Duration.ofMillis(1).toNanos(),
                () -> TestBlob.createRandom(fixture.random, 10).submitTo(fixture.store, _ -> {}));
        fixture.scheduler.runUntil(() -> startsWithHole(segmentName), Duration.ofSeconds(5));
        BooleanSupplier isDeleted = () -> !fixture.listFiles(".segment").contains(segmentName);

        assertThat(fixture.scheduler.runUntil(isDeleted, Duration.ofMillis(30)))
                .isEqualTo(capacityBytes < Long.MAX_VALUE);
        assertThat(fixture.scheduler.runUntil(isDeleted, Duration.ofSeconds(1))).isTrue();
    }

    @ParameterizedTest(name = "losesPower={0}")
    @ValueSource(booleans = {false, true})
    void keepsCompactedBlobsAfterCrashWithPartlyFreedSegment(boolean losesPower) {
        // No hole of this alignment fits between the live records, so they are moved.
        fixture.options = StoreFixture.deriveOptions(
                fixture.options, fixture.options.segmentBytes(), new ReclaimPolicy(STEP_BYTES, 0.2, 64 << 20));
        List<TestBlob> blobs = fillLargeSegment();
        String segmentName = fixture.listFiles(".segment").getFirst();
        fixture.store.releasePartition(0);
        fixture.store.releasePartition(1);
        fixture.scheduler.runUntil(() -> startsWithHole(segmentName), Duration.ofSeconds(30));

        if (losesPower) {
            fixture.disk.losePower();
        }
        fixture.restart();

        assertThat(fixture.listFiles(".segment")).contains(segmentName);
        assertThat(blobs).allMatch(blob -> fixture.isReadable(blob) == (blob.getPartition() >= 2));
        fixture.runForSeconds(10);
        assertThat(fixture.listFiles(".segment")).doesNotContain(segmentName);
        assertThat(fixture.store.getStatus().damagedBlobCount()).isZero();
    }

    /** A power loss can keep the summary of a compacted segment, whose records then seem truncated. */
    @Test
    void keepsCompactedBlobsInASegmentThatTheStartCannotOpen() throws IOException {
        fixture.options = StoreFixture.deriveOptions(
                fixture.options, fixture.options.segmentBytes(), new ReclaimPolicy(STEP_BYTES, 0.2, 64 << 20));
        List<TestBlob> blobs = fillLargeSegment();
        String segmentName = fixture.listFiles(".segment").getFirst();
        fixture.restart();
        String summaryName = segmentName.replace(".segment", ".summary");
        byte[] summary = new byte[(int) fixture.disk.getFileSize(summaryName)];
        try (DiskFile file = fixture.disk.openFile(summaryName)) {
            file.read(0, summary);
        }
        fixture.store.releasePartition(0);
        fixture.store.releasePartition(1);
        fixture.runForSeconds(60);
        fixture.restart();
        assertThat(fixture.listFiles(".segment")).doesNotContain(segmentName);
        try (DiskFile file = fixture.disk.openOrCreateFile(summaryName)) {
            file.write(0, summary);
        }

        fixture.disk.failOpens(fixture.listFiles(".segment")::contains);
        fixture.restart();
        fixture.disk.clearReadFaults();
        fixture.runForSeconds(60);

        assertThat(blobs).allMatch(blob -> fixture.isReadable(blob) == (blob.getPartition() >= 2));
    }

    @Test
    void deletesFileOfReleasedLargeBlobAfterRestart() {
        TestBlob blob = fixture.storeBlob(Limits.CHUNK_BYTES + 1);

        fixture.store.releasePartition(blob.getPartition());
        fixture.scheduler.runFor(Duration.ofMillis(10));
        fixture.restartAfterPowerLoss();

        assertThat(fixture.store.getCopyState(blob.digest())).isEqualTo(CopyState.ABSENT);
        assertThat(fixture.store.getStatus().reclaimableBytes()).isEqualTo(blob.content().length);
        fixture.runForSeconds(3);
        assertThat(fixture.listFiles(".blob")).isEmpty();
    }

    @Test
    void refusesWritesAtCapacityUntilRelease() {
        fixture.options = fixture.options.withCapacityBytes(100_000);
        fixture.restart();
        int storedCount = 0;
        while (fixture.writeBlob(TestBlob.createRandom(fixture.random, SIZE)) == WriteResult.OK) {
            storedCount++;
        }

        assertThat(storedCount).isEqualTo(100_000 / (SIZE + RecordFormat.HEADER_BYTES));
        assertThat(fixture.store.getStatus().freeBytes()).isZero();
        assertThat(fixture.writeBlob(TestBlob.createRandom(fixture.random, Limits.CHUNK_BYTES + 1)))
                .isEqualTo(WriteResult.NO_SPACE);
        fixture.store.releasePartition(0);
        fixture.runForSeconds(10);
        assertThat(fixture.storeBlobs(10, SIZE)).allMatch(fixture::isReadable);
    }

    @Test
    void reportsReleasedBlobsAsAllocatedUntilTheyAreReclaimed() {
        fixture.options = fixture.options.withCapacityBytes(100_000);
        fixture.restart();
        fixture.storeBlobs(10, SIZE);

        fixture.store.releasePartition(0);

        StoreStatus status = fixture.store.getStatus();
        assertThat(status.usedBytes()).isLessThan(10L * SIZE);
        assertThat(status.allocatedBytes() + status.freeBytes()).isEqualTo(100_000);
    }

    @Test
    void opensReadsAndReclaimsWithoutOneFreeByte() {
        List<TestBlob> blobs = fixture.storeBlobs(400, SIZE);
        fixture.runForSeconds(2);
        fixture.disk.setCapacityBytes(fixture.disk.getAllocatedBytes() + SIZE / 2);
        TestBlob refused = TestBlob.createRandom(fixture.random, SIZE);
        assertThat(fixture.writeBlob(refused)).isEqualTo(WriteResult.NO_SPACE);
        fixture.disk.setCapacityBytes(fixture.disk.getAllocatedBytes());

        fixture.restartAfterPowerLoss();

        assertThat(blobs).allMatch(fixture::isReadable);
        assertThat(fixture.writeBlob(refused)).isEqualTo(WriteResult.NO_SPACE);
        assertThat(fixture.writeBlob(blobs.getFirst())).isEqualTo(WriteResult.OK);
        fixture.store.releasePartition(0);
        fixture.runForSeconds(30);
        assertThat(fixture.writeBlob(refused)).isEqualTo(WriteResult.OK);
        assertThat(fixture.store.getStatus().hasFailed()).isFalse();
    }

    private long countSegmentBytes() {
        return fixture.disk.getAllocatedBytes()
                - fixture.listFiles(".blob").stream()
                        .mapToLong(_ -> RecordFormat.countDiskBytes(Limits.CHUNK_BYTES + 1))
                        .sum();
    }

    private List<TestBlob> fillLargeSegment() {
        fixture.options = StoreFixture.deriveOptions(fixture.options, 4 * STEP_BYTES, fixture.options.reclaimPolicy());
        fixture.restart();
        return fixture.storeBlobs(128, STEP_BYTES / 32);
    }

    /** Runs until the disk's allocated bytes decrease, and returns by how many. */
    private long awaitFreedBytes() {
        long initialBytes = fixture.disk.getAllocatedBytes();
        assertThat(fixture.scheduler.runUntil(
                        () -> fixture.disk.getAllocatedBytes() < initialBytes, Duration.ofSeconds(30)))
                .isTrue();
        return initialBytes - fixture.disk.getAllocatedBytes();
    }

    private boolean startsWithHole(String fileName) {
        byte[] header = new byte[RecordFormat.HEADER_BYTES];
        try (DiskFile file = fixture.disk.openFile(fileName)) {
            file.read(0, header);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Arrays.equals(header, new byte[header.length]);
    }
}
