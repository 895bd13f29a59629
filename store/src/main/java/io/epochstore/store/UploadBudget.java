package io.epochstore.store;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Bounds the files and memory of all uploads in progress. */
final class UploadBudget {
    private static final int MAX_UPLOAD_COUNT = 1024;

    private final long maxQueuedBytes;
    private final Set<BlobStore.Upload> uploads = new LinkedHashSet<>();
    private long queuedBytes;

    UploadBudget(long maxQueuedBytes) {
        this.maxQueuedBytes = maxQueuedBytes;
    }

    boolean tryAddUpload(BlobStore.Upload upload) {
        return uploads.size() < MAX_UPLOAD_COUNT && uploads.add(upload);
    }

    void removeUpload(BlobStore.Upload upload) {
        uploads.remove(upload);
    }

    boolean tryAddChunk(int byteCount) {
        if (queuedBytes >= maxQueuedBytes) {
            return false;
        }
        queuedBytes += byteCount;
        return true;
    }

    void removeChunk(int byteCount) {
        queuedBytes -= byteCount;
    }

    void abortUploads() {
        List.copyOf(uploads).forEach(BlobStore.Upload::abort);
    }
}
