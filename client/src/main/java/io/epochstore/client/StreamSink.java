package io.epochstore.client;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a download to a blocking stream, off the loop. */
final class StreamSink implements BlobSink {
    private final EventLoop loop;
    private final Executor blockingExecutor;
    private final OutputStream output;

    StreamSink(EventLoop loop, Executor blockingExecutor, OutputStream output) {
        this.loop = loop;
        this.blockingExecutor = blockingExecutor;
        this.output = output;
    }

    @Override
    public void writeChunk(byte[] bytes, Consumer<@Nullable Failed> callback) {
        blockingExecutor.execute(() -> {
            Failed error = writeBytes(bytes);
            loop.execute(() -> callback.accept(error));
        });
    }

    private @Nullable Failed writeBytes(byte[] bytes) {
        try {
            output.write(bytes);
            return null;
        } catch (IOException | RuntimeException e) {
            return new Failed(ErrorCode.UNAVAILABLE, "cannot write to the output: " + e);
        }
    }
}
