package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.TransferQueue;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The order of the requests that write one blob to one node. A small blob is one {@link Put}. A larger one starts with a
 * {@link Commit}, and only if the node lacks it continues with a {@link Put} or, above one chunk, with an {@link StagedUpload} and
 * another commit. A subclass sends the requests, and decides what follows a failure.
 */
abstract class WriteSequence {
    static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    final long size;

    private final OperationContext context;
    private final Digest digest;
    private final BlobSource source;
    private boolean needsContent;
    private boolean mayShareUpload;
    private long sharingNamespaceId;
    private long uploadId;
    private @Nullable StagedUpload upload;

    /** Set while a {@link Put} waits for its memory. */
    private TransferQueue.@Nullable Permit awaitedPermit;

    WriteSequence(OperationContext context, Digest digest, BlobSource source) {
        this.context = context;
        this.digest = digest;
        this.source = source;
        size = source.getSize();
        needsContent = size <= Limits.MAX_INLINE_BYTES;
    }

    /** Commits the staged upload {@code uploadId} or, if that is 0, a copy that the node may already have. */
    abstract void sendCommit(long uploadId);

    /** Reads the whole source and sends it. */
    abstract void sendPut();

    abstract Peer getPeer();

    /** Returns the barrier that the uploads of this write share. */
    abstract UploadBarrier getUploadBarrier();

    abstract void sendUploadRequest(BlobRequest.Write request, long timeoutNanos, Consumer<Response> handler);

    /**
     * Called when the staging of chunks has ended.
     *
     * @param error null if all are staged, so that the next request is the commit
     * @param hasNodeFailed whether {@code error} is the node's and not the source's
     */
    abstract void handleUploadEnd(@Nullable Failed error, boolean hasNodeFailed);

    /** Called when the node has received the whole content from this sequence, and has found that it matches the digest. */
    void recordVerification() {}

    /** Permits sharing until that has failed once. See {@link BlobRequest.OpenUpload#mayShare}. */
    final void permitSharedUpload(long namespaceId) {
        mayShareUpload = true;
        sharingNamespaceId = namespaceId;
    }

    final BlobRequest.OpenUpload createOpenRequest() {
        return new BlobRequest.OpenUpload(uploadId, digest, size, mayShareUpload, sharingNamespaceId);
    }

    /** Omits the first commit. */
    final void beginWithContent() {
        needsContent = true;
    }

    final void sendNextRequest() {
        if (!needsContent) {
            sendCommit(uploadId);
        } else if (isPutNext()) {
            sendPut();
        } else {
            startUpload();
        }
    }

    /**
     * Calls {@code callback}, now or later, once the client has the memory for one {@link Put}. It gets the action that releases the
     * memory. A small blob, or one with {@code hasPriority}, goes before the other uploads.
     */
    final void reserveBuffer(boolean hasPriority, Consumer<Runnable> callback) {
        if (!source.needsBuffers()) {
            callback.accept(() -> {});
            return;
        }
        TransferQueue.Permit permit = context.createUploadPermit(size);
        awaitedPermit = permit;
        Runnable start = () -> {
            awaitedPermit = null;
            callback.accept(permit::release);
        };
        if (hasPriority || size <= Limits.MAX_INLINE_BYTES) {
            permit.acquire(Long.MIN_VALUE, start);
        } else {
            permit.acquire(start);
        }
    }

    /** A successful {@link Put} is progress for the writes that wait for its memory. */
    final void recordPutResponse(Response response) {
        if (source.needsBuffers() && !(response instanceof Failure)) {
            context.uploads.recordProgress();
        }
    }

    final boolean isWaitingForBuffer() {
        return awaitedPermit != null;
    }

    /** Ends the wait of {@link #reserveBuffer} without its callback. Returns false if there was none. */
    final boolean cancelBufferWait() {
        TransferQueue.Permit permit = awaitedPermit;
        awaitedPermit = null;
        if (permit != null) {
            permit.release();
        }
        return permit != null;
    }

    final boolean isPutNext() {
        return needsContent && size <= Limits.CHUNK_BYTES;
    }

    /** Whether the current request carries the content, or commits content that this sequence has staged. */
    final boolean isSendingContent() {
        return needsContent || uploadId != 0;
    }

    final boolean isStagedCommitNext() {
        return !needsContent && uploadId != 0;
    }

    /** Allows for the verification of a copy that the node already has. */
    final long computeCommitTimeoutNanos() {
        return REQUEST_TIMEOUT_NANOS + size * WriteOperation.TIMEOUT_NANOS_PER_BYTE;
    }

    /** Returns true, and makes the content the next request, if {@code response} asks for it in answer to a commit. */
    final boolean acceptContentNeeded(Response response) {
        if (needsContent || !(response instanceof Failure failure) || failure.code() != ErrorCode.CONTENT_NEEDED) {
            return false;
        }
        needsContent = true;
        mayShareUpload &= uploadId == 0;
        uploadId = 0;
        return true;
    }

    /** The node has the blob, so a repetition in another epoch is a commit without content. */
    final void recordStored() {
        needsContent = false;
        uploadId = 0;
    }

    final @Nullable StagedUpload findUpload() {
        return upload;
    }

    /**
     * Stops staging chunks, without a call of {@link #handleUploadEnd}. A later request resumes the upload. Returns false if no
     * attempt was running.
     */
    final boolean suspendUpload() {
        StagedUpload suspended = upload;
        if (suspended == null) {
            return false;
        }
        boolean wasRunning = suspended.isAttemptRunning();
        upload = null;
        suspended.close();
        return wasRunning;
    }

    /** Frees the node's space now, instead of after its idle timeout. */
    final void abortUpload() {
        suspendUpload();
        if (uploadId != 0) {
            sendUploadRequest(new BlobRequest.AbortUpload(uploadId, digest), REQUEST_TIMEOUT_NANOS, _ -> {});
        }
    }

    final void endUploadAttempt(@Nullable Failed error, boolean hasNodeFailed) {
        if (error == null) {
            needsContent = false;
            suspendUpload();
        } else if (error.code() == ErrorCode.CONTENT_NEEDED) {
            mayShareUpload = false;
        }
        handleUploadEnd(error, hasNodeFailed);
    }

    private void startUpload() {
        while (uploadId == 0) {
            uploadId = context.loop.getRandom().nextLong();
        }
        if (upload == null) {
            upload = new StagedUpload(context, this, source);
        }
        upload.startAttempt();
    }
}
