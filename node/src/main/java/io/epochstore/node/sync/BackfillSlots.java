package io.epochstore.node.sync;

import io.epochstore.core.map.ReplicaSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits how many partitions copy data in bulk at once. That bounds memory, and completes partitions one after another
 * instead of all at the end. Partitions with the fewest live copies go first, and those below 2 go alone.
 */
final class BackfillSlots {
    private static final int SLOT_COUNT = 8;

    /** In order of arrival, which breaks ties. */
    private final Set<PartitionSync> candidates = new LinkedHashSet<>();

    private List<PartitionSync> holders = List.of();

    /** Whether {@code partition} has asked for a slot and has none. */
    boolean isWaiting(PartitionSync partition) {
        return candidates.contains(partition) && !holders.contains(partition);
    }

    void addCandidate(PartitionSync partition) {
        candidates.add(partition);
    }

    boolean removeCandidate(PartitionSync partition) {
        return candidates.remove(partition);
    }

    /** Assigns the slots again, and returns their holders. */
    List<PartitionSync> assignSlots() {
        int fewestCopies =
                candidates.stream().mapToInt(PartitionSync::getLiveCopies).min().orElse(0);
        holders = candidates.stream()
                .filter(partition ->
                        fewestCopies >= ReplicaSet.WRITE_QUORUM || partition.getLiveCopies() < ReplicaSet.WRITE_QUORUM)
                .sorted(Comparator.comparingInt(PartitionSync::getLiveCopies))
                .limit(SLOT_COUNT)
                .toList();
        return holders;
    }
}
