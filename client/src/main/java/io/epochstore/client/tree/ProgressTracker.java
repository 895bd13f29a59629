package io.epochstore.client.tree;

import java.util.function.Consumer;

/** Counts the files and bytes of one transfer, and reports each change to a listener, one at a time. Thread-safe. */
final class ProgressTracker {
    private final long totalFileCount;
    private final long totalBytes;
    private final Consumer<TransferProgress> listener;
    private long doneFileCount;
    private long doneBytes;
    private long skippedFileCount;

    ProgressTracker(long totalFileCount, long totalBytes, Consumer<TransferProgress> listener) {
        this.totalFileCount = totalFileCount;
        this.totalBytes = totalBytes;
        this.listener = listener;
    }

    synchronized void addBytes(long byteCount) {
        doneBytes += byteCount;
        listener.accept(getProgress());
    }

    /** Counts a file, and those of its bytes that {@link #addBytes} has not counted. */
    synchronized void addFile(long uncountedBytes, boolean isSkipped) {
        doneFileCount++;
        skippedFileCount += isSkipped ? 1 : 0;
        addBytes(uncountedBytes);
    }

    synchronized TransferProgress getProgress() {
        return new TransferProgress(totalFileCount, totalBytes, doneFileCount, doneBytes, skippedFileCount);
    }
}
