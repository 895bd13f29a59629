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
 * @param forwardsWrites whether the client sends a blob once, to a replica that forwards it. That speeds up
 *     a client whose own link is the limit. It is off by default because it costs server CPU and a second hop, and a
 *     silent replica delays the writes that pass through it (journal/write-forwarding.md)
 */
public record ClientConfig(List<Endpoint> seeds, Duration timeout, int maxOperationCount, boolean forwardsWrites) {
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
        this(seeds, DEFAULT_TIMEOUT, DEFAULT_MAX_OPERATION_COUNT, false);
    }

    public ClientConfig withWriteForwarding(boolean isEnabled) {
        return new ClientConfig(seeds, timeout, maxOperationCount, isEnabled);
    }
}
