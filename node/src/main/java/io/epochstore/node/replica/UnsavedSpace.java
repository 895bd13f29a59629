package io.epochstore.node.replica;

import java.util.HashMap;
import java.util.Map;

/**
 * The disk space of unfinished uploads, by namespace. No quota counts content before it is saved. So all namespaces with a quota together may
 * hold only as much as stays free, and each, in several uploads, only its quota. A namespace's only upload within its quota is exempt, since it
 * could be saved as well. Thread-safe.
 */
public final class UnsavedSpace {
    /** The limit of a smaller quota, which must not refuse a few concurrent duplicates. */
    static final long MIN_LIMIT_BYTES = 1L << 30;

    /** Stands for the namespace of the uploads that state none: forwarded ones, and those that a chunk opens. Any token may send them. */
    static final long UNKNOWN_NAMESPACE_ID = -1;

    /** What one upload holds. */
    public final class Account {
        private final long namespaceId;
        private final long quotaBytes;
        private long usedBytes;
        private boolean isClosed;

        private Account(long namespaceId, long quotaBytes) {
            this.namespaceId = namespaceId;
            this.quotaBytes = quotaBytes;
        }

        /** Whether the namespace may take {@code byteCount} more of the disk's {@code freeBytes}. */
        public boolean canReserve(long byteCount, long freeBytes) {
            synchronized (UnsavedSpace.this) {
                long totalBytes = bytesByNamespaceId.getOrDefault(namespaceId, 0L) + byteCount;
                boolean isOnlyUpload = totalBytes == usedBytes + byteCount;
                return quotaBytes == 0
                        || (isOnlyUpload && totalBytes <= quotaBytes && namespaceId != UNKNOWN_NAMESPACE_ID)
                        || (limitedBytes + byteCount <= freeBytes - byteCount
                                && (isOnlyUpload || totalBytes <= Math.max(quotaBytes, MIN_LIMIT_BYTES)));
            }
        }

        /** As {@link #canReserve}, and counts the bytes if they fit. */
        public boolean tryReserve(long byteCount, long freeBytes) {
            synchronized (UnsavedSpace.this) {
                boolean canReserve = canReserve(byteCount, freeBytes);
                if (canReserve && !isClosed) {
                    addBytes(byteCount);
                }
                return canReserve;
            }
        }

        public void close() {
            synchronized (UnsavedSpace.this) {
                isClosed = true;
                addBytes(-usedBytes);
            }
        }

        private void addBytes(long byteCount) {
            usedBytes += byteCount;
            limitedBytes += quotaBytes == 0 ? 0 : byteCount;
            bytesByNamespaceId.merge(namespaceId, byteCount, Long::sum);
            bytesByNamespaceId.remove(namespaceId, 0L);
        }
    }

    private final Map<Long, Long> bytesByNamespaceId = new HashMap<>();

    /** The sum of the accounts with a quota. */
    private long limitedBytes;

    /** Whether waiting for other uploads to end may get a refused one its space. */
    public synchronized boolean hasLimitedUploads() {
        return limitedBytes > 0;
    }

    /** {@code quotaBytes} is 0 for a namespace without a quota, which has no limit here. */
    public Account openAccount(long namespaceId, long quotaBytes) {
        return new Account(namespaceId, quotaBytes);
    }
}
