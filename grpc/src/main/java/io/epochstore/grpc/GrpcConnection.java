package io.epochstore.grpc;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.message.ClientIdentity;
import io.epochstore.net.RemoteAddresses;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Consumer;

/** The handlers between one connection's TLS and grpc-java, and what its calls need of them. Confined to the loop. */
final class GrpcConnection {
    /** What is encrypted and sent at a time. It stays in the CPU's cache between the two. See {@code journal/grpc-data-path.md}. */
    static final int OUTPUT_BATCH_BYTES = 256 << 10;

    /** Room in a batch for the headers of its frames. */
    private static final int BATCH_MARGIN_BYTES = 4 << 10;

    private final Channel channel;
    private final String host;
    private final FrameSplitter splitter = new FrameSplitter();
    private final ConnectionMemory memory;

    /** Appends the handlers to {@code channel}. {@code onStreamOpening} is called before grpc-java gets the headers of each stream. */
    GrpcConnection(
            Channel channel,
            MemoryBudget budget,
            TransportMemory transportMemory,
            Consumer<GrpcConnection> onStreamOpening) {
        this.channel = channel;
        host = RemoteAddresses.formatHost(channel.remoteAddress());
        memory = new ConnectionMemory(channel, splitter, transportMemory, () -> onStreamOpening.accept(this));
        SslHandler sslHandler = channel.pipeline().get(SslHandler.class);
        if (sslHandler != null) {
            // By default it fills, encrypts and queues a buffer for each record.
            sslHandler.setWrapDataSize(OUTPUT_BATCH_BYTES + BATCH_MARGIN_BYTES);
        }
        channel.pipeline()
                .addLast(
                        memory,
                        splitter,
                        new BlockedOutputGuard(budget),
                        new FlushConsolidationHandler(
                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    ClientIdentity identifyClient(String userAgent) {
        return new ClientIdentity("grpc", host, userAgent);
    }

    /** Returns the output of the stream that the present frame opens. */
    StreamOutput createOutput() {
        return new StreamOutput(channel.pipeline().context(Http2ConnectionHandler.class), memory.getCurrentStreamId());
    }

    /** Charges the stream that the present frame opens, and its input, to {@code call} until the returned action runs. */
    Runnable attachCall(GrpcCall<?> call, CallMemory callMemory) {
        Runnable removeListener = splitter.addCurrentListener(call::recordInput);
        Runnable returnStream = memory.transferCurrentStream(callMemory);
        return () -> {
            removeListener.run();
            returnStream.run();
        };
    }

    void close() {
        memory.closeConnection();
    }
}
