package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DescriptorLimitException;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.ChunkTag;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.RecordType;
import io.epochstore.store.format.TagKey;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The comparison of one copy with its tags, a chunk at a time. If one is missing or differs, its SHA-256 digest decides. It opens the file by name, since an open handle
 * would hide that the file is deleted, and reads past the page cache, which would hide damage on the device. Used by the loop or by one task at a time.
 */
final class Verification {
    /** A small blob costs a seek, so it is charged as this many bytes. */
    static final int MIN_CHARGE_BYTES = 16 << 10;

    /** Reading this many bytes between two records costs less than a second request. */
    private static final int MAX_GAP_BYTES = 16 << 10;

    /** The reads in flight of a task that no client waits for. Each round trip of a commit waits behind them. */
    static final int BULK_QUEUE_DEPTH = 4;

    private static final int TAGS_PER_READ = 256;

    private static final Comparator<Verification> DISK_ORDER = Comparator.<Verification>comparingInt(
                    verification -> verification.copy.segmentId())
            .thenComparingLong(Verification::getRecordStart);

    final Copy copy;

    private final StoreContext context;
    private final boolean wasDamaged;
    private int chunkIndex;

    /** Created for a copy with several chunks, once its digest decides. */
    private @Nullable MessageDigest hasher;

    /** The stored tags of a large blob, from that of {@link #firstTagIndex}. */
    private List<ChunkTag> tags = List.of();

    private int firstTagIndex;

    /** Null once the digest decides. Only that can clear damage, which it may have found in spite of the tags. */
    private @Nullable TagKey tagKey;

    /** The chunk that failed last is read first, so that lasting damage to a large blob costs one read to confirm. */
    private boolean isRetryingChunk;

    private @Nullable CopyState result;
    private String cause = StoreContext.INVALID_RECORD;

    Verification(StoreContext context, Copy copy, boolean acceptsTags) {
        this.context = context;
        this.copy = copy;
        wasDamaged = context.index().isDamaged(copy);
        chunkIndex = wasDamaged ? context.index().getDamagedChunkIndex(copy) : 0;
        isRetryingChunk = chunkIndex > 0;
        tagKey = acceptsTags && !wasDamaged ? context.version().findTagKey() : null;
    }

    /** Returns the cost of verifying one chunk of {@code copy}. */
    static long getChargeBytes(Copy copy) {
        return Math.clamp(copy.size(), MIN_CHARGE_BYTES, Limits.CHUNK_BYTES);
    }

    boolean isDone() {
        return result != null;
    }

    /** Verifies the next chunk of each copy, in the order of each file, and adjacent records with one read. Has up to {@code queueDepth} reads in flight. Blocks, and returns {@code verifications}. */
    static List<Verification> verifyNextChunks(Disk disk, List<Verification> verifications, int queueDepth) {
        verifyScatteredRecords(disk, verifications, queueDepth).stream()
                .collect(Collectors.groupingBy(
                        verification -> verification.copy.getFileName(), LinkedHashMap::new, Collectors.toList()))
                .forEach((fileName, fileVerifications) -> {
                    try (DiskFile file = disk.openFile(fileName)) {
                        file.bypassCache();
                        verifyRecords(file, fileVerifications);
                    } catch (IOException e) {
                        fileVerifications.forEach(verification -> verification.recordFailure(e));
                    }
                });
        return verifications;
    }

    /**
     * Sets or clears the copy's damage in the index, and returns what {@link BlobStore#verifyBlob} answers. Returns null if
     * the copy was moved or removed meanwhile.
     */
    @Nullable
    CopyState applyResult() {
        if (!context.index().isIndexed(copy)) {
            return null;
        }
        if (result == CopyState.DAMAGED) {
            context.reportDamage(copy, chunkIndex, cause);
        } else if (result == CopyState.DURABLE && context.index().isDamaged(copy)) {
            if (!wasDamaged) {
                // A read failed meanwhile, perhaps later than this verification read the same chunk.
                return CopyState.DAMAGED;
            }
            context.clearDamage(copy);
        }
        return Objects.requireNonNull(result);
    }

    /** Verifies the small records that have no neighbor among {@code verifications} with concurrent reads, and returns the rest. */
    private static List<Verification> verifyScatteredRecords(
            Disk disk, List<Verification> verifications, int queueDepth) {
        List<Verification> sorted = new ArrayList<>(verifications);
        sorted.sort(DISK_ORDER);
        List<Verification> scattered = new ArrayList<>();
        List<Disk.Range> ranges = new ArrayList<>();
        for (int index = 0; index < sorted.size(); index++) {
            Verification verification = sorted.get(index);
            Copy copy = verification.copy;
            if (!copy.hasOwnFile()
                    && copy.size() <= Limits.MAX_INLINE_BYTES
                    && (index == 0 || !sorted.get(index - 1).isFollowedBy(verification))
                    && (index == sorted.size() - 1 || !verification.isFollowedBy(sorted.get(index + 1)))) {
                scattered.add(verification);
                ranges.add(new Disk.Range(copy.getFileName(), copy.offset(), (int) copy.getDiskBytes()));
            }
        }
        disk.tryReadUncached(
                ranges, queueDepth, (bytes, index) -> scattered.get(index).verifyRecord(null, bytes, 0));
        sorted.removeIf(Verification::isDone);
        return sorted;
    }

    /** Whether the record of {@code next} is so close after this one in the same file that they share a read. */
    private boolean isFollowedBy(Verification next) {
        long gapBytes = next.getRecordStart() - getRecordEnd();
        return next.copy.segmentId() == copy.segmentId() && gapBytes >= 0 && gapBytes <= MAX_GAP_BYTES;
    }

    /** {@code sorted} is in {@link #DISK_ORDER}. */
    private static void verifyRecords(DiskFile file, List<Verification> sorted) {
        for (int first = 0, end; first < sorted.size(); first = end) {
            long start = sorted.get(first).getRecordStart();
            for (end = first + 1; end < sorted.size(); end++) {
                if (!sorted.get(end - 1).isFollowedBy(sorted.get(end))
                        || sorted.get(end).getRecordEnd() - start > DiskFile.MAX_LENT_BYTES) {
                    break;
                }
            }
            verifyAdjacentRecords(file, sorted.subList(first, end));
        }
    }

    private static void verifyAdjacentRecords(DiskFile file, List<Verification> verifications) {
        long start = verifications.getFirst().getRecordStart();
        try {
            file.lendBytes(start, (int) (verifications.getLast().getRecordEnd() - start), bytes -> {
                for (Verification verification : verifications) {
                    verification.verifyRecord(file, bytes, (int) (verification.getRecordStart() - start));
                }
            });
        } catch (IOException e) {
            if (verifications.size() == 1) {
                verifications.getFirst().recordFailure(e);
            } else {
                // An unreadable page concerns only the records in it.
                verifications.forEach(verification -> verifyAdjacentRecords(file, List.of(verification)));
            }
        }
    }

    private long getRecordStart() {
        return copy.offset() + RecordFormat.getChunkPosition(chunkIndex);
    }

    private long getRecordEnd() {
        return getRecordStart() + copy.type().getHeaderBytes() + RecordFormat.getChunkLength(copy.size(), chunkIndex);
    }

    private boolean isAtLastChunk() {
        return chunkIndex == RecordFormat.countChunks(copy.size()) - 1;
    }

    /** Verifies the record of the next chunk, which is at {@code offset} of {@code bytes}. A record in a segment needs no {@code file}. */
    private void verifyRecord(@Nullable DiskFile file, Payload bytes, int offset) {
        int headerBytes = copy.type().getHeaderBytes();
        RecordFormat.Header header = context.format()
                .parseChunkHeader(
                        copy, chunkIndex, bytes.slice(offset, headerBytes).toArray());
        Payload content = bytes.slice(offset + headerBytes, RecordFormat.getChunkLength(copy.size(), chunkIndex));
        // Reads rely on the checksum, so a copy that fails it is of no use even if it matches its tag.
        if (header == null || header.contentChecksum() != content.computeChecksum()) {
            result = CopyState.DAMAGED;
        } else if (tagKey == null || !tryAcceptTag(findStoredTag(file, header), tagKey, content)) {
            hashChunk(content);
        }
    }

    private @Nullable ChunkTag findStoredTag(@Nullable DiskFile file, RecordFormat.Header header) {
        if (file == null || header.type() != RecordType.TAGGED_CHUNK) {
            return header.tag();
        }
        if (chunkIndex >= firstTagIndex + tags.size()) {
            firstTagIndex = chunkIndex;
            tags = ChunkTag.loadTags(
                    file,
                    copy,
                    chunkIndex,
                    Math.min(TAGS_PER_READ, RecordFormat.countChunks(copy.size()) - chunkIndex));
        }
        return tags.isEmpty() ? null : tags.get(chunkIndex - firstTagIndex);
    }

    /** Returns false if the comparison with the digest begins, and does so with this chunk. */
    private boolean tryAcceptTag(@Nullable ChunkTag storedTag, TagKey key, Payload content) {
        if (storedTag == null || !storedTag.equals(key.computeTag(copy.digest(), chunkIndex, content))) {
            boolean mustRestart = chunkIndex > 0;
            tagKey = null;
            chunkIndex = 0;
            return mustRestart;
        }
        if (isAtLastChunk()) {
            result = CopyState.DURABLE;
        } else {
            chunkIndex++;
        }
        return true;
    }

    private void recordFailure(IOException failure) {
        cause = failure.toString();
        result = failure instanceof DescriptorLimitException ? CopyState.PENDING : CopyState.DAMAGED;
    }

    private void hashChunk(Payload content) {
        if (isRetryingChunk) {
            isRetryingChunk = false;
            chunkIndex = 0;
        } else if (copy.size() <= Limits.CHUNK_BYTES) {
            compareDigest(Digest.compute(content));
        } else {
            MessageDigest blobHasher = hasher == null ? Digest.createBulkHasher() : hasher;
            hasher = blobHasher;
            content.forEachPart(blobHasher::update);
            if (isAtLastChunk()) {
                compareDigest(Digest.fromBytes(blobHasher.digest()));
            } else {
                chunkIndex++;
            }
        }
    }

    private void compareDigest(Digest digest) {
        result = digest.equals(copy.digest()) ? CopyState.DURABLE : CopyState.DAMAGED;
    }
}
