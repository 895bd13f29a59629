package io.epochstore.store.format;

import io.epochstore.core.Digest;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The file that names the blobs that have left a segment's summary, by the last 8 bytes of each digest. Holes spare the pages that
 * such a blob shares with others, so a later purge must still find its segment. See {@code journal/purge-erasure.md}.
 */
public final class RemovedDigests {
    private RemovedDigests() {}

    /** Appends durably, over the torn end of an earlier append. */
    public static void appendDigests(Disk disk, int segmentId, Collection<Digest> digests) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(digests.size() * Long.BYTES);
        digests.forEach(digest -> buffer.putLong(digest.word3()));
        try (DiskFile file = disk.openOrCreateFile(FileNames.formatRemovedDigests(segmentId))) {
            file.write(file.getSize() / Long.BYTES * Long.BYTES, buffer.array());
            file.sync();
        }
        disk.syncDirectory();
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
            if (words.contains(buffer.getLong())) {
                return true;
            }
        }
        return false;
    }
}
