package io.epochstore.store;

import io.epochstore.core.Limits;
import io.epochstore.store.format.RecordFormat;

/** How much disk space the blobs take, and how much more they may. */
final class SpaceAccount {
    private final StoreOptions options;
    private long allocatedBytes;
    private long reservedBytes;
    /** What {@link #allocatedBytes} would be with the file system full, by the last measurement. */
    private long fileSystemLimitBytes;

    private long availableBytesAtRefusal;

    SpaceAccount(StoreOptions options) {
        this.options = options;
    }

    /** Returns 0 from the refusal of a small blob until more space is available. */
    long getFreeBytes() {
        long availableBytes = getAvailableBytes();
        return availableBytes <= availableBytesAtRefusal ? 0 : availableBytes;
    }

    long getAllocatedAndReservedBytes() {
        return allocatedBytes + reservedBytes;
    }

    boolean tryReserve(long byteCount) {
        long availableBytes = getAvailableBytes();
        if (byteCount <= availableBytes) {
            reservedBytes += byteCount;
            availableBytesAtRefusal = 0;
            return true;
        }
        if (byteCount <= RecordFormat.countDiskBytes(Limits.CHUNK_BYTES)) {
            availableBytesAtRefusal = availableBytes;
        }
        return false;
    }

    void cancelReservation(long byteCount) {
        reservedBytes -= byteCount;
    }

    void recordAllocation(long byteCount) {
        allocatedBytes += byteCount;
    }

    void recordDeallocation(long byteCount) {
        allocatedBytes -= byteCount;
    }

    void setFileSystemFreeBytes(long freeBytes) {
        fileSystemLimitBytes = allocatedBytes + freeBytes;
    }

    /** Returns whether so little is free that even a costly compaction is worthwhile. */
    boolean isLow() {
        return getFreeBytes() < allocatedBytes / 20;
    }

    private long getAvailableBytes() {
        long limitBytes = Math.min(options.capacityBytes(), fileSystemLimitBytes - options.getReserveBytes());
        return Math.max(0, limitBytes - getAllocatedAndReservedBytes());
    }
}
