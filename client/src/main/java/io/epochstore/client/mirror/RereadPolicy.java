package io.epochstore.client.mirror;

import io.epochstore.core.ListedBlob;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Selects the present files that one backup verifies, so that 32 runs verify all, and each run all of a small backup. Thread-safe. */
final class RereadPolicy {
    private static final int PREFIXES_PER_RUN = 8;

    /** For the files outside the run's prefixes. */
    private static final long BUDGET_BYTES = 1 << 30;

    /** A smaller file counts as this size, since its read costs a seek. */
    private static final long MIN_FILE_BYTES = 32 << 10;

    private final int firstPrefix;
    private final @Nullable FileTime lastRunTime;
    private final AtomicLong remainingBytes = new AtomicLong(BUDGET_BYTES);

    /** A file that was modified after {@code lastRunTime} is always read. */
    RereadPolicy(int firstPrefix, @Nullable FileTime lastRunTime) {
        this.firstPrefix = firstPrefix;
        this.lastRunTime = lastRunTime;
    }

    boolean shouldReread(ListedBlob blob, FileTime modificationTime) {
        int prefixOffset =
                Math.floorMod(blob.digest().getPartition(Byte.SIZE) - firstPrefix, BlobDirectory.PREFIX_COUNT);
        if (prefixOffset < PREFIXES_PER_RUN || (lastRunTime != null && modificationTime.compareTo(lastRunTime) > 0)) {
            return true;
        }
        long costBytes = Math.max(blob.size(), MIN_FILE_BYTES);
        return remainingBytes.getAndUpdate(bytes -> bytes >= costBytes ? bytes - costBytes : bytes) >= costBytes;
    }

    int getNextPrefix() {
        return (firstPrefix + PREFIXES_PER_RUN) % BlobDirectory.PREFIX_COUNT;
    }
}
