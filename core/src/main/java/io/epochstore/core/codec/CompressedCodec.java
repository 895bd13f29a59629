package io.epochstore.core.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Encodes a value as the zlib stream of another encoding. The stream extends to the end of the input. */
public final class CompressedCodec<T> implements Codec<T> {
    private final Codec<T> plainCodec;
    private final int maxPlainBytes;

    /** Creates a codec that refuses input that expands to more than {@code maxPlainBytes}. */
    public CompressedCodec(Codec<T> plainCodec, int maxPlainBytes) {
        this.plainCodec = plainCodec;
        this.maxPlainBytes = maxPlainBytes;
    }

    @Override
    public void write(ByteBuf output, T value) {
        try (var deflater = new Deflater(Deflater.BEST_SPEED);
                var stream = new DeflaterOutputStream(new ByteBufOutputStream(output), deflater)) {
            stream.write(plainCodec.encode(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public T read(ByteBuf input) {
        try (var stream = new InflaterInputStream(new ByteBufInputStream(input))) {
            byte[] bytes = stream.readNBytes(maxPlainBytes);
            if (stream.read() >= 0) {
                throw new DecodeException("the value expands to more than maxPlainBytes=" + maxPlainBytes);
            }
            return plainCodec.decode(bytes);
        } catch (IOException e) {
            throw new DecodeException("invalid zlib stream: " + e.getMessage(), e);
        }
    }
}
