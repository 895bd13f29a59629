package io.epochstore.core.message;

/** A node's answer about one digest of an existence check. Encoded by ordinal. */
public enum Holding {
    /** No copy. Counts toward a cover (P6). */
    ABSENT,
    /** A durable copy on a live current member. Counts as an acknowledgment in the answer's epoch (P3). */
    ACKNOWLEDGED,
    /** A readable copy that does not count as an acknowledgment. */
    HELD,
    /** The copy is damaged or not yet durable, or the node may not answer "absent". */
    UNKNOWN
}
