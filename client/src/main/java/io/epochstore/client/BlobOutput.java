package io.epochstore.client;

import io.epochstore.core.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** The target of a download. It is called off the client's threads, one call at a time, and may block. */
public interface BlobOutput {
    /** Returns an output that writes each byte to its offset in {@code channel}. */
    static BlobOutput fromChannel(FileChannel channel) {
        return (offset, content) -> {
            long position = offset;
            for (ByteBuffer part : content.toByteBuffers()) {
                while (part.hasRemaining()) {
                    position += channel.write(part, position);
                }
            }
        };
    }

    /** Writes {@code content}, which begins at {@code offset} of the blob and is borrowed until the call returns. */
    void writeContent(long offset, Payload content) throws IOException;
}
