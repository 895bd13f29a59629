package io.epochstore.net;

import io.netty.bootstrap.AbstractBootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Creates and binds the sockets on which the servers listen. */
public final class ServerSockets {
    private static final int MAX_ACCEPTS_PER_ITERATION = 256;

    private ServerSockets() {}

    /** Returns the bootstrap of a TCP port whose connections {@code loop} accepts. */
    public static ServerBootstrap createBootstrap(EventLoop loop) {
        // Netty's epoll transport takes the accepted descriptor for the size of a short read, and so by default
        // accepts one connection in each loop iteration. Clients of a busy loop then time out in the accept queue,
        // and refill it with their next attempts. See journal/restart-overload.md.
        var acceptPolicy = new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION);
        return new ServerBootstrap()
                .group(loop)
                .channelFactory((ChannelFactory<ServerChannel>) ServerSockets::createListener)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, acceptPolicy);
    }

    /** As the other method, for a server that selects each connection's thread. {@code acceptor} gets it unregistered. */
    public static ServerBootstrap createBootstrap(EventLoop loop, Consumer<Channel> acceptor) {
        return createBootstrap(loop)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object channel) {
                        acceptor.accept((Channel) channel);
                    }
                })
                .childHandler(new ChannelInboundHandlerAdapter());
    }

    /** Binds {@code address} and waits for the result, so it must be called off the loop. */
    public static Channel bindChannel(AbstractBootstrap<?, ?> bootstrap, InetSocketAddress address) {
        ChannelFuture future = bootstrap.bind(address).awaitUninterruptibly();
        if (!future.isSuccess()) {
            throw createBindException(address, future.cause());
        }
        return future.channel();
    }

    static UncheckedIOException createBindException(InetSocketAddress address, Throwable cause) {
        String message =
                "cannot listen on %s:%d: %s".formatted(address.getHostString(), address.getPort(), cause.getMessage());
        return new UncheckedIOException(message, new IOException(cause));
    }

    private static ServerChannel createListener() {
        ServerChannel listener = new ReflectiveChannelFactory<>(NettyEventLoop.getServerChannelType()).newChannel();
        CongestionControl.DEFAULT.prepareSocket(listener);
        listener.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object channel) {
                CongestionControl.DEFAULT.adaptToPeer((Channel) channel);
                context.fireChannelRead(channel);
            }
        });
        return listener;
    }
}
