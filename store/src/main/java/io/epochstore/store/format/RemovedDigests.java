package io.epochstore.store.format;

import io.epochstore.core.Digest;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The file that names the blobs that have left a segment's summary, by the last 8 bytes of each digest. Holes spare the pages that
 * such a blob shares with others, so a later purge must still find its segment. See {@code journal/purge-erasure.md}.
 */
public final class RemovedDigests {
    /** Stands for bytes whose digest is unknown, and matches every purge. */
    private static final Digest UNKNOWN_DIGEST = new Digest(0, 0, 0, 0);

    private RemovedDigests() {}

    /** Appends durably, over the torn end of an earlier append. */
    public static void appendDigests(Disk disk, int segmentId, Collection<Digest> digests) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(digests.size() * Long.BYTES);
        digests.forEach(digest -> buffer.putLong(digest.word3()));
        try (DiskFile file = disk.openOrCreateFile(FileNames.formatRemovedDigests(segmentId))) {
            try {
                file.write(file.getSize() / Long.BYTES * Long.BYTES, buffer.array());
            } catch (DiskFullException e) {
                throw e;
            } catch (IOException e) {
                // The last page has a bad sector, so the earlier digests are unknown from now on.
                file.write(
                        0, new byte[Math.ceilDiv((int) file.getSize() + 1, DiskFile.PAGE_BYTES) * DiskFile.PAGE_BYTES]);
            }
            file.sync();
        }
        disk.syncDirectory();
    }

    /** Makes every later purge compact the segment. Returns false if the disk is full. */
    public static boolean tryAppendUnknownDigest(Disk disk, int segmentId) throws IOException {
        try {
            appendDigests(disk, segmentId, List.of(UNKNOWN_DIGEST));
            return true;
        } catch (DiskFullException e) {
            return false;
        }
    }

    public static boolean containsAny(Disk disk, int segmentId, Collection<Digest> digests) throws IOException {
        ByteBuffer buffer;
        try (DiskFile file = disk.openFile(FileNames.formatRemovedDigests(segmentId))) {
            buffer = ByteBuffer.wrap(Bytes.readWholeFile(file));
        } catch (NoSuchFileException e) {
            return false;
        }
        Set<Long> words = digests.stream().map(Digest::word3).collect(Collectors.toSet());
        while (buffer.remaining() >= Long.BYTES) {
            long word = buffer.getLong();
            if (word == UNKNOWN_DIGEST.word3() || words.contains(word)) {
                return true;
            }
        }
        return false;
    }
}
