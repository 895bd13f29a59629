package io.epochstore.net;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.VersionException;
import io.epochstore.core.message.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.FileRegion;
import io.netty.util.ReferenceCounted;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The encoded frames of one connection that the channel has not taken yet.
 *
 * <p>Small frames share a direct buffer. Bulk content in a direct buffer or a file is sent from there. Content in an array is copied in pieces when the socket has room,
 * so that the piece is still in the CPU's cache when the kernel reads it, and no buffer is too large for Netty's pool.
 */
final class FrameQueue {
    static final int TOO_LARGE = -1;
    private static final int MIN_BUFFER_BYTES = 4 << 10;

    /** A shared buffer that reaches this size takes no more frames, since growing it further would copy it. */
    private static final int MAX_SHARED_BYTES = 128 << 10;

    private static final int PIECE_BYTES = 256 << 10;

    /** Full shared buffers and the parts of bulk frames. All precede {@link #shared}. */
    private final Deque<ReferenceCounted> parts = new ArrayDeque<>();

    private @Nullable ByteBuf shared;
    private int capacityHint = MIN_BUFFER_BYTES;

    boolean isEmpty() {
        return shared == null && parts.isEmpty();
    }

    /**
     * Returns the bytes queued, or {@link #TOO_LARGE} if the frame would exceed {@code maxFrameBytes}.
     *
     * @param timing precedes the body if that is a {@link Request}
     */
    <T> int addFrame(long requestId, long timing, Codec<T> codec, T body, int maxFrameBytes) {
        if (SplicingBuffer.hasBulkContent(body)) {
            return addBulkFrame(requestId, timing, codec, body, maxFrameBytes);
        }
        if (shared == null) {
            shared = ByteBufAllocator.DEFAULT.directBuffer(capacityHint);
        }
        ByteBuf buffer = shared;
        int startIndex = buffer.writerIndex();
        try {
            encodeFrame(buffer, requestId, timing, codec, body);
        } catch (VersionException e) {
            buffer.writerIndex(startIndex);
            throw e;
        }
        int frameBytes = buffer.writerIndex() - startIndex - Integer.BYTES;
        if (frameBytes > maxFrameBytes) {
            buffer.writerIndex(startIndex);
            return TOO_LARGE;
        }
        buffer.setInt(startIndex, frameBytes);
        if (buffer.writerIndex() >= MAX_SHARED_BYTES) {
            closeSharedBuffer();
        }
        return Integer.BYTES + frameBytes;
    }

    void addDeferredFrame(DeferredFrame frame) {
        closeSharedBuffer();
        parts.addLast(frame);
    }

    /** Moves all frames of {@code source} to the end of this queue, and returns their size. */
    long moveFramesFrom(FrameQueue source) {
        closeSharedBuffer();
        source.closeSharedBuffer();
        source.parts.forEach(part -> parts.addLast(part.retain()));
        return source.clear();
    }

    /** Removes the next bytes, as a direct buffer, a file region or a deferred frame that the caller must release. The queue is not empty. */
    ReferenceCounted removeBuffer() {
        if (parts.isEmpty() || !isOnHeap(parts.getFirst())) {
            return removePart();
        }
        int pieceBytes = computePieceBytes();
        ByteBuf piece = ByteBufAllocator.DEFAULT.directBuffer(pieceBytes, pieceBytes);
        while (piece.isWritable()) {
            ByteBuf part = (ByteBuf) parts.getFirst();
            piece.writeBytes(part, Math.min(part.readableBytes(), piece.writableBytes()));
            if (!part.isReadable()) {
                parts.removeFirst().release();
            }
        }
        return piece;
    }

    /** As {@link #removeBuffer}, but leaves the copying of heap content to the channel. */
    ReferenceCounted removePart() {
        if (parts.isEmpty()) {
            closeSharedBuffer();
        }
        return parts.removeFirst();
    }

    /** Returns how many bytes of the leading heap parts go into one piece. */
    private int computePieceBytes() {
        int byteCount = 0;
        for (ReferenceCounted part : parts) {
            if (!isOnHeap(part) || byteCount >= PIECE_BYTES) {
                break;
            }
            byteCount += countBytes(part);
        }
        return Math.min(byteCount, PIECE_BYTES);
    }

    static int countBytes(ReferenceCounted part) {
        return switch (part) {
            case ByteBuf buffer -> buffer.readableBytes();
            case DeferredFrame frame -> frame.getContentBytes();
            default -> (int) ((FileRegion) part).count();
        };
    }

    private static boolean isOnHeap(ReferenceCounted part) {
        return part instanceof ByteBuf buffer && !buffer.isDirect();
    }

    /** Drops everything, and returns the number of bytes dropped. */
    long clear() {
        closeSharedBuffer();
        long byteCount = parts.stream().mapToLong(FrameQueue::countBytes).sum();
        parts.forEach(ReferenceCounted::release);
        parts.clear();
        return byteCount;
    }

    private <T> int addBulkFrame(long requestId, long timing, Codec<T> codec, T body, int maxFrameBytes) {
        SplicingBuffer frame = new SplicingBuffer();
        encodeFrame(frame, requestId, timing, codec, body);
        long frameBytes = frame.getTotalByteCount() - Integer.BYTES;
        if (frameBytes > maxFrameBytes) {
            return TOO_LARGE;
        }
        frame.setInt(0, (int) frameBytes);
        closeSharedBuffer();
        parts.addAll(frame.listParts());
        return Integer.BYTES + (int) frameBytes;
    }

    /** Leaves the length at 0. */
    private static <T> void encodeFrame(ByteBuf buffer, long requestId, long timing, Codec<T> codec, T body) {
        buffer.writeInt(0).writeLong(requestId);
        if (body instanceof Request) {
            buffer.writeLong(timing);
        }
        codec.write(buffer, body);
    }

    private void closeSharedBuffer() {
        if (shared != null) {
            capacityHint = Math.clamp(
                    Math.max(shared.readableBytes(), capacityHint * 7 / 8), MIN_BUFFER_BYTES, MAX_SHARED_BYTES);
            parts.addLast(shared);
            shared = null;
        }
    }
}
