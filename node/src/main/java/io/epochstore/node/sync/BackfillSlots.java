package io.epochstore.node.sync;

import io.epochstore.core.map.ReplicaSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Limits how many partitions copy data in bulk at once. That bounds memory, and completes partitions one after another
 * instead of all at the end. Partitions with the fewest live copies go first, and those below 2 go alone.
 */
final class BackfillSlots {
    private static final int SLOT_COUNT = 8;

    /** {@code sequence} is the order of arrival, which breaks ties. */
    private record Candidate(PartitionSync partition, int liveCopies, long sequence) {
        boolean isUrgent() {
            return liveCopies < ReplicaSet.WRITE_QUORUM;
        }
    }

    private final Map<PartitionSync, Candidate> candidates = new HashMap<>();
    private final NavigableSet<Candidate> queue =
            new TreeSet<>(Comparator.comparingInt(Candidate::liveCopies).thenComparingLong(Candidate::sequence));
    private List<PartitionSync> holders = List.of();
    private long nextSequence;

    /** Whether {@code partition} has asked for a slot and has none. */
    boolean isWaiting(PartitionSync partition) {
        return candidates.containsKey(partition) && !holders.contains(partition);
    }

    void addCandidate(PartitionSync partition) {
        if (!candidates.containsKey(partition)) {
            enqueueCandidate(partition, nextSequence++);
        }
    }

    boolean removeCandidate(PartitionSync partition) {
        Candidate candidate = candidates.remove(partition);
        return candidate != null && queue.remove(candidate);
    }

    /** Must be called when the live copies of {@code partition} may have changed. */
    void refreshPriority(PartitionSync partition) {
        Candidate candidate = candidates.get(partition);
        if (candidate != null) {
            queue.remove(candidate);
            enqueueCandidate(partition, candidate.sequence());
        }
    }

    /** Assigns the slots again, and returns their holders. */
    List<PartitionSync> assignSlots() {
        holders = queue.stream()
                .limit(SLOT_COUNT)
                .filter(candidate -> candidate.isUrgent() == queue.first().isUrgent())
                .map(Candidate::partition)
                .toList();
        return holders;
    }

    private void enqueueCandidate(PartitionSync partition, long sequence) {
        var candidate = new Candidate(partition, partition.getLiveCopies(), sequence);
        candidates.put(partition, candidate);
        queue.add(candidate);
    }
}
