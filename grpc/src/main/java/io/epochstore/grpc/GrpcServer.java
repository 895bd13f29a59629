package io.epochstore.grpc;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.net.ChannelHandoff;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.security.Authorizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves gRPC connections on one existing event loop. It loads grpc-java only when the first one arrives. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
public final class GrpcServer {
    /**
     * The environment of a server.
     *
     * @param budget the memory that the calls share with the loop's other work
     * @param authorizer null to check no tokens
     * @param timeout the time allowed for each 64 KiB of a request, for reading each part of a response, and between calls
     * @param statusListener gets the names of each call's method and status code, on the loop
     */
    public record Config(
            NettyEventLoop loop,
            MemoryBudget budget,
            @Nullable Authorizer authorizer,
            Duration timeout,
            BiConsumer<String, String> statusListener,
            CallMeter.Listener trafficListener) {}

    private final Config config;
    private final Supplier<List<GrpcRoute<?, ?>>> routeSupplier;
    private final AtomicInteger connectionCount = new AtomicInteger();

    /** The connections that wait for {@link #transport}. */
    private final List<Runnable> pendingHandoffs = new ArrayList<>();

    private @Nullable GrpcTransport transport;
    private boolean isClosing;

    /** Creates a server. {@code routeSupplier} is called at most once, on a worker thread. */
    public GrpcServer(Config config, Supplier<List<GrpcRoute<?, ?>>> routeSupplier) {
        this.config = config;
        this.routeSupplier = routeSupplier;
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
            if (transport != null || isClosing) {
                // The input that arrived during the move must reach the holder first.
                config.loop().execute(this::runHandoffs);
            } else if (pendingHandoffs.size() == 1) {
                config.loop().offload(() -> new GrpcTransport(config, routeSupplier.get()), this::adoptTransport);
            }
        });
    }

    /** Tells the clients to reconnect, and closes each connection after its calls. May be called from any thread. */
    public void closeGracefully() {
        config.loop().execute(() -> {
            isClosing = true;
            runHandoffs();
            if (transport != null) {
                transport.closeGracefully();
            }
        });
    }

    private void adoptTransport(GrpcTransport startedTransport) {
        transport = startedTransport;
        runHandoffs();
        if (isClosing) {
            startedTransport.closeGracefully();
        }
    }

    private void runHandoffs() {
        List<Runnable> handoffs = List.copyOf(pendingHandoffs);
        pendingHandoffs.clear();
        handoffs.forEach(Runnable::run);
    }

    private void handOffConnection(Channel channel, Runnable replayInput) {
        if (transport == null || isClosing || !channel.isOpen()) {
            channel.close();
            return;
        }
        transport.acceptConnection(channel, () -> {
            replayInput.run();
            channel.config().setAutoRead(true);
        });
    }
}
