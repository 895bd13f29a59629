package io.epochstore.simulator.cluster;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.RecordType;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds blobs in the durable bytes of one disk by comparing them with the content that was written. It uses neither the
 * store's index nor its checksums, so that it shares no defect with them.
 */
final class RecordInspector {
    /** The position of a blob's first record. */
    record Location(String fileName, int offset, int headerBytes) {
        int getChunkOffset(int chunkIndex) {
            return offset + (int) RecordFormat.getChunkPosition(chunkIndex);
        }
    }

    /** A header begins with a marker, which is odd unless a hole that ends in this header has erased it. */
    private static final int MARKER_BYTES = 4;

    private static final int TYPE_OFFSET = 8;
    private static final int SEQUENCE_OFFSET = 16;
    /** The types of the records with content. A header ends with the digest. */
    private static final List<RecordType> CONTENT_TYPES = Arrays.stream(RecordType.values())
            .filter(type -> type != RecordType.CLAIM)
            .toList();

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

    /** A large blob is written before it has a sequence, so only its name has it: {@code DIGEST-SIZE-SEQUENCE}. */
    long readSequence(Location location) {
        if (location.fileName.endsWith(".blob")) {
            return Long.parseLong(location.fileName.replace(".blob", "").split("-", -1)[2], 16);
        }
        return viewFile(location.fileName).getLong(location.offset + SEQUENCE_OFFSET);
    }

    /** Returns the highest sequence of the claim records of {@code digest} in a file, or -1. */
    long findClaimSequence(String fileName, Digest digest) {
        ByteBuffer bytes = viewFile(fileName);
        int headerBytes = RecordType.CLAIM.getHeaderBytes();
        return IntStream.rangeClosed(0, fileName.endsWith(".segment") ? bytes.limit() - headerBytes : -1)
                .filter(offset -> bytes.getLong(offset + headerBytes - Digest.BYTE_COUNT) == digest.word0()
                        && hasTypeAndLength(bytes, offset, RecordType.CLAIM, 0))
                .mapToLong(offset -> bytes.getLong(offset + SEQUENCE_OFFSET))
                .max()
                .orElse(-1);
    }

    /** Flips one bit in the header or content of every intact record of {@code digest}. */
    void corruptRecords(Digest digest) {
        int size = environment.getContent(digest).length;
        for (Location location = findIntactRecord(digest); location != null; location = findIntactRecord(digest)) {
            int chunkIndex = environment.random.nextInt(RecordFormat.countChunks(size));
            int start = location.getChunkOffset(chunkIndex);
            int byteIndex =
                    environment.random.nextInt(location.headerBytes + RecordFormat.getChunkLength(size, chunkIndex));
            disk.flipBit(
                    location.fileName, (long) (start + byteIndex) * Byte.SIZE + environment.random.nextInt(Byte.SIZE));
            if (byteIndex < location.headerBytes) {
                int skippedBytes = byteIndex < MARKER_BYTES ? 0 : MARKER_BYTES;
                byte[] header = new byte[location.headerBytes - skippedBytes];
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
        int firstChunkLength = RecordFormat.getChunkLength(environment.getContent(digest).length, 0);
        int lastHeaderEnd = Math.min(isSegment ? Integer.MAX_VALUE : RecordFormat.HEADER_BYTES, bytes.limit());
        for (int headerEnd = lastHeaderEnd; headerEnd >= RecordFormat.HEADER_BYTES; headerEnd--) {
            if (bytes.getLong(headerEnd - Digest.BYTE_COUNT) != digest.word0()) {
                continue;
            }
            for (RecordType type : CONTENT_TYPES) {
                var location = new Location(fileName, headerEnd - type.getHeaderBytes(), type.getHeaderBytes());
                if (location.offset >= 0
                        && hasTypeAndLength(bytes, location.offset, type, firstChunkLength)
                        && isIntact(location, digest)) {
                    return location;
                }
            }
        }
        return null;
    }

    private boolean isIntact(Location location, Digest digest) {
        ByteBuffer bytes = disk.viewDurableBytes(location.fileName);
        byte[] content = environment.getContent(digest);
        int headerBytes = location.headerBytes;
        if (bytes == null
                || location.offset + (long) headerBytes * RecordFormat.countChunks(content.length) + content.length
                        > bytes.limit()) {
            return false;
        }
        for (int chunkIndex = 0; chunkIndex < RecordFormat.countChunks(content.length); chunkIndex++) {
            int start = location.getChunkOffset(chunkIndex);
            int length = RecordFormat.getChunkLength(content.length, chunkIndex);
            ByteBuffer expected = ByteBuffer.wrap(content, chunkIndex * Limits.CHUNK_BYTES, length);
            if (bytes.getInt(start) % 2 == 0
                    || !bytes.slice(start + headerBytes - Digest.BYTE_COUNT, Digest.BYTE_COUNT)
                            .equals(ByteBuffer.wrap(digest.toBytes()))
                    || (!corruptHeaders.isEmpty()
                            && (corruptHeaders.contains(bytes.slice(start + MARKER_BYTES, headerBytes - MARKER_BYTES))
                                    || corruptHeaders.contains(bytes.slice(start, headerBytes))))
                    || !bytes.slice(start + headerBytes, length).equals(expected)) {
                return false;
            }
        }
        return true;
    }

    /** The type alone would also match the content before a shorter header. */
    @SuppressWarnings("EnumOrdinal") // The codes follow the order of the types.
    private static boolean hasTypeAndLength(ByteBuffer bytes, int offset, RecordType type, int length) {
        return bytes.getInt(offset + TYPE_OFFSET) == ((type.ordinal() + 1) << 24 | length);
    }

    private ByteBuffer viewFile(String fileName) {
        return Objects.requireNonNull(disk.viewDurableBytes(fileName));
    }
}
