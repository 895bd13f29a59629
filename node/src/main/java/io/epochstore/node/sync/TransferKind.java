package io.epochstore.node.sync;

/** Why blobs are fetched. Each kind has its own queue in the {@link TransferScheduler}. */
enum TransferKind {
    /** Old blobs, and damaged copies. Only these bytes count as moved. */
    BACKFILL,

    /** The tails of a joining node, which begin with the last writes before it joined, and the blobs that a peer hands over. */
    TAIL,

    /** The writes that a member has missed. */
    THIRD_COPY
}
