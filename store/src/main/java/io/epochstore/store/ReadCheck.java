package io.epochstore.store;

/** What the store compares the bytes of a read with. */
public enum ReadCheck {
    /** Nothing, for a reader that verifies the bytes itself. A copy with undetected damage is served. */
    NONE,

    /** The CRC32C of each record. */
    CHECKSUM,

    /** As {@link #HASH}, but as {@link #CHECKSUM} for a copy of several chunks that was stored without tags. */
    TAG,

    /**
     * The tag of each chunk. Failing that, the CRC32C, and the digest or the {@link ChunkHashes}. To derive those, the store reads
     * the whole copy, and answers {@link ReadResult.Miss#IN_PROGRESS} if that takes long.
     */
    HASH;

    boolean usesTags() {
        return this == TAG || this == HASH;
    }
}
