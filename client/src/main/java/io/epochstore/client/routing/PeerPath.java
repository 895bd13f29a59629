package io.epochstore.client.routing;

import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Relayable;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.rpc.ConnectionState;
import io.epochstore.core.rpc.SentRequest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way of a client's requests to one node: direct, or through another node if only that reaches it, or if {@link ConnectionPacer}
 * defers the connection.
 *
 * <p>A node that is silent gets a ping, and if that stays unanswered too, pings through other nodes. The first of those that is
 * answered promptly selects its relay. A node whose kernel has acknowledged the requests is only slow or paused, and rarely gets
 * these pings. See {@code journal/partial-partitions.md} and {@code journal/slow-nodes.md}.
 */
final class PeerPath {
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PROMPT_PONG_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Long, since a timeout makes the transport replace the connection. */
    private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MAX_SEARCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long DIRECT_PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A path whose requests are acknowledged is tested for this long, at most once in the interval. */
    private static final long PATH_TEST_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long PATH_TEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Half of the time after which the transport closes an idle connection. */
    private static final long KNOWN_OPEN_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The unanswered requests that {@link ConnectionPacer} has sent through this node. */
    int relayedCallCount;

    boolean isRelayCandidate;

    private final PathMonitor monitor;
    private final ConnectionPacer pacer;
    private final EventLoop loop;
    private final Transport transport;
    private final int nodeId;
    private final Endpoint endpoint;

    /** The head of a circular list of the pending calls, which saves a hash table operation for each. */
    private final Call pendingCalls = new Call(null, Lane.INTERACTIVE, false, _ -> {});

    private @Nullable Endpoint relay;
    private boolean isWatched;
    private boolean isConnectionDeferred;

    /** Whether a relay could not reach the node, which only a connection of the client's own can confirm. */
    private boolean needsConnection;

    private long directAnswerNanos;

    /** The time of the last answer on the present path, or of the first request after an idle time. */
    private long progressNanos;

    private long lastResponseNanos;
    private long answerCount;
    private boolean hasPinged;
    private long pingNanos;
    private long searchIntervalNanos = PROMPT_PONG_NANOS;
    private long nextSearchNanos;
    private long nextDirectPingNanos;
    private long pathTestNanos;

    PeerPath(
            PathMonitor monitor,
            ConnectionPacer pacer,
            EventLoop loop,
            Transport transport,
            int nodeId,
            Endpoint endpoint) {
        this.monitor = monitor;
        this.pacer = pacer;
        this.loop = loop;
        this.transport = transport;
        this.nodeId = nodeId;
        this.endpoint = endpoint;
        nextSearchNanos = loop.readNanos();
        nextDirectPingNanos = nextSearchNanos;
        lastResponseNanos = nextSearchNanos - Long.MAX_VALUE / 2;
        directAnswerNanos = lastResponseNanos;
        pathTestNanos = lastResponseNanos;
    }

    ConnectionState getConnectionState() {
        return transport.getConnectionState(endpoint, Lane.INTERACTIVE);
    }

    /** Records that the node has answered on its own connection. */
    void offerAsRelay() {
        if (!isRelayCandidate) {
            isRelayCandidate = true;
            pacer.addRelay(this);
        }
    }

    long getSilenceNanos() {
        return loop.readNanos() - lastResponseNanos;
    }

    /** Returns whether requests go through a relay, and then tests the direct path if that is due. */
    boolean checkRelayed() {
        if (relay != null && loop.readNanos() - nextDirectPingNanos >= 0) {
            nextDirectPingNanos = loop.readNanos() + DIRECT_PING_INTERVAL_NANOS;
            sendPing(null, response -> observeResponse(null, response));
        }
        return relay != null;
    }

    /** As {@link Transport#sendRequest}. The request may fail with {@code UNREACHABLE} if a relay is selected meanwhile. */
    void sendRequest(Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
        if (nodeId == Peer.SEED_ID || !(request instanceof Relayable)) {
            transport.sendRequest(endpoint, lane, request, timeoutNanos, response -> {
                if (response instanceof Response.MapUpdate) {
                    offerAsRelay();
                }
                handler.accept(response);
            });
            return;
        }
        if (!pendingCalls.isLinked()) {
            recordProgress();
        }
        var call = new Call(checkRelayed() ? relay : null, lane, request instanceof BlobRequest.ReadInline, handler);
        call.insertBefore(pendingCalls);
        watchSilence();
        boolean mayDefer =
                relay == null && lane == Lane.INTERACTIVE && progressNanos - directAnswerNanos >= KNOWN_OPEN_NANOS;
        if (!mayDefer || !trySendWithoutConnection(request, timeoutNanos, call)) {
            transmitRequest(call.callRelay, lane, request, timeoutNanos, call);
        }
    }

    /** Sends the request through a connected node if this one's connection is deferred, and opens that once the pacer permits. */
    private boolean trySendWithoutConnection(Request request, long timeoutNanos, Call call) {
        ConnectionState state = getConnectionState();
        boolean mayDefer = state == ConnectionState.ABSENT
                ? pacer.isActive()
                : isConnectionDeferred && state != ConnectionState.OPEN;
        PeerPath relayPath = mayDefer && !needsConnection ? pacer.findRelay() : null;
        isConnectionDeferred = relayPath != null;
        if (relayPath == null) {
            return false;
        }
        if ((state == ConnectionState.ABSENT || state == ConnectionState.FAILED) && pacer.tryAcquireConnection()) {
            sendPing(null, response -> {
                if (response instanceof Response.Pong) {
                    observeResponse(null, response);
                }
            });
        }
        pacer.relayedRequestCount++;
        relayPath.relayedCallCount++;
        transmitRequest(relayPath.endpoint, Lane.INTERACTIVE, request, timeoutNanos, response -> {
            relayPath.relayedCallCount--;
            ErrorCode code = response instanceof Failure failure ? failure.code() : null;
            needsConnection |= code == ErrorCode.UNREACHABLE && relayPath.getConnectionState() == ConnectionState.OPEN;
            if (code != ErrorCode.UNREACHABLE && code != ErrorCode.TIMEOUT) {
                lastResponseNanos = loop.readNanos();
                recordProgress();
            }
            call.completeCall(response);
        });
        return true;
    }

    /** Describes a request that is sent now. */
    SentRequest createSentRequest(Lane lane) {
        return new SentRequest(transport, Objects.requireNonNullElse(relay, endpoint), lane, loop.readNanos());
    }

    void checkSilence() {
        isWatched = false;
        if (!pendingCalls.isLinked()) {
            return;
        }
        watchSilence();
        if (isConnectionDeferred) {
            return; // The requests take many paths already, and in an overload the pings would open every connection.
        }
        long nowNanos = loop.readNanos();
        if (hasPinged) {
            if (nowNanos - pingNanos >= PROMPT_PONG_NANOS && mayBeUnreachable(nowNanos)) {
                searchRelay();
            }
        } else if (nowNanos - progressNanos >= Math.max(SILENCE_NANOS, monitor.getCongestionDelayNanos())
                && mayBeUnreachable(nowNanos)
                && monitor.tryAcquirePing()) {
            hasPinged = true;
            pingNanos = nowNanos;
            Endpoint pingRelay = relay;
            sendPing(pingRelay, response -> observeResponse(pingRelay, response));
        }
    }

    /** To a client with few operations, each slow request is a silence. The pings of thousands of them would keep the node slow. */
    private boolean mayBeUnreachable(long nowNanos) {
        if (nowNanos - pathTestNanos >= PATH_TEST_INTERVAL_NANOS
                && monitor.isDeliveryDoubtful(nowNanos - progressNanos)) {
            pathTestNanos = nowNanos;
        }
        return relay != null
                || nowNanos - pathTestNanos < PATH_TEST_NANOS
                || !transport.checkDelivery(endpoint, pendingCalls.previous.lane);
    }

    private void watchSilence() {
        if (!isWatched) {
            isWatched = true;
            monitor.watchPath(this);
        }
    }

    private void recordProgress() {
        progressNanos = loop.readNanos();
        hasPinged = false;
    }

    private void sendPing(@Nullable Endpoint pingRelay, Consumer<Response> handler) {
        transmitRequest(pingRelay, Lane.INTERACTIVE, new Ping(), PING_TIMEOUT_NANOS, handler);
    }

    private void transmitRequest(
            @Nullable Endpoint callRelay, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
        if (callRelay == null) {
            transport.sendRequest(endpoint, lane, request, timeoutNanos, handler);
        } else {
            int timeoutMillis = (int) Math.min(TimeUnit.NANOSECONDS.toMillis(timeoutNanos), Integer.MAX_VALUE);
            var relayed = new BlobRequest.Relay(nodeId, endpoint, timeoutMillis, (Relayable) request);
            transport.sendRequest(callRelay, lane, relayed, timeoutNanos, handler);
        }
    }

    private void observeResponse(@Nullable Endpoint callRelay, Response response) {
        boolean isPresentPath = Objects.equals(callRelay, relay);
        ErrorCode code = response instanceof Failure failure ? failure.code() : null;
        if (code != ErrorCode.UNREACHABLE && code != ErrorCode.TIMEOUT) {
            lastResponseNanos = loop.readNanos();
        }
        if (code == ErrorCode.UNREACHABLE) {
            if (isPresentPath) {
                relay = null;
                searchRelay();
            }
        } else if (code != ErrorCode.TIMEOUT && code != ErrorCode.OVERLOADED && (isPresentPath || callRelay == null)) {
            relay = callRelay;
            answerCount++;
            searchIntervalNanos = PROMPT_PONG_NANOS;
            recordProgress();
            if (callRelay == null) {
                monitor.recordDirectAnswer(endpoint);
                directAnswerNanos = progressNanos;
                isConnectionDeferred = false;
                needsConnection = false;
                offerAsRelay();
            }
        }
    }

    private void searchRelay() {
        long startNanos = loop.readNanos();
        if (startNanos - nextSearchNanos < 0 || !monitor.tryAcquirePing()) {
            return;
        }
        nextSearchNanos = startNanos + searchIntervalNanos;
        searchIntervalNanos = Math.min(2 * searchIntervalNanos, MAX_SEARCH_INTERVAL_NANOS);
        long startAnswerCount = answerCount;
        for (Endpoint candidate : monitor.selectRelays(endpoint)) {
            if (pacer.isActive()
                    && transport.getConnectionState(candidate, Lane.INTERACTIVE) == ConnectionState.ABSENT
                    && !pacer.tryAcquireConnection()) {
                continue;
            }
            sendPing(candidate, response -> {
                // The relay may first have to open its connection, and the client its own.
                boolean isPrompt = loop.readNanos() - startNanos < 2 * PROMPT_PONG_NANOS;
                if (response instanceof Response.Pong && isPrompt && answerCount == startAnswerCount) {
                    selectRelay(candidate);
                }
            });
        }
    }

    /**
     * Fails the pending calls, so that their operations repeat them on the new path without waiting for a timeout. The small reads of a
     * congested client stay pending: their responses are probably on their way, and {@link DuplicateReadPolicy} limits their repetition.
     */
    private void selectRelay(Endpoint newRelay) {
        relay = newRelay;
        observeResponse(newRelay, Response.DONE);
        List<Call> calls = new ArrayList<>();
        for (Call call = pendingCalls.next; !call.equals(pendingCalls); call = call.next) {
            if (!call.isSmallRead || monitor.getCongestionDelayNanos() == 0) {
                calls.add(call);
            }
        }
        var failure = new Failure(ErrorCode.UNREACHABLE, endpoint + ": answers only through " + newRelay);
        calls.forEach(call -> call.completeCall(failure));
    }

    private final class Call implements Consumer<Response> {
        final @Nullable Endpoint callRelay;
        final Lane lane;
        final boolean isSmallRead;
        private final Consumer<Response> handler;
        private Call previous = this;
        private Call next = this;

        Call(@Nullable Endpoint callRelay, Lane lane, boolean isSmallRead, Consumer<Response> handler) {
            this.lane = lane;
            this.isSmallRead = isSmallRead;
            this.callRelay = callRelay;
            this.handler = handler;
        }

        boolean isLinked() {
            return !next.equals(this);
        }

        void insertBefore(Call successor) {
            previous = successor.previous;
            next = successor;
            previous.next = this;
            successor.previous = this;
        }

        @Override
        public void accept(Response response) {
            observeResponse(callRelay, response);
            completeCall(response);
        }

        void completeCall(Response response) {
            if (isLinked()) {
                previous.next = next;
                next.previous = previous;
                previous = this;
                next = this;
                handler.accept(response);
            }
        }
    }
}
