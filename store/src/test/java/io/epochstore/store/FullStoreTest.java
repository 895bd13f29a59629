package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a store reports no free space, and what it still writes then. */
final class FullStoreTest {
    private static final int MIB = 1 << 20;

    private final StoreFixture fixture = new StoreFixture(
            1,
            StoreFixture.deriveOptions(StoreFixture.TINY, 4 * MIB, ReclaimPolicy.DEFAULT)
                    .withCapacityBytes(32 * MIB));

    @Test
    void isFullOnceLargeBlobsExhaustTheSpaceEvenIfSmallOnesFit() {
        fixture.storeBlobs(15, 2 * MIB);

        assertThat(writeNewBlob(2 * MIB)).isEqualTo(WriteResult.NO_SPACE);
        fixture.storeBlob(100);
        assertThat(fixture.store.getFreeBytes()).isZero();

        fixture.store.releasePartition(0);
        fixture.runForSeconds(5);
        assertThat(fixture.store.getFreeBytes()).isGreaterThan(2 * MIB);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15})
    void oversizedBlobDoesNotMakeTheStoreFull(int storedCount) {
        fixture.storeBlobs(storedCount, 2 * MIB);

        assertThat(writeNewBlob(33 * MIB)).isEqualTo(WriteResult.NO_SPACE);

        assertThat(fixture.store.getFreeBytes()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {MIB / 2, 2 * MIB})
    void replacesDamagedCopyAndStillRefusesNewBlobs(int size) {
        TestBlob blob = fixture.storeBlobs(32 * MIB / size - 1, size).getFirst();
        fixture.corruptBlob(blob, SimulatedDisk.RecordPart.CONTENT);
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DAMAGED);

        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);

        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DURABLE);
        assertThat(writeNewBlob(size)).isEqualTo(WriteResult.NO_SPACE);
    }

    private WriteResult writeNewBlob(int size) {
        return fixture.writeBlob(TestBlob.createRandom(fixture.random, size));
    }
}
