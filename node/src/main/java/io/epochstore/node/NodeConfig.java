package io.epochstore.node;

import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.runtime.Endpoint;
import java.util.List;
import java.util.UUID;

/**
 * What a storage node needs to join a cluster.
 *
 * @param ledgerSeeds RPC addresses of ledger members; the node learns the others from them
 */
public record NodeConfig(UUID clusterId, NodeProfile profile, List<Endpoint> ledgerSeeds) {}
