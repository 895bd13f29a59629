package io.epochstore.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Blob content in an array or in a pooled buffer. A buffer takes a chunk from the disk to a socket without passing through
 * the heap. A payload has one owner at a time, and the last one calls {@link #release} or {@link #toArray}.
 */
public final class Payload {
    private final int length;
    private byte @Nullable [] array;
    private @Nullable ByteBuf buffer;

    public Payload(byte[] array) {
        this.array = array;
        length = array.length;
    }

    /** Takes over the caller's reference to {@code buffer}, whose readable bytes are the content. */
    public Payload(ByteBuf buffer) {
        this.buffer = buffer;
        length = buffer.readableBytes();
    }

    public int getLength() {
        return length;
    }

    /** Returns the content, which moves to the heap if it is in a buffer. */
    public byte[] toArray() {
        if (array == null) {
            array = ByteBufUtil.getBytes(getBuffer());
            release();
        }
        return array;
    }

    public void writeTo(ByteBuf output) {
        if (array != null) {
            output.writeBytes(array);
        } else {
            output.writeBytes(getBuffer(), getBuffer().readerIndex(), length);
        }
    }

    /** Returns the buffer, if there still is one, to its pool. */
    public void release() {
        if (buffer != null) {
            buffer.release();
            buffer = null;
        }
    }

    private ByteBuf getBuffer() {
        return Objects.requireNonNull(buffer, "the payload was released");
    }
}
