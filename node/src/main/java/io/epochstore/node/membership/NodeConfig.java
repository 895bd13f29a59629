package io.epochstore.node.membership;

import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.message.CredentialStatus;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.version.ProcessVersion;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a storage node needs to join a cluster.
 *
 * @param ledgerSeeds RPC addresses of ledger members; the node learns the others from them
 * @param cacheBytes the heap that the cache of hot blobs may take
 * @param credentialStatus supplies null without TLS
 * @param bootId of the node's machine, or null if that has none
 */
public record NodeConfig(
        UUID clusterId,
        NodeProfile profile,
        List<Endpoint> ledgerSeeds,
        long cacheBytes,
        ProcessVersion version,
        Supplier<@Nullable CredentialStatus> credentialStatus,
        @Nullable UUID bootId) {
    private static final long MAX_CACHE_BYTES = 32 << 20;

    /** The caches of all nodes of a JVM take at most this part of its heap. */
    private static final int CACHE_HEAP_DIVISOR = 6;

    public NodeConfig(UUID clusterId, NodeProfile profile, List<Endpoint> ledgerSeeds) {
        this(clusterId, profile, ledgerSeeds, MAX_CACHE_BYTES, ProcessVersion.CURRENT);
    }

    public NodeConfig(
            UUID clusterId, NodeProfile profile, List<Endpoint> ledgerSeeds, long cacheBytes, ProcessVersion version) {
        this(clusterId, profile, ledgerSeeds, cacheBytes, version, () -> null, null);
    }

    /** Returns the cache size of each of the {@code jvmNodeCount} nodes that share a heap. */
    public static long computeCacheBytes(long heapBytes, int jvmNodeCount) {
        return Math.min(MAX_CACHE_BYTES, heapBytes / CACHE_HEAP_DIVISOR / jvmNodeCount);
    }
}
