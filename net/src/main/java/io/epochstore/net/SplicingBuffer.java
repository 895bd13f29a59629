package io.epochstore.net;

import io.epochstore.core.FileRange;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.util.ReferenceCounted;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** An encoding target that keeps a reference to each large array, buffer or file range instead of copying it. */
final class SplicingBuffer extends UnpooledHeapByteBuf implements FileRange.Sink {
    private static final int INITIAL_CAPACITY = 256;
    private static final int MIN_SPLICED_BYTES = 1024;

    /** What {@code part} supplies, a buffer or a file region, belongs before the buffer's byte at {@code index}. */
    private record Splice(int index, Supplier<ReferenceCounted> part) {}

    private final List<Splice> splices = new ArrayList<>();
    private long splicedByteCount;

    SplicingBuffer() {
        super(UnpooledByteBufAllocator.DEFAULT, INITIAL_CAPACITY, Integer.MAX_VALUE);
    }

    /** Whether {@code message} has enough blob content to be worth a buffer of this type. */
    static boolean hasBulkContent(Object message) {
        return switch (message) {
            case Response.Content content -> content.payload().getLength() > Limits.MAX_INLINE_BYTES;
            case BlobRequest.Write write -> write.getLane() != Lane.INTERACTIVE;
            case BlobRequest.Forward forward -> hasBulkContent(forward.write());
            case BlobRequest.Relay relay -> hasBulkContent(relay.getRequest());
            case EntryRequest.WriteEntryChunk chunk -> chunk.getLane() != Lane.INTERACTIVE;
            case Response.Blobs _ -> true;
            default -> false;
        };
    }

    @Override
    public ByteBuf writeBytes(byte[] bytes) {
        return bytes.length < MIN_SPLICED_BYTES ? super.writeBytes(bytes) : addSplice(Unpooled.wrappedBuffer(bytes));
    }

    @Override
    public ByteBuf writeBytes(ByteBuf source, int sourceIndex, int length) {
        return addSplice(source.slice(sourceIndex, length));
    }

    @Override
    public void writeRange(FileRange range) {
        splices.add(new Splice(writerIndex(), () -> new RangeRegion(range)));
        splicedByteCount += range.length();
    }

    private ByteBuf addSplice(ByteBuf bytes) {
        splices.add(new Splice(writerIndex(), bytes::retain));
        splicedByteCount += bytes.readableBytes();
        return this;
    }

    long getTotalByteCount() {
        return writerIndex() + splicedByteCount;
    }

    /** Returns all that was written, in order. The caller must release the parts. */
    List<ReferenceCounted> listParts() {
        List<ReferenceCounted> parts = new ArrayList<>(2 * splices.size() + 1);
        int startIndex = 0;
        for (Splice splice : splices) {
            parts.add(Unpooled.wrappedBuffer(array(), startIndex, splice.index - startIndex));
            parts.add(splice.part.get());
            startIndex = splice.index;
        }
        if (startIndex < writerIndex()) {
            parts.add(Unpooled.wrappedBuffer(array(), startIndex, writerIndex() - startIndex));
        }
        return parts;
    }
}
