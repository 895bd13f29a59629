package io.epochstore.acceptance.soak;

/**
 * A resource that must stay bounded. Each has the growth that noise and the stored blobs may cause in 20 minutes, and a
 * limit for every sample.
 */
enum Gauge {
    /** Includes a node's cache of 32 MiB. */
    LIVE_HEAP_KIB(2 << 10, 64 << 10),
    /** Includes the heap of 256 MiB. */
    RESIDENT_KIB(8 << 10, 420 << 10),
    FILE_DESCRIPTORS(8, 200),
    THREADS(4, 80),
    /** The data directory's allocated space less the content of its blobs. For a ledger member, all of it. */
    DISK_OVERHEAD_KIB(24 << 10, 256 << 10),
    RECLAIMABLE_KIB(16 << 10, 192 << 10),
    /** The index's memory less 75 bytes for each copy, which the claims of expired blobs would raise. */
    INDEX_OVERHEAD_KIB(256, 1 << 10),
    /** Copies beyond 3 of each retained blob, per thousand of all copies. */
    SURPLUS_COPIES_PERMILLE(10, 150),
    UNSETTLED_PARTITIONS(0, 8),
    /** The longest list of previous replica sets that a partition had in any epoch since the last sample. */
    MAX_PREVIOUS_SETS(1, 5);

    final long allowedGrowth;
    final long limit;

    Gauge(long allowedGrowth, long limit) {
        this.allowedGrowth = allowedGrowth;
        this.limit = limit;
    }
}
