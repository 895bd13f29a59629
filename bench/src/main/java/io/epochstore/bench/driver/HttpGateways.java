package io.epochstore.bench.driver;

import io.epochstore.core.Limits;
import io.epochstore.net.NettyEventLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection pools of one client instance. Like a load balancer, it knows which nodes are up but not where a blob
 * is, and picks the less busy of two. Confined to its loop.
 */
final class HttpGateways {
    private static final long SWEEP_INTERVAL_NANOS = 50_000_000;
    private static final long BACKOFF_NANOS = 500_000_000;

    private final NettyEventLoop loop;
    private final Supplier<List<String>> urls;
    private final @Nullable DriverCredentials credentials;
    private final @Nullable InetSocketAddress localAddress;
    private final Map<String, Gateway> gatewaysByUrl = new HashMap<>();
    private final List<HttpConnection> connections = new ArrayList<>();
    private List<Gateway> gateways = List.of();
    private boolean isSweepScheduled;

    HttpGateways(
            NettyEventLoop loop,
            Supplier<List<String>> urls,
            @Nullable DriverCredentials credentials,
            @Nullable InetAddress localAddress) {
        this.loop = loop;
        this.urls = urls;
        this.credentials = credentials;
        this.localAddress = localAddress == null ? null : new InetSocketAddress(localAddress, 0);
    }

    /** Returns the gateway for the next attempt, or null if no node is available. */
    @Nullable
    Gateway chooseGateway() {
        startSweeps();
        if (gateways.size() <= 1) {
            return gateways.isEmpty() ? null : gateways.getFirst();
        }
        int index = loop.getRandom().nextInt(gateways.size());
        Gateway first = gateways.get(index);
        Gateway second = gateways.get((index + loop.getRandom().nextInt(1, gateways.size())) % gateways.size());
        return first.activeCount <= second.activeCount ? first : second;
    }

    Gateway getGateway(String url) {
        startSweeps();
        return gatewaysByUrl.computeIfAbsent(url, Gateway::new);
    }

    private void startSweeps() {
        if (!isSweepScheduled) {
            updateGateways();
            scheduleSweep();
        }
    }

    private void scheduleSweep() {
        isSweepScheduled = true;
        loop.schedule(SWEEP_INTERVAL_NANOS, this::sweepConnections);
    }

    /** Repeats only while an exchange is in progress, since one loop can have thousands of idle clients. */
    private void sweepConnections() {
        long nowNanos = loop.readNanos();
        connections.removeIf(HttpConnection::isClosed);
        List.copyOf(connections).forEach(connection -> connection.checkTimeout(nowNanos));
        updateGateways();
        isSweepScheduled = false;
        if (gatewaysByUrl.values().stream().anyMatch(gateway -> gateway.activeCount > 0)) {
            scheduleSweep();
        }
    }

    private void updateGateways() {
        long nowNanos = loop.readNanos();
        List<Gateway> all = urls.get().stream()
                .map(url -> gatewaysByUrl.computeIfAbsent(url, Gateway::new))
                .toList();
        List<Gateway> healthy = all.stream()
                .filter(gateway -> nowNanos - gateway.retryNanos >= 0)
                .toList();
        gateways = healthy.isEmpty() ? all : healthy;
    }

    /** One storage node's HTTP port. */
    final class Gateway {
        private final URI url;
        private final Deque<HttpConnection> idleConnections = new ArrayDeque<>();
        private int activeCount;
        private long retryNanos = loop.readNanos();

        private Gateway(String url) {
            this.url = URI.create(url);
        }

        String getAuthority() {
            return url.getAuthority();
        }

        /** Starts an exchange, whose end the caller reports with {@link #finishExchange}. */
        void startExchange(HttpConnection.Exchange exchange, long timeoutNanos) {
            activeCount++;
            HttpConnection connection = idleConnections.pollLast();
            while (connection != null && connection.isClosed()) {
                connection = idleConnections.pollLast();
            }
            (connection == null ? openConnection() : connection).startExchange(exchange, timeoutNanos);
        }

        void finishExchange(boolean hasResponse) {
            activeCount--;
            if (!hasResponse) {
                retryNanos = loop.readNanos() + BACKOFF_NANOS;
                if (gateways.contains(this)) {
                    updateGateways();
                }
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored")
        private HttpConnection openConnection() {
            HttpConnection connection = new HttpConnection(loop, idleConnections::addLast);
            connections.add(connection);
            Bootstrap bootstrap = new Bootstrap()
                    .group(loop.getNettyLoop())
                    .localAddress(localAddress)
                    .channel(NettyEventLoop.getSocketChannelType())
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            if (credentials != null) {
                                channel.pipeline()
                                        .addLast(credentials
                                                .getClientCredentials()
                                                .getSslContext()
                                                .newHandler(channel.alloc()));
                            }
                            HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(Limits.CHUNK_BYTES);
                            channel.pipeline().addLast(new HttpClientCodec(config, false, false), connection);
                        }
                    });
            // Deferred, so that the connection has its exchange before it can succeed or fail.
            loop.execute(() -> bootstrap.connect(url.getHost(), url.getPort()).addListener(result -> {
                if (!result.isSuccess()) {
                    loop.runGuarded(() -> connection.closeConnection("UNREACHABLE", String.valueOf(result.cause())));
                }
            }));
            return connection;
        }
    }
}
