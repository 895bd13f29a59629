package io.epochstore.store.index;

/** What a store has of one blob. */
public enum CopyState {
    ABSENT,
    /** Appended, and not yet durable. */
    PENDING,
    DURABLE,
    /** Indexed, but corrupt or unreadable at the last attempt. It is neither held nor absent. */
    DAMAGED
}
