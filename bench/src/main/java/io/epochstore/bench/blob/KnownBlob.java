package io.epochstore.bench.blob;

import io.epochstore.core.Digest;
import java.util.random.RandomGenerator;

/**
 * A blob whose write was acknowledged at {@code ackNanos}, or a digest that was never written.
 *
 * @param blobId the ID in the {@link BlobCatalog}; negative for a digest that was never written
 */
public record KnownBlob(Digest digest, long blobId, long ackNanos) {
    /** Returns a random digest, for which no content is known. */
    public static KnownBlob createAbsent(RandomGenerator random) {
        return new KnownBlob(
                new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()), -1, 0);
    }

    public boolean isAbsent() {
        return blobId < 0;
    }
}
