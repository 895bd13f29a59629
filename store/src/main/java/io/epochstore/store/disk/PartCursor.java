package io.epochstore.store.disk;

import io.epochstore.core.Payload;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;

/** Copies consecutive bytes between a native buffer and the parts of a read or a write. */
abstract sealed class PartCursor {
    /** Fills arrays from the buffer. */
    static final class Scatter extends PartCursor {
        private final byte[][] parts;

        Scatter(byte[][] parts) {
            this.parts = parts;
            countBytes(parts.length);
        }

        @Override
        int getPartLength(int index) {
            return parts[index].length;
        }

        @Override
        void copyPart(int index, int offset, MemorySegment buffer, int bufferOffset, int byteCount) {
            MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, bufferOffset, parts[index], offset, byteCount);
        }
    }

    /** Fills the buffer from payloads. */
    static final class Gather extends PartCursor {
        private final List<Payload> parts;

        Gather(List<Payload> parts) {
            this.parts = parts;
            countBytes(parts.size());
        }

        @Override
        int getPartLength(int index) {
            return parts.get(index).getLength();
        }

        @Override
        void copyPart(int index, int offset, MemorySegment buffer, int bufferOffset, int byteCount) {
            parts.get(index).copyTo(offset, buffer, bufferOffset, byteCount);
        }
    }

    private int partIndex;
    private int partOffset;
    private long remainingBytes;

    final long getRemainingBytes() {
        return remainingBytes;
    }

    /** Copies the next {@code length} bytes, which are at the start of {@code buffer}. */
    final void copyNext(MemorySegment buffer, int length) {
        for (int offset = 0; offset < length; ) {
            int partLength = getPartLength(partIndex);
            int count = Math.min(length - offset, partLength - partOffset);
            copyPart(partIndex, partOffset, buffer, offset, count);
            offset += count;
            partOffset += count;
            if (partOffset == partLength) {
                partIndex++;
                partOffset = 0;
            }
        }
        remainingBytes -= length;
    }

    final void countBytes(int partCount) {
        for (int index = 0; index < partCount; index++) {
            remainingBytes += getPartLength(index);
        }
    }

    abstract int getPartLength(int index);

    abstract void copyPart(int index, int offset, MemorySegment buffer, int bufferOffset, int byteCount);
}
