package io.epochstore.node.service;

import io.epochstore.client.BlobSource;
import io.epochstore.client.ChunkResult;
import io.epochstore.client.Failed;
import io.epochstore.core.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One write's view of an {@link UploadBuffer} that may still be filling. A read waits until its bytes are there. */
final class UploadSource implements BlobSource {
    private record PendingRead(long offset, int length, Consumer<ChunkResult> callback) {}

    private static final Failed ABORTED = new Failed(ErrorCode.UNAVAILABLE, "the upload was aborted");

    private final UploadBuffer buffer;
    private final long size;
    private final Runnable onClosed;
    private final List<PendingRead> pendingReads = new ArrayList<>();
    private final boolean isTrusted;
    private boolean isComplete;
    private boolean isVerifiedByWrite;
    private boolean isAborted;

    UploadSource(UploadBuffer buffer, long size, boolean isTrusted, Runnable onClosed) {
        this.isTrusted = isTrusted;
        this.buffer = buffer;
        this.size = size;
        this.onClosed = onClosed;
        buffer.retain();
    }

    @Override
    public long getSize() {
        return size;
    }

    @Override
    public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        if (isAborted) {
            callback.accept(ABORTED);
        } else if ((isComplete || offset + length < size) && buffer.canRead(offset, length)) {
            buffer.readChunk(offset, length, callback);
        } else {
            pendingReads.add(new PendingRead(offset, length, callback));
        }
    }

    @Override
    public void close() {
        abort();
        buffer.release();
        onClosed.run();
    }

    @Override
    public boolean isTrusted() {
        return isTrusted;
    }

    @Override
    public void recordVerification() {
        isVerifiedByWrite = true;
    }

    boolean isVerifiedByWrite() {
        return isVerifiedByWrite;
    }

    /** Called once the content has the expected size and, if it is being hashed, the expected digest. */
    void permitLastChunk() {
        isComplete = true;
    }

    /** Fails all reads, which ends the write. */
    void abort() {
        isAborted = true;
        serveReads();
    }

    /** Answers the reads whose bytes have arrived. */
    void serveReads() {
        if (!pendingReads.isEmpty()) {
            List<PendingRead> reads = List.copyOf(pendingReads);
            pendingReads.clear();
            reads.forEach(read -> readChunk(read.offset, read.length, read.callback));
        }
    }
}
