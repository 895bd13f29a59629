package io.epochstore.net;

import io.epochstore.core.admission.ServerAdmission;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.WritePreparer;
import io.epochstore.net.security.Credentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link RequestHandler} over TCP, on one loop. TLS handshakes and bulk sockets have other threads. */
public final class RpcServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

    /**
     * Bounds the input that admission has not seen yet: incomplete small frames, and the last read of each paused connection.
     */
    private static final long UNPARSED_LIMIT_BYTES = 128 << 20;

    private static final int MAX_CONNECTION_COUNT = 50_000;
    /** A quarter of the polls that a ledger member holds, so that clients leave the others to the storage nodes. */
    static final int MAX_CLIENT_POLL_COUNT = 4096;

    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REFUSAL_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Bounds the memory of the large writes that socket threads receive before their admission. */
    static final int MAX_ASSEMBLED_FRAME_COUNT = 32;

    final ServerAdmission admission;
    final Semaphore assemblyPermits = new Semaphore(MAX_ASSEMBLED_FRAME_COUNT);
    final IncompleteInput<ServerConnection> unparsedInput =
            new IncompleteInput<>(UNPARSED_LIMIT_BYTES, ServerConnection::evictInput);

    private final NettyEventLoop loop;
    private final ServerConfig config;
    private final RequestHandler handler;
    private final Set<ServerConnection> connections = new LinkedHashSet<>();

    /** All accepted sockets, including those that are not yet connections. */
    private final AtomicInteger socketCount = new AtomicInteger();

    private final @Nullable TlsAcceptor tlsAcceptor;
    private final Runnable closeListener = this::closeConnections;
    private final Channel listener;
    private volatile @Nullable WritePreparer writePreparer;
    private boolean isClosed;

    private long nextRefusalLogNanos;
    private int clientPollCount;

    private RpcServer(NettyEventLoop loop, ServerConfig config, RequestHandler handler) {
        this.loop = loop;
        this.config = config;
        this.handler = handler;
        nextRefusalLogNanos = loop.readNanos();
        admission = new ServerAdmission(loop, config.name(), ServerAdmission.DEFAULT_MEMORY_BYTES);
        InetSocketAddress address = config.resolveAddress();
        Credentials credentials = config.credentials();
        tlsAcceptor = credentials == null
                ? null
                : new TlsAcceptor("tls-" + config.name(), credentials::getRpcContext, () -> false);
        ServerBootstrap bootstrap = ServerSockets.createBootstrap(loop.getNettyLoop(), this::acceptChannel);
        try {
            listener = ServerSockets.bindChannel(bootstrap, address);
        } catch (UncheckedIOException e) {
            closeConnections();
            throw e;
        }
    }

    /**
     * Listens, and returns once the port is bound. Must be called off the loop.
     *
     * @throws IllegalArgumentException if {@link ListenPolicy} refuses the address
     * @throws UncheckedIOException if the port cannot be bound
     */
    public static RpcServer start(NettyEventLoop loop, ServerConfig config, RequestHandler handler) {
        RpcServer server = new RpcServer(loop, config, handler);
        loop.execute(() -> {
            loop.addCloseListener(server.closeListener);
            server.sweepConnections();
        });
        return server;
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Has the socket threads receive large writes into aligned buffers, and pass them through {@code preparer}. */
    public void setWritePreparer(WritePreparer preparer) {
        writePreparer = preparer;
    }

    @Nullable
    WritePreparer findWritePreparer() {
        return writePreparer;
    }

    /** Closes the port and all connections. Off the loop, it waits until the port is free. */
    @Override
    public void close() {
        if (listener.isOpen()) {
            loop.execute(() -> {
                loop.removeCloseListener(closeListener);
                closeConnections();
            });
            ChannelFuture future = listener.close();
            if (!loop.isInLoop()) {
                future.awaitUninterruptibly();
            }
        }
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

    /** Handles a client's long poll, which beyond {@link #MAX_CLIENT_POLL_COUNT} is answered at once. */
    void handleClientPoll(Request.GetMap poll, Consumer<Response> responder) {
        if (clientPollCount == MAX_CLIENT_POLL_COUNT) {
            handler.handleRequest(new Request.GetMap(poll.afterEpoch(), 0), responder);
            return;
        }
        clientPollCount++;
        handler.handleRequest(poll, response -> {
            clientPollCount--;
            responder.accept(response);
        });
    }

    void addConnection(ServerConnection connection) {
        connections.add(connection);
        if (isClosed) {
            connection.close();
        }
    }

    void removeConnection(ServerConnection connection) {
        connections.remove(connection);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void acceptChannel(Channel channel) {
        if (socketCount.get() >= MAX_CONNECTION_COUNT || DescriptorReserve.RPC.isUsedBy(channel)) {
            channel.unsafe().closeForcibly();
            return;
        }
        socketCount.incrementAndGet();
        channel.closeFuture().addListener(_ -> socketCount.decrementAndGet());
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setRecvByteBufAllocator(new ReceiveAllocator());
        if (tlsAcceptor == null) {
            loop.getNettyLoop().register(channel);
            awaitHello(channel);
        } else {
            tlsAcceptor.acceptChannel(channel, this::awaitHello);
        }
    }

    /** Called on the channel's thread, which need not be the loop. */
    private void awaitHello(Channel channel) {
        LaneRouter.routeChannel(
                channel,
                loop,
                () -> new ServerConnection(
                                loop, this, config, handler, channel.pipeline().get(SslHandler.class))
                        .attachTo(channel));
    }

    private void closeConnections() {
        isClosed = true;
        List.copyOf(connections).forEach(ServerConnection::close);
        if (tlsAcceptor != null) {
            tlsAcceptor.close();
        }
    }

    private void sweepConnections() {
        if (!listener.isOpen()) {
            return;
        }
        loop.schedule(SWEEP_INTERVAL_NANOS, this::sweepConnections);

        long nowNanos = loop.readNanos();
        List.copyOf(connections).forEach(connection -> connection.checkConnection(nowNanos));
        if (writePreparer != null) {
            AlignedBuffers.SHARED.discardIdleSlab(nowNanos);
        }
    }
}
