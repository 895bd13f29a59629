package io.epochstore.core.map;

import io.epochstore.core.codec.Since;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The placement of one partition.
 *
 * @param previous the superseded sets that are not settled, oldest first
 * @param syncedEpochs an entry for each assigned node that has synced in its present incarnation
 * @param deferredNodeIds the current members that are substitutes whose backfill is not ordered
 * @param settledEpoch the epoch of the last settle; a sync report for an older epoch is void (P7)
 * @param retainedEpochs for each assigned node, the highest synced epoch of its earlier incarnations with the same data (P5)
 * @param formerHolderIds the unassigned nodes that may still hold blobs of the partition
 */
public record Assignment(
        ReplicaSet current,
        List<ReplicaSet> previous,
        List<SyncedEpoch> syncedEpochs,
        List<Integer> deferredNodeIds,
        long settledEpoch,
        @Since(2) List<SyncedEpoch> retainedEpochs,
        @Since(2) List<Integer> formerHolderIds) {

    /** Creates an assignment without retained epochs or former holders. */
    public Assignment(
            ReplicaSet current,
            List<ReplicaSet> previous,
            List<SyncedEpoch> syncedEpochs,
            List<Integer> deferredNodeIds,
            long settledEpoch) {
        this(current, previous, syncedEpochs, deferredNodeIds, settledEpoch, List.of(), List.of());
    }

    /** Returns the node's synced epoch, or 0 if it has no entry. */
    public long getSyncedEpoch(int nodeId) {
        return getEpoch(syncedEpochs, nodeId);
    }

    /** Returns the node's retained epoch, or 0 if it has no entry. */
    public long getRetainedEpoch(int nodeId) {
        return getEpoch(retainedEpochs, nodeId);
    }

    private static long getEpoch(List<SyncedEpoch> entries, int nodeId) {
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index).nodeId() == nodeId) {
                return entries.get(index).epoch();
            }
        }
        return 0;
    }

    /** Whether the node has copied the partition once. It may have missed any set since: {@link CopyRule} says what it holds. */
    public boolean isFullHolder(int nodeId) {
        return getSyncedEpoch(nodeId) > 0;
    }

    /** Whether the node has copied the partition into its present data directory, in this or an earlier incarnation. */
    public boolean hasEverSynced(int nodeId) {
        return isFullHolder(nodeId) || getRetainedEpoch(nodeId) > 0;
    }

    /** Whether the node has yet to copy blobs that were saved without it, as a substitute or a node with a new disk has. */
    public boolean mayLackEarlierBlobs(int nodeId) {
        return previous.stream()
                .anyMatch(set ->
                        getSyncedEpoch(nodeId) < set.endEpoch() && !(set.contains(nodeId) && hasEverSynced(nodeId)));
    }

    public boolean isDeferred(int nodeId) {
        return deferredNodeIds.contains(nodeId);
    }

    public boolean isSettled() {
        return previous.isEmpty();
    }

    /** Whether {@code node} was a member of a previous set, and has had an empty data directory since. */
    public boolean hasSetLostBy(NodeInfo node) {
        return previous.stream().anyMatch(set -> set.contains(node.id()) && node.isReformattedSince(set));
    }

    /** Whether the current set or a previous set contains the node. */
    public boolean isAssignedTo(int nodeId) {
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

    /** Returns the previous sets and the current one, oldest first. */
    public List<ReplicaSet> listSets() {
        return Stream.concat(previous.stream(), Stream.of(current)).toList();
    }

    /** Returns the nodes of all sets: the current members first, and then the others from newest to oldest. */
    public List<Integer> listAssignedNodeIds() {
        if (previous.isEmpty()) {
            return current.listNodeIds();
        }
        Set<Integer> nodeIds = new LinkedHashSet<>(current.listNodeIds());
        previous.reversed().forEach(set -> nodeIds.addAll(set.listNodeIds()));
        return List.copyOf(nodeIds);
    }
}
