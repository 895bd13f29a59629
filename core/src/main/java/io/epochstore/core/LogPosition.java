package io.epochstore.core;

/** The position of an entry in a node's digest log of one partition. A position is never reused (P7). */
public record LogPosition(long incarnation, long sequence) {
    /** The position before the first entry. */
    public static final LogPosition START = new LogPosition(0, 0);
}
