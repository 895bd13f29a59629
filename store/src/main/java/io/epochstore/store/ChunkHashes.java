package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.RecordFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The SHA-256 of each chunk of a blob that has its own file, taken from a read that matched the digest. They verify a range.
 *
 * <p>Their file is a cache, and needs neither a checksum nor an fsync: a wrong entry matches no content, and is derived again.
 */
final class ChunkHashes {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkHashes.class);

    /** A smaller blob is cheap to read again, and with a second file it would take more than one inode for each MiB. */
    private static final int MIN_SAVED_CHUNK_COUNT = 3;

    private final Digest digest;
    private final byte[] hashes;

    ChunkHashes(Copy copy) {
        digest = copy.digest();
        hashes = new byte[RecordFormat.countChunks(copy.size()) * Digest.BYTE_COUNT];
    }

    /** Returns the name of the file for the hashes of {@code copy}, or null if they are never saved. */
    static @Nullable String findFileName(Copy copy) {
        return RecordFormat.countChunks(copy.size()) < MIN_SAVED_CHUNK_COUNT
                ? null
                : FileNames.formatChunkHashes(copy.getFileName());
    }

    /** Blocks. Returns false also if the file is missing or unreadable. */
    static boolean matchesSavedHash(Disk disk, Copy copy, int chunkIndex, Payload content) {
        String fileName = findFileName(copy);
        if (fileName == null) {
            return false;
        }
        byte[] savedHash = new byte[Digest.BYTE_COUNT];
        try (DiskFile file = disk.openFile(fileName)) {
            file.read((long) chunkIndex * Digest.BYTE_COUNT, savedHash);
        } catch (IOException e) {
            return false;
        }
        return Arrays.equals(savedHash, computeHash(copy.digest(), chunkIndex, content));
    }

    int getByteCount() {
        return hashes.length;
    }

    void addChunk(int chunkIndex, Payload content) {
        System.arraycopy(
                computeHash(digest, chunkIndex, content), 0, hashes, chunkIndex * Digest.BYTE_COUNT, Digest.BYTE_COUNT);
    }

    boolean matchesChunk(int chunkIndex, Payload content) {
        int offset = chunkIndex * Digest.BYTE_COUNT;
        return Arrays.equals(
                Arrays.copyOfRange(hashes, offset, offset + Digest.BYTE_COUNT),
                computeHash(digest, chunkIndex, content));
    }

    /** Blocks. A failure, as on a full disk, costs only another derivation. */
    void saveHashes(Disk disk, String fileName) {
        try (DiskFile file = disk.openOrCreateFile(fileName)) {
            file.write(0, hashes);
        } catch (IOException e) {
            LOG.debug("cannot write file={}", fileName, e);
        }
    }

    /** Covers {@code digest} and {@code chunkIndex}, so that an entry is valid for only one chunk of one blob. */
    private static byte[] computeHash(Digest digest, int chunkIndex, Payload content) {
        MessageDigest hasher = Digest.createBulkHasher();
        content.forEachPart(hasher::update);
        hasher.update(digest.toBytes());
        return hasher.digest(
                ByteBuffer.allocate(Integer.BYTES).putInt(chunkIndex).array());
    }
}
