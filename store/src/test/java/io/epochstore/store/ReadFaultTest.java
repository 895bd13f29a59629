package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that cannot be opened or read is neither held nor absent, and is kept. */
final class ReadFaultTest {
    private static final String FIRST_SEGMENT = FileNames.formatSegment(1);
    private static final int LARGE_SIZE = 2 * Limits.CHUNK_BYTES + 1;

    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);

    @ParameterizedTest
    @ValueSource(ints = {100, LARGE_SIZE})
    void readMarksUnopenableCopyAndWriteReplacesIt(int size) {
        TestBlob blob = fixture.storeBlob(size);
        fixture.restart();
        fixture.disk.failOpens(fixture.listFilesWithBlob(blob)::contains);

        assertThat(fixture.readBlob(blob)).isEqualTo(ReadResult.Miss.DAMAGED);
        assertThat(fixture.store.listDamagedPartitions()).containsExactly(blob.getPartition());

        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);
        assertThat(fixture.isReadable(blob)).isTrue();
        assertThat(fixture.store.listDamagedPartitions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, LARGE_SIZE})
    void scrubMarksUnopenableCopyAndClearsItLater(int size) {
        TestBlob blob = fixture.storeBlob(size);
        fixture.disk.failOpens(fixture.listFilesWithBlob(blob)::contains);

        fixture.store.setScrubRate(1 << 30);
        fixture.runForSeconds(1);
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DAMAGED);

        fixture.disk.clearReadFaults();
        fixture.runForSeconds(7);
        fixture.restartAfterPowerLoss();
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DURABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, Limits.CHUNK_BYTES, LARGE_SIZE})
    void nextReadSucceedsAfterTransientError(int size) {
        TestBlob blob = fixture.storeBlob(size);
        fixture.disk.failNextReads(1);

        assertThat(fixture.readBlob(blob)).isEqualTo(ReadResult.Miss.DAMAGED);
        assertThat(fixture.isReadable(blob)).isTrue();
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DURABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, LARGE_SIZE})
    void verificationSetsAndClearsDamage(int size) {
        TestBlob blob = TestBlob.createRandom(fixture.random, size);
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.ABSENT);
        fixture.writeBlob(blob);

        fixture.disk.failReadsOfBlob(blob.digest(), blob.content());
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DAMAGED);
        assertThat(fixture.readRange(blob, 0, 1)).isEqualTo(ReadResult.Miss.DAMAGED);

        fixture.disk.clearReadFaults();
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DURABLE);
        assertThat(fixture.store.listDamagedCopies(0, 1)).isEmpty();
    }

    @Test
    void verificationDoesNotReuseReadsThatPrecededItsCall() {
        TestBlob blob = fixture.storeBlob(16 * Limits.CHUNK_BYTES);
        List<CopyState> states = new ArrayList<>();
        fixture.store.verifyBlob(blob.digest(), states::add);
        fixture.scheduler.runFor(Duration.ofMillis(3));
        assertThat(states).isEmpty();

        fixture.disk.flipBit(fixture.listFiles(".blob").getFirst(), 1000);
        fixture.store.verifyBlob(blob.digest(), states::add);
        fixture.store.verifyBlob(blob.digest(), states::add);
        fixture.runForSeconds(1);

        assertThat(states).containsExactly(CopyState.DURABLE, CopyState.DAMAGED, CopyState.DAMAGED);
    }

    @Test
    void answersEveryVerificationWhenClosed() {
        List<TestBlob> blobs = fixture.storeBlobs(20, 100);
        List<CopyState> states = new ArrayList<>();
        blobs.forEach(blob -> fixture.store.verifyBlob(blob.digest(), states::add));

        fixture.<Boolean>awaitResult(callback -> fixture.store.close(() -> callback.accept(true)));

        assertThat(states).hasSameSizeAs(blobs).containsOnly(CopyState.DURABLE, CopyState.PENDING);
    }

    @ParameterizedTest(name = "hasSummary={0}, compactionThreshold={1}")
    @CsvSource({"false, 2", "false, 0.01", "true, 2", "true, 0.01"})
    void cleanupKeepsUnreadableLiveRecord(boolean hasSummary, double compactionThreshold) throws IOException {
        List<TestBlob> blobs = fillSegment(new ReclaimPolicy(64, compactionThreshold, 1 << 20));
        fixture.restart();
        if (!hasSummary) {
            fixture.disk.deleteFile(FileNames.formatSummary(1));
        }
        TestBlob unreadable = blobs.get(20);
        fixture.disk.failReadsOfBlob(unreadable.digest(), unreadable.content());
        int releasedPartition = unreadable.getPartition() ^ 1;

        fixture.store.releasePartition(releasedPartition);
        fixture.runForSeconds(60);
        fixture.disk.clearReadFaults();
        fixture.restartAfterPowerLoss();

        assertThat(blobs).allMatch(blob -> fixture.isReadable(blob) == (blob.getPartition() != releasedPartition));
    }

    @Test
    void keepsSegmentThatRecoveryCouldNotReadWhole() throws IOException {
        List<TestBlob> blobs = new ArrayList<>(fillSegment(StoreFixture.TINY.reclaimPolicy()));
        TestBlob unreadable = blobs.getLast();
        fixture.disk.failReadsOfBlob(unreadable.digest(), unreadable.content());
        int releasedPartition = unreadable.getPartition() ^ 1;
        fixture.disk.deleteFile(FileNames.COMMIT_RANGE);

        fixture.reopen();
        List<Integer> lostPartitions = fixture.store.listLostPartitions();
        fixture.activateStore();
        blobs.addAll(fixture.storeBlobs(20, 1000));
        fixture.store.releasePartition(releasedPartition);
        fixture.runForSeconds(60);
        fixture.disk.clearReadFaults();
        fixture.restart();

        assertThat(blobs).allMatch(blob -> fixture.isReadable(blob) == (blob.getPartition() != releasedPartition));
        assertThat(lostPartitions).contains(unreadable.getPartition());
    }

    @Test
    void reportsUnreadableRecentRecordBeforeTheLastSegment() throws IOException {
        TestBlob blob = fixture.storeBlob(100);
        fixture.disk.failReadsOfBlob(blob.digest(), blob.content());
        // A power loss just after a new segment has begun leaves these files.
        fixture.disk.deleteFile(FileNames.COMMIT_RANGE);
        fixture.disk.openOrCreateFile(FileNames.formatSegment(2)).close();

        for (int startCount = 0; startCount < 2; startCount++) {
            fixture.reopen();
            fixture.runForSeconds(5);
            assertThat(fixture.store.listLostPartitions()).contains(blob.getPartition());
        }
    }

    @Test
    void startsWithUnopenableSealedSegmentAndKeepsIt() {
        List<TestBlob> blobs = fixture.storeBlobs(30, 100);
        fixture.runForSeconds(2);
        fixture.disk.failOpens(FIRST_SEGMENT::equals);

        fixture.restart();
        assertThat(fixture.getCopyState(blobs.getFirst())).isEqualTo(CopyState.DAMAGED);
        assertThat(fixture.writeBlob(blobs.getFirst())).isEqualTo(WriteResult.OK);
        fixture.runForSeconds(60);

        assertThat(fixture.store.getStatus().hasFailed()).isFalse();
        fixture.disk.clearReadFaults();
        assertThat(blobs).allMatch(fixture::isReadable);
    }

    @Test
    void refusesToReplaceUnreadableCheckpoint() {
        LogPosition cursor = new LogPosition(5, 5);
        fixture.saveCursors(cursor);
        fixture.disk.failReads(name -> name.startsWith(FileNames.CHECKPOINT));

        assertThatThrownBy(fixture::reopen).hasMessageContaining("no readable checkpoint");

        fixture.disk.failReads("checkpoint.0"::equals);
        fixture.restart();
        assertThat(fixture.store.getCursor(0, 1)).isEqualTo(cursor);
    }

    /** Writes many pages to the first segment, and leaves it unsealed. */
    private List<TestBlob> fillSegment(ReclaimPolicy policy) {
        fixture.options = StoreFixture.deriveOptions(StoreFixture.TINY, 1 << 20, policy);
        fixture.restart();
        return fixture.storeBlobs(60, 1000);
    }
}
