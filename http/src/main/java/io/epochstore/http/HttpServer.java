package io.epochstore.http;

import io.epochstore.net.ServerSockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server that spreads its connections over existing event loops. It starts no thread of its own. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
public final class HttpServer implements AutoCloseable {
    /** A loop, and the routes that serve the connections on it. */
    public record Worker(EventLoop loop, Router router) {}

    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

    private final @Nullable Supplier<SslContext> sslContext;
    private final HttpLimits limits;
    private final List<Worker> workers;
    private final List<MemoryBudget> bodyBudgets;
    private final ChannelGroup connections;

    /** The exchanges whose client has left while their work continues. Each counts as a connection. */
    private final AtomicInteger abandonedCount = new AtomicInteger();

    private final Channel listener;
    private int nextWorkerIndex;

    /**
     * Listens on {@code address}. Must not be called on a worker's loop.
     *
     * @param sslContext asked for each connection; null for plain HTTP
     * @throws java.io.UncheckedIOException if the address cannot be bound
     */
    public HttpServer(
            InetSocketAddress address,
            @Nullable Supplier<SslContext> sslContext,
            HttpLimits limits,
            List<Worker> workers) {
        this.sslContext = sslContext;
        this.limits = limits;
        this.workers = List.copyOf(workers);
        bodyBudgets = workers.stream()
                .map(worker -> new MemoryBudget(limits.maxAggregatedBytes()))
                .toList();
        EventLoop acceptLoop = workers.getFirst().loop();
        connections = new DefaultChannelGroup(acceptLoop, true);
        ServerBootstrap bootstrap = ServerSockets.createBootstrap(acceptLoop)
                .handler(new Acceptor())
                .childHandler(new ChannelInboundHandlerAdapter());
        listener = ServerSockets.bindChannel(bootstrap, address);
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
        for (Channel channel : connections) {
            HttpConnection connection = channel.pipeline().get(HttpConnection.class);
            if (connection != null && channel.isRegistered()) {
                channel.eventLoop().execute(connection::closeGracefully);
            }
        }
        connections.newCloseFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT.toMillis());
        connections.close().awaitUninterruptibly(SHUTDOWN_TIMEOUT.toMillis());
    }

    private void acceptConnection(Channel channel) {
        if (connections.size() + abandonedCount.get() >= limits.maxConnectionCount()) {
            channel.unsafe().closeForcibly();
            return;
        }
        int workerIndex = nextWorkerIndex;
        nextWorkerIndex = (workerIndex + 1) % workers.size();
        Worker worker = workers.get(workerIndex);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 8 << 10, HttpLimits.MAX_READ_BYTES));
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.get().newHandler(channel.alloc()));
        }
        HttpDecoderConfig decoderConfig = new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES)
                .setMaxChunkSize(HttpLimits.MAX_READ_BYTES);
        channel.pipeline()
                .addLast(
                        new HttpRequestDecoder(decoderConfig),
                        new HttpResponseEncoder(),
                        new HttpConnection(
                                worker.router(), bodyBudgets.get(workerIndex), abandonedCount, limits.timeout()));
        worker.loop().register(channel);
        connections.add(channel);
    }

    /** Takes the accepted channels before the bootstrap's own acceptor, which cannot choose among separate loops. */
    private final class Acceptor extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object channel) {
            acceptConnection((Channel) channel);
        }
    }
}
