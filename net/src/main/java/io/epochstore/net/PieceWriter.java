package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.process.ThreadPriority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Passes bulk content to a TLS handler. A {@link DeferredFrame} is read, encrypted and sent before the next one is read, so a slow
 * receiver holds only one in memory. The pieces of a chunk leave in one system call, which wakes the receiver less often. See {@code
 * journal/large-blob-cpu.md}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PieceWriter extends ChannelOutboundHandlerAdapter {
    /** Netty would not pool the buffer of a whole encrypted chunk. */
    static final int PIECE_BYTES = 256 << 10;

    private record PendingWrite(Object message, ChannelPromise promise) {}

    /** The first deferred frame that has not been read, and all later messages. */
    private final Deque<PendingWrite> queue = new ArrayDeque<>();

    private boolean isWriting;
    private boolean hasUnflushedPieces;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (queue.isEmpty() && !(message instanceof DeferredFrame)) {
            writePieces(context, message, promise);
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
            PendingWrite write = queue.removeFirst();
            if (write.message instanceof DeferredFrame frame) {
                ChannelPromise sent = write.promise.unvoid();
                writeFrame(context, frame, sent);
                if (!sent.isSuccess()) {
                    sent.addListener(_ -> resumeWriting(context, sent));
                    return;
                }
            } else {
                writePieces(context, write.message, write.promise);
            }
        }
        isWriting = false;
        flushPieces(context);
    }

    private void writeFrame(ChannelHandlerContext context, DeferredFrame frame, ChannelPromise promise) {
        ThreadPriority.yieldCpu();
        try {
            frame.writeBuffers(buffer -> writePieces(context, buffer, context.newPromise()));
        } catch (RuntimeException | Error e) {
            promise.tryFailure(e);
            context.fireExceptionCaught(e);
            return;
        } finally {
            frame.release();
        }
        context.write(Unpooled.EMPTY_BUFFER, promise);
        flushPieces(context);
    }

    private void writePieces(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof ByteBuf buffer
                && buffer.isDirect()
                && buffer.readableBytes() > Limits.MAX_INLINE_BYTES) {
            hasUnflushedPieces = true;
            while (buffer.readableBytes() > PIECE_BYTES) {
                context.write(buffer.readRetainedSlice(PIECE_BYTES));
            }
        }
        context.write(message, promise);
    }

    private void flushPieces(ChannelHandlerContext context) {
        if (hasUnflushedPieces) {
            hasUnflushedPieces = false;
            ThreadPriority.yieldCpu();
            BulkFlush.flushWrites(context, context.pipeline().get(SslHandler.class));
        } else {
            context.flush();
        }
    }

    private void resumeWriting(ChannelHandlerContext context, ChannelPromise sent) {
        if (sent.isSuccess()) {
            // The channel completes a write inside its flush, where it ignores another flush.
            context.executor().execute(() -> writeQueue(context));
        } else {
            // The receiver would take later bytes for the rest of the frame.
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
