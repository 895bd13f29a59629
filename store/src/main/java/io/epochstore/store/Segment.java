package io.epochstore.store;

/** The space accounting of one segment file. */
final class Segment {
    final int id;
    long sizeBytes;
    long holeBytes;

    /** The bytes of the records that are indexed, or whose removal the reclaimer has not yet seen to be durable. */
    long liveBytes;

    /** The number of those records. */
    int liveCount;

    /** Whether its next cleanup moves the live records whatever its garbage, to lower the number of segments. */
    boolean needsMerge;

    /** Whether appends to it and the write of its summary have ended. */
    boolean isSealed;

    /** Whether recovery could not read all of it. It may hold records that the index lacks, so it is not reclaimed. */
    boolean hasUnreadPages;

    Segment(int id) {
        this.id = id;
    }

    void addLiveRecord(long recordBytes) {
        liveBytes += recordBytes;
        liveCount++;
    }

    void removeLiveRecord(long recordBytes) {
        liveBytes -= recordBytes;
        liveCount--;
    }

    long getAllocatedBytes() {
        return sizeBytes - holeBytes;
    }

    long getGarbageBytes() {
        return hasUnreadPages ? 0 : Math.max(0, getAllocatedBytes() - liveBytes);
    }
}
