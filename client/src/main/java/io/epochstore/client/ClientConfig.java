package io.epochstore.client;

import io.epochstore.core.runtime.Endpoint;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a {@link ProtocolClient}.
 *
 * @param seeds storage nodes from which to get the first map, and to try when no node of the map answers
 * @param timeout how long an operation on a small blob is retried
 * @param maxOperationCount the operations in flight above which a new one fails with {@code OVERLOADED}
 */
public record ClientConfig(List<Endpoint> seeds, Duration timeout, int maxOperationCount) {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
    public static final int DEFAULT_MAX_OPERATION_COUNT = 65_536;

    public ClientConfig {
        seeds = List.copyOf(seeds);
        if (!timeout.isPositive() || maxOperationCount < 1) {
            throw new IllegalArgumentException(
                    "timeout=%s and maxOperationCount=%d must be positive".formatted(timeout, maxOperationCount));
        }
    }

    public ClientConfig(List<Endpoint> seeds) {
        this(seeds, DEFAULT_TIMEOUT, DEFAULT_MAX_OPERATION_COUNT);
    }
}
