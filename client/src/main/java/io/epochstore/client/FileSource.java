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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the first {@code size} bytes of an open file, off the loop. It owns the channel, and {@link #close} closes it. */
public final class FileSource implements BlobSource {
    private static final Logger LOG = LoggerFactory.getLogger(FileSource.class);

    private final EventLoop loop;
    private final FileChannel channel;
    private final long size;

    public FileSource(EventLoop loop, FileChannel channel, long size) {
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
        loop.offload(() -> readToBuffer(offset, length), result -> {
            try {
                callback.accept(result);
            } finally {
                if (result instanceof ChunkResult.Chunk(Payload content)) {
                    content.release();
                }
            }
        });
    }

    /** Closes the file off the loop, since the last close of a deleted file frees its blocks. */
    @Override
    public void close() {
        loop.offload(this::closeChannel, _ -> {});
    }

    private ChunkResult readToBuffer(long offset, int length) {
        ByteBuf content = ByteBufAllocator.DEFAULT.directBuffer(length, length);
        try {
            ByteBuffer buffer = content.nioBuffer(0, length).slice();
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, offset + buffer.position()) < 0) {
                    return new Failed(
                            ErrorCode.INVALID_REQUEST,
                            "the file ends at offset=%d, expected size=%d".formatted(offset + buffer.position(), size));
                }
            }
            return new ChunkResult.Chunk(new Payload(List.of(content.writerIndex(length))).retain());
        } catch (IOException e) {
            return new Failed(ErrorCode.UNAVAILABLE, "cannot read the file at offset=%d: %s".formatted(offset, e));
        } finally {
            content.release();
        }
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
