package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.TransferQueue;
import io.epochstore.client.routing.TransferSlots;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.SentRequest;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stages the chunks of one large blob on one node. It waits for its slots in the client, and then sends only what the node has
 * granted. Every attempt continues at the offset that the node reports. See {@code journal/upload-flow-control.md}.
 */
final class StagedUpload {
    private static final long OPEN_TIMEOUT_NANOS = BlobRequest.OpenUpload.MAX_WAIT_NANOS + TimeUnit.SECONDS.toNanos(1);

    private static final long PROGRESS_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A chunk's timeout allows for the client's other chunks as if its link had 10 MB/s. */
    private static final long LINK_NANOS_PER_BYTE = 100;

    /** The last chunk is answered once the whole upload is durable. */
    private static final long FLUSH_NANOS_PER_BYTE = 5;

    /** After this many failed windows without a new highest offset, nothing extends the deadline. */
    private static final int MAX_FAILED_WINDOWS = 8;

    private final OperationContext context;
    private final WriteSequence sequence;
    private final BlobSource source;
    private final BlobRequest.OpenUpload openRequest;
    private final Peer peer;
    private final UploadBarrier barrier;
    private final TransferSlots nodeSlots;

    /** Kept after a failure, so that the upload resumes before the node drops it. */
    private final TransferQueue.Permit nodePermit;

    /** Null between attempts, so that failed nodes cannot take all of the client's slots. */
    private TransferQueue.@Nullable Permit clientPermit;

    private @Nullable ChunkPipeline pipeline;
    private EventLoop.Timer progressTimer = () -> {};
    private long highestStagedOffset;
    private int failedWindowCount;
    private long lastProgressNanos;
    private boolean hasFailedSinceProgress;

    StagedUpload(OperationContext context, WriteSequence sequence, BlobSource source) {
        this.context = context;
        this.sequence = sequence;
        this.source = source;
        openRequest = sequence.createOpenRequest();
        peer = sequence.getPeer();
        barrier = sequence.getUploadBarrier();
        nodeSlots = peer.getUploadSlots();
        long chunkCount = Math.ceilDiv(source.getSize(), Limits.CHUNK_BYTES);
        nodePermit = nodeSlots.createPermit(
                source.getSize(), Math.clamp(chunkCount, Limits.UPLOAD_WINDOW_CHUNKS / 2, Limits.UPLOAD_WINDOW_CHUNKS));
        lastProgressNanos = nodeSlots.getLastProgressNanos();
    }

    /** Starts an attempt, which ends with {@link WriteSequence#endUploadAttempt}. */
    void startAttempt() {
        TransferQueue.Permit permit = context.createUploadPermit(source.getSize());
        clientPermit = permit;
        if (nodePermit.isHeld() || nodePermit.tryAcquire()) {
            permit.acquire(this::requestWindow);
        } else {
            Runnable start = () -> {
                if (isAttemptRunning()) {
                    permit.acquire(this::requestWindow);
                }
            };
            barrier.addUpload(peer);
            nodePermit.acquire(barrier.rank, () -> barrier.awaitOthers(peer, start));
        }
    }

    boolean isAttemptRunning() {
        return clientPermit != null;
    }

    /** Whether the upload waits for its first chunk's turn, in the client or at the node. */
    boolean isQueued() {
        return isAttemptRunning() && pipeline == null && highestStagedOffset == 0;
    }

    /** Returns the time of the last progress of this upload or, unless it is failing, of one that it waits for. */
    long getLastProgressNanos() {
        if (clientPermit != null && nodePermit.isHeld() && !clientPermit.isHeld() && !hasFailedSinceProgress) {
            return context.uploads.getLastProgressNanos();
        }
        return hasFailedSinceProgress ? lastProgressNanos : nodeSlots.getLastProgressNanos();
    }

    /** Stops for good, without a call of {@link WriteSequence#endUploadAttempt}. */
    void close() {
        stopAttempt();
        nodePermit.release();
        barrier.removeUpload(peer);
    }

    private void requestWindow() {
        sequence.sendUploadRequest(sequence.createOpenRequest(), OPEN_TIMEOUT_NANOS, response -> {
            if (!isAttemptRunning()) {
                return;
            }
            if (!(response instanceof Response.UploadWindow(long stagedOffset, long grantedOffset, boolean _))) {
                endAttempt(convertToError(response), true);
                return;
            }
            boolean isGranted = grantedOffset > stagedOffset;
            if (!isGranted || stagedOffset > highestStagedOffset) {
                recordProgress(stagedOffset);
            }
            if (isGranted) {
                new Window(stagedOffset).sendChunks(grantedOffset);
            } else {
                continueAt(stagedOffset);
            }
        });
    }

    private void continueAt(long stagedOffset) {
        if (stagedOffset == source.getSize()) {
            endAttempt(null, false);
        } else {
            requestWindow();
        }
    }

    private void recordProgress(long stagedOffset) {
        if (stagedOffset > highestStagedOffset) {
            highestStagedOffset = stagedOffset;
            failedWindowCount = 0;
        }
        if (failedWindowCount < MAX_FAILED_WINDOWS) {
            hasFailedSinceProgress = false;
            lastProgressNanos = context.loop.readNanos();
            nodeSlots.recordProgress();
            context.uploads.recordProgress();
        }
    }

    private void endAttempt(@Nullable Failed error, boolean hasNodeFailed) {
        hasFailedSinceProgress = error != null;
        stopAttempt();
        sequence.endUploadAttempt(error, hasNodeFailed);
    }

    private void stopPipeline() {
        if (pipeline != null) {
            progressTimer.cancel();
            pipeline.cancel();
            pipeline = null;
        }
    }

    private void stopAttempt() {
        stopPipeline();
        TransferQueue.Permit permit = clientPermit;
        clientPermit = null;
        if (permit != null) {
            permit.release();
        }
    }

    private static Failed convertToError(Response response) {
        Response.Failure failure = ClientOperation.convertToFailure(response);
        return new Failed(failure.code(), failure.message());
    }

    /** The chunks from one grant of {@code OpenUpload} on, for as long as their responses extend it. */
    private final class Window implements ChunkSink {
        private final ChunkPipeline chunks = new ChunkPipeline(
                context, source, null, this, context.readAhead.createBudget(), Limits.UPLOAD_WINDOW_CHUNKS);
        private long nextOffset;
        private final Deque<SentRequest> unansweredChunks = new ArrayDeque<>();
        private boolean hasNodeFailed;

        Window(long startOffset) {
            nextOffset = startOffset;
        }

        void sendChunks(long grantedOffset) {
            pipeline = chunks;
            scheduleProgressCheck();
            chunks.start(nextOffset, Math.min(grantedOffset, source.getSize()), error -> {
                stopPipeline();
                if (error == null) {
                    continueAt(nextOffset);
                } else {
                    failedWindowCount++;
                    endAttempt(error, hasNodeFailed);
                }
            });
        }

        @Override
        public void writeChunk(Payload content, Consumer<@Nullable Failed> callback) {
            var chunk = new BlobRequest.StageChunk(
                    openRequest.uploadId(), openRequest.digest(), source.getSize(), nextOffset, content);
            int length = content.getLength();
            long timeoutNanos = computeTimeoutNanos(length);
            nextOffset += length;
            SentRequest request = peer.createSentRequest(chunk.getLane());
            unansweredChunks.addLast(request);
            context.unansweredUploadBytes += length;
            sequence.sendUploadRequest(chunk, timeoutNanos, response -> {
                unansweredChunks.remove(request);
                context.unansweredUploadBytes -= length;
                if (response
                        instanceof Response.UploadWindow(long stagedOffset, long grantedOffset, boolean isShared)) {
                    recordProgress(stagedOffset);
                    if (stagedOffset == source.getSize() && !isShared) {
                        sequence.recordVerification();
                    }
                    // Behind another upload of the blob, this window ends, and the next begins at the staged offset.
                    if (stagedOffset <= nextOffset) {
                        chunks.extendRange(Math.min(grantedOffset, source.getSize()));
                    }
                    callback.accept(null);
                } else {
                    hasNodeFailed = true;
                    callback.accept(convertToError(response));
                }
            });
        }

        /** On a slow link, or behind those of other clients at a slow node, granted chunks can wait for longer than the write's timeout. */
        private void scheduleProgressCheck() {
            progressTimer = context.loop.schedule(PROGRESS_CHECK_INTERVAL_NANOS, () -> {
                scheduleProgressCheck();
                long nowNanos = context.loop.readNanos();
                if (unansweredChunks.isEmpty() || nowNanos - lastProgressNanos < PROGRESS_CHECK_INTERVAL_NANOS) {
                    return;
                }
                if (unansweredChunks.getFirst().isInLongTransfer(nowNanos)) {
                    recordProgress(highestStagedOffset);
                } else {
                    sequence.sendUploadRequest(
                            new BlobRequest.CheckUploadProgress(openRequest.digest()),
                            OPEN_TIMEOUT_NANOS,
                            this::handleProgressCheck);
                }
            });
        }

        private void handleProgressCheck(Response response) {
            if (response instanceof Response.Done) {
                recordProgress(highestStagedOffset);
            }
        }

        /** Allows for the chunks that the node, or the client's link, must take first. */
        private long computeTimeoutNanos(int length) {
            long precedingBytes = Math.min(nextOffset, (Limits.UPLOAD_WINDOW_CHUNKS - 1L) * Limits.CHUNK_BYTES);
            return context.chunkTimeoutNanos
                    + Math.max(
                            precedingBytes * WriteOperation.TIMEOUT_NANOS_PER_BYTE,
                            context.unansweredUploadBytes * LINK_NANOS_PER_BYTE)
                    + (nextOffset + length == source.getSize() ? source.getSize() * FLUSH_NANOS_PER_BYTE : 0);
        }
    }
}
