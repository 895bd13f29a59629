package io.epochstore.http;

import java.time.Duration;

/**
 * Bounds on what clients can make a server hold.
 *
 * @param maxConnectionCount a connection beyond it is closed at once
 * @param maxAggregatedBytes the total size of the aggregated request bodies of one loop
 * @param timeout the time allowed for the next request head, for each {@link #MIN_PROGRESS_BYTES} of a request body, and
 *     for the client to read each chunk of a response
 */
public record HttpLimits(int maxConnectionCount, long maxAggregatedBytes, Duration timeout) {
    public static final HttpLimits DEFAULTS = new HttpLimits(8192, 32 << 20, Duration.ofSeconds(60));

    /** The most bytes of one read from a socket, and of one call of {@link BodyConsumer#acceptContent}. */
    public static final int MAX_READ_BYTES = 256 << 10;

    /**
     * The part of each request body that the connection limit bounds instead of {@code maxAggregatedBytes}. It holds the
     * usual batch of Git LFS, which does not repeat a batch request after 503.
     */
    static final int UNRESERVED_BODY_BYTES = 32 << 10;

    static final int MIN_PROGRESS_BYTES = 64 << 10;
    static final int MAX_REQUEST_LINE_BYTES = 4 << 10;
    static final int MAX_HEADER_BYTES = 8 << 10;
}
