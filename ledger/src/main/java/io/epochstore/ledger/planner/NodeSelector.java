package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Chooses the node for a slot: the lowest placement penalty first, and then the lowest load relative to its target.
 * Ties are broken at random, which scatters a node's partitions over all of its possible peers.
 */
final class NodeSelector {
    private final Layout layout;
    private final int[] candidateIds;
    private final RandomGenerator random;

    /** A fraction of a partition that is added to each candidate's load, and drawn again when it is chosen. */
    private final double[] jitters;

    NodeSelector(Layout layout, int[] candidateIds, RandomGenerator random) {
        this.layout = layout;
        this.candidateIds = candidateIds;
        this.random = random;
        jitters = random.doubles(candidateIds.length).toArray();
    }

    int[] getCandidateIds() {
        return candidateIds;
    }

    /** Returns a node with space for the partition, or {@code NO_NODE}. */
    int selectHome(int partition, int slot) {
        return selectLeastBusyHome(partition, slot, _ -> 0);
    }

    /** As {@link #selectHome}, but {@code fetchCount} goes before the load, whose relative value is about 1. */
    int selectLeastBusyHome(int partition, int slot, IntUnaryOperator fetchCount) {
        return selectNode(
                layout.getFutureHomeId(partition, Layout.getOtherSlot(slot, 0)),
                layout.getFutureHomeId(partition, Layout.getOtherSlot(slot, 1)),
                false,
                fetchCount,
                id -> layout.canReceive(partition, id));
    }

    /**
     * As {@link #selectHome}, for a slot whose home is leaving. The slot's substitute has the recent writes and needs no
     * replacement, so it wins unless it is a worse home.
     */
    int selectSuccessor(int partition, int slot) {
        int otherId = selectHome(partition, slot);
        int memberId = layout.getMemberId(partition, slot);
        boolean isBackfilled = !layout.getAssignment(partition).isDeferred(memberId);
        if (!layout.isAvailable(memberId)
                || layout.lacksSpace(memberId)
                || (!isBackfilled && !layout.hasSpace(memberId, layout.getPartitionBytes(partition)))) {
            return otherId;
        }
        boolean prefersMember = otherId == NO_NODE
                || (layout.computeHomePenalty(partition, slot, memberId)
                                <= layout.computeHomePenalty(partition, slot, otherId)
                        && (isBackfilled || layout.getSurplus(memberId) < layout.getSurplus(otherId) + 1));
        return prefersMember ? memberId : otherId;
    }

    /** Chooses as for a home, so that the writes that the substitute takes are in the right location if repair follows. */
    int selectSubstitute(int partition, int slot, long requiredBytes) {
        return selectSubstitute(partition, slot, id -> layout.hasSpace(id, requiredBytes));
    }

    /**
     * As {@link #selectSubstitute}, for a member that is full. A nearly full node takes no slot that would leave fewer than two members
     * with all of the partition's blobs. It would soon be full too, and no set could then renew both the older blobs and the newer.
     */
    int selectSubstituteOfFullMember(int partition, int slot) {
        boolean needsSpareBytes = splitsPartition(partition, slot);
        return selectSubstitute(
                partition, slot, id -> layout.hasSpace(id, 0) && (!needsSpareBytes || layout.getSpareBytes(id) > 0));
    }

    /** Whether a full node already has a substitute in another slot, or this slot's substitute has writes that a full member lacks. */
    private boolean splitsPartition(int partition, int slot) {
        Assignment assignment = layout.getAssignment(partition);
        boolean isSubstitute = assignment.isDeferred(layout.getMemberId(partition, slot));
        for (int index = 0; index < ReplicaSet.SIZE - 1; index++) {
            int otherSlot = Layout.getOtherSlot(slot, index);
            int memberId = layout.getMemberId(partition, otherSlot);
            if ((assignment.isDeferred(memberId) && layout.isFull(layout.getHomeId(partition, otherSlot)))
                    || (isSubstitute && layout.isFull(memberId))) {
                return true;
            }
        }
        return false;
    }

    private int selectSubstitute(int partition, int slot, IntPredicate hasSpace) {
        return selectNode(
                getLiveMemberId(partition, Layout.getOtherSlot(slot, 0)),
                getLiveMemberId(partition, Layout.getOtherSlot(slot, 1)),
                true,
                _ -> 0,
                id -> hasSpace.test(id) && !layout.isUsed(partition, id));
    }

    /** Chooses a home for an empty partition whose other homes, so far, are the two peers. */
    int selectFirstHome(int peerId0, int peerId1) {
        return selectNode(peerId0, peerId1, false, _ -> 0, id -> id != peerId0 && id != peerId1);
    }

    private int getLiveMemberId(int partition, int slot) {
        int memberId = layout.getMemberId(partition, slot);
        return layout.isLive(memberId) ? memberId : NO_NODE;
    }

    private int selectNode(
            int peerId0, int peerId1, boolean countsSubstitutes, IntUnaryOperator fetchCount, IntPredicate isEligible) {
        int bestIndex = -1;
        int bestPenalty = Integer.MAX_VALUE;
        double bestLoad = Double.POSITIVE_INFINITY;
        for (int index = 0; index < candidateIds.length; index++) {
            int nodeId = candidateIds[index];
            int penalty = layout.getTopology().computePenalty(nodeId, peerId0, peerId1);
            if (penalty > bestPenalty) {
                continue;
            }
            int count = layout.getHomeCount(nodeId) + (countsSubstitutes ? layout.getSubstituteCount(nodeId) : 0);
            double load = (count + jitters[index]) / layout.getTargetLoad(nodeId) + fetchCount.applyAsInt(nodeId);
            if ((penalty < bestPenalty || load < bestLoad) && isEligible.test(nodeId)) {
                bestIndex = index;
                bestPenalty = penalty;
                bestLoad = load;
            }
        }
        if (bestIndex < 0) {
            return NO_NODE;
        }
        jitters[bestIndex] = random.nextDouble();
        return candidateIds[bestIndex];
    }
}
