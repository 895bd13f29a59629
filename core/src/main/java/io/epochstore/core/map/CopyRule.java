package io.epochstore.core.map;

import java.util.function.IntPredicate;

/**
 * P8: the one definition of a copy, for admission, completion, repair and status.
 *
 * <p>A partition's blobs form groups: those of all settled sets, and the writes of each other set. Each group can have other
 * holders, so the partition has as many copies as the group with the fewest.
 */
public final class CopyRule {
    private CopyRule() {}

    /**
     * Returns the number of copies that every saved blob has on the assigned nodes that {@code isCounted} accepts.
     *
     * @param isUpToDate accepts the members that are taken to have fetched the writes that they missed. Of the others, only the
     *     write quorum proves anything: 3 members of a set have 2 copies of its writes, and 2 members have 1.
     */
    public static int countCopies(
            ClusterMap map, Assignment assignment, IntPredicate isCounted, IntPredicate isUpToDate) {
        int count = countCopiesOfSettledBlobs(map, assignment, isCounted);
        for (ReplicaSet set : assignment.previous()) {
            count = Math.min(count, countCopiesOfWrites(map, assignment, set, isCounted, isUpToDate));
        }
        return Math.min(count, countCopiesOfWrites(map, assignment, assignment.current(), isCounted, isUpToDate));
    }

    /** As {@link #countCopies}, for the blobs of all settled sets. */
    public static int countCopiesOfSettledBlobs(ClusterMap map, Assignment assignment, IntPredicate isCounted) {
        int count = 0;
        for (SyncedEpoch entry : assignment.syncedEpochs()) {
            count += isCounted.test(entry.nodeId()) && holdsSettledBlobs(map, assignment, entry.nodeId()) ? 1 : 0;
        }
        return count;
    }

    /** As {@link #countCopies}, for the writes of {@code set}. Returns {@link Integer#MAX_VALUE} if it cannot have saved any. */
    public static int countCopiesOfWrites(
            ClusterMap map, Assignment assignment, ReplicaSet set, IntPredicate isCounted, IntPredicate isUpToDate) {
        int maxMissingCount = countAcknowledgers(set) - ReplicaSet.WRITE_QUORUM;
        if (maxMissingCount < 0) {
            return Integer.MAX_VALUE;
        }
        int holderCount = 0;
        int partialHolderCount = 0;
        for (int nodeId : assignment.listAssignedNodeIds()) {
            if (!isCounted.test(nodeId)) {
                continue;
            }
            if (hasSyncedPast(assignment, set, nodeId)
                    || (followsWritesOf(map, assignment, set, nodeId)
                            && isUpToDate.test(nodeId)
                            && canStoreMissedWrites(map, assignment, set, nodeId, isCounted))) {
                holderCount++;
            } else if (canAcknowledge(set, nodeId) && !map.getNode(nodeId).hasRestartedSince(set)) {
                partialHolderCount++;
            }
        }
        return holderCount + Math.max(0, partialHolderCount - maxMissingCount);
    }

    /** Whether the node holds the blobs of all sets that have settled. */
    public static boolean holdsSettledBlobs(ClusterMap map, Assignment assignment, int nodeId) {
        long syncedEpoch = assignment.getSyncedEpoch(nodeId);
        // A report without a cover has no epoch. It follows the last settle for certain only if the incarnation does.
        return includesSettledSets(assignment, syncedEpoch)
                || (syncedEpoch == ReportRule.UNCOVERED_SYNCED_EPOCH
                        && map.getNode(nodeId).incarnation() >= assignment.settledEpoch());
    }

    /**
     * Whether the synced or retained {@code epoch} reaches the end of every settled set. A node that was absent while a set settled
     * keeps a lower one. The map does not store that end, but has two upper bounds for it.
     */
    public static boolean includesSettledSets(Assignment assignment, long epoch) {
        ReplicaSet oldest = assignment.isSettled()
                ? assignment.current()
                : assignment.previous().getFirst();
        return epoch > 0 && epoch >= Math.min(assignment.settledEpoch(), oldest.startEpoch());
    }

    /** Whether the node, if it is up to date, holds the settled blobs and the writes of each previous set. */
    public static boolean holdsEndedSets(ClusterMap map, Assignment assignment, int nodeId) {
        for (ReplicaSet set : assignment.previous()) {
            if (countAcknowledgers(set) >= ReplicaSet.WRITE_QUORUM
                    && !hasSyncedPast(assignment, set, nodeId)
                    && !followsWritesOf(map, assignment, set, nodeId)) {
                return false;
            }
        }
        return holdsSettledBlobs(map, assignment, nodeId);
    }

    /** Whether {@code set} has ended, and the node has reported that it holds all of its writes. */
    public static boolean hasSyncedPast(Assignment assignment, ReplicaSet set, int nodeId) {
        return !set.isCurrent() && assignment.getSyncedEpoch(nodeId) >= set.endEpoch();
    }

    /**
     * Whether the tail that {@code sourceId} serves to {@code followerId}, which is catching up, lists all of the source's writes of
     * {@code set}. It starts no later than where the source's log ended when the follower began to catch up, or when the source restarted. A full
     * holder began only when it missed a set, and so possibly after any set that has ended.
     */
    public static boolean hasCompleteTail(
            ClusterMap map, Assignment assignment, ReplicaSet set, int sourceId, int followerId) {
        return (set.isCurrent() || !assignment.isFullHolder(followerId))
                && assignment.current().contains(sourceId)
                && assignment.hasEverSynced(sourceId)
                && !map.getNode(sourceId).hasRestartedSince(set);
    }

    /** Whether the node counts as a copy of the writes of {@code set} only because it reports no lag. */
    public static boolean dependsOnLag(ClusterMap map, Assignment assignment, ReplicaSet set, int nodeId) {
        return countAcknowledgers(set) >= ReplicaSet.WRITE_QUORUM
                && !hasSyncedPast(assignment, set, nodeId)
                && followsWritesOf(map, assignment, set, nodeId);
    }

    /** Whether the node's log lists every saved write of {@code set} that another member has missed. */
    public static boolean listsMissedWrites(ClusterMap map, Assignment assignment, ReplicaSet set, int nodeId) {
        return hasSyncedPast(assignment, set, nodeId)
                || (canAcknowledge(set, nodeId) && !map.getNode(nodeId).hasLostDataOf(set));
    }

    /**
     * Whether the node was sent the writes of {@code set}, still has them, and pulls those that it missed (P7). A current member
     * without a cover can report no progress, so its lag alone tells whether it has pulled the other sets too.
     */
    private static boolean followsWritesOf(ClusterMap map, Assignment assignment, ReplicaSet set, int nodeId) {
        boolean isCurrentMember = assignment.current().contains(nodeId);
        if (isCurrentMember && assignment.getSyncedEpoch(nodeId) == ReportRule.UNCOVERED_SYNCED_EPOCH) {
            return holdsSettledBlobs(map, assignment, nodeId);
        }
        NodeInfo node = map.getNode(nodeId);
        return canAcknowledge(set, nodeId)
                && !node.hasLostDataOf(set)
                && (assignment.isFullHolder(nodeId) || (isCurrentMember && !node.hasRestartedSince(set)));
    }

    /** Whether a counted node stores the writes that the member has missed. One that has left while full has its substitute do so. */
    private static boolean canStoreMissedWrites(
            ClusterMap map, Assignment assignment, ReplicaSet set, int memberId, IntPredicate isCounted) {
        if (!map.getNode(memberId).isFull() || assignment.current().contains(memberId)) {
            return true;
        }
        int substituteId = assignment.current().getNodeId(set.listNodeIds().indexOf(memberId));
        // A substitute that was a member of the set, in another slot, already counts for itself.
        return map.hasVersion3Rules()
                && assignment.isDeferred(substituteId)
                && isCounted.test(substituteId)
                && !(map.hasVersion5Rules() && canAcknowledge(set, substituteId));
    }

    /** Whether the node is a member that has been live in {@code set}. */
    public static boolean canAcknowledge(ReplicaSet set, int nodeId) {
        return set.contains(nodeId) && !set.hasMark(nodeId, ReplicaSet.Mark.NEVER_LIVE);
    }

    /** Returns the number of members that have been live in {@code set}. */
    public static int countAcknowledgers(ReplicaSet set) {
        int count = 0;
        for (int index = 0; index < ReplicaSet.SIZE; index++) {
            count += canAcknowledge(set, set.getNodeId(index)) ? 1 : 0;
        }
        return count;
    }
}
