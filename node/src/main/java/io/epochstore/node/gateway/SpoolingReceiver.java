package io.epochstore.node.gateway;

import io.epochstore.client.BlobSource;
import io.epochstore.client.Failed;
import io.epochstore.client.FileSource;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.http.BodyConsumer;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.HttpLimits;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives a body of any size into a spool file, in two buffers: while one fills on the loop, the other is hashed on one
 * worker thread and written on another. The request body is paused when both are full. A body that fits into one buffer
 * never reaches the disk.
 */
final class SpoolingReceiver implements BodyConsumer {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolingReceiver.class);

    /** A buffer is flushed once it holds this much. It has room for one more read. */
    private static final int FLUSH_BYTES = Limits.CHUNK_BYTES - HttpLimits.MAX_READ_BYTES;

    private final EventLoop loop;
    private final SpoolDirectory spool;
    private final HttpExchange exchange;
    private final BiConsumer<Digest, BlobSource> onReceived;
    private final MessageDigest hasher = Digest.createHasher();
    private byte[] fillingBuffer = new byte[Limits.CHUNK_BYTES];
    private byte[] flushingBuffer = new byte[0];
    private int fillingLength;
    private long size;
    private int pendingTaskCount;
    private boolean isBodyEnded;
    private boolean isFinished;

    /** Opened by the first write. The loop reads it only while no task is pending. */
    private @Nullable FileChannel file;

    SpoolingReceiver(
            EventLoop loop, SpoolDirectory spool, HttpExchange exchange, BiConsumer<Digest, BlobSource> onReceived) {
        this.loop = loop;
        this.spool = spool;
        this.exchange = exchange;
        this.onReceived = onReceived;
    }

    static void checkSize(long size) {
        if (size > Limits.MAX_BLOB_BYTES) {
            throw HttpException.createTooLarge(
                    "size=%d exceeds the limit of %d bytes a blob".formatted(size, Limits.MAX_BLOB_BYTES));
        }
    }

    /** Refuses a declared size that does not fit before the client sends the body. */
    void start() {
        exchange.addCompletionListener(this::advance);
        long declaredSize = exchange.getContentLength();
        if (declaredSize < 0) {
            exchange.readBody(this);
        } else {
            loop.offload(
                    () -> runFileTask(() -> spool.checkSpace(declaredSize)),
                    failure -> failure.ifPresentOrElse(exchange::sendFailure, () -> exchange.readBody(this)));
        }
    }

    @Override
    public void acceptContent(ByteBuf content) {
        int count = content.readableBytes();
        checkSize(size + count);
        content.readBytes(fillingBuffer, fillingLength, count);
        fillingLength += count;
        size += count;
        advance();
    }

    @Override
    public void endBody() {
        isBodyEnded = true;
        advance();
    }

    private void advance() {
        if (isFinished) {
            return;
        }
        if (pendingTaskCount > 0) {
            exchange.setBodyPaused(fillingLength >= FLUSH_BYTES);
        } else if (exchange.isComplete()) {
            isFinished = true;
            if (file != null) {
                new FileSource(loop, file, size).close();
            }
        } else if (isBodyEnded && file == null) {
            isFinished = true;
            byte[] content = Arrays.copyOf(fillingBuffer, fillingLength);
            loop.offload(
                    () -> Digest.compute(content), digest -> onReceived.accept(digest, BlobSource.fromBytes(content)));
        } else if (fillingLength >= FLUSH_BYTES || (isBodyEnded && fillingLength > 0)) {
            flushBuffer();
            exchange.setBodyPaused(false);
        } else if (isBodyEnded) {
            isFinished = true;
            fillingBuffer = flushingBuffer = new byte[0];
            onReceived.accept(
                    Digest.fromBytes(hasher.digest()), new FileSource(loop, Objects.requireNonNull(file), size));
        }
    }

    private void flushBuffer() {
        byte[] buffer = fillingBuffer;
        int length = fillingLength;
        fillingBuffer = flushingBuffer.length == 0 ? new byte[Limits.CHUNK_BYTES] : flushingBuffer;
        flushingBuffer = buffer;
        fillingLength = 0;
        startTask(() -> hasher.update(buffer, 0, length));
        startTask(() -> writeFile(ByteBuffer.wrap(buffer, 0, length)));
    }

    private void writeFile(ByteBuffer bytes) throws IOException {
        spool.checkSpace(bytes.remaining());
        if (file == null) {
            file = spool.createFile();
        }
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
    }

    private interface FileTask {
        void run() throws IOException;
    }

    private void startTask(FileTask task) {
        pendingTaskCount++;
        loop.offload(() -> runFileTask(task), failure -> {
            pendingTaskCount--;
            failure.ifPresent(exchange::sendFailure);
            advance();
        });
    }

    private static Optional<HttpException> runFileTask(FileTask task) {
        try {
            task.run();
            return Optional.empty();
        } catch (HttpException e) {
            return Optional.of(e);
        } catch (IOException e) {
            LOG.warn("cannot spool an upload", e);
            return Optional.of(ApiErrors.convertFailure(
                    new Failed(ErrorCode.UNAVAILABLE, "cannot spool the upload: " + e.getMessage())));
        }
    }
}
