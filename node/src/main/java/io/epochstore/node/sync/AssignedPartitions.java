package io.epochstore.node.sync;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.node.membership.LocalView;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Tracks the partitions assigned to this node, and those that list it as a former holder, without a look into every
 * assignment at every epoch.
 */
final class AssignedPartitions {
    private final BitSet partitions = new BitSet();
    private final BitSet formerPartitions = new BitSet();
    private List<Assignment> knownAssignments = List.of();
    private SetStarts setStarts = SetStarts.NONE;

    /** The first listener of the view, so the others see the result. */
    @SuppressWarnings("ReferenceEquality") // A delta keeps the instances of the assignments that it does not change.
    void update(LocalView view) {
        if (!view.hasPlacement()) {
            partitions.clear();
            formerPartitions.clear();
            knownAssignments = List.of();
            setStarts = SetStarts.NONE;
            return;
        }
        List<Assignment> assignments = view.getMap().assignments();
        int selfId = view.getSelf().id();
        for (int partition = 0; assignments != knownAssignments && partition < assignments.size(); partition++) {
            Assignment assignment = assignments.get(partition);
            if (knownAssignments.isEmpty() || assignment != knownAssignments.get(partition)) {
                partitions.set(partition, assignment.isAssignedTo(selfId));
                formerPartitions.set(partition, assignment.formerHolderIds().contains(selfId));
            }
        }
        knownAssignments = assignments;
        setStarts = setStarts.followMap(view.getMap(), this, view.getSelf().incarnation());
    }

    /** Returns the starts of the sets in the view's map. */
    SetStarts getSetStarts() {
        return setStarts;
    }

    /** Returns the partitions of which this node is a full holder, and so serves the reads, as a part of an average node's. */
    double computeReadShare(LocalView view) {
        if (!view.hasPlacement()) {
            return 1;
        }
        ClusterMap map = view.getMap();
        long heldCount = partitions.stream()
                .filter(partition ->
                        map.getAssignment(partition).isFullHolder(view.getSelf().id()))
                .count();
        long activeCount = map.nodes().stream().filter(NodeInfo::canJoinSet).count();
        return (double) (heldCount * activeCount) / (ReplicaSet.SIZE * map.getPartitionCount());
    }

    BitSet copyFormerPartitions() {
        return (BitSet) formerPartitions.clone();
    }

    boolean contains(int partition) {
        return partitions.get(partition);
    }

    void forEach(IntConsumer action) {
        partitions.stream().forEach(action);
    }
}
