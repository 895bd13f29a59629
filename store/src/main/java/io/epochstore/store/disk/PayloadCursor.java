package io.epochstore.store.disk;

import io.epochstore.core.Payload;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Copies consecutive bytes from a list of payloads to a native buffer. */
final class PayloadCursor {
    private final List<Payload> parts;
    private int partIndex;
    private int partOffset;
    private long remainingBytes;

    PayloadCursor(List<Payload> parts) {
        this.parts = parts;
        for (Payload part : parts) {
            remainingBytes += part.getLength();
        }
    }

    long getRemainingBytes() {
        return remainingBytes;
    }

    void copyToBuffer(MemorySegment buffer, int length) {
        for (int offset = 0; offset < length; ) {
            Payload part = parts.get(partIndex);
            int count = Math.min(length - offset, part.getLength() - partOffset);
            part.copyTo(partOffset, buffer, offset, count);
            offset += count;
            partOffset += count;
            if (partOffset == part.getLength()) {
                partIndex++;
                partOffset = 0;
            }
        }
        remainingBytes -= length;
    }
}
