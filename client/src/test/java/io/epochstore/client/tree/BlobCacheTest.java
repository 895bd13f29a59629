package io.epochstore.client.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.tree.BlobCache.Outcome;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BlobCacheTest {
    private static final Digest FIRST_DIGEST = Digest.compute(new byte[] {1});
    private static final Digest SECOND_DIGEST = Digest.compute(new byte[] {2});

    @Test
    @Timeout(120)
    void waitsForStalledDownloadsOnlyOnce(@TempDir Path directory) throws IOException {
        var options = new RestoreOptions.Cache(directory, 1 << 20);
        try (BlobCache cache = BlobCache.openCache(options);
                CacheLocks stalledJob = CacheLocks.openLocks(
                        BlobCache.resolveBlobDirectory(options).resolve("lock"));
                var _ = stalledJob.tryLockBlob(FIRST_DIGEST);
                var _ = stalledJob.tryLockBlob(SECOND_DIGEST)) {
            assertThat(useBlob(cache, SECOND_DIGEST, false)).isEqualTo(Outcome.BUSY);
            assertThat(useBlob(cache, FIRST_DIGEST, true)).isEqualTo(Outcome.UNCACHED);

            // Any further wait would throw.
            Thread.currentThread().interrupt();
            try {
                assertThat(useBlob(cache, FIRST_DIGEST, true)).isEqualTo(Outcome.UNCACHED);
                assertThat(useBlob(cache, SECOND_DIGEST, true)).isEqualTo(Outcome.UNCACHED);
            } finally {
                Thread.interrupted();
            }
        }
    }

    private static Outcome useBlob(BlobCache cache, Digest digest, boolean shouldWait) throws IOException {
        return cache.useBlob(digest, 1, shouldWait, _ -> {}, _ -> {});
    }
}
