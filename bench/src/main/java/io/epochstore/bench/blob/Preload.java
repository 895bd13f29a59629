package io.epochstore.bench.blob;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The blobs that exist before the load starts: the Zipf population by rank, and then the hot blobs. */
public final class Preload {
    private static final int BATCH_SIZE = 1 << 16;

    private final BlobLog blobs = new BlobLog();
    private final int zipfBlobCount;

    /** Hashes all of the blobs, on all cores. */
    public Preload(BlobCatalog catalog, int zipfBlobCount, int hotBlobCount) {
        this.zipfBlobCount = zipfBlobCount;
        int blobCount = zipfBlobCount + hotBlobCount;
        for (int start = 0; start < blobCount; start += BATCH_SIZE) {
            IntStream.range(start, Math.min(blobCount, start + BATCH_SIZE))
                    .parallel()
                    .mapToLong(index -> BlobCatalog.createBlobId(BlobCatalog.PRELOAD_WRITER, index))
                    .mapToObj(
                            blobId -> new KnownBlob(catalog.getContent(blobId).computeDigest(), blobId, Long.MIN_VALUE))
                    .toList()
                    .forEach(blobs::appendBlob);
        }
    }

    public int getZipfBlobCount() {
        return zipfBlobCount;
    }

    public KnownBlob getBlobByRank(int rank) {
        return blobs.getBlob(rank);
    }

    public KnownBlob getHotBlob(int index) {
        return blobs.getBlob(zipfBlobCount + index);
    }

    /** Returns every {@code shareCount}-th blob, starting with the one at {@code shareIndex}. */
    public Stream<KnownBlob> streamShare(int shareIndex, int shareCount) {
        return IntStream.iterate(shareIndex, index -> index < blobs.getSize(), index -> index + shareCount)
                .mapToObj(blobs::getBlob);
    }
}
