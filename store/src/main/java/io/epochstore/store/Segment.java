package io.epochstore.store;

import io.epochstore.store.format.Copy;

/** The space accounting of one segment file. */
final class Segment {
    final int id;
    long sizeBytes;
    long holeBytes;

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

    Segment(int id) {
        this.id = id;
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

    /** Whether it must not be reclaimed, since records that the index lacks may be live. A purge overrides a mere possibility. */
    boolean isRetained() {
        return hasUnreadPages || (hasUnclaimedContent && !hasPurgedRecord);
    }

    long getAllocatedBytes() {
        return sizeBytes - holeBytes;
    }

    long getGarbageBytes() {
        return hasUnreadPages ? 0 : Math.max(0, getAllocatedBytes() - liveBytes);
    }
}
