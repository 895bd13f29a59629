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

        /** Returns the address of the next byte if its part is one native buffer, and otherwise 0. */
        long findAddress() {
            long partAddress = parts.get(super.partIndex).findAddress();
            return partAddress == 0 ? 0 : partAddress + super.partOffset;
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
            int count = Math.min(length - offset, getRemainingPartBytes());
            copyPart(partIndex, partOffset, buffer, offset, count);
            offset += count;
            skipInPart(count);
        }
    }

    final int getRemainingPartBytes() {
        return getPartLength(partIndex) - partOffset;
    }

    /** Passes at most {@link #getRemainingPartBytes}. */
    final void skipInPart(int byteCount) {
        remainingBytes -= byteCount;
        partOffset += byteCount;
        if (getRemainingPartBytes() == 0) {
            partIndex++;
            partOffset = 0;
        }
    }

    final void countBytes(int partCount) {
        for (int index = 0; index < partCount; index++) {
            remainingBytes += getPartLength(index);
        }
    }

    abstract int getPartLength(int index);

    abstract void copyPart(int index, int offset, MemorySegment buffer, int bufferOffset, int byteCount);
}
