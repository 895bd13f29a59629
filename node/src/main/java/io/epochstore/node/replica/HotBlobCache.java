package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The small blobs that this node has served more than once lately. A hit costs two misses of the CPU's cache, where the
 * index, the system call and the page cache cost about fifteen. See {@code journal/churn-latency.md}.
 *
 * <p>Records are appended to a ring of pages, which overwrites the oldest, so that the garbage collector has nothing to
 * trace or free. A hash table has the position of each record. A first read leaves only a slot without a record, which
 * keeps the blobs that are read once from displacing the others.
 */
public final class HotBlobCache {
    /** Bounds the time for which a cache that is independent of the store hides the damage or loss of stored copies from readers. */
    public static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

    static final int PAGE_BYTES = 4 * Limits.MAX_INLINE_BYTES;
    private static final int SLOT_COUNT = 1 << 15;
    private static final int BUCKET_SLOT_COUNT = 8;

    /** A slot is a fingerprint of the digest, this flag, and a position in units of {@link #ALIGNMENT_BYTES}. */
    private static final long HAS_RECORD = 1L << 47;

    private static final long POSITION_MASK = HAS_RECORD - 1;
    private static final long FINGERPRINT_MASK = -(HAS_RECORD << 1);
    private static final int ALIGNMENT_BYTES = 64;

    /** A record is the digest, the removal count at which the store last held the blob, the length and the content. */
    private static final int REMOVAL_COUNT_OFFSET = Digest.BYTE_COUNT;

    private static final int LENGTH_OFFSET = REMOVAL_COUNT_OFFSET + Long.BYTES;
    private static final int HEADER_BYTES = LENGTH_OFFSET + Integer.BYTES;

    private final @Nullable ByteBuffer[] pages;
    private final long[] slots = new long[SLOT_COUNT];
    private final LongSupplier removalCount;
    private final @Nullable Predicate<Digest> isHeld;

    /** The position of the next record. Positions only rise, and wrap around in {@link #pages}. */
    private long endPosition = ALIGNMENT_BYTES;

    /**
     * Creates a cache that serves only what the store holds.
     *
     * @param removalCount changes whenever the store stops holding some blob
     * @param isHeld whether the store has an intact copy
     */
    HotBlobCache(int pageCount, LongSupplier removalCount, @Nullable Predicate<Digest> isHeld) {
        this.pages = new ByteBuffer[pageCount];
        this.removalCount = removalCount;
        this.isHeld = isHeld;
    }

    /** Creates a cache that is independent of any store, and whose records end when {@code generation} changes. */
    public HotBlobCache(long capacityBytes, LongSupplier generation) {
        this(Math.clamp(capacityBytes / PAGE_BYTES, 2, Integer.MAX_VALUE), generation, null);
    }

    /** Returns a copy of the content, or null. */
    public byte @Nullable [] findBlob(Digest digest) {
        long slot = slots[findSlotIndex(digest)];
        long position = getPosition(slot);
        if (!hasFingerprint(slot, digest)
                || (slot & HAS_RECORD) == 0
                || endPosition - position > (long) pages.length * PAGE_BYTES) {
            return null;
        }
        ByteBuffer page = getPage(position);
        int offset = (int) (position % PAGE_BYTES);
        if (!hasDigest(page, offset, digest)) {
            return null;
        }
        int start = page.arrayOffset() + offset + HEADER_BYTES;
        byte[] content = Arrays.copyOfRange(page.array(), start, start + page.getInt(offset + LENGTH_OFFSET));
        if (page.getLong(offset + REMOVAL_COUNT_OFFSET) != removalCount.getAsLong()) {
            // The record may come from a damaged copy that passed its CRC32C, and that the store has since replaced.
            if (isHeld == null
                    || !isHeld.test(digest)
                    || !Digest.compute(content).equals(digest)) {
                return null;
            }
            page.putLong(offset + REMOVAL_COUNT_OFFSET, removalCount.getAsLong());
        }
        return content;
    }

    void removeBlob(Digest digest) {
        int index = findSlotIndex(digest);
        if (hasFingerprint(slots[index], digest)) {
            slots[index] = 0;
        }
    }

    /** Records that the store has served {@code content}, a whole blob of up to {@link Limits#MAX_INLINE_BYTES}. */
    public void recordRead(Digest digest, byte[] content) {
        int index = findSlotIndex(digest);
        long fingerprint = digest.word3() & FINGERPRINT_MASK;
        slots[index] = hasFingerprint(slots[index], digest) && (isHeld == null || isHeld.test(digest))
                ? fingerprint | HAS_RECORD | (appendRecord(digest, content) / ALIGNMENT_BYTES)
                : fingerprint | (endPosition / ALIGNMENT_BYTES);
    }

    /** Returns the slot with the digest's fingerprint, or else the oldest one of its bucket. */
    private int findSlotIndex(Digest digest) {
        int firstIndex = (int) digest.word2() & (SLOT_COUNT - BUCKET_SLOT_COUNT);
        int oldestIndex = firstIndex;
        for (int index = firstIndex; index < firstIndex + BUCKET_SLOT_COUNT; index++) {
            if (hasFingerprint(slots[index], digest)) {
                return index;
            }
            if (getPosition(slots[index]) < getPosition(slots[oldestIndex])) {
                oldestIndex = index;
            }
        }
        return oldestIndex;
    }

    /** Returns the record's position. */
    private long appendRecord(Digest digest, byte[] content) {
        int recordBytes = Math.ceilDiv(HEADER_BYTES + content.length, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
        long remainingBytes = PAGE_BYTES - endPosition % PAGE_BYTES;
        long position = endPosition + (recordBytes > remainingBytes ? remainingBytes : 0);
        endPosition = position + recordBytes;
        getPage(position)
                .position((int) (position % PAGE_BYTES))
                .putLong(digest.word0())
                .putLong(digest.word1())
                .putLong(digest.word2())
                .putLong(digest.word3())
                .putLong(removalCount.getAsLong())
                .putInt(content.length)
                .put(content);
        return position;
    }

    private ByteBuffer getPage(long position) {
        int index = (int) (position / PAGE_BYTES % pages.length);
        ByteBuffer page = pages[index];
        if (page == null) {
            page = ByteBuffer.allocate(PAGE_BYTES);
            pages[index] = page;
        }
        return page;
    }

    private static long getPosition(long slot) {
        return (slot & POSITION_MASK) * ALIGNMENT_BYTES;
    }

    private static boolean hasFingerprint(long slot, Digest digest) {
        return ((slot ^ digest.word3()) & FINGERPRINT_MASK) == 0;
    }

    private static boolean hasDigest(ByteBuffer page, int offset, Digest digest) {
        return page.getLong(offset) == digest.word0()
                && page.getLong(offset + Long.BYTES) == digest.word1()
                && page.getLong(offset + 2 * Long.BYTES) == digest.word2()
                && page.getLong(offset + 3 * Long.BYTES) == digest.word3();
    }
}
