package io.epochstore.ledger.state;

import io.epochstore.core.map.ReplicaSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger stores about a partition besides its assignment. The lists are indexed by slot, as is the current set.
 *
 * @param homeIds the nodes that store the partition for the long term. A member that is not its slot's home is a
 *     substitute.
 * @param originIds for each slot, the drained or failed node that gets it back if it returns, or {@link #NO_NODE}
 * @param gate the set that the last replacement superseded, until a member is known to have adopted its end (P4).
 */
public record PartitionRecord(
        List<Integer> homeIds,
        List<Integer> originIds,
        @Nullable ReplicaSet gate) {

    /** Node IDs start at 1. */
    public static final int NO_NODE = 0;

    static final List<Integer> NO_ORIGINS = List.of(NO_NODE, NO_NODE, NO_NODE);

    PartitionRecord withGate(@Nullable ReplicaSet newGate) {
        return new PartitionRecord(homeIds, originIds, newGate);
    }

    PartitionRecord withoutOrigins(Collection<Integer> nodeIds) {
        List<Integer> remaining = originIds.stream()
                .map(id -> nodeIds.contains(id) ? NO_NODE : id)
                .toList();
        return new PartitionRecord(homeIds, remaining.equals(NO_ORIGINS) ? NO_ORIGINS : remaining, gate);
    }
}
