package io.epochstore.ledger.status;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.state.SafetyCheck;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Selects nodes whose joint maintenance P8 would admit, going by heartbeats. The request itself is checked again. */
final class MaintenanceBatch {
    private MaintenanceBatch() {}

    /** Goes rack by rack, since the nodes of one rack share no partition, and starts with the largest. */
    static List<Integer> selectNodeIds(
            ClusterMap map, ClusterObservation observation, Set<String> candidateNames, int maxCount) {
        Map<String, List<Integer>> candidatesByRack = new TreeMap<>();
        for (NodeInfo node : map.nodes()) {
            if (node.state() == NodeState.ACTIVE
                    && (candidateNames.isEmpty() || candidateNames.contains(node.name()))) {
                candidatesByRack
                        .computeIfAbsent(node.profile().rack(), _ -> new ArrayList<>())
                        .add(node.id());
            }
        }
        Map<Integer, List<Integer>> partitionsByNodeId = new HashMap<>();
        for (int partition = 0; partition < map.assignments().size(); partition++) {
            Assignment assignment = map.getAssignment(partition);
            for (List<Integer> nodeIds : List.of(assignment.listAssignedNodeIds(), assignment.formerHolderIds())) {
                for (int nodeId : nodeIds) {
                    partitionsByNodeId
                            .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                            .add(partition);
                }
            }
        }
        BitSet servingIds = new BitSet();
        map.nodes().forEach(node -> servingIds.set(node.id(), node.isLive()));

        List<Integer> candidateIds = candidatesByRack.values().stream()
                .sorted(Comparator.comparingInt(rack -> -rack.size()))
                .flatMap(List::stream)
                .toList();
        List<Integer> selectedIds = new ArrayList<>();
        for (int candidateId : candidateIds) {
            IntPredicate keepsCopies = partition -> CopyRule.countCopies(
                            map,
                            map.getAssignment(partition),
                            id -> id != candidateId && servingIds.get(id) && observation.isSoundHolder(id, partition),
                            _ -> true)
                    >= SafetyCheck.MIN_LIVE_COPIES;
            if (selectedIds.size() < maxCount
                    && partitionsByNodeId.getOrDefault(candidateId, List.of()).stream()
                            .allMatch(keepsCopies::test)) {
                selectedIds.add(candidateId);
                servingIds.clear(candidateId);
            }
        }
        return selectedIds;
    }
}
