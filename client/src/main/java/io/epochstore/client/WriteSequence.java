package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Done;
import io.epochstore.core.message.Response.Failure;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The order of the requests that write one blob to one node. A small blob is one {@link Put}. A larger one starts with a
 * {@link Commit}, and only if the node lacks it continues with a {@link Put} or, above one chunk, with staged chunks and
 * another commit. A subclass sends the requests, and decides what follows a failure.
 */
abstract class WriteSequence {
    static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CHUNK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The last chunk is answered once the whole upload is durable. */
    private static final long FLUSH_NANOS_PER_BYTE = 5;

    final long size;

    private final OperationContext context;
    private final Digest digest;
    private final BlobSource source;
    private boolean needsContent;
    private long uploadId;
    private long stagedByteCount;
    private @Nullable ChunkPipeline upload;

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

    abstract void sendChunk(StageChunk chunk, long timeoutNanos, Consumer<Response> handler);

    /**
     * Called when the staging of chunks has ended.
     *
     * @param error null if all are staged, so that the next request is the commit
     * @param hasNodeFailed whether {@code error} is the node's and not the source's
     */
    abstract void handleUploadEnd(@Nullable Failed error, boolean hasNodeFailed);

    final void sendNextRequest() {
        if (!needsContent) {
            sendCommit(uploadId);
        } else if (isPutNext()) {
            sendPut();
        } else {
            startUpload();
        }
    }

    final boolean isPutNext() {
        return needsContent && size <= Limits.CHUNK_BYTES;
    }

    /** Whether the current request carries the content, or commits content that this sequence has staged. */
    final boolean isSendingContent() {
        return needsContent || uploadId != 0;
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
        uploadId = 0;
        return true;
    }

    /** The node has the blob, so a repetition in another epoch is a commit without content. */
    final void recordStored() {
        needsContent = false;
        uploadId = 0;
    }

    /** Stops staging chunks, without a call of {@link #handleUploadEnd}. Returns false if no upload is in progress. */
    final boolean cancelUpload() {
        if (upload == null) {
            return false;
        }
        upload.cancel();
        upload = null;
        return true;
    }

    /** Stages the chunks from the first unacknowledged one. */
    private void startUpload() {
        while (uploadId == 0) {
            uploadId = context.loop.getRandom().nextLong();
            stagedByteCount = 0;
        }
        // Within the first window a node cannot tell a resumed upload that it has lost from reordered chunks.
        if (stagedByteCount < (long) Limits.UPLOAD_WINDOW_CHUNKS * Limits.CHUNK_BYTES) {
            stagedByteCount = 0;
        }
        StagingSink sink = new StagingSink(uploadId, stagedByteCount);
        upload = new ChunkPipeline(
                context, source, null, sink, context.readAhead.createBudget(), Limits.UPLOAD_WINDOW_CHUNKS);
        upload.start(stagedByteCount, size, error -> endUpload(error, sink.hasNodeFailed));
    }

    private void endUpload(@Nullable Failed error, boolean hasNodeFailed) {
        stagedByteCount = Objects.requireNonNull(upload).getCompletedOffset();
        upload = null;
        if (error == null) {
            needsContent = false;
        } else if (hasNodeFailed && !keepsUpload(error.code())) {
            uploadId = 0;
        }
        handleUploadEnd(error, hasNodeFailed);
    }

    /** Only after a transport error does the node still have the upload. */
    private static boolean keepsUpload(ErrorCode code) {
        return code == ErrorCode.TIMEOUT || code == ErrorCode.UNREACHABLE || code == ErrorCode.OVERLOADED;
    }

    /** Allows for the chunks of the window that the node must take first. */
    private static long computeChunkTimeoutNanos(StageChunk chunk) {
        long precedingBytes = Math.min(chunk.offset(), (Limits.UPLOAD_WINDOW_CHUNKS - 1L) * Limits.CHUNK_BYTES);
        boolean isLast = chunk.offset() + chunk.payload().getLength() == chunk.size();
        return CHUNK_TIMEOUT_NANOS
                + precedingBytes * WriteOperation.TIMEOUT_NANOS_PER_BYTE
                + (isLast ? chunk.size() * FLUSH_NANOS_PER_BYTE : 0);
    }

    private final class StagingSink implements ChunkSink {
        private final long stagedUploadId;
        private long offset;
        private boolean hasNodeFailed;

        StagingSink(long stagedUploadId, long offset) {
            this.stagedUploadId = stagedUploadId;
            this.offset = offset;
        }

        @Override
        public void writeChunk(Payload bytes, Consumer<@Nullable Failed> callback) {
            StageChunk chunk = new StageChunk(stagedUploadId, digest, size, offset, bytes);
            offset += bytes.getLength();
            sendChunk(chunk, computeChunkTimeoutNanos(chunk), response -> {
                if (response instanceof Done) {
                    callback.accept(null);
                } else {
                    Failure failure = ClientOperation.convertToFailure(response);
                    hasNodeFailed = true;
                    callback.accept(new Failed(failure.code(), failure.message()));
                }
            });
        }
    }
}
