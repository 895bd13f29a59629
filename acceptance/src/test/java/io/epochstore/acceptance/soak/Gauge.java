package io.epochstore.acceptance.soak;

/** A resource that must stay bounded, with the growth that noise and the stored blobs' index may cause in an hour. */
enum Gauge {
    LIVE_HEAP_KIB(8 << 10),
    RESIDENT_KIB(48 << 10),
    FILE_DESCRIPTORS(24),
    THREADS(16),
    /** The data directory's allocated space less the content of its blobs. For a ledger member, all of it. */
    DISK_OVERHEAD_KIB(160 << 10),
    RECLAIMABLE_KIB(128 << 10),
    /** Copies beyond 3 of each saved blob, per thousand of all copies. */
    SURPLUS_COPIES_PERMILLE(150),
    UNSETTLED_PARTITIONS(8),
    /** The longest list of previous replica sets that a partition had in any epoch since the last sample. */
    MAX_PREVIOUS_SETS(3);

    private final long allowedGrowth;

    Gauge(long allowedGrowth) {
        this.allowedGrowth = allowedGrowth;
    }

    long getAllowedGrowth() {
        return allowedGrowth;
    }
}
