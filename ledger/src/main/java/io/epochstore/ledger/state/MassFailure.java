package io.epochstore.ledger.state;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Recognizes an outage that is probably one fault, such as a switch or a power feed, and so will probably end with the
 * data intact. Copying all of it would be a migration storm.
 */
public final class MassFailure {
    private static final int MAX_DOWN_PERCENT = 10;
    private static final int MAX_INDEPENDENT_FAILURES = 2;
    private static final int MAX_INDEPENDENT_SILENCES = 8;

    private MassFailure() {}

    /** Whether a whole rack of several nodes, or more than 10% of the nodes and more than 2, are {@code DOWN}. */
    public static boolean isPresent(ClusterMap map) {
        Map<String, Integer> downCountsByRack = new TreeMap<>();
        Set<String> servingRacks = new HashSet<>();
        int nodeCount = 0;
        int downCount = 0;
        for (NodeInfo node : map.nodes()) {
            if (isInService(node) && node.health() != NodeHealth.FAILED) {
                nodeCount++;
                if (node.health() == NodeHealth.DOWN) {
                    downCount++;
                    downCountsByRack.merge(node.profile().rack(), 1, Integer::sum);
                } else {
                    servingRacks.add(node.profile().rack());
                }
            }
        }
        boolean isRackDown = downCountsByRack.entrySet().stream()
                .anyMatch(rack -> rack.getValue() > 1 && !servingRacks.contains(rack.getKey()));
        return isRackDown || (downCount > MAX_INDEPENDENT_FAILURES && 100 * downCount > MAX_DOWN_PERCENT * nodeCount);
    }

    /**
     * Whether more than 10% of the nodes, and more than 8, are silent. Overload looks like that. Substituting them would
     * send every node a large delta, and so silence more nodes; a real outage is handled when they are {@code DOWN}.
     */
    public static boolean isMassSilence(ClusterMap map, IntPredicate isSilent) {
        List<NodeInfo> nodes =
                map.nodes().stream().filter(MassFailure::isInService).toList();
        long silentCount =
                nodes.stream().filter(node -> isSilent.test(node.id())).count();
        return silentCount > MAX_INDEPENDENT_SILENCES && 100 * silentCount > (long) MAX_DOWN_PERCENT * nodes.size();
    }

    /** Whether the node is expected to run and to hold data. */
    public static boolean isInService(NodeInfo node) {
        return node.state() == NodeState.ACTIVE || node.state() == NodeState.DRAINING;
    }
}
