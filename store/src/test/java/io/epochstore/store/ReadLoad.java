package io.epochstore.store;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Reads random blobs of an {@link AppendLoad}, and verifies each. */
final class ReadLoad {
    private static final int MAX_INLINE_RUN = 256;

    private final RealStoreFixture fixture;
    private final AppendLoad source;
    private final long blobCount;
    private final SplittableRandom random = new SplittableRandom();
    private long remainingCount;
    private int outstandingCount;
    private boolean isSubmitting;

    ReadLoad(RealStoreFixture fixture, AppendLoad source, long blobCount) {
        this.fixture = fixture;
        this.source = source;
        this.blobCount = blobCount;
    }

    /** Returns the seconds that {@code readCount} reads take, {@code windowCount} at a time. */
    double timeReads(long readCount, int windowCount) {
        long startNanos = System.nanoTime();
        remainingCount = readCount;
        fixture.<Boolean>awaitResult(callback -> submitReads(windowCount, callback));
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private void submitReads(int windowCount, Consumer<Boolean> callback) {
        isSubmitting = true;
        for (int count = 0; count < MAX_INLINE_RUN && remainingCount > 0 && outstandingCount < windowCount; count++) {
            long index = random.nextLong(blobCount);
            remainingCount--;
            outstandingCount++;
            fixture.store.readBlob(AppendLoad.getDigest(index), 0, Integer.MAX_VALUE, result -> {
                if (!(result instanceof ReadResult.Found found)
                        || !Arrays.equals(found.payload().toArray(), source.getContent(index))) {
                    throw new IllegalStateException("read of index=%d returned %s".formatted(index, result));
                }
                outstandingCount--;
                if (!isSubmitting) {
                    submitReads(windowCount, callback);
                }
            });
        }
        isSubmitting = false;
        if (outstandingCount == 0 && remainingCount == 0) {
            callback.accept(true);
        } else if (outstandingCount == 0) {
            fixture.loop.execute(() -> submitReads(windowCount, callback));
        }
    }
}
