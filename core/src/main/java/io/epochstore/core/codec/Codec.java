package io.epochstore.core.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** A binary encoding of {@code T}. {@link Codecs} derives one from a type's declaration. */
public interface Codec<T extends @Nullable Object> {
    void write(ByteBuf output, T value);

    /** Reads one value. Callers outside this package use {@link #decode(ByteBuf)}, which validates the input. */
    T read(ByteBuf input);

    default byte[] encode(T value) {
        ByteBuf output = Unpooled.buffer();
        write(output, value);
        return ByteBufUtil.getBytes(output);
    }

    /** Reads a value that fills the rest of {@code input}, or throws {@link DecodeException}. */
    default T decode(ByteBuf input) {
        T value;
        try {
            value = read(input);
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new DecodeException("truncated or invalid value: " + e.getMessage(), e);
        }
        if (input.isReadable()) {
            throw new DecodeException("%d bytes follow the value".formatted(input.readableBytes()));
        }
        return value;
    }

    default T decode(byte[] bytes) {
        return decode(Unpooled.wrappedBuffer(bytes));
    }
}
