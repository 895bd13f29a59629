package io.epochstore.store.format;

import io.epochstore.core.Digest;
import io.epochstore.core.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Byte-level routines that the formats and the index share. */
public final class Bytes {
    /** Larger files are no valid summary, checkpoint or metadata. */
    private static final int MAX_FILE_BYTES = 256 << 20;

    private Bytes() {}

    /** A bijection in which every input bit affects every output bit. */
    public static long mixBits(long value) {
        long mixed = (value ^ (value >>> 32)) * 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ (mixed >>> 29)) * 0xbf58476d1ce4e5b9L;
        return mixed ^ (mixed >>> 32);
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    static void putDigest(ByteBuffer buffer, Digest digest) {
        buffer.putLong(digest.word0())
                .putLong(digest.word1())
                .putLong(digest.word2())
                .putLong(digest.word3());
    }

    static Digest getDigest(ByteBuffer buffer) {
        return new Digest(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
    }

    /** Returns the file's content, or an empty array if it is too large. */
    static byte[] readWholeFile(DiskFile file) throws IOException {
        long size = file.getSize();
        byte[] bytes = new byte[size > MAX_FILE_BYTES ? 0 : (int) size];
        file.read(0, bytes);
        return bytes;
    }
}
