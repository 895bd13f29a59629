package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** A group of nodes, in a form that can be tested against every partition without allocating. */
public final class NodeFilter {
    private final BitSet nodeIds = new BitSet();

    public NodeFilter(Collection<Integer> members) {
        members.forEach(nodeIds::set);
    }

    /** Returns the filter of the nodes of {@code map} that meet {@code condition}. */
    public static NodeFilter selectNodes(ClusterMap map, Predicate<NodeInfo> condition) {
        return new NodeFilter(
                map.nodes().stream().filter(condition).map(NodeInfo::id).toList());
    }

    boolean isEmpty() {
        return nodeIds.isEmpty();
    }

    public boolean containsNode(int nodeId) {
        return nodeIds.get(nodeId);
    }

    public boolean intersectsSet(ReplicaSet set) {
        return nodeIds.get(set.nodeId0()) || nodeIds.get(set.nodeId1()) || nodeIds.get(set.nodeId2());
    }

    /** Whether the current set or a previous set contains one of the nodes. */
    public boolean isAssignedIn(Assignment assignment) {
        return intersectsSet(assignment.current())
                || (!assignment.isSettled() && assignment.previous().stream().anyMatch(this::intersectsSet));
    }

    public boolean isFormerHolderOf(Assignment assignment) {
        return assignment.formerHolderIds().stream().anyMatch(nodeIds::get);
    }

    /** Whether one of the nodes is assigned to the partition, or is one of its homes. */
    public boolean isAssignedTo(LedgerState state, int partition) {
        List<Integer> homeIds = state.partitionRecords().get(partition).homeIds();
        return isAssignedIn(state.map().getAssignment(partition))
                || nodeIds.get(homeIds.get(0))
                || nodeIds.get(homeIds.get(1))
                || nodeIds.get(homeIds.get(2));
    }
}
