package io.epochstore.ledger.state;

/** Selects the nodes whose copies of a partition count, by what the map does not show: responses, damage and lag. */
public interface HolderFilter {
    HolderFilter ALL = (_, _) -> true;

    boolean isCounted(int nodeId, int partition);

    /** As {@link #isCounted}, for the blobs of settled sets alone, which a node that lags still holds. */
    default boolean isCountedForSettledBlobs(int nodeId, int partition) {
        return isCounted(nodeId, partition);
    }

    /** Whether the node has verified its copies as the map of {@code epoch} requires (P8). */
    default boolean hasVerified(int nodeId, int partition, long epoch) {
        return true;
    }
}
