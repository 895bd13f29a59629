package io.epochstore.admin.api;

import io.epochstore.core.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What slows or loads the cluster, from the nodes' recent reports to one member. The lists begin with the worst.
 *
 * @param reportingNodeCount how many of the {@code nodeCount} nodes that are not retired have lately reported
 * @param typicalLatency the median over the nodes
 * @param clientLoad the requests of all clients
 */
public record Diagnostics(
        int nodeCount,
        int reportingNodeCount,
        List<SlowNode> slowNodes,
        Latency typicalLatency,
        Load clientLoad,
        List<HotBlob> hotBlobs,
        List<HeavyClient> heavyClients,
        Scrub scrub,
        Capacity capacity) {
    /** A node that is much slower than the others. Its {@code causes} are among {@code probes}, {@code reads} and {@code writes}. */
    public record SlowNode(String node, String rack, String host, List<String> causes, Latency latency) {}

    /**
     * A node's latency. A value is null if there are no samples.
     *
     * @param peerP75Micros the round trip of its peers' probes
     * @param clientP99Micros of small requests, from the moment at which the client sent them, in the worst report
     * @param readMedianMicros the time within the node, as is {@code writeMedianMicros}
     */
    public record Latency(
            @Nullable Long peerP75Micros,
            @Nullable Long clientP99Micros,
            @Nullable Long readMedianMicros,
            @Nullable Long writeMedianMicros) {}

    /** Rates that are estimated from a sample. {@code relativeError} is one standard error, as a fraction. */
    public record Load(double estimatedRequestsPerSecond, long estimatedBytesPerSecond, double relativeError) {}

    /** A blob, and the busiest of the {@code nodeCount} nodes whose samples have requests for it. */
    public record HotBlob(Digest digest, Load load, int nodeCount, List<String> nodes) {}

    /** A client. Its {@code name} is its own claim. */
    public record HeavyClient(String address, String name, String protocol, Load load) {}

    /**
     * The sum of the nodes' present passes. The times are those of the node that needs longest, and null while some node that has
     * content verifies none.
     *
     * @param slowestNode the node with the longest pass
     * @param stalledNodes those that have verified nothing for a minute
     */
    public record Scrub(
            long scrubbedBytes,
            long totalBytes,
            long bytesPerSecond,
            @Nullable Long estimatedPassSeconds,
            @Nullable Long estimatedSecondsLeft,
            @Nullable String slowestNode,
            List<String> stalledNodes) {}

    /** The free space, and how long it lasts at the growth of the last minutes. The estimates are null without growth. */
    public record Capacity(
            long freeBytes,
            long growthBytesPerSecond,
            @Nullable Long estimatedSecondsUntilFull,
            @Nullable String firstFullNode,
            @Nullable Long estimatedSecondsUntilFirstFull) {}
}
