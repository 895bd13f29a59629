package io.epochstore.node.sync;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.runtime.Endpoint;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A process from which blobs can be fetched: a node of the map, or a retired one that hands its blobs over. */
record BlobSource(int nodeId, Endpoint endpoint) {
    /** Stands for the ID of a retired node, which the map may no longer contain. */
    static final int RETIRED_NODE_ID = -1;

    static @Nullable BlobSource findNode(ClusterMap map, int nodeId) {
        NodeInfo node = map.findNode(nodeId);
        return node == null ? null : new BlobSource(nodeId, node.endpoint());
    }

    /** Returns the nodes that the sets of {@code partition} name, and then its former holders. */
    static List<BlobSource> listHolders(ClusterMap map, int partition) {
        Assignment assignment = map.getAssignment(partition);
        return Stream.concat(assignment.listAssignedNodeIds().stream(), assignment.formerHolderIds().stream())
                .map(nodeId -> new BlobSource(nodeId, map.getNode(nodeId).endpoint()))
                .toList();
    }

    boolean isRetired() {
        return nodeId == RETIRED_NODE_ID;
    }
}
