package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.MassFailure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.IntStream;

/**
 * The <em>observers</em> of one tick, which are the nodes whose reports count against other nodes, and their suspicions. They
 * are the responsive nodes in service, or all responsive nodes if there is none.
 */
final class PeerEvidence {
    private static final int CORROBORATING_RACKS = 2;

    private final NavigableMap<Integer, NodeObservation> observations;
    private final List<NodeInfo> observers;
    private final int requiredRackCount;
    private final Map<Integer, List<NodeInfo>> accusersByNodeId = new HashMap<>();

    PeerEvidence(ClusterMap map, NavigableMap<Integer, NodeObservation> observations) {
        this.observations = observations;
        List<NodeInfo> responsiveNodes = map.nodes().stream()
                .filter(node -> getObservation(node.id()).isResponsive())
                .toList();
        List<NodeInfo> nodesInService =
                responsiveNodes.stream().filter(MassFailure::isInService).toList();
        observers = nodesInService.isEmpty() ? responsiveNodes : nodesInService;
        requiredRackCount = countRequiredRacks(observers);
        for (NodeInfo observer : observers) {
            for (int suspectId : getObservation(observer.id()).listSuspectedNodeIds()) {
                accusersByNodeId
                        .computeIfAbsent(suspectId, _ -> new ArrayList<>())
                        .add(observer);
            }
        }
    }

    /** Returns the number of racks in which {@code reporters} must agree: 2, or 1 if they are all in one rack. */
    static int countRequiredRacks(Collection<NodeInfo> reporters) {
        return Math.max(1, countCorroboratingRacks(reporters));
    }

    /** Returns the number of racks of {@code nodes}, up to the most that is ever required. */
    static int countCorroboratingRacks(Collection<NodeInfo> nodes) {
        return (int) nodes.stream()
                .map(node -> node.profile().rack())
                .distinct()
                .limit(CORROBORATING_RACKS)
                .count();
    }

    NavigableMap<Integer, NodeObservation> getObservations() {
        return observations;
    }

    NodeObservation getObservation(int nodeId) {
        return observations.getOrDefault(nodeId, NodeObservation.UNKNOWN);
    }

    List<NodeInfo> listObservers() {
        return observers;
    }

    /** Returns up to {@code maxCount} observers, in which each rack and host has about its share of all observers. */
    List<NodeInfo> sampleObservers(int maxCount) {
        List<NodeInfo> sorted = observers.stream()
                .sorted(Comparator.<NodeInfo, String>comparing(
                                node -> node.profile().rack())
                        .thenComparing(node -> node.profile().host()))
                .toList();
        int count = Math.min(maxCount, sorted.size());
        return IntStream.range(0, count)
                .mapToObj(index -> sorted.get((2 * index + 1) * sorted.size() / (2 * count)))
                .toList();
    }

    /** Whether observers in two racks suspect the node, or in one if all observers are in one rack. */
    boolean isCorroborated(int nodeId) {
        return countCorroboratingRacks(listAccusers(nodeId)) >= requiredRackCount;
    }

    /** At most one side of a split into two meets this. Without UDP, every node does. */
    boolean isSuspectedByMost(int nodeId) {
        return 2 * listAccusers(nodeId).size() > observers.size();
    }

    /** Whether gossip has enough evidence against the node, which is less for one that sends no heartbeats. */
    boolean isAccused(int nodeId) {
        return getObservation(nodeId).isResponsive() ? isSuspectedByMost(nodeId) : isCorroborated(nodeId);
    }

    private List<NodeInfo> listAccusers(int nodeId) {
        return accusersByNodeId.getOrDefault(nodeId, List.of());
    }
}
