package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IndexLimitTest {
    private static final int SIZE = 100;

    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);
    private final List<TestBlob> blobs = fixture.storeBlobs(400, SIZE);

    @Test
    void isFullAtTheLimitUntilAPartitionIsReleased() {
        fixture.store.setIndexLimit(fixture.store.getStatus().indexBytes());
        fixture.runForSeconds(2);

        assertThat(fixture.store.getStatus().freeBytes()).isZero();
        for (int size : new int[] {0, SIZE, Limits.CHUNK_BYTES + 1}) {
            assertThat(fixture.writeBlob(TestBlob.createRandom(fixture.random, size)))
                    .isEqualTo(WriteResult.NO_SPACE);
        }
        assertThat(blobs).allMatch(fixture::isReadable);
        assertThat(fixture.writeBlob(blobs.getFirst())).isEqualTo(WriteResult.OK);

        fixture.store.releasePartition(0);
        fixture.runForSeconds(5);
        assertThat(fixture.writeBlob(TestBlob.createRandom(fixture.random, SIZE)))
                .isEqualTo(WriteResult.OK);
    }

    @Test
    void lowersFreeSpaceOnlyNearTheLimit() {
        StoreStatus status = fixture.store.getStatus();

        fixture.store.setIndexLimit(2 * status.indexBytes());
        fixture.runForSeconds(2);
        assertThat(fixture.store.getStatus().freeBytes()).isGreaterThanOrEqualTo(status.freeBytes());

        fixture.store.setIndexLimit(status.indexBytes() * 11 / 10);
        fixture.runForSeconds(2);
        assertThat(fixture.store.getStatus().freeBytes())
                .isBetween(status.allocatedBytes() / 11, status.allocatedBytes() / 9);
    }
}
