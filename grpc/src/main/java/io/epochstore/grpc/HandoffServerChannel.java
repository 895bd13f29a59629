package io.epochstore.grpc;

import io.netty.channel.AbstractServerChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.local.LocalAddress;
import java.net.SocketAddress;

/** A listener without a socket. It is the only way to give grpc-java a connection that another listener has accepted. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the connection.
final class HandoffServerChannel extends AbstractServerChannel {
    static final SocketAddress ADDRESS = new LocalAddress("handoff");

    private final ChannelConfig config = new DefaultChannelConfig(this);
    private volatile boolean isOpen = true;

    /**
     * Presents {@code connection}, which is registered with this channel's loop, as newly accepted. Called on that loop.
     *
     * @param onAccepted runs once grpc-java has appended its handlers
     */
    void acceptConnection(Channel connection, Runnable onAccepted) {
        connection.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRegistered(ChannelHandlerContext context) {
                // Removed first, since the initializer that follows fires this event again.
                context.pipeline().remove(this);
                context.fireChannelRegistered();
                onAccepted.run();
            }
        });
        // Netty registers each accepted channel, and refuses one that is registered already.
        connection.deregister().addListener(_ -> {
            if (connection.isOpen()) {
                pipeline().fireChannelRead(connection);
            }
        });
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public boolean isActive() {
        return isOpen;
    }

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return true;
    }

    @Override
    protected SocketAddress localAddress0() {
        return ADDRESS;
    }

    @Override
    protected void doBind(SocketAddress localAddress) {}

    @Override
    protected void doBeginRead() {}

    @Override
    protected void doClose() {
        isOpen = false;
    }
}
