package io.epochstore.bench.blob;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.stream.LongStream;

/**
 * The incompressible bytes of one blob. Each 8-byte word is a hash of {@code key} and the word's position, so any range
 * can be generated or verified without the rest.
 */
public record BlobContent(long key, long size) {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

    /**
     * The increments of the sequence's state within one block of words. The compiler vectorizes a loop that loads them, but
     * not one that multiplies its index. See {@code journal/large-blobs.md}.
     */
    private static final long[] INCREMENTS =
            LongStream.range(0, 512).map(index -> index * GOLDEN_GAMMA).toArray();

    /** Returns the value at {@code index} of the SplitMix64 sequence that starts at {@code key}. */
    public static long computeHash(long key, long index) {
        return mixBits(computeState(key, index));
    }

    /** Returns {@code length} bytes from {@code offset}. */
    public byte[] generateBytes(long offset, int length) {
        byte[] bytes = new byte[length];
        int index = 0;
        for (; index < length && (offset + index) % Long.BYTES != 0; index++) {
            bytes[index] = computeByte(offset + index);
        }
        while (index <= length - Long.BYTES) {
            int wordCount = Math.min(INCREMENTS.length, (length - index) / Long.BYTES);
            fillBlock(computeState(key, (offset + index) / Long.BYTES), bytes, index, wordCount);
            index += wordCount * Long.BYTES;
        }
        for (; index < length; index++) {
            bytes[index] = computeByte(offset + index);
        }
        return bytes;
    }

    /** Whether {@code bytes} equal the content from {@code offset}. Allocates nothing. */
    public boolean matchesBytes(long offset, byte[] bytes) {
        return matchesBytes(offset, bytes, bytes.length);
    }

    /** Whether the first {@code length} of {@code bytes} equal the content from {@code offset}. */
    public boolean matchesBytes(long offset, byte[] bytes, int length) {
        long difference = 0;
        int index = 0;
        for (; index < length && (offset + index) % Long.BYTES != 0; index++) {
            difference |= bytes[index] ^ computeByte(offset + index);
        }
        while (index <= length - Long.BYTES) {
            int wordCount = Math.min(INCREMENTS.length, (length - index) / Long.BYTES);
            difference |= compareBlock(computeState(key, (offset + index) / Long.BYTES), bytes, index, wordCount);
            index += wordCount * Long.BYTES;
        }
        for (; index < length; index++) {
            difference |= bytes[index] ^ computeByte(offset + index);
        }
        return difference == 0 && offset + length <= size;
    }

    /** Hashes the content in bounded memory. */
    public Digest computeDigest() {
        MessageDigest hasher = Digest.createHasher();
        for (long offset = 0; offset < size; offset += Limits.MAX_INLINE_BYTES) {
            hasher.update(generateBytes(offset, (int) Math.min(Limits.MAX_INLINE_BYTES, size - offset)));
        }
        return Digest.fromBytes(hasher.digest());
    }

    private static void fillBlock(long state, byte[] bytes, int startIndex, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            WORDS.set(bytes, startIndex + word * Long.BYTES, mixBits(state + INCREMENTS[word]));
        }
    }

    /** Returns the bits that differ in any word. */
    private static long compareBlock(long state, byte[] bytes, int startIndex, int wordCount) {
        long difference = 0;
        for (int word = 0; word < wordCount; word++) {
            difference |= (long) WORDS.get(bytes, startIndex + word * Long.BYTES) ^ mixBits(state + INCREMENTS[word]);
        }
        return difference;
    }

    private static long computeState(long key, long index) {
        return key + (index + 1) * GOLDEN_GAMMA;
    }

    private static long mixBits(long state) {
        long value = (state ^ (state >>> 30)) * 0xbf58476d1ce4e5b9L;
        value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
        return value ^ (value >>> 31);
    }

    private byte computeByte(long offset) {
        return (byte) (computeHash(key, offset / Long.BYTES) >>> (Byte.SIZE * (offset % Long.BYTES)));
    }
}
