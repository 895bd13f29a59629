package io.epochstore.node.gateway;

import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.DeferredRead;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.PayloadCarrier;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.process.ThreadPriority;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Passes the reads and large writes of the gateway's own node to its replica without a socket, which saves two copies and the encryption. The
 * replica handles them as it does any other, so "absent" and damage have the same meaning. Confined to the gateway's loop.
 */
final class LocalTransport implements Transport {
    private final EventLoop loop;
    private final Transport remoteTransport;
    private final Endpoint localEndpoint;
    private final LocalReplica replica;

    /** The reads of this iteration of the loop, which together wake the replica's thread once. */
    private final List<Runnable> batch = new ArrayList<>();

    LocalTransport(EventLoop loop, Transport remoteTransport, Endpoint localEndpoint, LocalReplica replica) {
        this.loop = loop;
        this.remoteTransport = remoteTransport;
        this.localEndpoint = localEndpoint;
        this.replica = replica;
    }

    @Override
    public void sendRequest(
            Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
        boolean isRead = request instanceof BlobRequest.ReadInline || request instanceof BlobRequest.Read;
        boolean isBulkWrite = request instanceof BlobRequest.Write && lane != Lane.INTERACTIVE;
        if (!(isRead || isBulkWrite) || !target.equals(localEndpoint)) {
            remoteTransport.sendRequest(target, lane, request, timeoutNanos, handler);
            return;
        }
        var call = new PendingCall(timeoutNanos, handler);
        long deadlineNanos = loop.readNanos() + timeoutNanos;
        if (isBulkWrite) {
            submitWrite((BlobRequest.Write) request, deadlineNanos, call);
            return;
        }
        if (batch.isEmpty()) {
            loop.execute(this::submitBatch);
        }
        batch.add(() -> replica.handler().handleRequest(request, deadlineNanos, call::relayResponse));
    }

    /** Prepares the content on this thread, which has received it, after the copies for other nodes have left. */
    private void submitWrite(BlobRequest.Write write, long deadlineNanos, PendingCall call) {
        PayloadCarrier.visitPayloads(write, Payload::retain);
        loop.execute(() -> loop.execute(() -> {
            Request prepared = replica.preparer().prepareWrite(write);
            replica.loop().execute(() -> {
                try {
                    replica.handler().handleRequest(prepared, deadlineNanos, call::relayResponse);
                } finally {
                    PayloadCarrier.visitPayloads(write, Payload::release);
                }
            });
        }));
    }

    @Override
    public long getProgressNanos(Endpoint target, Lane lane, long sendNanos) {
        return remoteTransport.getProgressNanos(target, lane, sendNanos);
    }

    @Override
    public boolean checkDelivery(Endpoint target, Lane lane) {
        return remoteTransport.checkDelivery(target, lane);
    }

    private void submitBatch() {
        List<Runnable> reads = List.copyOf(batch);
        batch.clear();
        replica.loop().execute(() -> reads.forEach(Runnable::run));
    }

    private final class PendingCall {
        private final Consumer<Response> handler;
        private final EventLoop.Timer timer;
        private boolean isTimedOut;

        PendingCall(long timeoutNanos, Consumer<Response> handler) {
            this.handler = handler;
            timer = loop.schedule(timeoutNanos, () -> {
                isTimedOut = true;
                handler.accept(new Response.Failure(
                        ErrorCode.TIMEOUT,
                        "no answer from %s in %d ms"
                                .formatted(localEndpoint.name(), TimeUnit.NANOSECONDS.toMillis(timeoutNanos))));
            });
        }

        /** Called on the replica's loop. */
        void relayResponse(Response response) {
            PayloadCarrier.visitPayloads(response, Payload::retain);
            loop.execute(() -> {
                try {
                    if (!isTimedOut) {
                        completeResponse(response);
                    }
                } finally {
                    PayloadCarrier.visitPayloads(response, Payload::release);
                }
            });
        }

        /** Runs a deferred read here, since this thread also encrypts and sends its bytes. */
        private void completeResponse(Response response) {
            DeferredRead read = DeferredRead.findRead(response);
            if (read == null) {
                timer.cancel();
                deliverResponse(response);
                return;
            }
            ThreadPriority.yieldCpu();
            Response.Content content = read.tryComplete();
            if (content == null) {
                replica.loop().execute(() -> read.repeatRead(this::relayResponse));
                return;
            }
            timer.cancel();
            try {
                handler.accept(content);
            } finally {
                content.payload().release();
            }
        }

        private void deliverResponse(Response response) {
            if (!(response instanceof Response.Content content)) {
                handler.accept(response);
                return;
            }
            Payload payload;
            try {
                // A file range is in the page cache, so this does not wait for the disk.
                payload = content.payload().loadContent();
            } catch (IOException e) {
                handler.accept(
                        new Response.Failure(ErrorCode.UNAVAILABLE, "cannot read the local copy: " + e.getMessage()));
                return;
            }
            try {
                handler.accept(new Response.Content(
                        content.epoch(), content.size(), 0, content.storedChecksum(), content.isVerified(), payload));
            } finally {
                payload.release();
            }
        }
    }
}
