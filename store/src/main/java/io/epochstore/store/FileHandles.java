package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** A bounded cache of the files that are open for reading. A file is closed only when no read uses it. */
final class FileHandles {
    /** The files of large blobs, each of which is open while a download proceeds through its chunks. */
    private static final int MAX_BLOB_FILE_COUNT = 64;

    /** An open file, and the number of its users, of which the cache is one. Any thread may release it. */
    final class Handle extends AbstractReferenceCounted {
        final DiskFile file;
        private boolean isRecentlyUsed = true;

        private Handle(DiskFile file) {
            this.file = file;
        }

        @Override
        public ReferenceCounted touch(Object hint) {
            return this;
        }

        @Override
        protected void deallocate() {
            context.loop().execute(this::closeFile);
        }

        private void releaseOnLoop() {
            if (refCnt() == 1) {
                closeFile();
            } else {
                release();
            }
        }

        private void closeFile() {
            context.tasks().closeFile(context.executors().background(), file);
        }
    }

    private final StoreContext context;
    private final LinkedHashMap<Integer, Handle> segments = new LinkedHashMap<>(16, 0.75f, true);
    private final LinkedHashMap<Copy, Handle> blobFiles = new LinkedHashMap<>(16, 0.75f, true);

    FileHandles(StoreContext context) {
        this.context = context;
    }

    /** Returns the open file of {@code copy}, for use until the loop's next task unless it is retained. */
    @Nullable
    Handle findHandle(Copy copy) {
        Handle handle = copy.hasOwnFile() ? blobFiles.get(copy) : segments.get(copy.segmentId());
        if (handle != null) {
            handle.isRecentlyUsed = true;
        }
        return handle;
    }

    /** Releases a handle on the loop, where closing its file needs no further task. */
    void releaseHandle(Handle handle) {
        handle.releaseOnLoop();
    }

    /** Takes over the file that a read of {@code copy} has opened. */
    void adoptFile(Copy copy, DiskFile file) {
        var handle = new Handle(file);
        if (copy.hasOwnFile()) {
            addHandle(blobFiles, copy, handle, MAX_BLOB_FILE_COUNT);
        } else if (context.segments().hasSegment(copy.segmentId())) {
            addHandle(segments, copy.segmentId(), handle, context.options().maxOpenSegments());
        } else {
            releaseHandle(handle);
        }
    }

    /**
     * Called periodically, so that a deleted blob's space is soon free, and a segment takes a second descriptor only while ranges
     * of it are read.
     */
    void closeIdleDescriptors() {
        segments.values().forEach(handle -> handle.file.closeIdleRangeDescriptor());
        for (var iterator = blobFiles.values().iterator(); iterator.hasNext(); ) {
            Handle handle = iterator.next();
            if (!handle.isRecentlyUsed) {
                iterator.remove();
                releaseHandle(handle);
            }
            handle.isRecentlyUsed = false;
        }
    }

    void evictSegment(int segmentId) {
        Handle handle = segments.remove(segmentId);
        if (handle != null) {
            releaseHandle(handle);
        }
    }

    void evictAll() {
        evictHandles(segments);
        evictHandles(blobFiles);
    }

    private void evictHandles(Map<?, Handle> handles) {
        handles.values().forEach(this::releaseHandle);
        handles.clear();
    }

    private <K> void addHandle(SequencedMap<K, Handle> handles, K key, Handle handle, int maxCount) {
        if (handles.putIfAbsent(key, handle) != null) {
            releaseHandle(handle);
        } else if (handles.size() > maxCount) {
            releaseHandle(handles.pollFirstEntry().getValue());
        }
    }
}
