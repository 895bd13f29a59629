package io.epochstore.ledger.state;

/** The bytes that a node has fetched for backfill and repair in one incarnation. */
public record MovedBytes(long incarnation, long byteCount) {
    static final MovedBytes NONE = new MovedBytes(0, 0);

    /** Returns the bytes that this counter has and {@code recorded} does not. */
    public long countBytesSince(MovedBytes recorded) {
        if (incarnation == recorded.incarnation) {
            return Math.max(0, byteCount - recorded.byteCount);
        }
        return incarnation > recorded.incarnation ? byteCount : 0;
    }
}
