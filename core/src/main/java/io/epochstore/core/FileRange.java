package io.epochstore.core;

import io.netty.util.ReferenceCounted;
import java.nio.channels.FileChannel;

/**
 * Bytes in the page cache that a socket can send without a copy. They can change until they have left, as when their space
 * is reclaimed, so {@code checksum} travels with them and the receiver verifies it.
 *
 * @param channelReferences keeps {@code channel} open
 * @param checksum the CRC32C of the bytes when they were verified
 */
public record FileRange(
        FileChannel channel, ReferenceCounted channelReferences, long position, int length, int checksum) {
    /** An encoding target that can take a range in place of its bytes. */
    public interface Sink {
        void writeRange(FileRange range);
    }
}
