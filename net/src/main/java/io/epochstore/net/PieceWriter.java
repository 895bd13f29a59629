package io.epochstore.net;

import io.epochstore.core.process.ThreadPriority;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Passes file ranges to a TLS handler in pieces. A piece is read, encrypted and sent before the next one is read, so it stays in
 * the CPU's cache, and a slow receiver holds only one piece in memory. See {@code journal/large-reads.md}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PieceWriter extends ChannelOutboundHandlerAdapter {
    static final int PIECE_BYTES = 256 << 10;

    private record PendingWrite(Object message, ChannelPromise promise) {}

    /** The range that is being sent, and all later messages. */
    private final Deque<PendingWrite> queue = new ArrayDeque<>();

    private int rangeOffset;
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
                ChannelFuture sent = writePiece(context, region);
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

    private ChannelFuture writePiece(ChannelHandlerContext context, RangeRegion region) {
        ThreadPriority.yieldCpu();
        ByteBuf piece;
        try {
            piece = region.range.readBytes(rangeOffset, Math.min(PIECE_BYTES, region.range.length() - rangeOffset));
        } catch (IOException e) {
            return context.newFailedFuture(e);
        }
        rangeOffset += piece.readableBytes();
        if (rangeOffset < region.range.length()) {
            return context.writeAndFlush(piece);
        }
        rangeOffset = 0;
        region.release();
        return context.writeAndFlush(piece, queue.removeFirst().promise.unvoid());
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
