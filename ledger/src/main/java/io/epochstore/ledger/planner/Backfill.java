package io.epochstore.ledger.planner;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;
import io.epochstore.ledger.state.PartitionRecord;
import io.epochstore.ledger.state.SafetyCheck;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which substitutes copy their partition's older blobs. It counts the copies that each blob will have without that: those on
 * the <em>receivers</em>, which fetch all that they lack, and those that {@link CopyRule} finds on other nodes.
 */
final class Backfill {
    private final Layout layout;
    private final NodeSelector selector;
    private final PlanBuilder plan;
    private final LedgerState state;
    private final ClusterMap map;

    /** The partitions of the digests whose declared loss has not finished. */
    private final Set<Integer> declaredPartitions;

    Backfill(Layout layout, NodeSelector selector, PlanBuilder plan) {
        this.layout = layout;
        this.selector = selector;
        this.plan = plan;
        state = layout.getState();
        map = state.map();
        declaredPartitions = state.listActiveOperations().stream()
                .filter(operation -> operation.getType() == OperationType.DECLARE_LOSS)
                .flatMap(operation -> operation.request().digests().stream())
                .map(map::getPartition)
                .collect(Collectors.toSet());
    }

    /** Orders a backfill if a blob lacks a second live copy, or if an operation waits for the partition. */
    void planUrgentCopy(int partition) {
        int[] slots = listDeferredSlots(partition);
        if (slots.length == 0) {
            return;
        }
        Assignment assignment = layout.getAssignment(partition);
        // A receiver that is catching up counts: a backfill would not give a second copy any sooner.
        List<Integer> receiverIds = streamReceivers(partition)
                .filter(id ->
                        layout.isLive(id) && (assignment.current().contains(id) || !plan.isGateStalled(partition)))
                .toList();
        int missingCount = SafetyCheck.MIN_LIVE_COPIES - receiverIds.size();
        IntPredicate isCounted = id -> layout.isLive(id) && !receiverIds.contains(id);
        boolean lacksSecondCopy = lacksSecondCopy(partition, receiverIds);
        // A node is safe to stop only once two current members have synced (P8).
        boolean isMaintenanceWaiting = missingCount > 0
                && assignment.listAssignedNodeIds().stream()
                        .anyMatch(id -> map.getNode(id).state().isMaintenance());
        // The slot of a draining home that serves gets its new home in a wave.
        boolean isAwaited = isSettlingAwaited(partition)
                && Arrays.stream(slots)
                        .map(slot -> layout.getHomeId(partition, slot))
                        .anyMatch(id -> !layout.isLive(id) || layout.isFull(id));
        if ((lacksSecondCopy || isMaintenanceWaiting || isAwaited) && !tryBackfill(partition, slots)) {
            long holderCount = assignment.listAssignedNodeIds().stream()
                    .filter(id -> isCounted.test(id) && assignment.hasEverSynced(id))
                    .count();
            // A backfill begins with the oldest blobs. Unless those need it, one that does not fit would only fill the
            // substitute.
            if (holderCount < missingCount) {
                addBackfill(partition, slots[0]);
            } else if (lacksSecondCopy) {
                Arrays.stream(slots)
                        .filter(slot -> layout.canBackfillSecondCopy(partition, layout.getMemberId(partition, slot)))
                        .findFirst()
                        .ifPresent(slot -> addBackfill(partition, slot));
            }
        }
    }

    /** A receiver that lags may be unable to reach the last holder, so it counts only for what {@link CopyRule} proves. */
    private boolean lacksSecondCopy(int partition, List<Integer> receiverIds) {
        List<Integer> fetchingIds =
                receiverIds.stream().filter(id -> !isLagging(partition, id)).toList();
        int otherCount = CopyRule.countCopies(
                map,
                layout.getAssignment(partition),
                id -> layout.isLive(id) && !fetchingIds.contains(id),
                id -> !layout.isFull(id) && !(receiverIds.contains(id) && isLagging(partition, id)));
        return otherCount < SafetyCheck.MIN_LIVE_COPIES - fetchingIds.size();
    }

    /** Orders the backfills for third copies that no receiver and no other move of this plan will make. */
    void planThirdCopies() {
        for (int partition : layout.listCandidates(_ -> false)) {
            int[] slots = Arrays.stream(listDeferredSlots(partition))
                    .filter(slot -> !canCatchUp(layout.getHomeId(partition, slot)))
                    .toArray();
            if (slots.length > 0
                    && layout.getAssignment(partition).previous().stream()
                            .anyMatch(set -> countFutureCopies(partition, set) < ReplicaSet.SIZE)) {
                tryBackfill(partition, slots);
            }
        }
    }

    /** Counts the copies of the writes of {@code set} once the absent nodes that are not lost have returned. */
    private long countFutureCopies(int partition, ReplicaSet set) {
        List<Integer> holderIds = Stream.concat(
                        streamReceivers(partition),
                        listHomeIds(partition).stream().filter(id -> isIntactFullHome(partition, set, id)))
                .toList();
        IntPredicate isCounted = id -> !holderIds.contains(id)
                && !state.isLost(map.getNode(id))
                && !(layout.isFull(id) && hasDamage(partition, id));
        return (long) holderIds.size()
                + CopyRule.countCopiesOfWrites(
                        map, layout.getAssignment(partition), set, isCounted, id -> !layout.isFull(id));
    }

    /** Such a home counts as a copy, since it has its substitute fetch the writes that it has refused. */
    private boolean isIntactFullHome(int partition, ReplicaSet set, int homeId) {
        return layout.isFull(homeId)
                && set.contains(homeId)
                && !state.isLost(map.getNode(homeId))
                && layout.getAssignment(partition).isFullHolder(homeId)
                && !hasDamage(partition, homeId)
                && !isLaggingWithoutSubstitute(partition, homeId);
    }

    /** Whether the full home lacks writes, and stays a member because no node can replace it. */
    private boolean isLaggingWithoutSubstitute(int partition, int homeId) {
        int slot = layout.getAssignment(partition).current().listNodeIds().indexOf(homeId);
        return slot >= 0
                && isLagging(partition, homeId)
                && (plan.isGateStalled(partition)
                        || selector.selectSubstituteOfFullMember(partition, slot) == PartitionRecord.NO_NODE);
    }

    private boolean isLagging(int partition, int nodeId) {
        return layout.getObservation()
                .getNode(nodeId)
                .contents()
                .laggingPartitions()
                .contains(partition);
    }

    private boolean hasDamage(int partition, int nodeId) {
        return layout.getObservation()
                .getNode(nodeId)
                .contents()
                .damagedPartitions()
                .contains(partition);
    }

    private Stream<Integer> streamReceivers(int partition) {
        Assignment assignment = layout.getAssignment(partition);
        return Stream.concat(
                        assignment.current().listNodeIds().stream()
                                .filter(id -> !assignment.isDeferred(id)
                                        && !layout.isFull(id)
                                        && !state.isLost(map.getNode(id))),
                        listHomeIds(partition).stream().filter(this::canCatchUp))
                .distinct();
    }

    /** Whether the home takes its slot back whenever it serves. */
    private boolean canCatchUp(int homeId) {
        return layout.canBeHome(homeId) && !layout.isFull(homeId);
    }

    private List<Integer> listHomeIds(int partition) {
        return state.partitionRecords().get(partition).homeIds();
    }

    /** Returns the slots whose substitute can begin a backfill in this plan, and whose home is not about to return. */
    private int[] listDeferredSlots(int partition) {
        Assignment assignment = layout.getAssignment(partition);
        if (plan.isDecided(partition) || assignment.deferredNodeIds().isEmpty()) {
            return new int[0];
        }
        return IntStream.range(0, ReplicaSet.SIZE)
                .filter(slot -> {
                    int memberId = layout.getMemberId(partition, slot);
                    int homeId = layout.getHomeId(partition, slot);
                    return assignment.isDeferred(memberId)
                            && layout.isAvailable(memberId)
                            && !layout.isFull(memberId)
                            && !(layout.isLive(homeId) && canCatchUp(homeId) && !plan.isGateStalled(partition));
                })
                .toArray();
    }

    /** Returns false if no node that can take a slot has space for the partition. A substitute without that space is first replaced. */
    private boolean tryBackfill(int partition, int[] slots) {
        for (int slot : slots) {
            if (layout.canBackfill(partition, layout.getMemberId(partition, slot))) {
                addBackfill(partition, slot);
                return true;
            }
        }
        if (plan.isGateStalled(partition)) {
            return false;
        }
        int substituteId = selector.selectSubstitute(partition, slots[0], layout.getPartitionBytes(partition));
        if (substituteId != PartitionRecord.NO_NODE) {
            plan.addMove(Move.Kind.SUBSTITUTE, partition, slots[0], substituteId);
            layout.addIncoming(partition, substituteId);
        }
        return substituteId != PartitionRecord.NO_NODE;
    }

    private void addBackfill(int partition, int slot) {
        plan.addMove(Move.Kind.BACKFILL, partition, slot, layout.getMemberId(partition, slot));
    }

    /** Whether a previous set holds up a declared loss, a release, or the drain of a node that has already been replaced. */
    private boolean isSettlingAwaited(int partition) {
        Assignment assignment = layout.getAssignment(partition);
        if (declaredPartitions.contains(partition)
                || assignment.formerHolderIds().stream()
                        .map(map::getNode)
                        .anyMatch(node -> node.isRetiring() && !node.isGone())) {
            return true;
        }
        return assignment.previous().stream()
                .anyMatch(set -> map.hasDeclaredMember(set)
                        || set.listNodeIds().stream()
                                .anyMatch(id -> map.getNode(id).state() == NodeState.DRAINING
                                        && !layout.isUsed(partition, id)));
    }
}
