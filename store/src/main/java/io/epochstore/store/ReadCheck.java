package io.epochstore.store;

/** What the store compares the bytes of a read with. */
enum ReadCheck {
    NONE,
    /** The CRC32C of each record. */
    CHECKSUM,
    /** Also the digest or, for a blob of several chunks, the {@link ChunkHashes}. */
    HASH
}
