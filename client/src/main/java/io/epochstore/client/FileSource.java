package io.epochstore.client;

import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the first {@code size} bytes of an open file, off the loop. It owns the channel, and {@link #close} closes it. */
public final class FileSource implements BlobSource {
    private static final Logger LOG = LoggerFactory.getLogger(FileSource.class);

    private final EventLoop loop;
    private final FileChannel channel;
    private final long size;
    private final boolean isWholeFile;
    private final Consumer<IOException> errorListener;
    private volatile boolean isClosed;

    public FileSource(EventLoop loop, FileChannel channel, long size) {
        this(loop, channel, size, false, _ -> {});
    }

    /** If {@code isWholeFile}, a file that does not end at {@code size} fails with {@code DIGEST_MISMATCH}. */
    FileSource(
            EventLoop loop, FileChannel channel, long size, boolean isWholeFile, Consumer<IOException> errorListener) {
        this.isWholeFile = isWholeFile;
        this.errorListener = errorListener;
        this.loop = loop;
        this.channel = channel;
        this.size = size;
    }

    @Override
    public long getSize() {
        return size;
    }

    @Override
    public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        loop.offloadFileAccess(() -> readToBuffer(offset, length), result -> {
            try {
                callback.accept(result);
            } finally {
                if (result instanceof ChunkResult.Chunk(Payload content)) {
                    content.release();
                }
            }
        });
    }

    @Override
    public boolean needsBuffers() {
        return true;
    }

    /** Closes the file off the loop, since the last close of a deleted file frees its blocks. */
    @Override
    public void close() {
        isClosed = true;
        loop.offloadFileAccess(this::closeChannel, _ -> {});
    }

    private ChunkResult readToBuffer(long offset, int length) {
        ByteBuf content = ByteBufAllocator.DEFAULT.directBuffer(length, length);
        try {
            ByteBuffer buffer = content.nioBuffer(0, length).slice();
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, offset + buffer.position()) < 0) {
                    return new Failed(
                            isWholeFile ? ErrorCode.DIGEST_MISMATCH : ErrorCode.INVALID_REQUEST,
                            "the file ends at offset=%d, expected size=%d".formatted(offset + buffer.position(), size));
                }
            }
            Failed excess = isWholeFile && offset + length == size ? findExcessContent(channel, size) : null;
            if (excess != null) {
                return excess;
            }
            return new ChunkResult.Chunk(new Payload(List.of(content.writerIndex(length))).retain());
        } catch (IOException e) {
            // A read that the end of the write has interrupted says nothing about the file.
            if (!isClosed) {
                errorListener.accept(e);
            }
            return new Failed(ErrorCode.UNAVAILABLE, "cannot read the file at offset=%d: %s".formatted(offset, e));
        } finally {
            content.release();
        }
    }

    /** Returns null unless the file continues after {@code size}, as one that grows, or one of procfs, does. */
    static @Nullable Failed findExcessContent(FileChannel channel, long size) throws IOException {
        return channel.read(ByteBuffer.allocate(1), size) < 0
                ? null
                : new Failed(ErrorCode.DIGEST_MISMATCH, "the file has content after its initial size=" + size);
    }

    private boolean closeChannel() {
        try {
            channel.close();
            return true;
        } catch (IOException e) {
            LOG.warn("cannot close a source file", e);
            return false;
        }
    }
}
