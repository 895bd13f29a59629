package io.epochstore.http;

import io.epochstore.core.Payload;
import io.epochstore.core.SealedRange;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.net.BulkFlush;
import io.epochstore.net.RangeRegion;
import io.epochstore.net.TypeOfService;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;

/** Writes one connection's responses, and tracks what its socket has not taken yet. A failed write closes the channel. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ResponseWriter {
    /** TLS copies what it encrypts, and no producer is charged for that copy. So a chunk is encrypted in pieces. */
    private static final int MAX_PIECES_PER_CHUNK = 4;

    private static final int MIN_PIECE_BYTES = 64 << 10;
    private static final int MAX_COPIED_BYTES = 64 << 10;

    private static final long MIN_SOCKET_LIMIT_BYTES = 256 << 10;

    private final Channel channel;
    private final boolean isEncrypted;
    private final Runnable progressListener;
    private int pendingWriteCount;
    private long unsentBytes;
    private long socketLimitBytes;
    private boolean isBulk;

    /** Creates a writer that calls {@code progressListener} when the socket takes a write that had to wait. */
    ResponseWriter(Channel channel, Runnable progressListener) {
        this.channel = channel;
        this.progressListener = progressListener;
        isEncrypted = channel.pipeline().get(SslHandler.class) != null;
    }

    boolean isEncrypted() {
        return isEncrypted;
    }

    /** Whether a write waits for the client to read. */
    boolean isBlocked() {
        return pendingWriteCount > 0;
    }

    /** Returns the size of the pending messages. Streamed content is charged by its producer, and is not included. */
    long getUnsentBytes() {
        return unsentBytes;
    }

    void writeMessage(byte[] head, byte[] content) {
        setBulk(false);
        int byteCount = head.length + content.length;
        ByteBuf message = content.length <= MAX_COPIED_BYTES
                ? channel.alloc().ioBuffer(byteCount).writeBytes(head).writeBytes(content)
                : Unpooled.wrappedBuffer(head, content);
        trackWrite(channel.writeAndFlush(message), byteCount, () -> {});
    }

    /** Queues the head of a streamed response, which leaves with the first content. */
    void writeHead(byte[] head) {
        channel.write(channel.alloc().ioBuffer(head.length).writeBytes(head), channel.voidPromise());
    }

    /** Borrows {@code content}, and runs {@code onWritten} once the socket has taken all of it. */
    void writeContent(Payload content, Runnable onWritten) {
        setBulk(true);
        limitSocketBuffer(content.getLength());
        Runnable onEnded = () -> {
            if (channel.isActive()) {
                onWritten.run();
            }
        };
        SealedRange sealed = content.findSealedRange();
        if (sealed == null || isEncrypted) {
            int pieceCount = isEncrypted ? MAX_PIECES_PER_CHUNK : 1;
            int pieceBytes = Math.max(MIN_PIECE_BYTES, Math.ceilDiv(content.getLength(), pieceCount));
            writePieces(content.toRetainedBuffer(), pieceBytes, onEnded);
        } else if (trackWrite(channel.writeAndFlush(new RangeRegion(sealed.range())), 0, onEnded)) {
            onEnded.run();
        }
    }

    private void setBulk(boolean isNowBulk) {
        if (isBulk != isNowBulk) {
            isBulk = isNowBulk;
            TypeOfService.setBulk(channel, isBulk);
            channel.config().setAllocator(isBulk ? AlignedBuffers.BULK_ALLOCATOR : ByteBufAllocator.DEFAULT);
        }
    }

    /** Lets the kernel take about one chunk ahead. It would otherwise buffer megabytes for each slow reader. */
    private void limitSocketBuffer(int chunkBytes) {
        long limitBytes = MIN_SOCKET_LIMIT_BYTES + chunkBytes;
        if (limitBytes != socketLimitBytes && channel.isActive()) {
            socketLimitBytes = limitBytes;
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, limitBytes);
        }
    }

    private void writePieces(ByteBuf content, int pieceBytes, Runnable onEnded) {
        while (content.isReadable() && channel.isActive()) {
            ChannelFuture write =
                    channel.write(content.readRetainedSlice(Math.min(content.readableBytes(), pieceBytes)));
            BulkFlush.flushWrites(channel, channel.pipeline().get(SslHandler.class));
            if (!trackWrite(write, 0, () -> writePieces(content, pieceBytes, onEnded))) {
                return;
            }
        }
        content.release();
        onEnded.run();
    }

    /** Signals the end of the last response. TLS omits it, since many clients then stop sending with an error. */
    void shutDownOutput() {
        if (!isEncrypted && channel instanceof DuplexChannel socket && !socket.isOutputShutdown()) {
            socket.shutdownOutput();
        }
    }

    /** Returns true if the write has ended. Otherwise runs {@code continuation} when it does, also after a failure. */
    private boolean trackWrite(ChannelFuture write, int chargedBytes, Runnable continuation) {
        if (write.isDone()) {
            closeOnFailure(write);
            return true;
        }
        pendingWriteCount++;
        unsentBytes += chargedBytes;
        write.addListener(_ -> {
            pendingWriteCount--;
            unsentBytes -= chargedBytes;
            closeOnFailure(write);
            continuation.run();
            progressListener.run();
        });
        return false;
    }

    private void closeOnFailure(ChannelFuture write) {
        if (!write.isSuccess()) {
            channel.close();
        }
    }
}
