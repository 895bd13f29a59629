package io.epochstore.net;

import io.epochstore.core.process.AlignedBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Waits for the first bytes of an accepted connection, and moves it to the thread of the lane that its hello names. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
final class LaneRouter {
    private final Channel channel;
    private final NettyEventLoop loop;
    private final Runnable onRouted;
    private final InputHolder holder = new InputHolder(this::handleInput);
    private final Future<?> timer;

    /** A copy of the first input. TLS can pass one record in several buffers. */
    private final ByteBuf firstBytes = Unpooled.buffer(0, Integer.BYTES + Handshake.MAX_FRAME_BYTES);

    private LaneRouter(Channel channel, NettyEventLoop loop, Runnable onRouted) {
        this.channel = channel;
        this.loop = loop;
        this.onRouted = onRouted;
        timer = channel.eventLoop()
                .schedule(
                        () -> channel.close(channel.voidPromise()),
                        ServerConnection.HANDSHAKE_TIMEOUT_NANOS,
                        TimeUnit.NANOSECONDS);
    }

    /** Has {@code onRouted} append the connection's handler, on the channel's final thread. */
    static void routeChannel(Channel channel, NettyEventLoop loop, Runnable onRouted) {
        channel.pipeline().addLast(new LaneRouter(channel, loop, onRouted).holder);
    }

    private void handleInput(ByteBuf bytes) {
        firstBytes.writeBytes(
                bytes, bytes.readerIndex(), Math.min(bytes.readableBytes(), firstBytes.maxWritableBytes()));
        boolean isFirstRead = timer.cancel(false);
        if (isFirstRead) {
            channel.eventLoop().execute(this::selectThread);
        }
    }

    /** Runs after the first round of reads. */
    private void selectThread() {
        if (!channel.isOpen()) {
            return;
        }

        EventLoop thread = loop.selectSocketThread(Handshake.peekLane(firstBytes));
        if (thread.inEventLoop()) {
            startConnection();
        } else {
            TypeOfService.setBulk(channel, true);
            channel.config().setAllocator(AlignedBuffers.BULK_ALLOCATOR);
            ChannelHandoff.moveChannel(channel, thread, this::startConnection);
        }
    }

    private void startConnection() {
        onRouted.run();
        holder.replayInput();
    }
}
