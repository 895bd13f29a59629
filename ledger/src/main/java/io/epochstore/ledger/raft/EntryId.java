package io.epochstore.ledger.raft;

import org.apache.ratis.server.protocol.TermIndex;

/** The term and index of a log entry, in the order by which Raft compares the last entries of two logs. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
    /** The last entry of an empty log. */
    static final EntryId NONE = new EntryId(0, -1);

    static EntryId fromTermIndex(TermIndex termIndex) {
        return new EntryId(termIndex.getTerm(), termIndex.getIndex());
    }

    @Override
    public int compareTo(EntryId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
