package io.epochstore.net;

import io.epochstore.core.process.ThreadPriority;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Passes file ranges to a TLS handler. A range is read, encrypted and sent before the next one is read, so a slow receiver holds
 * only one in memory. Its pieces leave in one system call, which wakes the receiver less often. See {@code
 * journal/large-blob-cpu.md}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PieceWriter extends ChannelOutboundHandlerAdapter {
    /** Netty would not pool the buffer of a whole encrypted chunk. */
    static final int PIECE_BYTES = 256 << 10;

    private record PendingWrite(Object message, ChannelPromise promise) {}

    /** The first range that has not been read, and all later messages. */
    private final Deque<PendingWrite> queue = new ArrayDeque<>();

    private boolean isWriting;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (queue.isEmpty() && !(message instanceof RangeRegion)) {
            context.write(message, promise);
        } else {
            queue.addLast(new PendingWrite(message, promise));
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (!isWriting) {
            writeQueue(context);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        failQueue(new ClosedChannelException());
    }

    private void writeQueue(ChannelHandlerContext context) {
        isWriting = true;
        while (!queue.isEmpty()) {
            if (queue.getFirst().message instanceof RangeRegion region) {
                ChannelFuture sent = writeRange(context, region);
                if (!sent.isSuccess()) {
                    sent.addListener(_ -> resumeWriting(context, sent));
                    return;
                }
            } else {
                PendingWrite write = queue.removeFirst();
                context.write(write.message, write.promise);
            }
        }
        isWriting = false;
        context.flush();
    }

    private ChannelFuture writeRange(ChannelHandlerContext context, RangeRegion region) {
        ChannelPromise promise = queue.getFirst().promise.unvoid();
        int length = region.range.length();
        int offset = 0;
        try {
            for (; length - offset > PIECE_BYTES; offset += PIECE_BYTES) {
                ThreadPriority.yieldCpu();
                context.write(region.range.readBytes(offset, PIECE_BYTES));
            }
            context.write(region.range.readBytes(offset, length - offset), promise);
        } catch (IOException e) {
            return context.newFailedFuture(e);
        }
        queue.removeFirst();
        region.release();
        ThreadPriority.yieldCpu();
        BulkFlush.flushWrites(context, context.pipeline().get(SslHandler.class));
        return promise;
    }

    private void resumeWriting(ChannelHandlerContext context, ChannelFuture sent) {
        if (sent.isSuccess()) {
            // The channel completes a write inside its flush, where it ignores another flush.
            context.executor().execute(() -> writeQueue(context));
        } else {
            // The receiver would take later bytes for the rest of the range.
            context.close();
            failQueue(sent.cause());
        }
    }

    private void failQueue(Throwable cause) {
        while (!queue.isEmpty()) {
            PendingWrite write = queue.removeFirst();
            ReferenceCountUtil.release(write.message);
            write.promise.tryFailure(cause);
        }
    }
}
