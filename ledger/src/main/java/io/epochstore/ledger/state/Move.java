package io.epochstore.ledger.state;

/**
 * A planned change to one of the three slots of a partition.
 *
 * @param startEpoch the start of the current set that the planner saw; the move is void if that set is superseded
 * @param nodeId the member of the slot after the move
 */
public record Move(Kind kind, int partition, long startEpoch, int slot, int nodeId) {
    /** Encoded by ordinal. {@link PartitionRecord} defines "home" and "origin". */
    public enum Kind {
        /** The node takes the slot's new writes, and copies no older data. */
        SUBSTITUTE,
        /** The slot's substitute copies the older data too. */
        BACKFILL,
        /** The slot's home replaces its substitute. */
        RETURN,
        /** The node replaces a home that is draining, lost or on an empty disk, which becomes the slot's origin. */
        EVACUATE,
        /** The slot's origin becomes its home again. */
        RESTORE,
        /** The node becomes the home, for balance or for a wider spread over racks and hosts. */
        REBALANCE
    }
}
