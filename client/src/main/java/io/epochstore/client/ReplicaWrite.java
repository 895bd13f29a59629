package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.RequestWindow;
import io.epochstore.client.routing.TrafficClass;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.Pong;
import io.epochstore.core.message.Response.Stored;
import io.epochstore.core.rpc.SentRequest;
import io.epochstore.core.runtime.Lane;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's part of a {@link WriteOperation}: its attempts, its acknowledgment, and its share of the node's window. */
final class ReplicaWrite extends WriteSequence {
    private enum State {
        IDLE,
        BUSY,
        /** Waits for {@link #permitRetry} or a new epoch. */
        FAILED
    }

    private final WriteOperation operation;
    private Peer peer;
    private State state = State.IDLE;

    /** This and the other epochs, but {@link #requestEpoch}, are partition epochs, unless the write has a fixed epoch. */
    private long attemptEpoch = -1;

    private long requestEpoch;

    /** What the requests carry: {@link #attemptEpoch}, or 0 if the node may accept them only in {@link #requestEpoch}. */
    private long requestPartitionEpoch;

    private boolean isRetry;
    private boolean hasSentPut;
    private boolean isCommitPending;
    private boolean needsHash;
    private long acknowledgedEpoch = -1;
    private long staleEpoch = -1;
    private long overQuotaEpoch = -1;
    private boolean mayHaveAddedCopy;
    private boolean wasAbsent;
    private boolean lacksSpace;
    private long backlogBytes;

    /** Set while a {@link Put} of more than {@link Limits#MAX_INLINE_BYTES} is unanswered. */
    private @Nullable SentRequest pendingPut;

    /** Set while the write is idle because it waits for a slot of the node's window. */
    private RequestWindow.@Nullable Waiter waiter;

    ReplicaWrite(WriteOperation operation, Peer peer) {
        super(operation.context, operation.digest, operation.source);
        this.operation = operation;
        this.peer = peer;
        permitSharedUpload(operation.namespaceId);
        if (size <= Limits.CHUNK_BYTES
                && !operation.target.isRenewal()
                && operation.context.duplicatePredictor.expectsNewBlob()) {
            beginWithContent();
        }
    }

    @Override
    Peer getPeer() {
        return peer;
    }

    @Override
    UploadBarrier getUploadBarrier() {
        return operation.getUploadBarrier();
    }

    long getAcknowledgedEpoch() {
        return acknowledgedEpoch;
    }

    boolean hasAcknowledged() {
        return acknowledgedEpoch >= 0;
    }

    /** Whether the node is known to have held the blob before this write. */
    boolean wasPresent() {
        return !mayHaveAddedCopy;
    }

    /** Whether the node has answered that it lacked the blob. After a failed attempt, this and {@link #wasPresent} can both be false. */
    boolean wasAbsent() {
        return wasAbsent;
    }

    /** Whether this write may have stored a copy here before its attempt in {@code epoch}, or in that attempt. */
    boolean mayHaveAddedCopy(long epoch) {
        return mayHaveAddedCopy || (state == State.BUSY && attemptEpoch < epoch && isSendingContent());
    }

    /** Whether a request is queued or pending, or the node has refused {@code epoch} and waits for the write in a newer one. */
    boolean isInProgress(long epoch) {
        return isQueued() || state == State.BUSY || staleEpoch >= epoch;
    }

    boolean isQueued() {
        StagedUpload upload = findUpload();
        return waiter != null || isWaitingForBuffer() || (upload != null && upload.isQueued());
    }

    boolean hasFailed() {
        return state == State.FAILED;
    }

    /** Whether the node has answered {@code NO_SPACE}, and has not staged the blob since. */
    boolean lacksSpace() {
        return lacksSpace;
    }

    /** Whether the node has answered {@code QUOTA_EXCEEDED} in {@code epoch}, and has not acknowledged the write. */
    boolean isOverQuota(long epoch) {
        return overQuotaEpoch == epoch && !hasAcknowledged();
    }

    void permitRetry() {
        if (state == State.FAILED) {
            state = State.IDLE;
        }
    }

    /** A node sends nothing while it verifies a copy. A pong shows that it and its disk work, and so counts as progress. */
    void checkCommitProgress() {
        if (isCommitPending) {
            peer.sendRequest(Lane.INTERACTIVE, new Ping(), REQUEST_TIMEOUT_NANOS, response -> {
                if (response instanceof Pong) {
                    operation.recordPong();
                }
            });
        }
    }

    /** Whether the content is on its way over a slow link. */
    boolean isInLongTransfer() {
        return pendingPut != null && pendingPut.isInLongTransfer(operation.context.loop.readNanos());
    }

    /** Takes the next step toward an acknowledgment in {@code epoch}. The node is now at the address of {@code newestPeer}. */
    void advance(Peer newestPeer, long epoch) {
        if (!newestPeer.equals(peer)) {
            leaveQueue();
        }
        if (isInProgress(epoch) || acknowledgedEpoch == epoch || (state == State.FAILED && attemptEpoch == epoch)) {
            return;
        }
        if (!newestPeer.equals(peer)) {
            releaseBacklog();
            peer = newestPeer;
        }
        // The chunks of another upload may have replaced wrong ones of this write.
        if (((needsHash || isStagedCommitNext()) && !operation.tryVerifyContent())
                || (isStagedCommitNext() && !operation.mayCommitUpload(this))) {
            state = State.IDLE;
            return;
        }
        if (needsSlot() && peer.getWindow(getTrafficClass()).isFull()) {
            state = State.IDLE;
            waiter = operation.createWaiter(this::leaveQueue);
            peer.getWindow(getTrafficClass()).addWaiter(waiter);
            return;
        }
        operation.context.writeRetryCount += isRetry ? 1 : 0;
        operation.hasRetried |= isRetry;
        isRetry = true;
        state = State.BUSY;
        attemptEpoch = epoch;
        requestEpoch = operation.mapEpoch;
        requestPartitionEpoch = operation.isFencedByPartition() ? epoch : 0;
        sendNextRequest();
    }

    /** Extends the deadline only for the first {@link Put}, or a failing one would be repeated for as long as other writes succeed. */
    void recordQueueProgress() {
        if (!hasSentPut) {
            operation.recordUploadProgress(operation.context.uploads.getLastProgressNanos());
        }
    }

    /** Counts this copy toward the node's backlog until the operation finishes. */
    void chargeBacklog(long byteCount) {
        peer.addBacklogBytes(byteCount - backlogBytes);
        backlogBytes = byteCount;
    }

    /** Stops whatever has not been sent yet. */
    void cancelAttempt() {
        leaveQueue();
        if (cancelBufferWait()) {
            state = State.IDLE;
            peer.getWindow(getTrafficClass()).releaseSlots((int) size);
        }
        if (suspendUpload()) {
            state = State.IDLE;
        }
    }

    void release() {
        cancelAttempt();
        abortUpload();
        releaseBacklog();
    }

    @Override
    void sendCommit(long uploadId) {
        Commit commit = new Commit(
                requestEpoch,
                operation.namespaceId,
                operation.digest,
                uploadId,
                Math.max(0, acknowledgedEpoch),
                !operation.target.isRenewal() && operation.isContentTrusted(),
                requestPartitionEpoch,
                !operation.isContentTrusted());
        isCommitPending = true;
        peer.sendRequest(commit.getLane(), commit, computeCommitTimeoutNanos(), response -> {
            isCommitPending = false;
            handleWriteResponse(response);
        });
    }

    /** Holds the request's slots while the source is read, or one free slot would admit every waiting write. */
    @Override
    void sendPut() {
        RequestWindow window = peer.getWindow(getTrafficClass());
        window.acquireSlots((int) size);
        reserveBuffer(staleEpoch >= 0, releaseBuffer -> {
            if (operation.source.needsBuffers()) {
                recordQueueProgress();
                operation.resumeTicks();
            }
            hasSentPut = true;
            operation.source.readChunk(0, (int) size, result -> {
                sendContent(result, releaseBuffer);
                window.releaseSlots((int) size);
            });
        });
    }

    @Override
    void recordVerification() {
        operation.recordVerification();
    }

    @Override
    void sendUploadRequest(BlobRequest.Write request, long timeoutNanos, Consumer<Response> handler) {
        peer.sendRequest(request.getLane(), request, timeoutNanos, handler);
    }

    @Override
    void handleUploadEnd(@Nullable Failed error, boolean hasNodeFailed) {
        if (error == null) {
            state = State.IDLE;
            lacksSpace = false;
            operation.recordUploadProgress(operation.context.loop.readNanos());
            operation.advance();
        } else if (hasNodeFailed) {
            handleFailure(new Failure(error.code(), error.message()));
        } else {
            operation.abort(error);
        }
    }

    /** A write that has met a new epoch does not queue again, since a long queue could outlast every epoch. */
    private boolean needsSlot() {
        return isPutNext() && !(isRetry && staleEpoch == attemptEpoch);
    }

    private TrafficClass getTrafficClass() {
        return size <= Limits.MAX_INLINE_BYTES ? TrafficClass.SMALL_WRITE : TrafficClass.BULK_WRITE;
    }

    private void leaveQueue() {
        if (waiter != null) {
            waiter.cancel();
            waiter = null;
        }
    }

    private void releaseBacklog() {
        chargeBacklog(0);
    }

    private void sendContent(ChunkResult result, Runnable releaseBuffer) {
        if (operation.isFinished()) {
            releaseBuffer.run();
            return;
        }
        switch (result) {
            case ChunkResult.Chunk(Payload content) -> {
                pendingPut = getTrafficClass() == TrafficClass.BULK_WRITE ? peer.createSentRequest(Lane.BULK) : null;
                peer.sendContentRequest(
                        getTrafficClass(),
                        new Put(requestEpoch, operation.namespaceId, operation.digest, requestPartitionEpoch, content),
                        content.getLength(),
                        REQUEST_TIMEOUT_NANOS,
                        response -> {
                            pendingPut = null;
                            recordPutResponse(response);
                            if (response instanceof Stored) {
                                recordVerification();
                            }
                            handleWriteResponse(response);
                            releaseBuffer.run();
                        });
            }
            case Failed error -> {
                operation.abort(error);
                releaseBuffer.run();
            }
        }
    }

    private void handleWriteResponse(Response response) {
        if (operation.isFinished()) {
            return;
        }
        if (response instanceof Stored stored && (stored.epoch() == requestEpoch || requestPartitionEpoch != 0)) {
            state = State.IDLE;
            wasAbsent |= !stored.wasPresent();
            mayHaveAddedCopy |= wasAbsent;
            acknowledgedEpoch = attemptEpoch;
            recordStored();
            operation.handleAcknowledgment(this, Math.max(stored.epoch(), requestEpoch));
        } else if (!needsHash && response instanceof Failure failure && failure.code() == ErrorCode.HASH_NEEDED) {
            state = State.IDLE;
            needsHash = true;
            isRetry = false;
            operation.advance();
        } else if (acceptContentNeeded(response)) {
            state = State.IDLE;
            wasAbsent = true;
            mayHaveAddedCopy = true;
            isRetry = false;
            operation.advance();
        } else {
            handleFailure(ClientOperation.convertToFailure(response));
        }
    }

    private void handleFailure(Failure failure) {
        state = State.FAILED;
        lacksSpace |= failure.code() == ErrorCode.NO_SPACE;
        if (failure.code() == ErrorCode.STALE_EPOCH) {
            staleEpoch = attemptEpoch;
        } else if (failure.code() == ErrorCode.QUOTA_EXCEEDED) {
            overQuotaEpoch = attemptEpoch;
        } else {
            // After a timeout, or a failed majority check, the retry finds the copy that this attempt has stored.
            mayHaveAddedCopy |= isSendingContent();
        }
        operation.handleFailure(failure, getPeer());
    }
}
