package io.epochstore.net;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.rpc.ConnectionState;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.net.security.ClientCredentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transport} with one lazily opened TCP connection for each endpoint and lane. It may be created on any thread
 * and is then confined to its loop, whose closing closes the connections.
 *
 * <p>A refused handshake fails the connection's requests with {@code WRONG_TARGET}, {@code UNAUTHORIZED} or
 * {@code INCOMPATIBLE_VERSION}.
 */
public final class NettyTransport implements Transport {
    private static final long MIN_SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long FULL_SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    final HandshakeLimiter handshakeLimiter;

    /** Set while the handler of a response runs. */
    boolean isDeliveringResponse;

    private final NettyEventLoop loop;
    private final ProcessVersion version;
    private final @Nullable ClientCredentials credentials;
    private final Map<Lane, Map<Endpoint, ClientConnection>> connectionsByLane = new EnumMap<>(Lane.class);
    private final List<ClientConnection> activeConnections = new ArrayList<>();
    private final @Nullable InetSocketAddress localAddress;
    private AtomicReference<@Nullable UUID> clusterId;
    private String clientName = "pid " + ProcessHandle.current().pid();
    private EventLoop.@Nullable Timer sweepTimer;
    private long nextSweepNanos;
    private long nextFullSweepNanos;

    /**
     * Creates a transport.
     *
     * @param clusterId null to accept the cluster of the first server that answers, and no other afterwards
     * @param credentials null for plain text
     */
    public NettyTransport(NettyEventLoop loop, @Nullable UUID clusterId, @Nullable ClientCredentials credentials) {
        this(loop, clusterId, credentials, null);
    }

    /** Creates a transport whose connections originate from {@code localAddress}, unless that is null. */
    public NettyTransport(
            NettyEventLoop loop,
            @Nullable UUID clusterId,
            @Nullable ClientCredentials credentials,
            @Nullable InetAddress localAddress) {
        this(loop, clusterId, credentials, localAddress, ProcessVersion.CURRENT);
    }

    NettyTransport(
            NettyEventLoop loop,
            @Nullable UUID clusterId,
            @Nullable ClientCredentials credentials,
            @Nullable InetAddress localAddress,
            ProcessVersion version) {
        this.version = version;
        this.localAddress = localAddress == null ? null : new InetSocketAddress(localAddress, 0);
        this.loop = loop;
        handshakeLimiter = new HandshakeLimiter(loop);
        this.clusterId = new AtomicReference<>(clusterId);
        this.credentials = credentials;
        nextFullSweepNanos = loop.readNanos();
    }

    /** Declares, before the first request, that this process is a node or a member. Servers then count it as no client. */
    public NettyTransport markAsServer() {
        clientName = "";
        return this;
    }

    @Override
    public void sendRequest(
            Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
        long nowNanos = loop.readNanos();
        Map<Endpoint, ClientConnection> connections = connectionsByLane.computeIfAbsent(lane, _ -> new HashMap<>());
        ClientConnection connection = connections.get(target);
        if (connection == null || connection.isReplaceable(nowNanos)) {
            var hello = new Handshake.Hello(
                    clusterId.get(),
                    target.name(),
                    credentials == null ? "" : credentials.getToken(),
                    lane,
                    clientName);
            connection = new ClientConnection(loop, this, target, hello, connection);
            connections.put(target, connection);
            connection.connect(credentials);
        }
        scheduleSweep(nowNanos, nowNanos + timeoutNanos);
        if (connection.activate()) {
            activeConnections.add(connection);
        }
        Failure failure = connection.sendRequest(request, nowNanos, timeoutNanos, handler);
        if (failure != null) {
            loop.execute(() -> handler.accept(failure));
        }
    }

    @Override
    public long getProgressNanos(Endpoint target, Lane lane, long sendNanos) {
        ClientConnection connection = findConnection(target, lane);
        return connection == null ? sendNanos : connection.getProgressNanos(sendNanos);
    }

    @Override
    public boolean checkLinkCongestion(Endpoint target, Lane lane, long latencyNanos) {
        ClientConnection connection = findConnection(target, lane);
        return connection != null && connection.checkLinkCongestion(latencyNanos);
    }

    @Override
    public boolean checkDelivery(Endpoint target, Lane lane) {
        ClientConnection connection = findConnection(target, lane);
        return connection != null && connection.checkDelivery();
    }

    @Override
    public ConnectionState getConnectionState(Endpoint target, Lane lane) {
        if (credentials == null) {
            return ConnectionState.OPEN;
        }
        ClientConnection connection = findConnection(target, lane);
        return connection == null ? ConnectionState.ABSENT : connection.getState();
    }

    @Override
    public boolean isBacklogged(Endpoint target, Lane lane) {
        ClientConnection connection = findConnection(target, lane);
        return connection != null && connection.isBacklogged();
    }

    /** Adopts {@code serverClusterId} if no cluster ID is known yet, and returns the one that servers must have. */
    UUID pinClusterId(UUID serverClusterId) {
        return Objects.requireNonNullElse(clusterId.compareAndExchange(null, serverClusterId), serverClusterId);
    }

    /** Keeps the cluster ID in {@code sharedClusterId}, so that all transports that share it accept one cluster. */
    public NettyTransport shareClusterId(AtomicReference<@Nullable UUID> sharedClusterId) {
        clusterId = sharedClusterId;
        return this;
    }

    ProcessVersion getVersion() {
        return version;
    }

    @Nullable
    InetSocketAddress getLocalAddress() {
        return localAddress;
    }

    private @Nullable ClientConnection findConnection(Endpoint target, Lane lane) {
        return connectionsByLane.getOrDefault(lane, Map.of()).get(target);
    }

    /** Has the next sweep happen at {@code dueNanos} or earlier, within the limits of the interval. */
    private void scheduleSweep(long nowNanos, long dueNanos) {
        long delayNanos = Math.clamp(dueNanos - nowNanos, MIN_SWEEP_INTERVAL_NANOS, FULL_SWEEP_INTERVAL_NANOS);
        if (sweepTimer != null) {
            if (nextSweepNanos - nowNanos <= delayNanos) {
                return;
            }
            sweepTimer.cancel();
        }
        nextSweepNanos = nowNanos + delayNanos;
        sweepTimer = loop.schedule(delayNanos, this::sweepConnections);
    }

    /**
     * One pass at the earliest deadline replaces a timer for each request. Only one pass a second visits the idle
     * connections, which may be many.
     */
    private void sweepConnections() {
        sweepTimer = null;
        long nowNanos = loop.readNanos();
        boolean isFullSweep = nowNanos - nextFullSweepNanos >= 0;
        // A copy, because the handlers of expired requests may open connections.
        List<ClientConnection> dueConnections = new ArrayList<>();
        if (isFullSweep) {
            nextFullSweepNanos = nowNanos + FULL_SWEEP_INTERVAL_NANOS;
            for (Map<Endpoint, ClientConnection> connections : connectionsByLane.values()) {
                connections.values().removeIf(connection -> connection.isExpired(nowNanos));
                dueConnections.addAll(connections.values());
            }
        } else {
            dueConnections.addAll(activeConnections);
        }
        dueConnections.forEach(connection -> connection.checkTimeouts(nowNanos));
        activeConnections.removeIf(ClientConnection::deactivateIfIdle);
        if (!connectionsByLane.values().stream().allMatch(Map::isEmpty)) {
            scheduleSweep(nowNanos, nextFullSweepNanos);
        }
        activeConnections.forEach(connection -> scheduleSweep(nowNanos, connection.getNextTimeoutNanos()));
    }
}
