package io.epochstore.node.replica;

import java.util.HashMap;
import java.util.Map;

/**
 * The disk space of unfinished uploads, by namespace. No quota counts content before it is saved. So a namespace with a quota may hold only as
 * much as stays free and, in several uploads, only its quota. Its only upload within the quota is exempt, since that could be saved as well.
 * Thread-safe.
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
                        || (totalBytes <= freeBytes - byteCount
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
            bytesByNamespaceId.merge(namespaceId, byteCount, Long::sum);
            bytesByNamespaceId.remove(namespaceId, 0L);
        }
    }

    private final Map<Long, Long> bytesByNamespaceId = new HashMap<>();

    /** Whether a refused upload of the namespace may get its space by waiting for others. */
    synchronized boolean hasUploads(long namespaceId) {
        return bytesByNamespaceId.containsKey(namespaceId);
    }

    /** {@code quotaBytes} is 0 for a namespace without a quota, which has no limit here. */
    public Account openAccount(long namespaceId, long quotaBytes) {
        return new Account(namespaceId, quotaBytes);
    }
}
