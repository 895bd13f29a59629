package io.epochstore.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Blob content on its way between sockets, disks and callers. It is immutable, and any thread may read it.
 *
 * <p>A payload that is passed to a method or a callback, also inside a message, is borrowed until that call returns. Whoever
 * needs it for longer calls {@link #retain}, and later {@link #release} on the same object. Whoever allocates one releases it.
 *
 * <p>Large content is in pooled buffers, a {@link FileRange} or {@link DeferredContent}. Small content is in an array, for which one copy costs
 * less than a reference count, so that both calls do nothing.
 */
public final class Payload {
    public static final Payload EMPTY = new Payload(new byte[0]);

    /** What a pass over the content has computed, so that later steps need not read it again. */
    public interface Summary {
        /** Returns the CRC32C. */
        int checksum();
    }

    private final int length;
    private byte @Nullable [] array;
    private List<ByteBuf> buffers = List.of();

    /** The bytes of {@link #buffers}, which unlike these are not safe to share among threads. */
    private List<ByteBuffer> views = List.of();

    private @Nullable FileRange range;
    private @Nullable SealedRange sealedRange;
    private @Nullable DeferredContent deferredContent;

    /** Not null if the content is not in memory. */
    private @Nullable ReferenceCounted fileReferences;

    private @Nullable Summary summary;

    /** Creates a payload that can only be loaded, or sent to a {@link FileRange.Sink}. */
    public Payload(FileRange range) {
        this.range = range;
        fileReferences = range.channelReferences();
        length = range.length();
    }

    /** Creates the payload of an answer that its transport must replace once it has read {@code deferredContent}. */
    public Payload(DeferredContent deferredContent) {
        this.deferredContent = deferredContent;
        fileReferences = deferredContent.getReferences();
        length = deferredContent.getLength();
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

    /** Wraps {@code mapping}, whose readable bytes are those of {@code sealedRange}. */
    public Payload(ByteBuf mapping, SealedRange sealedRange) {
        this(List.of(mapping));
        this.sealedRange = sealedRange;
    }

    private Payload(Payload original, Summary summary) {
        length = original.length;
        array = original.array;
        buffers = original.buffers;
        views = original.views;
        this.summary = summary;
    }

    public @Nullable SealedRange findSealedRange() {
        return sealedRange;
    }

    public @Nullable DeferredContent findDeferredContent() {
        return deferredContent;
    }

    /** Returns this content with {@code newSummary}. The two payloads share their references. */
    public Payload withSummary(Summary newSummary) {
        checkInMemory();
        return new Payload(this, newSummary);
    }

    public @Nullable Summary findSummary() {
        return summary;
    }

    /** Returns the address of content that is in one native buffer, and otherwise 0. It is valid while the payload is. */
    public long findAddress() {
        return views.size() == 1 && views.getFirst().isDirect()
                ? MemorySegment.ofBuffer(views.getFirst()).address()
                : 0;
    }

    public int getLength() {
        return length;
    }

    /** Returns the checksum that must travel with a verified file range, or null for any other payload. */
    public @Nullable Integer findRangeChecksum() {
        return range == null ? null : range.checksum();
    }

    /** Returns the content in memory, with a reference that the caller releases. Only a file range is copied. */
    public Payload loadContent() throws IOException {
        if (range == null) {
            return retain();
        }
        ByteBuf buffer = range.readBytes(0, length);
        try {
            Payload content = new Payload(List.of(buffer));
            Integer expectedChecksum = range.checksum();
            if (expectedChecksum != null && expectedChecksum != content.computeChecksum()) {
                throw new IOException(
                        "the range at position=%d has changed since it was verified".formatted(range.position()));
            }
            return content.retain();
        } finally {
            buffer.release();
        }
    }

    /** Returns a view of {@code sliceLength} bytes from {@code offset}, which is borrowed from this payload. */
    public Payload slice(int offset, int sliceLength) {
        Objects.checkFromIndexSize(offset, sliceLength, length);
        if (sliceLength == length) {
            return this;
        }
        checkInMemory();
        if (array != null) {
            return new Payload(
                    List.of(Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(array, offset, sliceLength))));
        }
        List<ByteBuf> slices = new ArrayList<>();
        int bufferOffset = 0;
        for (ByteBuf buffer : buffers) {
            int start = Math.max(offset - bufferOffset, 0);
            int end = Math.min(offset + sliceLength - bufferOffset, buffer.readableBytes());
            if (start < end) {
                slices.add(buffer.slice(buffer.readerIndex() + start, end - start));
            }
            bufferOffset += buffer.readableBytes();
        }
        return new Payload(slices);
    }

    /** Returns a copy of a range, which the caller releases. Unlike a slice, it does not keep the other bytes in memory. */
    public Payload copyRange(int offset, int rangeLength) {
        Payload source = slice(offset, rangeLength);
        if (array != null || rangeLength <= Limits.MAX_INLINE_BYTES) {
            return new Payload(source.toArray());
        }
        ByteBuf copy = ByteBufAllocator.DEFAULT.directBuffer(rangeLength, rangeLength);
        source.writeTo(copy);
        return new Payload(List.of(copy));
    }

    /** Returns the content, without a copy, in a buffer that the caller or a channel must release. */
    public ByteBuf toRetainedBuffer() {
        checkInMemory();
        if (array != null) {
            return Unpooled.wrappedBuffer(array);
        }
        ByteBuf[] slices =
                buffers.stream().map(buffer -> buffer.slice().retain()).toArray(ByteBuf[]::new);
        return Unpooled.wrappedBuffer(slices);
    }

    /** Returns borrowed views of the content, for a gathering write. */
    public ByteBuffer[] toByteBuffers() {
        List<ByteBuffer> parts = new ArrayList<>();
        forEachPart(parts::add);
        return parts.toArray(ByteBuffer[]::new);
    }

    /** Returns the CRC32C. */
    public int computeChecksum() {
        if (summary != null) {
            return summary.checksum();
        }
        Integer rangeChecksum = findRangeChecksum();
        if (rangeChecksum != null) {
            return rangeChecksum;
        }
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
        checkInMemory();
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
            return;
        }
        checkInMemory();
        if (array != null) {
            output.writeBytes(array);
        }
        for (ByteBuf buffer : buffers) {
            output.writeBytes(buffer, buffer.readerIndex(), buffer.readableBytes());
        }
    }

    public Payload retain() {
        buffers.forEach(ByteBuf::retain);
        if (fileReferences != null) {
            fileReferences.retain();
        }
        return this;
    }

    public void release() {
        buffers.forEach(ByteBuf::release);
        if (fileReferences != null) {
            fileReferences.release();
        }
    }

    /** Retains this payload until the returned callback, which must be called once, has run {@code callback}. */
    public <T> Consumer<T> retainUntil(Consumer<T> callback) {
        if (array != null) {
            return callback;
        }
        retain();
        return result -> {
            try {
                callback.accept(result);
            } finally {
                release();
            }
        };
    }

    @Override
    public String toString() {
        return "Payload[length=" + length + "]";
    }

    private void checkInMemory() {
        if (fileReferences != null) {
            throw new IllegalStateException("the payload is in a file, expected one in memory");
        }
    }
}
