package io.epochstore.ledger.raft.rpc;

/** The term and index of a log entry, in the order by which Raft compares the last entries of two logs. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
    /** The last entry of an empty log. */
    public static final EntryId NONE = new EntryId(0, -1);

    @Override
    public int compareTo(EntryId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
