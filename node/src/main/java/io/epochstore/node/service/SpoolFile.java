package io.epochstore.node.service;

import io.epochstore.client.ChunkResult;
import io.epochstore.client.Failed;
import io.epochstore.client.FileSource;
import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The temporary file of one upload, which the first write creates. Confined to a loop, whose workers do the I/O. */
final class SpoolFile {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolFile.class);

    private final EventLoop loop;
    private final SpoolDirectory directory;
    private volatile @Nullable FileChannel channel;
    private boolean isReady = true;

    SpoolFile(EventLoop loop, SpoolDirectory directory) {
        this.loop = loop;
        this.directory = directory;
    }

    /** Whether no write is pending, and none has failed. */
    boolean isReady() {
        return isReady;
    }

    /** Writes {@code content}, which the caller keeps valid until the callback. */
    void appendContent(Payload content, Consumer<Optional<Failed>> callback) {
        isReady = false;
        loop.offload(() -> directory.checkSpace(content.getLength()).or(() -> writeContent(content)), failure -> {
            isReady = failure.isEmpty();
            callback.accept(failure);
        });
    }

    void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        new FileSource(loop, Objects.requireNonNull(channel), offset + length).readChunk(offset, length, callback);
    }

    /** Deletes the file. No write may be pending. */
    void close() {
        FileChannel openChannel = channel;
        if (openChannel != null) {
            new FileSource(loop, openChannel, 0).close();
        }
    }

    private Optional<Failed> writeContent(Payload content) {
        try {
            FileChannel openChannel = channel;
            if (openChannel == null) {
                openChannel = directory.createFile();
                channel = openChannel;
            }
            ByteBuffer[] parts = content.toByteBuffers();
            long remainingBytes = content.getLength();
            while (remainingBytes > 0) {
                remainingBytes -= openChannel.write(parts);
            }
            return Optional.empty();
        } catch (IOException e) {
            LOG.warn("cannot spool an upload", e);
            return Optional.of(new Failed(ErrorCode.UNAVAILABLE, "cannot spool the upload: " + e.getMessage()));
        }
    }
}
