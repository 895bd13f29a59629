package io.epochstore.node.service;

import io.epochstore.core.Payload;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** The 64-bit checksum of one chunk. Its second polynomial finds damage that the store's CRC32C misses. */
final class ChunkFingerprint {
    private final Checksum high = new CRC32C();
    private final Checksum low = new CRC32();

    ChunkFingerprint addBytes(Payload content) {
        content.forEachPart(part -> {
            high.update(part.duplicate());
            low.update(part);
        });
        return this;
    }

    /** Returns the fingerprint of the bytes so far, and begins the next chunk. */
    long finishChunk() {
        long value = (high.getValue() << Integer.SIZE) | low.getValue();
        high.reset();
        low.reset();
        return value;
    }
}
