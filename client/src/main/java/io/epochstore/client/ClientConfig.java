package io.epochstore.client;

import io.epochstore.core.runtime.Endpoint;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link ProtocolClient}.
 *
 * @param seeds storage nodes from which to get the first map, and to try when no node of the map answers
 * @param timeout how long an operation on a small blob is retried
 * @param maxOperationCount the operations in flight above which a new one fails with {@code OVERLOADED}
 * @param forwardsWrites whether the client sends a blob once, to a replica that forwards it. That speeds up
 *     a client whose own link is the limit. It is off by default because it costs server CPU and a second hop, and a
 *     silent replica delays the writes that pass through it (journal/write-forwarding.md)
 * @param maxChunkCount the most chunks that uploads hold in memory, and likewise downloads to arrays and files
 * @param maxArrayBytes the total size of the arrays being filled, beyond which further reads into memory wait
 * @param localNodeName the storage node in this process, at which reads start whenever it is a current member
 */
public record ClientConfig(
        List<Endpoint> seeds,
        Duration timeout,
        int maxOperationCount,
        boolean forwardsWrites,
        int maxChunkCount,
        long maxArrayBytes,
        @Nullable String localNodeName) {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
    public static final int DEFAULT_MAX_OPERATION_COUNT = 65_536;

    static final int DEFAULT_MAX_CHUNK_COUNT = 112;
    static final long DEFAULT_MAX_ARRAY_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** A longer timeout counts as this one, so that deadlines in nanoseconds cannot overflow. */
    private static final Duration MAX_TIMEOUT = Duration.ofDays(3650);

    public ClientConfig {
        timeout = timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout;
        seeds = List.copyOf(seeds);
        if (!timeout.isPositive() || maxOperationCount < 1 || maxChunkCount < 1 || maxArrayBytes < 1) {
            throw new IllegalArgumentException(
                    "timeout=%s, maxOperationCount=%d, maxChunkCount=%d and maxArrayBytes=%d must be positive"
                            .formatted(timeout, maxOperationCount, maxChunkCount, maxArrayBytes));
        }
    }

    public ClientConfig(List<Endpoint> seeds, Duration timeout, int maxOperationCount, boolean forwardsWrites) {
        this(seeds, timeout, maxOperationCount, forwardsWrites, DEFAULT_MAX_CHUNK_COUNT, DEFAULT_MAX_ARRAY_BYTES, null);
    }

    public ClientConfig(List<Endpoint> seeds) {
        this(seeds, DEFAULT_TIMEOUT, DEFAULT_MAX_OPERATION_COUNT, false);
    }

    public ClientConfig withWriteForwarding(boolean isEnabled) {
        return new ClientConfig(
                seeds, timeout, maxOperationCount, isEnabled, maxChunkCount, maxArrayBytes, localNodeName);
    }

    public ClientConfig withMaxChunkCount(int chunkCount) {
        return new ClientConfig(
                seeds, timeout, maxOperationCount, forwardsWrites, chunkCount, maxArrayBytes, localNodeName);
    }

    public ClientConfig withLocalNode(String nodeName) {
        return new ClientConfig(
                seeds, timeout, maxOperationCount, forwardsWrites, maxChunkCount, maxArrayBytes, nodeName);
    }

    /** Returns how many of the chunks are the first of a transfer. The others are for reading ahead. */
    int getMaxTransferCount() {
        return maxChunkCount / 7 * 4;
    }
}
