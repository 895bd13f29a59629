package io.epochstore.store.format;

import io.epochstore.core.Digest;

/**
 * A stored blob and its location.
 *
 * @param sequence its number in the order in which the store indexed its blobs; compaction preserves it
 * @param segmentId its segment, or {@link #NO_SEGMENT} if it has its own file
 * @param offset the position of its record in the segment
 * @param isVersion1File whether it has its own file in the root directory, where format version 1 put those
 */
public record Copy(Digest digest, long sequence, long size, int segmentId, int offset, boolean isVersion1File) {
    public static final int NO_SEGMENT = 0;

    public Copy(Digest digest, long sequence, long size, int segmentId, int offset) {
        this(digest, sequence, size, segmentId, offset, false);
    }

    public boolean hasOwnFile() {
        return segmentId == NO_SEGMENT;
    }

    public String getFileName() {
        return hasOwnFile() ? FileNames.formatBlob(this) : FileNames.formatSegment(segmentId);
    }

    /** Returns the bytes of its records, with their headers. */
    public long getDiskBytes() {
        return RecordFormat.countDiskBytes(size);
    }

    public long getEndOffset() {
        return offset + getDiskBytes();
    }
}
