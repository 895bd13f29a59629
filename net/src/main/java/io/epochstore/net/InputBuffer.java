package io.epochstore.net;

import io.epochstore.core.message.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes that one connection has received and not parsed. They begin with a frame's length. */
final class InputBuffer {
    /** The reads of a larger frame are chained instead of merged, which would copy the frame as its buffer grows. */
    private static final int MAX_MERGED_FRAME_BYTES = 128 << 10;

    private static final int MAX_CHAINED_READS = 1024;

    private @Nullable ByteBuf buffer;
    private long receivedOffset;

    /** Set while {@link #buffer} is an assembled frame, which is never joined with other input. */
    private WriteAssembler.@Nullable Frame assembledFrame;

    /** The items of batches from an assembled frame on, which wait until the preceding input is parsed. */
    private final Deque<Object> queuedItems = new ArrayDeque<>(0);

    /** The rest of a skipped frame, which has yet to arrive. */
    private int skipByteCount;

    @Nullable
    ByteBuf findBytes() {
        return buffer;
    }

    int getCapacity() {
        return buffer == null ? 0 : buffer.capacity();
    }

    /** Returns the number of bytes received since the connection opened. */
    long getReceivedOffset() {
        return receivedOffset;
    }

    boolean hasLargeFrame() {
        return getFrameBytes() > MAX_MERGED_FRAME_BYTES;
    }

    boolean isSkipping() {
        return skipByteCount > 0;
    }

    /** Returns the first frame's request if a socket thread has decoded it. */
    @Nullable
    Request findAssembledRequest() {
        return assembledFrame == null ? null : assembledFrame.request();
    }

    /** Takes over a batch of a socket thread. */
    void appendItems(ByteBufAllocator allocator, List<Object> items) {
        queuedItems.addAll(items);
        takeQueuedItems(allocator);
    }

    /** Continues with the input that has waited, and returns whether there was any. */
    boolean takeQueuedItems(ByteBufAllocator allocator) {
        int queuedCount = queuedItems.size();
        while (assembledFrame == null && queuedItems.peekFirst() instanceof ByteBuf bytes) {
            queuedItems.removeFirst();
            appendBytes(allocator, bytes);
        }
        if (buffer == null && queuedItems.peekFirst() instanceof WriteAssembler.Frame frame) {
            queuedItems.removeFirst();
            assembledFrame = frame;
            buffer = frame.bytes();
        }
        return queuedItems.size() < queuedCount;
    }

    /** Takes over {@code bytes}. */
    void appendBytes(ByteBufAllocator allocator, ByteBuf bytes) {
        int skippedBytes = Math.min(skipByteCount, bytes.readableBytes());
        recordSkippedBytes(skippedBytes);
        receivedOffset += bytes.skipBytes(skippedBytes).readableBytes();
        if (!bytes.isReadable()) {
            bytes.release();
        } else if (buffer == null) {
            buffer = bytes;
        } else if (buffer instanceof CompositeByteBuf || hasLargeFrame()) {
            buffer = chainRead(buffer, bytes);
        } else {
            buffer = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, buffer, bytes);
        }
    }

    /** Counts bytes of a skipped frame that were received and dropped. */
    void recordSkippedBytes(int byteCount) {
        skipByteCount -= byteCount;
        receivedOffset += byteCount;
    }

    /** Drops the next {@code byteCount} bytes that arrive. */
    void skipFutureBytes(int byteCount) {
        skipByteCount = byteCount;
    }

    /** Returns the length field of the first frame, or 0 if it has not arrived. */
    int getFrameBytes() {
        return buffer != null && buffer.readableBytes() >= Integer.BYTES ? buffer.getInt(buffer.readerIndex()) : 0;
    }

    /** Returns how much of the first frame is known to be missing. */
    int countMissingBytes() {
        return buffer == null || buffer.readableBytes() < Integer.BYTES
                ? skipByteCount
                : (int) Math.max(0, (long) getFrameBytes() + Integer.BYTES - buffer.readableBytes());
    }

    void releaseParsedBytes() {
        if (buffer == null || !buffer.isReadable()) {
            releaseBuffer();
        } else if (buffer.refCnt() == 1) {
            buffer.discardSomeReadBytes();
        }
    }

    void clear() {
        releaseBuffer();
        queuedItems.forEach(LoopRelay::releaseItem);
        queuedItems.clear();
    }

    private void releaseBuffer() {
        if (buffer != null) {
            LoopRelay.releaseItem(assembledFrame == null ? buffer : assembledFrame);
            buffer = null;
            assembledFrame = null;
        }
    }

    private static ByteBuf chainRead(ByteBuf previous, ByteBuf bytes) {
        CompositeByteBuf chain = previous instanceof CompositeByteBuf composite
                ? composite
                : new CompositeByteBuf(previous.alloc(), true, MAX_CHAINED_READS).addComponent(true, previous);
        if (bytes.readableBytes() >= bytes.capacity() / 2) {
            return chain.addComponent(true, bytes);
        }
        // A slow sender must not pin a whole receive buffer for every few bytes, nor fill the heap with survivors.
        chain.addComponent(
                true, bytes.alloc().directBuffer(bytes.readableBytes()).writeBytes(bytes));
        bytes.release();
        return chain;
    }
}
