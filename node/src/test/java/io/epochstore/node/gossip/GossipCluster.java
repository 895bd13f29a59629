package io.epochstore.node.gossip;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Nodes that run only gossip, on simulated time. A node's ID is its index, and its rack is the ID modulo 8. */
final class GossipCluster {
    static final UUID CLUSTER_ID = new UUID(1, 1);
    private static final int RACK_COUNT = 8;

    final Scheduler scheduler = new Scheduler(1);
    final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    final Set<Integer> unhealthyDiskIds = new HashSet<>();
    private final List<NodeInfo> nodes;
    private final SimulatedLoop[] loops;
    private final Gossip[] gossips;

    GossipCluster(int nodeCount) {
        nodes = IntStream.range(0, nodeCount)
                .mapToObj(GossipCluster::createNode)
                .toList();
        loops = new SimulatedLoop[nodeCount];
        gossips = new Gossip[nodeCount];
        IntStream.range(0, nodeCount).forEach(nodeId -> startNode(nodeId, CLUSTER_ID));
        scheduler.runFor(Duration.ofSeconds(2));
    }

    void startNode(int nodeId, UUID clusterId) {
        loops[nodeId] = scheduler.createLoop();
        Endpoint endpoint = getEndpoint(nodeId);
        gossips[nodeId] = new Gossip(
                clusterId, nodes.get(nodeId).storeId(), loops[nodeId], network.attach(endpoint, loops[nodeId]));
        gossips[nodeId].adoptMap(createMap(nodes));
        gossips[nodeId].start(() -> !unhealthyDiskIds.contains(nodeId));
    }

    void removeFromMap(int nodeId) {
        ClusterMap map =
                createMap(nodes.stream().filter(node -> node.id() != nodeId).toList());
        Arrays.stream(gossips).forEach(gossip -> gossip.adoptMap(map));
    }

    /** Gives the node a map in which another directory, at another address, has its name. */
    void reuseName(int nodeId) {
        String name = nodes.get(nodeId).name();
        NodeProfile profile = new NodeProfile(new Endpoint(name, "replacement", 1), "", "rack", "replacement", 1);
        List<NodeInfo> newNodes = new ArrayList<>(nodes);
        newNodes.remove(nodeId);
        newNodes.add(new NodeInfo(nodes.size(), profile, new UUID(1, 0), 1, 1, NodeState.ACTIVE, NodeHealth.UP, 0));
        gossips[nodeId].adoptMap(createMap(newNodes));
    }

    Endpoint getEndpoint(int nodeId) {
        return nodes.get(nodeId).endpoint();
    }

    SimulatedLoop getLoop(int nodeId) {
        return loops[nodeId];
    }

    long countSuspecters(int nodeId) {
        return streamRunningIds().filter(id -> gossips[id].isSuspected(nodeId)).count();
    }

    long countReportingRacks(int nodeId) {
        return streamRunningIds()
                .filter(id -> gossips[id].listSuspectedNodeIds().contains(nodeId))
                .map(id -> id % RACK_COUNT)
                .distinct()
                .count();
    }

    /** Returns the nodes that any running node would report to the ledger. */
    Set<Integer> listReportedIds() {
        return streamRunningIds()
                .boxed()
                .flatMap(id -> gossips[id].listSuspectedNodeIds().stream())
                .collect(Collectors.toSet());
    }

    private IntStream streamRunningIds() {
        return IntStream.range(0, loops.length).filter(id -> !loops[id].isKilled());
    }

    private static ClusterMap createMap(List<NodeInfo> nodes) {
        return new ClusterMap(CLUSTER_ID, 1, 1, Settings.DEFAULTS, nodes, List.of(), List.of());
    }

    private static NodeInfo createNode(int nodeId) {
        String name = "node" + nodeId;
        NodeProfile profile = new NodeProfile(new Endpoint(name, name, 1), "", "rack" + nodeId % RACK_COUNT, name, 1);
        return new NodeInfo(nodeId, profile, new UUID(0, nodeId), 1, 1, NodeState.ACTIVE, NodeHealth.UP, 0);
    }
}
