package io.epochstore.grpc;

import java.time.Duration;

/** Bounds on the calls and connections of a {@link GrpcServer}. */
public final class GrpcLimits {
    /** The default of every gRPC client, so also a bound on responses. */
    public static final int MAX_MESSAGE_BYTES = 4 << 20;

    /** The HTTP/2 flow control window: what a client may send on a call that does not read. */
    static final int WINDOW_BYTES = 512 << 10;

    /** A client queues further calls, or opens another connection. */
    static final int MAX_CALLS_PER_CONNECTION = 128;

    /** The {@link TransportMemory} of a loop is its budget divided by this: an eighth of the heap for all loops of a node. */
    static final int TRANSPORT_MEMORY_DIVISOR = 3;

    /** The input that restarts a call's timeout. */
    static final int MIN_PROGRESS_BYTES = 64 << 10;

    /** Replaces the server's timeout while memory is scarce. */
    static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

    static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);

    private GrpcLimits() {}
}
