package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.LogPosition;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk.RecordPart;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * After a power loss, recovery may take an acknowledged and corrupted record for a torn one. The store must then equal an
 * old copy of itself, which P1 tolerates: no cursor has passed the blob, and its log position is not reused.
 */
final class CorruptTailTest {
    private static final int SEED_COUNT = 100;
    private static final int SOURCE_ID = 1;
    private static final int SIZE = 100;
    private static final LogPosition CURSOR_BEFORE_BLOB = new LogPosition(1, 1);
    private static final LogPosition CURSOR_AFTER_BLOB = new LogPosition(1, 2);

    @ParameterizedTest
    @EnumSource
    void reportsTheRecordOrRevertsToTheStateBeforeIt(RecordPart part) throws IOException {
        int unreportedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            StoreFixture fixture = new StoreFixture(seed, StoreFixture.TINY);
            fixture.saveCursors(CURSOR_BEFORE_BLOB);
            TestBlob blob = fixture.storeBlob(SIZE);
            int partition = blob.getPartition();
            LogPosition peerCursor = fixture.store.getLogEnd(partition);
            fixture.store.setCursor(partition, SOURCE_ID, CURSOR_AFTER_BLOB);
            fixture.storeBlobs(fixture.random.nextInt(3), SIZE);
            fixture.scheduler.runFor(Duration.ofMillis(fixture.random.nextInt(1500)));
            fixture.disk.losePower();
            fixture.corruptBlob(blob, part);

            fixture.reopen();

            if (fixture.getCopyState(blob) == CopyState.ABSENT
                    && !fixture.store.listLostPartitions().contains(partition)) {
                unreportedCount++;
                assertThat(fixture.store.getCursor(partition, SOURCE_ID)).isEqualTo(CURSOR_BEFORE_BLOB);
                fixture.activateStore();
                assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);
                fixture.restartAfterPowerLoss();
                assertThat(fixture.isReadable(blob)).isTrue();
                assertThat(fixture.listLog(partition, peerCursor)).contains(blob.digest());
            }
        }
        assertThat(unreportedCount).isStrictlyBetween(0, SEED_COUNT);
    }
}
