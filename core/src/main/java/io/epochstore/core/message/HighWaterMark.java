package io.epochstore.core.message;

/** The highest term, and the highest log entry, that a bare majority of the ledger may have decided. */
public record HighWaterMark(long term, long entryTerm, long entryIndex) {
    public static final HighWaterMark NONE = new HighWaterMark(0, 0, 0);

    /** A recovered log starts at its epoch times this, far beyond the index of any log that it replaces. */
    public static final long INDEXES_PER_EPOCH = 1 << 16;

    /** Half of the epochs that a recovery skips. Without one, a log would need 3 billion entries to get this far ahead. */
    public static final long MIN_RECOVERY_EPOCH_GAP = 50_000;

    /** Returns at least the first epoch of the latest recovery that this mark includes. */
    public long getRecoveredEpoch() {
        return entryIndex / INDEXES_PER_EPOCH;
    }

    /** Whether this mark shows that a recovery has replaced the ledger of {@code epoch}. */
    public boolean hasRecoveryAfter(long epoch) {
        return getRecoveredEpoch() - epoch >= MIN_RECOVERY_EPOCH_GAP;
    }

    /** Returns the lowest mark that reaches both this one and {@code other}. */
    public HighWaterMark merge(HighWaterMark other) {
        boolean isOtherLater =
                other.entryTerm > entryTerm || (other.entryTerm == entryTerm && other.entryIndex > entryIndex);
        HighWaterMark later = isOtherLater ? other : this;
        return new HighWaterMark(Math.max(term, other.term), later.entryTerm, later.entryIndex);
    }
}
