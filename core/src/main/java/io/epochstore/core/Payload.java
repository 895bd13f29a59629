package io.epochstore.core;

import io.netty.buffer.ByteBuf;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Blob content, in an array, in pooled buffers or in a {@link FileRange}. The latter two carry large content between a socket and the disk without a copy
 * on the heap. They are reference-counted, and any thread may read them while it is covered by a reference.
 */
public final class Payload {
    private final int length;
    private byte @Nullable [] array;
    private List<ByteBuf> buffers = List.of();

    /** The bytes of {@link #buffers}, which unlike these are not safe to share among threads. */
    private List<ByteBuffer> views = List.of();

    private @Nullable FileRange range;

    /** Creates a payload that can only be sent, and only to a {@link FileRange.Sink}. */
    public Payload(FileRange range) {
        this.range = range;
        length = range.length();
    }

    public Payload(byte[] array) {
        this.array = array;
        length = array.length;
    }

    /** Wraps the readable bytes of {@code buffers}, without changing their reference counts. */
    public Payload(List<ByteBuf> buffers) {
        this.buffers = buffers;
        ByteBuffer[] newViews = new ByteBuffer[buffers.size()];
        int byteCount = 0;
        for (int index = 0; index < newViews.length; index++) {
            newViews[index] = buffers.get(index).nioBuffer().slice();
            byteCount += newViews[index].remaining();
        }
        views = List.of(newViews);
        length = byteCount;
    }

    public int getLength() {
        return length;
    }

    public @Nullable FileRange findRange() {
        return range;
    }

    public int computeChecksum() {
        CRC32C checksum = new CRC32C();
        forEachPart(checksum::update);
        return (int) checksum.getValue();
    }

    /** Returns the array, or a copy of the buffers. */
    public byte[] toArray() {
        if (array != null) {
            return array;
        }
        ByteBuffer copy = ByteBuffer.allocate(length);
        forEachPart(copy::put);
        return copy.array();
    }

    /** Passes the content to {@code reader}, in order. */
    public void forEachPart(Consumer<ByteBuffer> reader) {
        if (range != null) {
            throw new IllegalStateException("the payload is a file range");
        }
        if (array != null) {
            reader.accept(ByteBuffer.wrap(array));
        }
        for (ByteBuffer view : views) {
            reader.accept(view.duplicate());
        }
    }

    /** Copies {@code byteCount} bytes from {@code offset} to {@code target} at {@code targetOffset}. */
    public void copyTo(int offset, MemorySegment target, long targetOffset, int byteCount) {
        if (array != null) {
            MemorySegment.copy(array, offset, target, ValueLayout.JAVA_BYTE, targetOffset, byteCount);
        }
        int viewOffset = 0;
        for (ByteBuffer view : views) {
            int start = Math.max(offset, viewOffset);
            int end = Math.min(offset + byteCount, viewOffset + view.remaining());
            if (start < end) {
                MemorySegment.copy(
                        MemorySegment.ofBuffer(view),
                        start - viewOffset,
                        target,
                        targetOffset + start - offset,
                        end - start);
            }
            viewOffset += view.remaining();
        }
    }

    public void writeTo(ByteBuf output) {
        if (range != null) {
            ((FileRange.Sink) output).writeRange(range);
        }
        if (array != null) {
            output.writeBytes(array);
        }
        for (ByteBuf buffer : buffers) {
            output.writeBytes(buffer, buffer.readerIndex(), buffer.readableBytes());
        }
    }

    /** Replaces the buffers with a copy, for a receiver that has no reference to them. */
    public void moveToHeap() {
        array = toArray();
        buffers = List.of();
        views = List.of();
    }

    public void retain() {
        buffers.forEach(ByteBuf::retain);
        if (range != null) {
            range.channelReferences().retain();
        }
    }

    public void release() {
        buffers.forEach(ByteBuf::release);
        if (range != null) {
            range.channelReferences().release();
        }
    }

    @Override
    public String toString() {
        return "Payload[length=" + length + "]";
    }
}
