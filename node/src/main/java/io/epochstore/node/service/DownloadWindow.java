package io.epochstore.node.service;

import io.epochstore.client.ChunkBudget;
import io.epochstore.client.Failed;
import io.epochstore.core.Limits;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sizes a download's chunks and read-ahead by how fast its client reads, so that a slow client holds one block. */
final class DownloadWindow implements ChunkBudget {
    private static final int BLOCK_BYTES = TransferMemory.BLOCK_BYTES;
    private static final int MAX_WINDOW_BYTES = 4 * Limits.CHUNK_BYTES;

    /** The window holds what the client reads in this time. */
    private static final long READ_AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final TransferMemory memory;
    private final boolean expectsLargeBlob;
    private boolean isOpen;
    private long reservedBytes;
    private long writtenBytes;
    private long writeNanos;

    DownloadWindow(TransferMemory memory, boolean expectsLargeBlob) {
        this.memory = memory;
        this.expectsLargeBlob = expectsLargeBlob;
    }

    /** Called once the download is known to be large. Returns why it cannot continue, or null. */
    @Nullable
    Failed open() {
        isOpen = true;
        return memory.reserveBase();
    }

    void close() {
        memory.close();
    }

    /** Records that the client has taken {@code byteCount} after {@code elapsedNanos}. */
    void recordWrite(int byteCount, long elapsedNanos) {
        writtenBytes += byteCount;
        writeNanos += elapsedNanos;
    }

    @Override
    public int reserveChunk(int maxLength, boolean isRequired) {
        int windowBytes = computeWindowBytes();
        int length = Math.min(maxLength, windowBytes);
        if (reservedBytes + length > windowBytes || !memory.trySetExtraBytes(reservedBytes + length - BLOCK_BYTES)) {
            length = isRequired ? Math.min(maxLength, BLOCK_BYTES) : 0;
        }
        reservedBytes += length;
        return length;
    }

    @Override
    public void releaseChunk(int length) {
        reservedBytes -= length;
        memory.trySetExtraBytes(reservedBytes - BLOCK_BYTES);
    }

    /** Socket buffers take the first bytes at once, also for a client that never reads, so the window grows gradually. */
    private int computeWindowBytes() {
        int initialBytes = (isOpen || expectsLargeBlob) && memory.isAbundant() ? Limits.CHUNK_BYTES : BLOCK_BYTES;
        long windowBytes = Math.max(initialBytes, writtenBytes / 2);
        if (writeNanos > 0) {
            windowBytes = Math.min(windowBytes, (long) ((double) writtenBytes * READ_AHEAD_NANOS / writeNanos));
        }
        return Integer.highestOneBit(Math.clamp(windowBytes, BLOCK_BYTES, MAX_WINDOW_BYTES));
    }
}
