package io.epochstore.simulator.cluster;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds blobs in the durable bytes of one disk by comparing them with the content that was written. It uses neither the
 * store's index nor its checksums, so that it shares no defect with them.
 */
final class RecordInspector {
    /** The position of a blob's first record. */
    record Location(String fileName, int offset) {}

    /** A header begins with a marker, which is odd unless a hole that ends in this header has erased it. */
    private static final int MARKER_BYTES = 4;

    private static final int CHECKED_BYTES = RecordFormat.HEADER_BYTES - MARKER_BYTES;
    private static final int SEQUENCE_OFFSET = 16;
    private static final int DIGEST_OFFSET = RecordFormat.HEADER_BYTES - Digest.BYTE_COUNT;

    private final Environment environment;
    private final SimulatedDisk disk;
    private final Set<ByteBuffer> corruptHeaders;

    /** Where each blob was last found. The bytes are compared again on every use. */
    private final Map<Digest, Location> cachedLocations = new HashMap<>();

    /** All disks share {@code corruptHeaders}, because backups and clones carry such headers from one to another. */
    RecordInspector(Environment environment, SimulatedDisk disk, Set<ByteBuffer> corruptHeaders) {
        this.environment = environment;
        this.disk = disk;
        this.corruptHeaders = corruptHeaders;
    }

    @Nullable
    Location findIntactRecord(Digest digest) {
        Location cached = cachedLocations.get(digest);
        if (cached != null && isIntact(cached, digest)) {
            return cached;
        }
        return findNewestRecord(digest);
    }

    /** An older record of the blob is one that was released or replaced. */
    @Nullable
    Location findNewestRecord(Digest digest) {
        for (String fileName : disk.listFiles().reversed()) {
            Location location = searchFile(fileName, digest);
            if (location != null) {
                cachedLocations.put(digest, location);
                return location;
            }
        }
        return null;
    }

    long readSequence(Location location) {
        return viewFile(location.fileName).getLong(location.offset + SEQUENCE_OFFSET);
    }

    /** Flips one bit in the header or content of every intact record of {@code digest}. */
    void corruptRecords(Digest digest) {
        int size = environment.getContent(digest).length;
        for (Location location = findIntactRecord(digest); location != null; location = findIntactRecord(digest)) {
            int chunkIndex = environment.random.nextInt(RecordFormat.countChunks(size));
            int start = location.offset + (int) RecordFormat.getChunkPosition(chunkIndex);
            int byteIndex = environment.random.nextInt(
                    RecordFormat.HEADER_BYTES + RecordFormat.getChunkLength(size, chunkIndex));
            disk.flipBit(
                    location.fileName, (long) (start + byteIndex) * Byte.SIZE + environment.random.nextInt(Byte.SIZE));
            if (byteIndex < RecordFormat.HEADER_BYTES) {
                int skippedBytes = byteIndex < MARKER_BYTES ? 0 : MARKER_BYTES;
                byte[] header = new byte[RecordFormat.HEADER_BYTES - skippedBytes];
                viewFile(location.fileName).get(start + skippedBytes, header);
                corruptHeaders.add(ByteBuffer.wrap(header));
            }
        }
    }

    @Nullable
    Location searchFile(String fileName, Digest digest) {
        boolean isSegment = fileName.endsWith(".segment");
        if (!isSegment && !fileName.endsWith(".blob")) {
            return null;
        }
        ByteBuffer bytes = viewFile(fileName);
        int lastOffset = Math.min(isSegment ? Integer.MAX_VALUE : 0, bytes.limit() - RecordFormat.HEADER_BYTES);
        for (int offset = lastOffset; offset >= 0; offset--) {
            if (bytes.getLong(offset + DIGEST_OFFSET) == digest.word0()
                    && isIntact(new Location(fileName, offset), digest)) {
                return new Location(fileName, offset);
            }
        }
        return null;
    }

    private boolean isIntact(Location location, Digest digest) {
        ByteBuffer bytes = disk.viewDurableBytes(location.fileName);
        byte[] content = environment.getContent(digest);
        if (bytes == null || location.offset + RecordFormat.countDiskBytes(content.length) > bytes.limit()) {
            return false;
        }
        for (int chunkIndex = 0; chunkIndex < RecordFormat.countChunks(content.length); chunkIndex++) {
            int start = location.offset + (int) RecordFormat.getChunkPosition(chunkIndex);
            int length = RecordFormat.getChunkLength(content.length, chunkIndex);
            ByteBuffer expected = ByteBuffer.wrap(content, chunkIndex * Limits.CHUNK_BYTES, length);
            if (bytes.getInt(start) % 2 == 0
                    || !bytes.slice(start + DIGEST_OFFSET, Digest.BYTE_COUNT).equals(ByteBuffer.wrap(digest.toBytes()))
                    || (!corruptHeaders.isEmpty()
                            && (corruptHeaders.contains(bytes.slice(start + MARKER_BYTES, CHECKED_BYTES))
                                    || corruptHeaders.contains(bytes.slice(start, RecordFormat.HEADER_BYTES))))
                    || !bytes.slice(start + RecordFormat.HEADER_BYTES, length).equals(expected)) {
                return false;
            }
        }
        return true;
    }

    private ByteBuffer viewFile(String fileName) {
        return Objects.requireNonNull(disk.viewDurableBytes(fileName));
    }
}
