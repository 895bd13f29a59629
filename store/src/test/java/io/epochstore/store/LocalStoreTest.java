package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.LogPosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store on a real disk, with real threads. */
final class LocalStoreTest {
    private static final StoreOptions OPTIONS =
            StoreOptions.createDefault(new UUID(1, 2), "node-1").withSegmentBytes(1 << 20);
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
            assertThat(writeBlobs(fixture, blobs)).containsOnly(WriteResult.OK);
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

    private static List<WriteResult> writeBlobs(RealStoreFixture fixture, List<TestBlob> blobs) {
        List<WriteResult> results = new ArrayList<>();
        return fixture.awaitResult(callback -> blobs.forEach(blob -> blob.submitTo(fixture.store, result -> {
            results.add(result);
            if (results.size() == blobs.size()) {
                callback.accept(results);
            }
        })));
    }

    private static boolean isReadable(RealStoreFixture fixture, TestBlob blob) {
        ReadResult result =
                fixture.awaitResult(callback -> fixture.store.readBlob(blob.digest(), 0, Integer.MAX_VALUE, callback));
        return result instanceof ReadResult.Found found && Arrays.equals(found.bytes(), blob.content());
    }
}
