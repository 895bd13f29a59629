package io.epochstore.core.map;

import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Builds maps of nodes 1 to 5, which registered in epoch 1. */
public final class TestMaps {
    private TestMaps() {}

    public static NodeInfo createNode(int id, long incarnation, long storeIncarnation, NodeHealth health) {
        NodeProfile profile = new NodeProfile(new Endpoint("node-" + id, "host", id), "", "rack", "host", 1);
        return new NodeInfo(id, profile, new UUID(0, id), incarnation, storeIncarnation, NodeState.ACTIVE, health, 0);
    }

    public static ClusterMap createMap(NodeInfo... changedNodes) {
        List<NodeInfo> nodes = IntStream.rangeClosed(1, 5)
                .mapToObj(id -> createNode(id, 1, 1, NodeHealth.UP))
                .toList();
        ClusterMap map = new ClusterMap(new UUID(0, 0), 19, 1, Settings.DEFAULTS, nodes, List.of(), List.of());
        return new MapDelta(20, List.of(changedNodes), List.of(), List.of(), null, null, 0).applyTo(map);
    }

    /** Returns an assignment to nodes 3, 4 and 5, which replaced nodes 1, 2 and 3 in epoch 10. */
    public static Assignment createAssignment(SyncedEpoch... syncedEpochs) {
        ReplicaSet previous = new ReplicaSet(1, 2, 3, 5, 10, 0);
        return new Assignment(
                new ReplicaSet(3, 4, 5, 10, 0, 0), List.of(previous), List.of(syncedEpochs), List.of(), 5);
    }
}
