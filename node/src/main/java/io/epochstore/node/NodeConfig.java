package io.epochstore.node;

import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.runtime.Endpoint;
import java.util.List;
import java.util.UUID;

/**
 * What a storage node needs to join a cluster.
 *
 * @param ledgerSeeds RPC addresses of ledger members; the node learns the others from them
 * @param cacheBytes the heap that the cache of hot blobs may take
 */
public record NodeConfig(UUID clusterId, NodeProfile profile, List<Endpoint> ledgerSeeds, long cacheBytes) {
    public static final long MAX_CACHE_BYTES = 32 << 20;

    public NodeConfig(UUID clusterId, NodeProfile profile, List<Endpoint> ledgerSeeds) {
        this(clusterId, profile, ledgerSeeds, MAX_CACHE_BYTES);
    }
}
