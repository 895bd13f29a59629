package io.epochstore.core;

import java.util.concurrent.TimeUnit;

/** Size limits that clients and servers agree on. */
public final class Limits {
    /** A blob up to this size travels with its first request or response. For a larger one, the digest goes first. */
    public static final int MAX_INLINE_BYTES = 64 << 10;

    /** The most content in one message. A larger blob is streamed in chunks of this size and has its own file. */
    public static final int CHUNK_BYTES = 1 << 20;

    /** The most unacknowledged chunks of one upload to one node. */
    public static final int UPLOAD_WINDOW_CHUNKS = 8;

    public static final long MAX_BLOB_BYTES = 64L << 30;

    /** The most digests in one existence check of the public APIs. */
    public static final int MAX_BATCH_DIGESTS = 100_000;

    /** The most digests in one message. */
    public static final int MAX_MESSAGE_DIGESTS = 8192;

    public static final int MAX_PARTITION_BITS = 16;

    public static final int MAX_REQUEST_FRAME_BYTES = 2 << 20;

    /** Large enough for a snapshot of the largest cluster map. */
    public static final int MAX_RESPONSE_FRAME_BYTES = 32 << 20;

    /**
     * If the two replicas that save a write disagree on whether the blob was present, the third decides within this time of the first
     * acknowledgment. Later, sync could have brought it this write's own copy.
     */
    public static final long MAX_TIE_BREAK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private Limits() {}
}
