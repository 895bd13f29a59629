package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Modified copies of the map's placement records, which only the ledger creates. */
public final class Assignments {
    private Assignments() {}

    static Assignment withSets(Assignment old, ReplicaSet current, List<ReplicaSet> previous) {
        return new Assignment(
                current,
                List.copyOf(previous),
                old.syncedEpochs(),
                old.deferredNodeIds(),
                old.settledEpoch(),
                old.retainedEpochs(),
                old.formerHolderIds());
    }

    static Assignment withSyncedEpochs(
            Assignment old, List<SyncedEpoch> syncedEpochs, List<SyncedEpoch> retainedEpochs) {
        return new Assignment(
                old.current(),
                old.previous(),
                List.copyOf(syncedEpochs),
                old.deferredNodeIds(),
                old.settledEpoch(),
                List.copyOf(retainedEpochs),
                old.formerHolderIds());
    }

    public static Assignment withDeferredNodeIds(Assignment old, List<Integer> nodeIds) {
        return new Assignment(
                old.current(),
                old.previous(),
                old.syncedEpochs(),
                List.copyOf(nodeIds),
                old.settledEpoch(),
                old.retainedEpochs(),
                old.formerHolderIds());
    }

    static Assignment withSettledEpoch(Assignment old, long settledEpoch) {
        return new Assignment(
                old.current(),
                old.previous(),
                old.syncedEpochs(),
                old.deferredNodeIds(),
                settledEpoch,
                old.retainedEpochs(),
                old.formerHolderIds());
    }

    /** Makes those of {@code holderIds} that are unassigned the former holders. */
    public static Assignment withFormerHolders(Assignment old, Stream<Integer> holderIds) {
        return new Assignment(
                old.current(),
                old.previous(),
                old.syncedEpochs(),
                old.deferredNodeIds(),
                old.settledEpoch(),
                old.retainedEpochs(),
                holderIds.filter(id -> !old.isAssignedTo(id)).distinct().toList());
    }

    static Assignment withoutFormerHolders(Assignment old, Collection<Integer> nodeIds) {
        return withFormerHolders(old, old.formerHolderIds().stream().filter(id -> !nodeIds.contains(id)));
    }

    /** Applies {@code change} to the current set and to each previous set. */
    static Assignment changeSets(Assignment old, UnaryOperator<ReplicaSet> change) {
        return withSets(
                old,
                change.apply(old.current()),
                old.previous().stream().map(change).toList());
    }

    static List<Integer> replaceElement(List<Integer> nodeIds, int slot, int nodeId) {
        List<Integer> changed = new ArrayList<>(nodeIds);
        changed.set(slot, nodeId);
        return List.copyOf(changed);
    }

    /** Returns {@code entries} with {@code epoch} for the node, or without its entry if that is 0. */
    static List<SyncedEpoch> replaceEpoch(List<SyncedEpoch> entries, int nodeId, long epoch) {
        List<SyncedEpoch> changed = new ArrayList<>(entries);
        changed.removeIf(entry -> entry.nodeId() == nodeId);
        if (epoch > 0) {
            changed.add(new SyncedEpoch(nodeId, epoch));
        }
        return changed;
    }
}
