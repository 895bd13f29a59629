package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.ArrayList;
import java.util.List;

/** An encoding target that keeps a reference to each large array or buffer instead of copying it. */
final class SplicingBuffer extends UnpooledHeapByteBuf {
    private static final int INITIAL_CAPACITY = 256;
    private static final int MIN_SPLICED_BYTES = 1024;

    /** {@code bytes} belong before the buffer's byte at {@code index}. */
    private record Splice(int index, ByteBuf bytes) {}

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

    private ByteBuf addSplice(ByteBuf bytes) {
        splices.add(new Splice(writerIndex(), bytes));
        splicedByteCount += bytes.readableBytes();
        return this;
    }

    long getTotalByteCount() {
        return writerIndex() + splicedByteCount;
    }

    /** Returns all that was written, in order. The caller must release the parts. */
    List<ByteBuf> listParts() {
        List<ByteBuf> parts = new ArrayList<>(2 * splices.size() + 1);
        int startIndex = 0;
        for (Splice splice : splices) {
            parts.add(Unpooled.wrappedBuffer(array(), startIndex, splice.index - startIndex));
            parts.add(splice.bytes.retain());
            startIndex = splice.index;
        }
        if (startIndex < writerIndex()) {
            parts.add(Unpooled.wrappedBuffer(array(), startIndex, writerIndex() - startIndex));
        }
        return parts;
    }
}
