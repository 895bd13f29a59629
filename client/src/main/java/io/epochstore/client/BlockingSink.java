package io.epochstore.client;

import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.net.NettyEventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a download to a blocking stream or file, off the loop. */
final class BlockingSink implements ChunkSink {
    private final NettyEventLoop loop;
    private final Executor blockingExecutor;
    private final BlobOutput output;
    private final boolean canRestart;
    private long nextOffset;

    /** Creates a sink. If {@code canRestart}, {@code output} must overwrite what it has at an earlier offset. */
    BlockingSink(NettyEventLoop loop, Executor blockingExecutor, BlobOutput output, boolean canRestart) {
        this.loop = loop;
        this.blockingExecutor = blockingExecutor;
        this.output = output;
        this.canRestart = canRestart;
    }

    @Override
    public void writeChunk(Payload content, Consumer<@Nullable Failed> callback) {
        long offset = nextOffset;
        nextOffset += content.getLength();
        Runnable write = () -> {
            Failed error = writeAndRelease(offset, content);
            loop.execute(() -> callback.accept(error));
        };
        content.retain();
        try {
            blockingExecutor.execute(() -> loop.runGuarded(write));
        } catch (OutOfMemoryError e) {
            content.release();
            callback.accept(new Failed(ErrorCode.UNAVAILABLE, "cannot start a thread for the output: " + e));
        }
    }

    @Override
    public boolean canRestart() {
        return canRestart;
    }

    @Override
    public void restart() {
        nextOffset = 0;
    }

    private @Nullable Failed writeAndRelease(long offset, Payload content) {
        try {
            output.writeContent(offset, content);
            return null;
        } catch (Throwable e) {
            return new Failed(ErrorCode.UNAVAILABLE, "cannot write to the output: " + e);
        } finally {
            content.release();
        }
    }
}
