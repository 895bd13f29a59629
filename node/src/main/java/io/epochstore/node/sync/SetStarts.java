package io.epochstore.node.sync;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first epoch whose writes each set of one map stands for. The ledger merges a previous set into a later one with the same
 * members, and keeps the later start. A tail must begin by the earlier one, so the node derives that from the maps that it adopts.
 * Immutable.
 */
final class SetStarts {
    static final SetStarts NONE = new SetStarts(null, Map.of());

    private record SetKey(int partition, long startEpoch) {}

    private final @Nullable ClusterMap map;

    /** Has an entry for each previous set of the assigned partitions. */
    private final Map<SetKey, Long> firstEpochs;

    private SetStarts(@Nullable ClusterMap map, Map<SetKey, Long> firstEpochs) {
        this.map = map;
        this.firstEpochs = firstEpochs;
    }

    /** Returns a lower bound for the epochs of the writes of {@code set}, which this node may have missed in its present incarnation. */
    long getFirstEpoch(int partition, ReplicaSet set) {
        return firstEpochs.getOrDefault(new SetKey(partition, set.startEpoch()), set.startEpoch());
    }

    /** Returns the starts of {@code newMap}, in which this node has {@code incarnation}. */
    SetStarts followMap(ClusterMap newMap, AssignedPartitions partitions, long incarnation) {
        Map<SetKey, Long> newFirstEpochs = new HashMap<>();
        partitions.forEach(partition -> {
            for (ReplicaSet set : newMap.getAssignment(partition).previous()) {
                newFirstEpochs.put(
                        new SetKey(partition, set.startEpoch()),
                        computeFirstEpoch(newMap, partition, set, incarnation));
            }
        });
        return new SetStarts(newMap, newFirstEpochs);
    }

    private long computeFirstEpoch(ClusterMap newMap, int partition, ReplicaSet set, long incarnation) {
        // A set that the node has never seen may have begun in any epoch that it has skipped.
        if (map == null) {
            return Math.min(set.startEpoch(), incarnation);
        }
        long firstEpoch = Math.min(getFirstEpoch(partition, set), map.epoch() + 1);
        Assignment oldAssignment = map.getAssignment(partition);
        Assignment newAssignment = newMap.getAssignment(partition);
        for (ReplicaSet older : oldAssignment.listSets()) {
            if (older.startEpoch() < set.startEpoch()
                    && canMerge(newMap, older, set)
                    && newAssignment.previous().stream().noneMatch(kept -> kept.startEpoch() == older.startEpoch())) {
                firstEpoch = Math.min(firstEpoch, getFirstEpoch(partition, older));
            }
        }
        return firstEpoch;
    }

    /** A necessary condition of the ledger's merge. A set that has settled instead only makes the bound lower than it could be. */
    private static boolean canMerge(ClusterMap map, ReplicaSet older, ReplicaSet later) {
        return older.listNodeIds().stream()
                .map(map::getNode)
                .allMatch(node ->
                        later.contains(node.id()) && node.hasRestartedSince(older) == node.hasRestartedSince(later));
    }
}
