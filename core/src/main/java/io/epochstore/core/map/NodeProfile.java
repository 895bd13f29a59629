package io.epochstore.core.map;

import io.epochstore.core.runtime.Endpoint;

/**
 * What a storage process says about itself when it registers.
 *
 * @param endpoint its name, and its TCP address for RPC, whose port is also its UDP port for gossip
 * @param host the machine, which several nodes may share
 * @param capacityBytes the size of its disk, and so its placement weight
 */
public record NodeProfile(Endpoint endpoint, String httpUrl, String rack, String host, long capacityBytes) {
    public NodeLabels getLabels() {
        return new NodeLabels(rack, host);
    }

    public NodeProfile withLabels(NodeLabels labels) {
        return labels.equals(getLabels())
                ? this
                : new NodeProfile(endpoint, httpUrl, labels.rack(), labels.host(), capacityBytes);
    }
}
