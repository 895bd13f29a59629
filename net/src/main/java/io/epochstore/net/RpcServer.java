package io.epochstore.net;

import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.net.security.Credentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link RequestHandler} over TCP, on one loop and in bounded memory. */
public final class RpcServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

    /** Past this much memory in requests and responses, the server stops reading from all but the quiet connections. */
    private static final long SOFT_LIMIT_BYTES = 48 << 20;

    /** Past this much, it answers new requests with {@code OVERLOADED}. */
    private static final long HARD_LIMIT_BYTES = 96 << 20;

    /**
     * Small writes share a connection with reads, so pausing it for them would make reads wait for the disk. They count only
     * toward this limit, past which they are answered with {@code OVERLOADED}.
     */
    static final long SMALL_WRITE_LIMIT_BYTES = 32 << 20;

    /** Past this much in incomplete and waiting frames, it closes each connection that adds to them. */
    private static final long UNPARSED_LIMIT_BYTES = 128 << 20;

    private static final int MAX_CONNECTION_COUNT = 50_000;
    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REFUSAL_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final NettyEventLoop loop;
    private final ServerConfig config;
    private final RequestHandler handler;
    private final Set<ServerConnection> connections = new LinkedHashSet<>();
    private final Channel listener;
    private long usedBytes;
    private long smallWriteBytes;
    private long unparsedBytes;
    private long nextRefusalLogNanos;

    private RpcServer(NettyEventLoop loop, ServerConfig config, RequestHandler handler) {
        this.loop = loop;
        this.config = config;
        this.handler = handler;
        nextRefusalLogNanos = loop.readNanos();
        ServerBootstrap bootstrap = ServerSockets.createBootstrap(loop.getNettyLoop())
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, FramedConnection.RECEIVE_ALLOCATOR)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptConnection(channel);
                    }
                });
        listener = ServerSockets.bindChannel(bootstrap, config.resolveAddress());
    }

    /**
     * Listens, and returns once the port is bound. Must be called off the loop.
     *
     * @throws IllegalArgumentException if {@link ListenPolicy} refuses the address
     * @throws UncheckedIOException if the port cannot be bound
     */
    public static RpcServer start(NettyEventLoop loop, ServerConfig config, RequestHandler handler) {
        RpcServer server = new RpcServer(loop, config, handler);
        loop.execute(server::sweepConnections);
        return server;
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Closes the port and all connections. Off the loop, it waits until the port is free. */
    @Override
    public void close() {
        if (listener.isOpen()) {
            loop.execute(() -> List.copyOf(connections).forEach(ServerConnection::closeSocket));
            ChannelFuture future = listener.close();
            if (!loop.isInLoop()) {
                future.awaitUninterruptibly();
            }
        }
    }

    void addUsedBytes(long byteCountChange) {
        usedBytes += byteCountChange;
    }

    void addSmallWriteBytes(long byteCountChange) {
        smallWriteBytes += byteCountChange;
    }

    void addUnparsedBytes(int byteCountChange) {
        unparsedBytes += byteCountChange;
    }

    boolean isPastUnparsedLimit() {
        return unparsedBytes >= UNPARSED_LIMIT_BYTES;
    }

    boolean isPastSmallWriteLimit() {
        return smallWriteBytes >= SMALL_WRITE_LIMIT_BYTES;
    }

    boolean isPastSoftLimit() {
        return usedBytes >= SOFT_LIMIT_BYTES;
    }

    boolean isPastHardLimit() {
        return usedBytes >= HARD_LIMIT_BYTES;
    }

    /** Logs at a limited rate, since refused peers retry. The message has text from the peer. */
    void logVersionRefusal(@Nullable SocketAddress address, Failure failure) {
        long nowNanos = loop.readNanos();
        if (nowNanos - nextRefusalLogNanos >= 0) {
            nextRefusalLogNanos = nowNanos + REFUSAL_LOG_INTERVAL_NANOS;
            LOG.warn(
                    "refused a connection from {}: {}",
                    address,
                    failure.message().replaceAll("\\P{Print}", "?"));
        }
    }

    void removeConnection(ServerConnection connection) {
        connections.remove(connection);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void acceptConnection(Channel channel) {
        if (connections.size() >= MAX_CONNECTION_COUNT) {
            channel.close();
            return;
        }
        Credentials credentials = config.credentials();
        SslHandler sslHandler = null;
        if (credentials != null) {
            sslHandler = credentials.getRpcContext().newHandler(channel.alloc());
            channel.pipeline().addLast(sslHandler);
        }
        ServerConnection connection = new ServerConnection(loop, this, config, handler, sslHandler);
        connections.add(connection);
        connection.attachTo(channel);
    }

    private void sweepConnections() {
        if (!listener.isOpen()) {
            return;
        }
        loop.schedule(SWEEP_INTERVAL_NANOS, this::sweepConnections);
        boolean isMemoryLow = usedBytes + unparsedBytes >= SOFT_LIMIT_BYTES;
        long nowNanos = loop.readNanos();
        List.copyOf(connections).forEach(connection -> connection.checkConnection(nowNanos, isMemoryLow));
    }
}
