package io.epochstore.core.message;

/** The highest term, and the highest log entry, that a bare majority of the ledger may have decided. */
public record HighWaterMark(long term, long entryTerm, long entryIndex) {
    public static final HighWaterMark NONE = new HighWaterMark(0, 0, 0);

    /** Returns the lowest mark that reaches both this one and {@code other}. */
    public HighWaterMark merge(HighWaterMark other) {
        boolean isOtherLater =
                other.entryTerm > entryTerm || (other.entryTerm == entryTerm && other.entryIndex > entryIndex);
        HighWaterMark later = isOtherLater ? other : this;
        return new HighWaterMark(Math.max(term, other.term), later.entryTerm, later.entryIndex);
    }
}
