package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the scrub finds, and what a restart keeps of it. */
final class ScrubTest {
    private static final int CHARGE_BYTES_PER_BLOB = 16 << 10;

    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);

    @Test
    void findsDamageBehindThePageCacheAndNoCachedReadClearsIt() {
        TestBlob blob = fixture.storeBlob(100);
        fixture.disk.corruptBlobOnDevice(blob.digest(), blob.content());

        fixture.store.setScrubRate(1 << 20);
        fixture.runForSeconds(1);

        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DAMAGED);
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DAMAGED);
    }

    @Test
    void remembersEveryDamagedCopyAfterARestart() {
        List<TestBlob> blobs = fixture.storeBlobs(1500, 16);
        blobs.forEach(blob -> fixture.corruptBlob(blob, SimulatedDisk.RecordPart.CONTENT));
        fixture.store.setScrubRate(1 << 30);
        fixture.runForSeconds(3);

        fixture.restart();

        assertThat(fixture.store.getStatus().damagedBlobCount()).isEqualTo(blobs.size());
    }

    /** A pass takes 200 s. Version 2 stores only the partition, so a run must outlast the scrub of one. */
    @ParameterizedTest
    @CsvSource({"2, 80", "3, 25"})
    void continuesAfterRestartsWithoutWrites(int clusterVersion, int runSeconds) {
        fixture.store.setClusterVersion(clusterVersion);
        TestBlob last = fixture.storeBlobs(200, 2048).reversed().stream()
                .filter(blob -> blob.getPartition() == StoreFixture.PARTITION_COUNT - 1)
                .findFirst()
                .orElseThrow();
        fixture.runForSeconds(1);
        fixture.corruptBlob(last, SimulatedDisk.RecordPart.CONTENT);

        for (int startCount = 0; startCount < 12; startCount++) {
            fixture.restart();
            fixture.store.setScrubRate(CHARGE_BYTES_PER_BLOB);
            fixture.runForSeconds(runSeconds);
        }

        assertThat(fixture.getCopyState(last)).isEqualTo(CopyState.DAMAGED);
    }
}
