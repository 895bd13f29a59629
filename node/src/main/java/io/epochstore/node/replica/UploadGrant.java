package io.epochstore.node.replica;

import io.epochstore.core.Limits;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import org.jspecify.annotations.Nullable;

/**
 * The flow control of one upload. Its client sends only the bytes below the granted offset, and those of them that are not
 * written yet are reserved in the node's budget. So a burst of uploads waits in the clients, where it costs the node nothing
 * and no request can time out. See {@code journal/upload-flow-control.md}.
 */
final class UploadGrant {
    private final ChunkedUpload upload;
    private final MemoryAccount account;
    private final Runnable grantListener;
    private MemoryAccount.@Nullable Waiter waiter;
    private boolean isWaiting;
    private long grantedOffset;
    private int windowChunks = Limits.UPLOAD_WINDOW_CHUNKS;

    /** The granted offset at the last {@link #checkSpeed}. */
    private long dueOffset;

    /** {@code grantListener} runs when a {@link #requestWindow} succeeds. */
    UploadGrant(ChunkedUpload upload, MemoryBudget budget, Runnable grantListener) {
        this.upload = upload;
        this.account = budget.openAccount(Priority.BULK);
        this.grantListener = grantListener;
    }

    long getGrantedOffset() {
        return upload.getWrittenBytes() + countGrantedBytes();
    }

    /** Whether the client may send more, or needs to send nothing. */
    boolean canProceed() {
        return countGrantedBytes() > 0 || upload.isComplete();
    }

    /** Queues for a whole window, unless the upload is queued already. */
    void requestWindow() {
        if (isWaiting) {
            return;
        }
        isWaiting = true;
        releaseUnusedBytes();
        long byteCount = countMissingBytes();
        waiter = account.reserve(byteCount, () -> {
            isWaiting = false;
            addGrantedBytes(byteCount);
            grantListener.run();
        });
    }

    /** A chunk that has come within one interval of its grant shows that the client can use a larger window. */
    void recordArrival(long offset) {
        if (offset >= dueOffset && offset < grantedOffset) {
            windowChunks = Math.min(windowChunks + 1, Limits.UPLOAD_WINDOW_CHUNKS);
            account.setPriority(Priority.BULK);
        }
    }

    /** Frees the memory of the written chunks, and moves the window forward as far as the waiting uploads permit. */
    void advanceWindow() {
        releaseUnusedBytes();
        while (countMissingBytes() > 0) {
            long byteCount = Math.min(countMissingBytes(), Limits.CHUNK_BYTES);
            if (!account.tryReserve(byteCount)) {
                return;
            }
            addGrantedBytes(byteCount);
        }
    }

    /** Called at a fixed interval. A client that has not used the grant of the last call competes only with other slow ones. */
    void checkSpeed() {
        boolean isSlow = upload.getNextOffset() < dueOffset;
        dueOffset = grantedOffset;
        if (isSlow) {
            windowChunks = 1;
            account.setPriority(Priority.SLOW);
        }
    }

    /** Gives up the position in the queue, and the grant for the chunks that have not arrived. */
    void revoke() {
        if (waiter != null && waiter.cancel()) {
            isWaiting = false;
        }
        grantedOffset = Math.min(grantedOffset, upload.getNextOffset());
        releaseUnusedBytes();
    }

    void close() {
        account.close();
    }

    private long countGrantedBytes() {
        return Math.max(0, grantedOffset - upload.getWrittenBytes());
    }

    /** Returns how much the grant lacks of a whole window. */
    private long countMissingBytes() {
        long windowBytes =
                Math.min((long) windowChunks * Limits.CHUNK_BYTES, upload.getSize() - upload.getWrittenBytes());
        return windowBytes - countGrantedBytes();
    }

    private void addGrantedBytes(long byteCount) {
        grantedOffset = Math.min(upload.getSize(), upload.getWrittenBytes() + countGrantedBytes() + byteCount);
    }

    private void releaseUnusedBytes() {
        account.release(Math.max(0, account.getUsedBytes() - countGrantedBytes()));
    }
}
