package io.epochstore.ledger.status;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.planner.ClusterObservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Lower bounds for the live copies of one partition's blobs. The map says which nodes should hold them. The nodes' blob
 * counts, damage and lag say which do not.
 */
final class PartitionCopies {
    private final int partition;
    private final Assignment assignment;

    /** The serving nodes that are assigned or are former holders. */
    private final List<ServingNode> holders = new ArrayList<>(ReplicaSet.SIZE);

    /** Whether some holder lists every blob, so that the others' blobs are subsets of its own. */
    private final boolean isBlobCountExact;

    private final long blobCount;
    private final long byteCount;
    private final int minCopies;
    private final long unavailableCount;

    PartitionCopies(
            ClusterMap map,
            ClusterObservation observation,
            Map<Integer, ServingNode> servingNodes,
            int partition,
            long unavailableCount) {
        this.unavailableCount = unavailableCount;
        this.partition = partition;
        assignment = map.getAssignment(partition);
        addHolders(assignment.listAssignedNodeIds(), servingNodes);
        long assignedBlobCount = findMaximum(node -> node.getUsage().getBlobCount(partition));
        long assignedByteCount = findMaximum(node -> node.getUsage().getByteCount(partition));
        addHolders(assignment.formerHolderIds(), servingNodes);

        // Without a cover, absent nodes may hold more. With one, such blobs were never saved or are declared lost.
        boolean isCovered = CoverRule.coversAllSets(map, assignment, servingNodes::containsKey);
        isBlobCountExact = countAssignedCopies(node -> isUpToDate(node, assignedBlobCount)) > 0;
        boolean isServedWhole = isCovered && isBlobCountExact;
        blobCount = isServedWhole ? assignedBlobCount : observation.partitionBlobCounts()[partition];
        byteCount = isServedWhole ? assignedByteCount : observation.partitionBytes()[partition];

        // Without a cover, a saved blob may be in no usage report and on no serving node.
        // A node that has left the current set pulls no more, so it can lack an unavailable blob and report no lag.
        minCopies = isCovered && unavailableCount == 0 ? countCommonCopies(assignedBlobCount) : 0;
    }

    /** Returns the number of live copies that every blob has, at most 3. */
    int getMinCopies() {
        return minCopies;
    }

    /** Assumes that the holders' blobs overlap as little as their counts allow. */
    long countBlobsWithAtLeast(int copies) {
        if (copies <= minCopies) {
            return blobCount;
        }
        if (copies > 1 && !isBlobCountExact) {
            return 0;
        }
        long copyCount = holders.stream()
                .map(this::countHeldBlobs)
                .sorted(Comparator.reverseOrder())
                .limit(copies)
                .reduce(0L, Long::sum);
        return Math.max(0, Math.min(blobCount - unavailableCount, copyCount - (copies - 1) * blobCount));
    }

    /** Returns the size of {@code count} blobs of the partition's mean size. */
    long estimateBytes(long count) {
        return count == 0 ? 0 : Math.round((double) count / blobCount * byteCount);
    }

    private void addHolders(List<Integer> nodeIds, Map<Integer, ServingNode> servingNodes) {
        for (Integer nodeId : nodeIds) {
            ServingNode node = servingNodes.get(nodeId);
            if (node != null) {
                holders.add(node);
            }
        }
    }

    private int countCommonCopies(long assignedBlobCount) {
        int copies = Math.min(
                countAssignedCopies(node -> isUpToDate(node, assignedBlobCount) && !node.isDamaged(partition)),
                countStoredCopies(findBaselineBlobCount()));
        // Members that have restarted are no full holders yet, but a cover holds every saved blob.
        boolean isReadable = !holders.isEmpty() && findMaximum(this::countHeldBlobs) == blobCount;
        return Math.max(copies, isReadable ? 1 : 0);
    }

    /** Whether the node holds what the map expects of it. One that is not a full holder is expected to lag. */
    private boolean isUpToDate(ServingNode node, long assignedBlobCount) {
        if (node.isFull() && node.getUsage().getBlobCount(partition) < assignedBlobCount) {
            return false;
        }
        return !node.isLagging(partition)
                || !assignment.isFullHolder(node.info().id());
    }

    /**
     * Returns the fewest eligible holders of the settled blobs and of any set's writes. During a move these are different
     * nodes: the leaving member has the old blobs, and the joining one the new.
     */
    private int countAssignedCopies(Predicate<ServingNode> isEligible) {
        int copies = countHolders(node -> assignment.isFullHolder(node.info().id()) && isEligible.test(node));
        for (ReplicaSet set : assignment.previous()) {
            copies = Math.min(copies, countHolders(node -> holdsWritesOf(node, set) && isEligible.test(node)));
        }
        int memberCount =
                countHolders(node -> assignment.current().contains(node.info().id()) && isEligible.test(node));
        return Math.min(copies, memberCount);
    }

    private boolean holdsWritesOf(ServingNode node, ReplicaSet set) {
        int nodeId = node.info().id();
        // A member that has left fetches no write that it missed, and a deferred backfill keeps its set from settling.
        boolean mayKeepGap = !assignment.current().contains(nodeId)
                && !assignment.deferredNodeIds().isEmpty();
        return assignment.getSyncedEpoch(nodeId) >= set.endEpoch()
                || (set.contains(nodeId)
                        && !mayKeepGap
                        && (assignment.isFullHolder(nodeId) || !node.info().hasRestartedSince(set)));
    }

    /** Returns the number of blobs that every healthy current member has had time to copy and to report. */
    private long findBaselineBlobCount() {
        return findMaximum(node -> assignment.current().contains(node.info().id())
                ? node.observed().contents().getBaselineBlobCount(partition)
                : 0);
    }

    /** Returns how many copies of {@code expectedCount} blobs the holders' counts add up to. */
    private int countStoredCopies(long expectedCount) {
        if (expectedCount == 0) {
            return ReplicaSet.SIZE;
        }
        long copyCount = 0;
        for (ServingNode node : holders) {
            boolean hasSyncedSinceReport =
                    assignment.isFullHolder(node.info().id()) && node.getUsage().getEpoch() < assignment.settledEpoch();
            copyCount += hasSyncedSinceReport
                    ? expectedCount
                    : Math.min(expectedCount, node.getUsage().getBlobCount(partition));
        }
        return (int) (copyCount / expectedCount);
    }

    private long countHeldBlobs(ServingNode node) {
        long maxCount = node.isLagging(partition) ? Math.max(0, blobCount - 1) : blobCount;
        return Math.min(maxCount, node.countIntactBlobs(partition));
    }

    private int countHolders(Predicate<ServingNode> condition) {
        int count = 0;
        for (ServingNode node : holders) {
            count += condition.test(node) ? 1 : 0;
        }
        return count;
    }

    private long findMaximum(ToLongFunction<ServingNode> getter) {
        long maximum = 0;
        for (ServingNode node : holders) {
            maximum = Math.max(maximum, getter.applyAsLong(node));
        }
        return maximum;
    }
}
