package io.epochstore.bench.blob;

import io.epochstore.bench.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Derives every blob of a run from its ID, which is a writer and that writer's sequence number. Immutable.
 *
 * <p>Sizes depend on the seed alone. Contents also depend on a salt, so that a repeated run against one cluster has the
 * same sizes and new bytes.
 */
public final class BlobCatalog {
    /** The writer of the preload. The client instance with index {@code i} is writer {@code i + 1}. */
    public static final int PRELOAD_WRITER = 0;

    private static final int SEQUENCE_BITS = 40;
    private static final int MARKER_BYTES = 32;

    private final long sizeKey;
    private final long contentKey;
    private final List<Workload.SizeBucket> buckets;
    private final double totalWeight;

    public BlobCatalog(long seed, long salt, List<Workload.SizeBucket> buckets) {
        this.sizeKey = BlobContent.computeHash(seed, 0);
        this.contentKey = BlobContent.computeHash(BlobContent.computeHash(seed, 1), salt);
        this.buckets = buckets.stream().filter(bucket -> bucket.weight() > 0).toList();
        this.totalWeight =
                buckets.stream().mapToDouble(Workload.SizeBucket::weight).sum();
    }

    public static long createBlobId(int writer, long sequence) {
        return (long) writer << SEQUENCE_BITS | sequence;
    }

    public static int getWriter(long blobId) {
        return (int) (blobId >>> SEQUENCE_BITS);
    }

    public BlobContent getContent(long blobId) {
        return new BlobContent(BlobContent.computeHash(contentKey, blobId), computeSize(blobId));
    }

    /** Returns the blob that announces a generator's complete preload. No blob ID is negative, so no write has it. */
    public BlobContent getMarkerContent(int generatorIndex) {
        return new BlobContent(BlobContent.computeHash(contentKey, -1L - generatorIndex), MARKER_BYTES);
    }

    /** Estimates the mean size from a sample. */
    public double estimateMeanSize() {
        return IntStream.range(0, 10_000).mapToLong(this::computeSize).average().orElseThrow();
    }

    public long getMaxSize() {
        return buckets.stream().mapToLong(Workload.SizeBucket::maxBytes).max().orElseThrow();
    }

    private long computeSize(long blobId) {
        long hash = BlobContent.computeHash(sizeKey, blobId);
        double remainingWeight = (hash >>> 32) * 0x1p-32 * totalWeight;
        int index = 0;
        for (;
                index < buckets.size() - 1
                        && remainingWeight >= buckets.get(index).weight();
                index++) {
            remainingWeight -= buckets.get(index).weight();
        }
        Workload.SizeBucket bucket = buckets.get(index);
        // Sizes are shifted by 1 so that a bucket may start at 0 bytes.
        double low = bucket.minBytes() + 1.0;
        double high = bucket.maxBytes() + 2.0;
        double shiftedSize = low * Math.pow(high / low, (hash & 0xffffffffL) * 0x1p-32);
        return Math.clamp((long) shiftedSize - 1, bucket.minBytes(), bucket.maxBytes());
    }
}
