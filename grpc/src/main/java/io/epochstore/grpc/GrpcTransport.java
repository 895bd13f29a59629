package io.epochstore.grpc;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.process.AlignedBuffers;
import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;

/** A running grpc-java server whose I/O, timers and handlers all use one loop. TLS ends earlier in each pipeline. */
final class GrpcTransport {
    /** grpc-java logs a stack trace for each malformed message or broken connection. The logger is only weakly held elsewhere. */
    private static final Logger LIBRARY_LOG = Logger.getLogger("io.grpc");

    /** Half of the shortest keepalive interval that grpc-java and grpc-go let a client set. */
    private static final int MIN_KEEPALIVE_SECONDS = 5;

    static {
        LIBRARY_LOG.setLevel(Level.SEVERE);
    }

    private final HandoffServerChannel listener = new HandoffServerChannel();
    private final MemoryBudget budget;
    private final TransportMemory transportMemory;
    private final CallDispatcher dispatcher;
    private final Server server;

    /** Starts the server. Waits for the loop, so it must not be called on it. */
    GrpcTransport(GrpcServer.Config config, List<GrpcRoute<?, ?>> routes) {
        budget = config.budget();
        transportMemory = new TransportMemory(budget.getCapacityBytes() / GrpcLimits.TRANSPORT_MEMORY_DIVISOR);
        dispatcher = new CallDispatcher(config, routes);
        server = NettyServerBuilder.forAddress(HandoffServerChannel.ADDRESS)
                .channelFactory(() -> listener)
                .bossEventLoopGroup(config.loop().getNettyLoop())
                .workerEventLoopGroup(config.loop().getNettyLoop())
                .directExecutor()
                .withChildOption(ChannelOption.ALLOCATOR, AlignedBuffers.BULK_ALLOCATOR)
                .withChildOption(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(
                                GrpcConnection.OUTPUT_BATCH_BYTES / 2, GrpcConnection.OUTPUT_BATCH_BYTES))
                .fallbackHandlerRegistry(dispatcher)
                // The budget counts a message by its size on the wire, so it must not expand.
                .decompressorRegistry(DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
                .maxInboundMessageSize(GrpcLimits.MAX_MESSAGE_BYTES)
                .flowControlWindow(GrpcLimits.WINDOW_BYTES)
                .maxConcurrentCallsPerConnection(GrpcLimits.MAX_CALLS_PER_CONNECTION)
                .handshakeTimeout(config.timeout().toNanos(), TimeUnit.NANOSECONDS)
                .maxConnectionIdle(config.timeout().toNanos(), TimeUnit.NANOSECONDS)
                .keepAliveTime(config.timeout().toNanos(), TimeUnit.NANOSECONDS)
                .permitKeepAliveTime(MIN_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .build();
        try {
            server.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** See {@link HandoffServerChannel#acceptConnection}. */
    void acceptConnection(Channel channel, Runnable onAccepted) {
        var _ = new GrpcConnection(channel, budget, transportMemory, dispatcher::setCurrentConnection);
        listener.acceptConnection(channel, onAccepted);
    }

    void closeGracefully() {
        server.shutdown();
    }
}
