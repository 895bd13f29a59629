package io.epochstore.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Passes a channel's events from its socket thread to a connection on the loop. A handler with an executor of its own would
 * do the same, but throws when one of the two threads ends before the other.
 */
final class LoopRelay extends ChannelInboundHandlerAdapter {
    private final FramedConnection connection;

    LoopRelay(FramedConnection connection) {
        this.connection = connection;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        connection.loop.execute(() -> connection.channelActive(context));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        connection.loop.execute(() -> connection.channelRead(context, message));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.loop.execute(() -> connection.channelWritabilityChanged(context));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.loop.execute(() -> connection.channelInactive(context));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        connection.loop.execute(() -> connection.exceptionCaught(context, cause));
    }
}
