package io.epochstore.store.disk;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Copies consecutive bytes from a native buffer to a list of arrays. */
final class PartCursor {
    private final byte[][] parts;
    private int partIndex;
    private int partOffset;
    private long remainingBytes;

    PartCursor(byte[][] parts) {
        this.parts = parts;
        for (byte[] part : parts) {
            remainingBytes += part.length;
        }
    }

    long getRemainingBytes() {
        return remainingBytes;
    }

    void copyFromBuffer(MemorySegment buffer, int length) {
        for (int offset = 0; offset < length; ) {
            byte[] part = parts[partIndex];
            int count = Math.min(length - offset, part.length - partOffset);
            MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, offset, part, partOffset, count);
            offset += count;
            partOffset += count;
            if (partOffset == part.length) {
                partIndex++;
                partOffset = 0;
            }
        }
        remainingBytes -= length;
    }
}
