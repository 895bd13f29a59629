package io.epochstore.net;

import static io.epochstore.net.RpcFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ServerSocketsTest {
    private static final int CONNECTION_COUNT = 40;

    @Test
    void acceptsAllQueuedConnectionsInOneIteration() throws IOException {
        try (var fixture = new RpcFixture()) {
            var counter = new AcceptCounter();
            Channel listener = ServerSockets.bindChannel(
                    ServerSockets.createBootstrap(fixture.serverLoop.getNettyLoop())
                            .option(ChannelOption.AUTO_READ, false)
                            .handler(counter)
                            .childHandler(new ChannelInboundHandlerAdapter()),
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                new Socket(InetAddress.getLoopbackAddress(), ((InetSocketAddress) listener.localAddress()).getPort())
                        .close();
            }

            listener.config().setAutoRead(true);

            assertThat(counter.firstIterationCount).succeedsWithin(TIMEOUT).isEqualTo(CONNECTION_COUNT);
        }
    }

    private static final class AcceptCounter extends ChannelInboundHandlerAdapter {
        final CompletableFuture<Integer> firstIterationCount = new CompletableFuture<>();
        private int acceptCount;

        @Override
        public void channelRead(ChannelHandlerContext context, Object channel) {
            acceptCount++;
            ((Channel) channel).unsafe().closeForcibly();
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            firstIterationCount.complete(acceptCount);
        }
    }
}
