package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LaneRouterTest {
    @Test
    void movesABulkConnectionWhoseHelloArrivesInTwoBuffers() throws Exception {
        var frames = new FrameQueue();
        var hello = new Handshake.Envelope<>(
                ProcessVersion.CURRENT.maxVersion(),
                new Handshake.Hello(null, "node-1", "token", Lane.BULK, "client"),
                ProcessVersion.CURRENT);
        frames.addFrame(Handshake.FRAME_ID, 0, Handshake.HELLO_CODEC, hello, Handshake.MAX_FRAME_BYTES);
        var bytes = (ByteBuf) frames.removePart();
        var isOnLoop = new CompletableFuture<Boolean>();

        try (var loop = new NettyEventLoop("lane-test", isOnLoop::completeExceptionally)) {
            Channel channel =
                    NettyEventLoop.getSocketChannelType().getConstructor().newInstance();
            loop.getNettyLoop().register(channel).sync();
            loop.execute(() -> {
                LaneRouter.routeChannel(channel, loop, () -> isOnLoop.complete(loop.isInLoop()));
                channel.pipeline()
                        .fireChannelRead(bytes.readRetainedSlice(20))
                        .fireChannelRead(bytes)
                        .fireChannelReadComplete();
            });

            assertThat(isOnLoop.get()).isFalse();
            channel.close().sync();
        }
    }
}
