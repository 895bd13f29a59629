package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.message.HighWaterMark;

/** The term and index of a log entry, in the order by which Raft compares the last entries of two logs. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
    /** The last entry of an empty log. */
    public static final EntryId NONE = new EntryId(0, -1);

    /** Returns the newest entry that a majority is known to have stored, according to {@code mark}. */
    public static EntryId fromMark(HighWaterMark mark) {
        return mark.entryTerm() == 0 ? NONE : new EntryId(mark.entryTerm(), mark.entryIndex());
    }

    /** Returns the mark of this entry's commit by the leader of its term. */
    public HighWaterMark toMark() {
        return new HighWaterMark(term, term, index);
    }

    @Override
    public int compareTo(EntryId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
