package io.epochstore.core.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;

/** Reads a file at explicit positions. Thread-safe. */
public interface PositionalReader {
    /** Fills {@code parts} with consecutive bytes from {@code position}, or throws {@link java.io.EOFException}. */
    void read(long position, byte[]... parts) throws IOException;

    /** As {@link #read}, for {@code header} and the {@code length} bytes after it. Returns those in a new buffer. */
    default ByteBuf readToBuffer(long position, byte[] header, int length) throws IOException {
        byte[] content = new byte[length];
        read(position, header, content);
        return Unpooled.wrappedBuffer(content);
    }
}
