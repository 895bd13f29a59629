package io.epochstore.core.map;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The placement of one partition.
 *
 * @param previous the superseded sets that are not settled, oldest first
 * @param syncedEpochs an entry for each named node that has synced in its present incarnation
 * @param deferredNodeIds the current members that are substitutes whose backfill is not ordered
 * @param settledEpoch the epoch of the last settle; a sync report for an older epoch is void (P7)
 */
public record Assignment(
        ReplicaSet current,
        List<ReplicaSet> previous,
        List<SyncedEpoch> syncedEpochs,
        List<Integer> deferredNodeIds,
        long settledEpoch) {
    /** Returns the node's synced epoch, or 0 if it has no entry. */
    public long getSyncedEpoch(int nodeId) {
        for (int index = 0; index < syncedEpochs.size(); index++) {
            if (syncedEpochs.get(index).nodeId() == nodeId) {
                return syncedEpochs.get(index).epoch();
            }
        }
        return 0;
    }

    /** Whether the node has all of the partition's data, apart from recent writes that sync is still copying. */
    public boolean isFullHolder(int nodeId) {
        return getSyncedEpoch(nodeId) > 0;
    }

    public boolean isDeferred(int nodeId) {
        return deferredNodeIds.contains(nodeId);
    }

    public boolean isSettled() {
        return previous.isEmpty();
    }

    /** Whether the current set or a previous set contains the node. */
    public boolean namesNode(int nodeId) {
        if (current.contains(nodeId)) {
            return true;
        }
        for (int index = 0; index < previous.size(); index++) {
            if (previous.get(index).contains(nodeId)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the nodes of all sets: the current members first, and then the others from newest to oldest. */
    public List<Integer> listNamedNodeIds() {
        if (previous.isEmpty()) {
            return current.listNodeIds();
        }
        Set<Integer> nodeIds = new LinkedHashSet<>(current.listNodeIds());
        previous.reversed().forEach(set -> nodeIds.addAll(set.listNodeIds()));
        return List.copyOf(nodeIds);
    }
}
