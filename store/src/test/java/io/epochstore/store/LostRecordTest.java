package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk.RecordPart;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery reports each record that was durable and is not intact, and no torn one. */
final class LostRecordTest {
    private static final String FIRST_SEGMENT = FileNames.formatSegment(1);
    private static final int SIZE = 100;
    private static final int LARGE_SIZE = 2 * Limits.CHUNK_BYTES + 1;

    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);

    @Test
    void reportsLossOfCheckpointsOnlyOnceIfARecordIsCorrupt() throws IOException {
        fixture.corruptBlob(fixture.storeBlobs(2, SIZE).getFirst(), RecordPart.CONTENT);
        fixture.disk.deleteFile("checkpoint.0");
        fixture.disk.deleteFile("checkpoint.1");
        fixture.restart();
        fixture.scheduler.runFor(Duration.ofMillis(100));

        fixture.reopen();

        assertThat(fixture.store.listLostPartitions()).isEmpty();
    }

    @ParameterizedTest(name = "secondsBeforeKill={0}")
    @ValueSource(ints = {0, 2})
    void keepsLastRecordWithCorruptContentAsDamagedCopy(int secondsBeforeKill) throws IOException {
        TestBlob blob = fixture.storeBlobs(5, SIZE).getLast();
        fixture.runForSeconds(secondsBeforeKill);
        fixture.corruptBlob(blob, RecordPart.CONTENT);

        for (int seconds : new int[] {0, 30, 0}) {
            fixture.reopen();
            assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DAMAGED);
            assertThat(fixture.store.listLostPartitions()).isEmpty();
            fixture.runForSeconds(seconds);
        }
    }

    @ParameterizedTest(name = "secondsBeforeKill={0}")
    @ValueSource(ints = {0, 2})
    void reportsPartitionOfLastRecordWithCorruptHeader(int secondsBeforeKill) throws IOException {
        TestBlob blob = fixture.storeBlobs(5, SIZE).getLast();
        fixture.runForSeconds(secondsBeforeKill);

        fixture.corruptBlob(blob, RecordPart.HEADER);

        assertLostUntilActivation(blob, secondsBeforeKill > 0);
    }

    @ParameterizedTest(name = "secondsBeforeKill={0}")
    @ValueSource(ints = {0, 2})
    void reportsPartitionOfTruncatedRecord(int secondsBeforeKill) throws IOException {
        TestBlob blob = fixture.storeBlobs(5, SIZE).getLast();
        fixture.runForSeconds(secondsBeforeKill);

        fixture.truncateFile(FIRST_SEGMENT, 4 * RecordFormat.countDiskBytes(SIZE));

        assertLostUntilActivation(blob, secondsBeforeKill > 0);
    }

    @ParameterizedTest(name = "size={0}, secondsBeforeKill={1}")
    @CsvSource({SIZE + ", 0", SIZE + ", 2", LARGE_SIZE + ", 0", LARGE_SIZE + ", 2"})
    void reportsPartitionOfMissingFile(int size, int secondsBeforeKill) throws IOException {
        TestBlob blob = fixture.storeBlob(size);
        fixture.runForSeconds(secondsBeforeKill);

        fixture.disk.deleteFile(fixture.listFilesWithBlob(blob).getFirst());

        assertLostUntilActivation(blob, secondsBeforeKill > 0);
    }

    @Test
    void reportsEveryPossiblePartitionWithoutCheckpoint() throws IOException {
        fixture.storeBlob(SIZE);
        fixture.disk.deleteFile("checkpoint.0");
        fixture.disk.deleteFile("checkpoint.1");

        fixture.reopen();

        assertThat(fixture.store.listLostPartitions()).hasSize(1 << 16);
    }

    @Test
    void dropsTornRecordAlsoInALaterScan() throws IOException {
        fixture.storeBlob(SIZE);
        TestBlob torn = TestBlob.createRandom(fixture.random, SIZE);
        fixture.disk.haltAfter(1);
        assertThat(fixture.writeBlob(torn)).isEqualTo(WriteResult.DISK_ERROR);
        fixture.corruptBlob(torn, RecordPart.CONTENT);

        for (int startCount = 0; startCount < 2; startCount++) {
            fixture.reopen();
            assertThat(fixture.getCopyState(torn)).isEqualTo(CopyState.ABSENT);
            assertThat(fixture.store.listLostPartitions()).isEmpty();
            fixture.activateStore();
            fixture.storeBlobs(5, SIZE);
            fixture.runForSeconds(2);
            fixture.disk.deleteFile(FileNames.formatSummary(1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {SIZE, LARGE_SIZE})
    void reportsNothingForRepairAfterTheCheckpoint(int size) throws IOException {
        TestBlob blob = fixture.storeBlob(size);
        fixture.runForSeconds(2);
        fixture.corruptBlob(blob, RecordPart.CONTENT);
        fixture.writeBlob(blob);

        fixture.reopen();

        assertThat(fixture.isReadable(blob)).isTrue();
        assertThat(fixture.store.listLostPartitions()).isEmpty();
    }

    @Test
    void reportsNothingAtAnyTimeAfterDuplicateUpload() throws IOException {
        TestBlob blob = fixture.storeBlob(LARGE_SIZE);
        for (int delayMillis = 0; delayMillis < 1500; delayMillis += 100) {
            fixture.writeBlob(blob);
            fixture.scheduler.runFor(Duration.ofMillis(delayMillis));
            fixture.disk.losePower();

            fixture.reopen();

            assertThat(fixture.store.listLostPartitions()).isEmpty();
            assertThat(fixture.isReadable(blob)).isTrue();
            fixture.activateStore();
        }
    }

    /** Only a checkpoint that lists the record tells its partition. */
    private void assertLostUntilActivation(TestBlob blob, boolean isCheckpointed) throws IOException {
        List<Integer> expected = isCheckpointed ? List.of(blob.getPartition()) : List.of(0, 1, 2, 3);
        for (int startCount = 0; startCount < 2; startCount++) {
            fixture.reopen();
            assertThat(fixture.store.listLostPartitions()).isEqualTo(expected);
            fixture.runForSeconds(30);
            fixture.<Boolean>awaitResult(callback -> fixture.store.close(() -> callback.accept(true)));
            fixture.disk.losePower();
        }
        fixture.restart();
        fixture.runForSeconds(1);
        fixture.reopen();
        assertThat(fixture.store.listLostPartitions()).isEmpty();
    }
}
