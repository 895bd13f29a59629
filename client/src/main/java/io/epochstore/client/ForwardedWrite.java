package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.PayloadCarrier;
import io.epochstore.core.message.Response;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to write through a member that forwards the content to the others, so that the client sends it once. After
 * any failure a {@link WriteOperation} takes over, and sends the content to the members that lack the blob.
 */
final class ForwardedWrite extends ClientOperation {
    private static final long SMALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A small request is given up once its forwarder has answered nothing for this long, and for twice the recent latency. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private final WriteTarget target;
    private final Digest digest;
    private final BlobSource source;
    private final Consumer<PutResult> callback;
    private final ForwardedSequence sequence;
    private @Nullable Peer forwarder;
    private long namespaceId;
    private boolean hasSentContent;

    /** Whether {@link #MAX_SILENCE_NANOS} applies to the request that was sent at {@link #sendNanos}. */
    private boolean isSmallRequestPending;

    private long sendNanos;

    private ForwardedWrite(
            OperationContext context, WriteTarget target, BlobSource source, Consumer<PutResult> callback) {
        super(context, context.writeTicks);
        this.target = target;
        digest = target.digest();
        this.source = source;
        this.callback = callback;
        sequence = new ForwardedSequence();
    }

    static void startWrite(
            OperationContext context, WriteTarget target, BlobSource source, Consumer<PutResult> callback) {
        new ForwardedWrite(context, target, source, callback).start();
    }

    @Override
    void advance() {
        if (forwarder != null) {
            return;
        }
        Route route = context.router.findRoute(digest);
        if (route == null && !isStalled()) {
            awaitNewMap();
            return;
        }
        Namespace namespace = route == null ? null : target.findNamespace(route.getMap());
        forwarder = route == null ? null : chooseForwarder(route);
        if (namespace == null || forwarder == null) {
            finish(null);
        } else {
            namespaceId = namespace.id();
            sequence.sendNextRequest();
        }
    }

    @Override
    void handleTick() {
        if (isForwarderSilent()) {
            finish(null);
        } else {
            advance();
        }
    }

    @Override
    void handleTickWithoutRetry() {
        if (isForwarderSilent()) {
            finish(null);
        }
    }

    /** Once the attempt has begun, the timeouts of its requests end it, or else a queue of uploads that does not move. */
    @Override
    long getDeadlineNanos() {
        StagedUpload upload = sequence.findUpload();
        if (upload != null && upload.isQueued()) {
            return super.getDeadlineNanos() + Math.max(0, upload.getLastProgressNanos() - startNanos);
        }
        if (sequence.isWaitingForBuffer()) {
            return super.getDeadlineNanos() + Math.max(0, context.uploads.getLastProgressNanos() - startNanos);
        }
        return forwarder == null ? super.getDeadlineNanos() : context.loop.readNanos() + context.timeoutNanos;
    }

    @Override
    void handleDeadline(Response.Failure failure) {
        finish(null);
    }

    /** A full link makes all members look slow, and is where one copy instead of three matters most. */
    private @Nullable Peer chooseForwarder(Route route) {
        Peer slowPeer = null;
        for (int step = 0; step < ReplicaSet.SIZE; step++) {
            int index = (Route.getPrimaryIndex(digest) + step) % ReplicaSet.SIZE;
            if (!route.isAvoided(index)) {
                return route.getPeer(index);
            }
            if (slowPeer == null
                    && route.isLive(index)
                    && route.getPeer(index).hasAnsweredWithin(computeSilenceNanos())) {
                slowPeer = route.getPeer(index);
            }
        }
        return slowPeer;
    }

    private long getPartitionEpoch() {
        Route route = context.router.findRoute(digest);
        return route != null ? route.getPartitionEpoch() : 0;
    }

    /** On a slow link, a fallback would add three copies to the queue that the request waits in. */
    private boolean isForwarderSilent() {
        long silenceNanos = computeSilenceNanos();
        return isSmallRequestPending
                && context.loop.readNanos() - sendNanos >= silenceNanos
                && !Objects.requireNonNull(forwarder).hasAnsweredWithin(silenceNanos);
    }

    private long computeSilenceNanos() {
        return Math.max(MAX_SILENCE_NANOS, 2 * context.forwardLatencyNanos);
    }

    /** The request to a silent member times out on the forwarder before this one does. */
    private void sendWrite(BlobRequest.Write write, long timeoutNanos, Consumer<Response> handler) {
        hasSentContent |= write instanceof PayloadCarrier;
        Peer peer = Objects.requireNonNull(forwarder);
        boolean isSmall = timeoutNanos == SMALL_TIMEOUT_NANOS;
        isSmallRequestPending = isSmall;
        sendNanos = context.loop.readNanos();
        int memberTimeoutMillis = (int) TimeUnit.NANOSECONDS.toMillis(timeoutNanos);
        peer.sendRequest(
                write.getLane(),
                new BlobRequest.Forward(memberTimeoutMillis, write),
                (isSmall ? WriteSequence.REQUEST_TIMEOUT_NANOS : timeoutNanos) + SMALL_TIMEOUT_NANOS / 2,
                response -> {
                    isSmallRequestPending = false;
                    if (isSmall && response instanceof Response.Saved) {
                        context.forwardLatencyNanos =
                                Math.max(context.loop.readNanos() - sendNanos, context.forwardLatencyNanos * 7 / 8);
                    }
                    handler.accept(response);
                });
    }

    private void finish(@Nullable Response response) {
        // The answer of a request that was given up.
        if (isFinished()) {
            return;
        }
        markFinished();
        sequence.cancelBufferWait();
        if (response instanceof Response.Saved(long epoch, boolean wasPresent)) {
            source.close();
            // The content of a large blob is sent only after the members have reported that they lack it.
            boolean wasMissing = hasSentContent && source.getSize() > Limits.MAX_INLINE_BYTES;
            callback.accept(new PutResult.Saved(digest, source.getSize(), epoch, wasPresent && !wasMissing));
        } else {
            sequence.abortUpload();
            context.writeRetryCount++;
            WriteOperation.startWrite(context, target, source, WriteOperation.NEWEST_EPOCH, this::reportFallback);
        }
    }

    /** The copies that the fallback has found may be those of the failed attempt. */
    private void reportFallback(PutResult result) {
        callback.accept(
                hasSentContent && result instanceof PutResult.Saved saved
                        ? new PutResult.Saved(digest, saved.size(), saved.epoch(), false)
                        : result);
    }

    /** Sends each request through the forwarder, and repeats none. */
    private final class ForwardedSequence extends WriteSequence {
        ForwardedSequence() {
            super(context, digest, source);
        }

        @Override
        void sendCommit(long uploadId) {
            boolean isFirstRequest = uploadId == 0;
            var commit = new BlobRequest.Commit(
                    context.router.getEpoch(), namespaceId, digest, uploadId, 0, true, getPartitionEpoch());
            sendWrite(commit, isFirstRequest ? SMALL_TIMEOUT_NANOS : REQUEST_TIMEOUT_NANOS, response -> {
                if (isFirstRequest && !isFinished() && acceptContentNeeded(response)) {
                    sendNextRequest();
                } else {
                    finish(response);
                }
            });
        }

        @Override
        void sendPut() {
            reserveBuffer(
                    false,
                    releaseBuffer -> source.readChunk(0, (int) size, result -> sendContent(result, releaseBuffer)));
        }

        private void sendContent(ChunkResult result, Runnable releaseBuffer) {
            if (!(result instanceof ChunkResult.Chunk(Payload content))) {
                finish(null);
                releaseBuffer.run();
                return;
            }
            sendWrite(
                    new BlobRequest.Put(context.router.getEpoch(), namespaceId, digest, getPartitionEpoch(), content),
                    size <= Limits.MAX_INLINE_BYTES ? SMALL_TIMEOUT_NANOS : REQUEST_TIMEOUT_NANOS,
                    response -> {
                        recordPutResponse(response);
                        finish(response);
                        releaseBuffer.run();
                    });
        }

        @Override
        Peer getPeer() {
            return Objects.requireNonNull(forwarder);
        }

        @Override
        UploadBarrier getUploadBarrier() {
            return new UploadBarrier(context);
        }

        @Override
        void sendUploadRequest(BlobRequest.Write request, long timeoutNanos, Consumer<Response> handler) {
            sendWrite(request, timeoutNanos, handler);
        }

        @Override
        void handleUploadEnd(@Nullable Failed error, boolean hasNodeFailed) {
            if (error == null) {
                sendNextRequest();
            } else {
                finish(null);
            }
        }
    }
}
