package io.epochstore.grpc;

import java.time.Duration;

/** Bounds on the calls and connections of a {@link GrpcServer}. */
public final class GrpcLimits {
    /** The default of every gRPC client, so also a bound on responses. */
    public static final int MAX_MESSAGE_BYTES = 4 << 20;

    /** A call whose messages or content exceed this belongs on a bulk loop. Hashing that much takes about 0.2 ms. */
    public static final int MAX_SMALL_CALL_BYTES = 256 << 10;

    /** A message's compression flag and length. */
    static final int MESSAGE_PREFIX_BYTES = 5;

    /** The HTTP/2 flow control window of a new stream: what a client may send on a call that has not started. */
    static final int INITIAL_WINDOW_BYTES = 160 << 10;

    /** A larger message needs its call's consent, since it may not fit the window. This holds 64 KiB of content and a resource name. */
    static final int MAX_UNANNOUNCED_BYTES = INITIAL_WINDOW_BYTES / 2 - MESSAGE_PREFIX_BYTES;

    /** The window of an upload that has reserved it. */
    static final int WINDOW_BYTES = 512 << 10;

    /** A client queues further calls, or opens another connection. */
    static final int MAX_CALLS_PER_CONNECTION = 128;

    /** What a loop's connections hold outside their calls is at most its budget divided by this: 1/24 of the heap for all loops of a node. */
    static final int TRANSPORT_MEMORY_DIVISOR = 3;

    /** The input that restarts a call's timeout. */
    static final int MIN_PROGRESS_BYTES = 64 << 10;

    /** Replaces the server's timeout while memory is scarce. */
    static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

    static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);

    private GrpcLimits() {}
}
