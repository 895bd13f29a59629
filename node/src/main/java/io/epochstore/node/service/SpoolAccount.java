package io.epochstore.node.service;

import io.epochstore.client.Failed;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.ErrorCode;
import java.util.Map;
import java.util.Optional;

/**
 * What one upload holds of the spool. No quota counts a body before it is saved, so a namespace with a quota may spool only as much as stays free
 * and, in several uploads, only its quota. Thread-safe.
 */
final class SpoolAccount {
    /** The limit of a smaller quota, which must not refuse a few concurrent duplicates. */
    static final long MIN_LIMIT_BYTES = 1L << 30;

    /** Shared by all accounts of the directory, and their lock. */
    private final Map<Long, Long> bytesByNamespaceId;

    private final Namespace namespace;
    private long usedBytes;
    private boolean isClosed;

    SpoolAccount(Map<Long, Long> bytesByNamespaceId, Namespace namespace) {
        this.bytesByNamespaceId = bytesByNamespaceId;
        this.namespace = namespace;
    }

    /** Returns a failure unless the namespace may spool {@code byteCount} more of the directory's {@code freeBytes}. */
    Optional<Failed> checkSpace(long byteCount, long freeBytes) {
        synchronized (bytesByNamespaceId) {
            long totalBytes = bytesByNamespaceId.getOrDefault(namespace.id(), 0L) + byteCount;
            boolean isOnlyUpload = totalBytes == usedBytes + byteCount;
            if (namespace.quotaBytes() == 0
                    || (totalBytes <= freeBytes - byteCount
                            && (isOnlyUpload || totalBytes <= Math.max(namespace.quotaBytes(), MIN_LIMIT_BYTES)))) {
                return Optional.empty();
            }
            return Optional.of(new Failed(
                    ErrorCode.UNAVAILABLE,
                    "the uploads of namespace '%s' would spool %d bytes, which exceeds its share of this node's freeBytes=%d; retry, or use another node"
                            .formatted(namespace.name(), totalBytes, freeBytes)));
        }
    }

    /** As {@link #checkSpace}, and counts the bytes if they fit. */
    Optional<Failed> reserveSpace(long byteCount, long freeBytes) {
        synchronized (bytesByNamespaceId) {
            Optional<Failed> failure = checkSpace(byteCount, freeBytes);
            if (failure.isEmpty() && !isClosed) {
                addBytes(byteCount);
            }
            return failure;
        }
    }

    void close() {
        synchronized (bytesByNamespaceId) {
            isClosed = true;
            addBytes(-usedBytes);
        }
    }

    private void addBytes(long byteCount) {
        usedBytes += byteCount;
        bytesByNamespaceId.merge(namespace.id(), byteCount, Long::sum);
        bytesByNamespaceId.remove(namespace.id(), 0L);
    }
}
