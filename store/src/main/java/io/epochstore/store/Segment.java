package io.epochstore.store;

import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordType;

/** The space accounting of one segment file. */
final class Segment {
    /** The size from which a blob is written with {@code O_DIRECT}. */
    private static final int MIN_ALIGNED_BYTES = 256 << 10;

    final int id;
    long sizeBytes;
    long holeBytes;

    /** The zeros before aligned records. They are not garbage, since they alone never cause a compaction. */
    long paddingBytes;

    /** The bytes of the records that are indexed, or whose removal the reclaimer has not yet seen to be durable. */
    long liveBytes;

    /** The number of those records. */
    int liveCount;

    /** The part of {@link #liveBytes} that is in claim records. */
    long liveClaimBytes;

    /** Whether it has the content of a purged blob, which only its deletion removes wholly. */
    boolean hasPurgedRecord;

    /** Whether its next cleanup moves the live records whatever its garbage, to lower the number of segments. */
    boolean needsMerge;

    /** Whether appends to it and the write of its summary have ended. */
    boolean isSealed;

    /** Whether recovery could not read all of it. It may hold records that the index lacks, so it is not reclaimed. */
    boolean hasUnreadPages;

    /** Whether it has records that recovery did not index, while a claim on one of them may be in an unread page. */
    boolean hasUnclaimedContent;

    /** The number of purged digests at its last {@link PurgeErasure}. */
    int erasedPurgeCount;

    Segment(int id) {
        this.id = id;
    }

    /** Whether a new record's content is placed at a block's boundary, where it is written without a copy. */
    static boolean isAlignable(RecordType type, long size) {
        return type == RecordType.TAGGED_BLOB && size >= MIN_ALIGNED_BYTES;
    }

    /** Returns the padding before an aligned record that follows {@code offset}. */
    static int countPaddingBytes(long offset) {
        return Math.floorMod(-offset - RecordType.TAGGED_BLOB.getHeaderBytes(), AlignedBuffers.BLOCK_BYTES);
    }

    /** Counts the padding of {@code record}, whose predecessor ends at {@code previousEndOffset}. */
    void addPadding(Copy record, long previousEndOffset) {
        if (isAlignable(record.type(), record.size()) && countPaddingBytes(record.offset()) == 0) {
            paddingBytes += (record.offset() - previousEndOffset) % AlignedBuffers.BLOCK_BYTES;
        }
    }

    void addLiveRecord(Copy record) {
        liveBytes += record.getDiskBytes();
        liveClaimBytes += record.isClaimRecord() ? record.getDiskBytes() : 0;
        liveCount++;
    }

    void removeLiveRecord(Copy record) {
        liveBytes -= record.getDiskBytes();
        liveClaimBytes -= record.isClaimRecord() ? record.getDiskBytes() : 0;
        liveCount--;
    }

    /** Whether it must not be reclaimed, since records that the index lacks may be live. */
    boolean isRetained() {
        return hasUnreadPages || hasUnclaimedContent;
    }

    long getAllocatedBytes() {
        return sizeBytes - holeBytes;
    }

    long getGarbageBytes() {
        return hasUnreadPages ? 0 : Math.max(0, getAllocatedBytes() - liveBytes - (liveBytes == 0 ? 0 : paddingBytes));
    }
}
