package io.epochstore.grpc;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.net.ChannelHandoff;
import io.epochstore.net.IncompleteInput;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.security.Authorizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves gRPC connections on one existing event loop. It loads its routes, and Protocol Buffers, only when the first one arrives. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
public final class GrpcServer {
    /**
     * The environment of a server.
     *
     * @param budget the memory that the calls share with the loop's other work
     * @param clusterId a call whose metadata {@code epochstore-cluster} has another value is refused
     * @param authorizer null to check no tokens
     * @param timeout the time allowed for each 64 KiB of a request, for reading each part of a response, and between calls
     * @param statusListener gets the names of each call's method and status code, on the loop
     */
    public record Config(
            NettyEventLoop loop,
            MemoryBudget budget,
            UUID clusterId,
            @Nullable Authorizer authorizer,
            Duration timeout,
            BiConsumer<String, String> statusListener,
            CallMeter.Listener trafficListener) {}

    /** The TLS handler interrupts the encryption of a batch at the high-water mark. */
    private static final WriteBufferWaterMark WATER_MARK =
            new WriteBufferWaterMark(ConnectionOutput.BATCH_BYTES, 2 * ConnectionOutput.BATCH_BYTES);

    private final Config config;
    private final Supplier<List<GrpcRoute<?, ?>>> routeSupplier;
    private final List<GrpcServer> bulkServers;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Set<GrpcConnection> connections = new HashSet<>();
    private final IncompleteInput<GrpcConnection> transportMemory;

    /** The connections that wait for {@link #dispatcher}. */
    private final List<Runnable> pendingHandoffs = new ArrayList<>();

    private volatile @Nullable CallDispatcher dispatcher;
    private boolean isClosing;

    /**
     * Creates a server.
     *
     * @param routeSupplier called at most once, on a thread of its own
     * @param bulkServers the targets of {@link GrpcCall#moveToBulkLoop}. They have the same methods, and need no connections
     */
    public GrpcServer(Config config, Supplier<List<GrpcRoute<?, ?>>> routeSupplier, List<GrpcServer> bulkServers) {
        this.config = config;
        this.routeSupplier = routeSupplier;
        this.bulkServers = bulkServers;
        transportMemory = new IncompleteInput<>(
                config.budget().getCapacityBytes() / GrpcLimits.TRANSPORT_MEMORY_DIVISOR, GrpcConnection::abort);
    }

    /** May be called from any thread. */
    public int getConnectionCount() {
        return connectionCount.get();
    }

    /** Takes over {@code channel}, whose next input is the HTTP/2 preface. Called on the channel's present thread. */
    public void acceptConnection(Channel channel) {
        connectionCount.incrementAndGet();
        channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
        channel.config().setAutoRead(false).setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        ChannelHandoff.moveChannel(channel, config.loop().getNettyLoop(), () -> {
            Runnable replayInput = ChannelHandoff.holdInput(channel);
            pendingHandoffs.add(() -> handOffConnection(channel, replayInput));
            if (dispatcher != null || isClosing) {
                // The input that arrived during the move must reach the holder first.
                config.loop().execute(this::runHandoffs);
            } else if (pendingHandoffs.size() == 1) {
                // The loop's workers have a low priority, and on busy CPUs would take seconds to load the classes.
                Thread.ofPlatform()
                        .name("grpc-loader")
                        .daemon()
                        .start(() -> config.loop().runGuarded(() -> {
                            loadDispatcher();
                            config.loop().execute(this::runHandoffs);
                        }));
            }
        });
    }

    /** Tells the clients to reconnect, and closes each connection after its calls. May be called from any thread. */
    public void closeGracefully() {
        config.loop().execute(() -> {
            isClosing = true;
            runHandoffs();
            connections.forEach(GrpcConnection::closeGracefully);
        });
    }

    private synchronized CallDispatcher loadDispatcher() {
        CallDispatcher loaded = dispatcher;
        if (loaded == null) {
            loaded = new CallDispatcher(
                    config,
                    routeSupplier.get(),
                    bulkServers.stream().map(GrpcServer::loadDispatcher).toList());
            dispatcher = loaded;
        }
        return loaded;
    }

    private void runHandoffs() {
        List<Runnable> handoffs = List.copyOf(pendingHandoffs);
        pendingHandoffs.clear();
        handoffs.forEach(Runnable::run);
    }

    private void handOffConnection(Channel channel, Runnable replayInput) {
        CallDispatcher loaded = dispatcher;
        if (loaded == null || isClosing || !channel.isOpen()) {
            channel.close();
            return;
        }
        channel.config().setAllocator(AlignedBuffers.BULK_ALLOCATOR).setWriteBufferWaterMark(WATER_MARK);
        if (channel.config().getRecvByteBufAllocator() instanceof MaxMessagesRecvByteBufAllocator allocator) {
            // Large uploads share the loop with small requests.
            allocator.maxMessagesPerRead(1);
        }
        var connection = new GrpcConnection(channel, config, loaded, transportMemory);
        connections.add(connection);
        channel.closeFuture().addListener(_ -> connections.remove(connection));
        channel.pipeline().addLast(connection);
        replayInput.run();
        channel.config().setAutoRead(true);
    }
}
