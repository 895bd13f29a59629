package io.epochstore.node.sync;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Limits how many partitions copy data in bulk at once. That bounds memory, and completes partitions one after another
 * instead of all at the end. Partitions go in order of {@link SyncRank}, and urgent ones go alone.
 *
 * <p>A nearly empty partition costs only a round trip. So each one that ends adds a slot, until bulk data is found again. Partitions
 * whose pages are not full share a slot, so that a commit of a slow disk stores as many blobs.
 */
final class BackfillSlots {
    private static final int MIN_SLOT_COUNT = 8;
    private static final int MAX_SLOT_COUNT = LogPuller.MAX_CURSORS_PER_PULL;

    /** {@code sequence} is the order of arrival, which breaks ties. */
    private record Candidate(PartitionSync partition, int rank, long sequence) {
        boolean isUrgent() {
            return SyncRank.isUrgent(rank);
        }
    }

    private final Map<PartitionSync, Candidate> candidates = new HashMap<>();
    private final NavigableSet<Candidate> queue =
            new TreeSet<>(Comparator.comparingInt(Candidate::rank).thenComparingLong(Candidate::sequence));

    /** For each partition with bulk data, the largest share of a slot that one of its pages has needed. */
    private final Map<PartitionSync, Double> bulkShares = new HashMap<>();

    private Set<PartitionSync> holders = Set.of();
    private int slotCount = MIN_SLOT_COUNT;
    private long nextSequence;

    /** Whether {@code partition} has asked for a slot and has none. */
    boolean isWaiting(PartitionSync partition) {
        return isCandidate(partition) && !holders.contains(partition);
    }

    void addCandidate(PartitionSync partition) {
        if (!isCandidate(partition)) {
            enqueueCandidate(partition, nextSequence++);
        }
    }

    boolean isCandidate(PartitionSync partition) {
        return candidates.containsKey(partition);
    }

    /** As {@link #addCandidate}, for a partition that is known to lack much data. {@code slotShare} is above 0, and at most 1. */
    void addBulkCandidate(PartitionSync partition, double slotShare) {
        addCandidate(partition);
        slotCount = (int) Math.min(MAX_SLOT_COUNT, MIN_SLOT_COUNT / bulkShares.merge(partition, slotShare, Math::max));
    }

    boolean removeCandidate(PartitionSync partition) {
        Candidate candidate = candidates.remove(partition);
        if (candidate == null) {
            return false;
        }
        queue.remove(candidate);
        boolean wasSmall = bulkShares.remove(partition) == null && holders.contains(partition);
        slotCount = queue.isEmpty() ? MIN_SLOT_COUNT : Math.min(slotCount + (wasSmall ? 1 : 0), MAX_SLOT_COUNT);
        return true;
    }

    /** Must be called when the rank of {@code partition} may have changed. */
    void refreshPriority(PartitionSync partition) {
        Candidate candidate = candidates.get(partition);
        if (candidate != null) {
            queue.remove(candidate);
            enqueueCandidate(partition, candidate.sequence());
        }
    }

    /** Assigns the slots again, and returns their holders. */
    Set<PartitionSync> assignSlots() {
        holders = queue.stream()
                .limit(slotCount)
                .filter(candidate -> candidate.isUrgent() == queue.first().isUrgent())
                .map(Candidate::partition)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        return holders;
    }

    private void enqueueCandidate(PartitionSync partition, long sequence) {
        var candidate = new Candidate(partition, partition.getRank(), sequence);
        candidates.put(partition, candidate);
        queue.add(candidate);
    }
}
