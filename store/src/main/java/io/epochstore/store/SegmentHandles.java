package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bounded cache of the segments that are open for reading. A file is closed only when no read uses it. */
final class SegmentHandles {
    /** An open file, and the number of its users, of which the cache is one. */
    static final class Handle {
        final DiskFile file;
        private int referenceCount = 1;

        private Handle(DiskFile file) {
            this.file = file;
        }
    }

    private final StoreContext context;
    private final LinkedHashMap<Integer, Handle> handles = new LinkedHashMap<>(16, 0.75f, true);

    SegmentHandles(StoreContext context) {
        this.context = context;
    }

    /** Returns the open file, for use until the loop's next task. */
    @Nullable
    DiskFile findFile(int segmentId) {
        Handle handle = handles.get(segmentId);
        return handle == null ? null : handle.file;
    }

    @Nullable
    Handle acquireHandle(int segmentId) {
        Handle handle = handles.get(segmentId);
        if (handle != null) {
            handle.referenceCount++;
        }
        return handle;
    }

    void releaseHandle(Handle handle) {
        if (--handle.referenceCount == 0) {
            context.tasks().closeFile(context.executors().background(), handle.file);
        }
    }

    /** Takes over a file that a read has opened. */
    void adoptFile(int segmentId, DiskFile file) {
        Handle handle = new Handle(file);
        if (!context.segments().hasSegment(segmentId) || handles.putIfAbsent(segmentId, handle) != null) {
            releaseHandle(handle);
        } else if (handles.size() > context.options().maxOpenSegments()) {
            releaseHandle(handles.pollFirstEntry().getValue());
        }
    }

    /** Called periodically, so that a segment takes a second descriptor only while ranges of it are read. */
    void closeIdleRangeDescriptors() {
        handles.values().forEach(handle -> handle.file.closeIdleRangeDescriptor());
    }

    void evictSegment(int segmentId) {
        Handle handle = handles.remove(segmentId);
        if (handle != null) {
            releaseHandle(handle);
        }
    }

    void evictAll() {
        List.copyOf(handles.keySet()).forEach(this::evictSegment);
    }
}
