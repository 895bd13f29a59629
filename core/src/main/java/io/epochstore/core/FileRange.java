package io.epochstore.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCounted;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * Bytes in the page cache that a socket can send without a copy. They can change until they have left, as when their space
 * is reclaimed, so the receiver verifies them.
 *
 * @param channelReferences keeps {@code channel} open
 * @param checksum the CRC32C of the bytes when they were verified, or null if the reader has asked to verify them itself
 */
public record FileRange(
        FileChannel channel,
        ReferenceCounted channelReferences,
        long position,
        int length,
        @Nullable Integer checksum) {
    /** Returns {@code byteCount} bytes from {@code offset} of the range, in a direct buffer that the caller releases. */
    public ByteBuf readBytes(int offset, int byteCount) throws IOException {
        ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(byteCount, byteCount);
        try {
            while (buffer.isWritable()) {
                long nextPosition = position + offset + buffer.writerIndex();
                if (buffer.writeBytes(channel, nextPosition, buffer.writableBytes()) < 0) {
                    throw new EOFException("the file ends before position=" + nextPosition);
                }
            }
            return buffer.retain();
        } finally {
            buffer.release();
        }
    }

    /** An encoding target that can take a range in place of its bytes. */
    public interface Sink {
        void writeRange(FileRange range);
    }
}
