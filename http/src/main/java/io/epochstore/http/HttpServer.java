package io.epochstore.http;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.net.ChannelHandoff;
import io.epochstore.net.DescriptorReserve;
import io.epochstore.net.InputCompactor;
import io.epochstore.net.ServerSockets;
import io.epochstore.net.TlsAcceptor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 server that spreads its connections over existing event loops. Its only own thread runs TLS handshakes. See
 * {@code journal/http-overload.md}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
public final class HttpServer implements AutoCloseable {
    /** A loop, the routes that serve the connections on it, and the memory that they share. */
    public record Worker(EventLoop loop, Router router, MemoryBudget budget) {
        private static final long DEFAULT_MEMORY_BYTES = 64 << 20;

        public Worker(EventLoop loop, Router router) {
            this(loop, router, new MemoryBudget(DEFAULT_MEMORY_BYTES));
        }
    }

    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

    private final HttpLimits limits;
    private final List<ServerLoop> requestLoops;
    private final List<ServerLoop> bulkLoops;
    private final ChannelGroup connections;

    /** The exchanges whose client has left while their work continues. Each counts as a connection. */
    private final AtomicInteger abandonedCount = new AtomicInteger();

    private final @Nullable TlsAcceptor tlsAcceptor;
    private final @Nullable Consumer<Channel> http2Acceptor;
    private final Channel listener;
    private int nextLoopIndex;

    /** Creates a server without bulk workers. */
    public HttpServer(
            InetSocketAddress address,
            @Nullable Supplier<SslContext> sslContext,
            HttpLimits limits,
            List<Worker> workers) {
        this(address, sslContext, limits, workers, List.of(), null);
    }

    /**
     * Listens on {@code address}. Must not be called on a worker's loop.
     *
     * @param sslContext asked for each connection, since certificates are reloaded; null for plain HTTP
     * @param bulkWorkers the targets of {@link HttpExchange#moveToBulkLoop}
     * @param http2Acceptor takes over each connection that begins with the HTTP/2 preface, on its present thread; null to refuse those
     * @throws java.io.UncheckedIOException if the address cannot be bound
     */
    public HttpServer(
            InetSocketAddress address,
            @Nullable Supplier<SslContext> sslContext,
            HttpLimits limits,
            List<Worker> workers,
            List<Worker> bulkWorkers,
            @Nullable Consumer<Channel> http2Acceptor) {
        this.http2Acceptor = http2Acceptor;
        this.limits = limits;
        requestLoops = createLoops(workers, RequestQueue.Policy.SMALL_REQUESTS);
        bulkLoops = createLoops(bulkWorkers, RequestQueue.Policy.TRANSFERS);
        EventLoop acceptLoop = workers.getFirst().loop();
        connections = new DefaultChannelGroup(acceptLoop, true);
        tlsAcceptor = sslContext == null
                ? null
                : new TlsAcceptor(
                        "https-handshake",
                        sslContext,
                        () -> requestLoops.stream().allMatch(ServerLoop::isCongested));
        ServerBootstrap bootstrap = ServerSockets.createBootstrap(acceptLoop, this::acceptChannel);
        try {
            listener = ServerSockets.bindChannel(bootstrap, address);
        } catch (RuntimeException e) {
            stopLoops();
            throw e;
        }
        if (tlsAcceptor != null) {
            tlsAcceptor.enableSynFilter(listener);
        }
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    public int getConnectionCount() {
        return connections.size();
    }

    /** Stops accepting, waits a few seconds for the exchanges in progress, and closes. Must not be called on a loop. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly(SHUTDOWN_TIMEOUT.toMillis());
        stopLoops();
        connections.newCloseFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT.toMillis());
        connections.close().awaitUninterruptibly(SHUTDOWN_TIMEOUT.toMillis());
    }

    private List<ServerLoop> createLoops(List<Worker> workers, RequestQueue.Policy policy) {
        return workers.stream()
                .map(worker -> new ServerLoop(worker, policy, limits.timeout()))
                .toList();
    }

    private void stopLoops() {
        if (tlsAcceptor != null) {
            tlsAcceptor.close();
        }
        requestLoops.forEach(ServerLoop::closeGracefully);
        bulkLoops.forEach(ServerLoop::closeGracefully);
    }

    private void acceptChannel(Channel channel) {
        if (countExcessConnections() >= HttpLimits.MAX_SURPLUS_CONNECTION_COUNT
                || DescriptorReserve.HTTP.isUsedBy(channel)) {
            channel.unsafe().closeForcibly();
            return;
        }
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setRecvByteBufAllocator(new BodyReader.Allocator());
        if (tlsAcceptor == null) {
            startConnection(channel);
        } else {
            tlsAcceptor.acceptChannel(channel, this::startConnection);
        }
    }

    /** Called on the accepting loop or, with TLS, on the handshake thread. */
    private void startConnection(Channel channel) {
        ServerLoop loop = requestLoops.get(nextLoopIndex);
        nextLoopIndex = (nextLoopIndex + 1) % requestLoops.size();
        boolean isSurplus = countExcessConnections() >= 0;
        var decoder = new RequestDecoder();
        var compactor = new InputCompactor(decoder);
        var connection = new HttpConnection(
                channel, decoder, new LoopAssignment(loop, bulkLoops), abandonedCount, limits.timeout(), isSurplus);
        ChannelHandler[] handlers = http2Acceptor == null || isSurplus
                ? new ChannelHandler[] {compactor, decoder, connection}
                : new ChannelHandler[] {new Http2Detector(http2Acceptor), compactor, decoder, connection};
        if (channel.isRegistered()) {
            ChannelHandoff.moveChannel(
                    channel, loop.getEventLoop(), () -> channel.pipeline().addLast(handlers));
        } else {
            channel.pipeline().addLast(handlers);
            loop.getEventLoop().register(channel);
        }
        connections.add(channel);
    }

    private int countExcessConnections() {
        return connections.size() + abandonedCount.get() - limits.maxConnectionCount();
    }
}
