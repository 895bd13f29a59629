package io.epochstore.store.disk;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Native buffers of one size for any thread. The pool grows to the peak number of concurrent users, so a buffer that has
 * been idle for a while gives its pages back to the operating system. See {@code journal/soak.md}.
 */
final class BufferPool {
    /** A multiple of every page size, since {@code madvise} would round a length up into the adjacent memory. */
    private static final long MAX_PAGE_BYTES = 64 << 10;

    private static final int MADV_DONTNEED = 4;

    private record IdleBuffer(MemorySegment buffer, long releaseNanos) {}

    private final int bufferBytes;
    private final int alignmentBytes;
    private final long idleTimeoutNanos;

    /** The most recently released is first. */
    private final Deque<IdleBuffer> residentBuffers = new ArrayDeque<>();

    private final Deque<MemorySegment> discardedBuffers = new ArrayDeque<>();

    BufferPool(int bufferBytes, int alignmentBytes, long idleTimeoutNanos) {
        this.bufferBytes = bufferBytes;
        this.alignmentBytes = alignmentBytes;
        this.idleTimeoutNanos = idleTimeoutNanos;
    }

    /** Frees the physical pages inside {@code buffer}, which no thread may be using. It stays valid, and loses its content. */
    static void discardPages(MemorySegment buffer) {
        long start = (buffer.address() + MAX_PAGE_BYTES - 1) & -MAX_PAGE_BYTES;
        long end = (buffer.address() + buffer.byteSize()) & -MAX_PAGE_BYTES;
        if (start < end) {
            LibC.MADVISE.call(start, end - start, MADV_DONTNEED, 0, 0);
        }
    }

    synchronized MemorySegment acquireBuffer() {
        if (!residentBuffers.isEmpty()) {
            return residentBuffers.removeFirst().buffer();
        }
        return discardedBuffers.isEmpty()
                ? Arena.ofAuto().allocate(bufferBytes, alignmentBytes)
                : discardedBuffers.removeFirst();
    }

    synchronized void releaseBuffer(MemorySegment buffer, long nowNanos) {
        while (!residentBuffers.isEmpty()
                && nowNanos - residentBuffers.getLast().releaseNanos() > idleTimeoutNanos) {
            discardedBuffers.addFirst(residentBuffers.removeLast().buffer());
            discardPages(discardedBuffers.getFirst());
        }
        residentBuffers.addFirst(new IdleBuffer(buffer, nowNanos));
    }
}
