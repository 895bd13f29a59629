package io.epochstore.store;

import io.epochstore.store.format.Copy;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All segments, and the queue of those with garbage that the reclaimer has not examined. */
final class SegmentTable {
    private final NavigableMap<Integer, Segment> segments = new TreeMap<>();
    private final LinkedHashSet<Segment> dirtySegments = new LinkedHashSet<>();

    /** The dirty segments that have a purged blob, which precede the others. */
    private final LinkedHashSet<Segment> purgedSegments = new LinkedHashSet<>();

    private int lastId;

    Segment createSegment() {
        return addSegment(lastId + 1);
    }

    /** IDs must be added in ascending order. */
    Segment addSegment(int id) {
        lastId = id;
        Segment segment = new Segment(id);
        segments.put(id, segment);
        return segment;
    }

    boolean hasSegment(int id) {
        return segments.containsKey(id);
    }

    Segment getSegment(int id) {
        return Objects.requireNonNull(segments.get(id));
    }

    Collection<Segment> listSegments() {
        return segments.values();
    }

    void removeSegment(Segment segment) {
        segments.remove(segment.id);
        markClean(segment);
    }

    /** Renewals leave a steady trickle of claim records, which are too small for a hole. The periodic review finds those. */
    void recordGarbage(Copy record) {
        Segment segment = getSegment(record.segmentId());
        segment.removeLiveRecord(record);
        if (!record.isClaimRecord() || segment.liveBytes == 0) {
            markDirty(segment);
        }
    }

    /** A segment without live bytes goes first, since deleting it costs least. */
    void markDirty(Segment segment) {
        LinkedHashSet<Segment> queue = segment.hasPurgedRecord ? purgedSegments : dirtySegments;
        if (segment.liveBytes == 0) {
            queue.addFirst(segment);
        } else {
            queue.add(segment);
        }
    }

    @Nullable
    Segment peekDirtySegment() {
        LinkedHashSet<Segment> queue = purgedSegments.isEmpty() ? dirtySegments : purgedSegments;
        return queue.isEmpty() ? null : queue.getFirst();
    }

    void markClean(Segment segment) {
        purgedSegments.remove(segment);
        dirtySegments.remove(segment);
    }
}
