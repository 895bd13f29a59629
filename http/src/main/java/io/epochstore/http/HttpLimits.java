package io.epochstore.http;

import java.time.Duration;

/**
 * Bounds on a server's connections.
 *
 * @param maxConnectionCount a connection beyond it serves one request, and only of a control route
 * @param timeout the time allowed for the next request head, for each {@link #MIN_PROGRESS_BYTES} of a request body, and
 *     for the client to read each chunk of a response
 */
public record HttpLimits(int maxConnectionCount, Duration timeout) {
    public static final HttpLimits DEFAULTS = new HttpLimits(8192, Duration.ofSeconds(60));

    /** The most bytes of one call of {@link BodyConsumer#acceptContent}, and of one read from a socket unless {@link BodyReader} permits more. */
    static final int MAX_READ_BYTES = 64 << 10;

    /** The connections that are accepted beyond {@code maxConnectionCount}, so that health checks get through. */
    static final int MAX_SURPLUS_CONNECTION_COUNT = 1024;

    /** Replaces {@code timeout} for a surplus connection, and for one that holds memory while that is scarce. */
    static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

    static final int MIN_PROGRESS_BYTES = 64 << 10;
    static final int MAX_REQUEST_LINE_BYTES = 4 << 10;
    static final int MAX_HEADER_BYTES = 8 << 10;

    /** The header lines of a request, or its trailer lines. */
    static final int MAX_HEADER_COUNT = 100;

    /** The objects of one decoded header line. */
    static final int HEADER_OVERHEAD_BYTES = 160;

    /** What the incomplete request heads of one loop may hold. */
    static final int MAX_INCOMPLETE_BYTES = 32 << 20;
}
