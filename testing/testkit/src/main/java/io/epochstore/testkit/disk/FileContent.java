package io.epochstore.testkit.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** The bytes of a sparse file. */
final class FileContent {
    private byte[] bytes = new byte[0];
    private int size;
    private final BitSet holes = new BitSet();

    int getSize() {
        return size;
    }

    int getAllocatedBytes() {
        return size - holes.cardinality();
    }

    ByteBuffer viewBytes() {
        return ByteBuffer.wrap(bytes, 0, size).asReadOnlyBuffer();
    }

    void read(int position, byte[] target) {
        System.arraycopy(bytes, position, target, 0, target.length);
    }

    /** Returns whether the bytes at {@code position} equal those of {@code expected} between {@code from} and {@code to}. */
    boolean matchesBytes(int position, byte[] expected, int from, int to) {
        int end = position + to - from;
        return end <= size && Arrays.equals(bytes, position, end, expected, from, to);
    }

    /** Returns the first position of {@code pattern} from {@code start} on, or -1. */
    int findBytes(byte[] pattern, int start) {
        for (int position = start; position < size; position++) {
            if (bytes[position] == pattern[0] && matchesBytes(position, pattern, 0, pattern.length)) {
                return position;
            }
        }
        return -1;
    }

    void write(int position, byte[] source, int from, int to) {
        if (position + to - from > size) {
            resize(position + to - from);
        }
        System.arraycopy(source, from, bytes, position, to - from);
        holes.clear(position, position + to - from);
    }

    void resize(int newSize) {
        if (newSize > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(newSize, 2 * bytes.length));
        } else if (newSize < size) {
            Arrays.fill(bytes, newSize, size, (byte) 0);
            holes.clear(newSize, size);
        }
        size = newSize;
    }

    void punchHole(int from, int to) {
        Arrays.fill(bytes, Math.min(from, size), Math.min(to, size), (byte) 0);
        holes.set(Math.min(from, size), Math.min(to, size));
    }

    void flipBit(long bitIndex) {
        int position = (int) (bitIndex / Byte.SIZE);
        if (position < size) {
            bytes[position] ^= (byte) (1 << (bitIndex % Byte.SIZE));
        }
    }

    FileContent copy() {
        FileContent copy = new FileContent();
        copy.bytes = Arrays.copyOf(bytes, size);
        copy.size = size;
        copy.holes.or(holes);
        return copy;
    }
}
