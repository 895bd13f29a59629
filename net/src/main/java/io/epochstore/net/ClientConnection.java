package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.admission.RequestTiming;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.VersionException;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.core.rpc.ConnectionState;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.net.security.ClientCredentials;
import io.epochstore.net.security.ServerSession;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** The requesting end of one TCP connection. It accepts requests while it connects, and is never reopened. */
final class ClientConnection extends FramedConnection {
    static final long MAX_UNSENT_BYTES = 64 << 20;

    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** A request for data that times out this soon anyway outlasts a silence, which on a saturated link is TCP's backoff. */
    private static final long SILENCE_GRACE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final String SILENCE_MESSAGE = "the connection is silent";
    private static final int READ_AHEAD_BYTES = 4 << 20;

    /** Covers the resolution of the kernel's clock, so that the previous response is no progress of the next request. */
    private static final long MIN_PROGRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** A busy client's next packet usually ends the wait sooner. See {@code journal/small-request-costs.md}. */
    private static final long FOLLOW_UP_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(800);

    private final NettyTransport transport;
    private final Endpoint target;
    private final PendingRequests pendingRequests;
    private final SocketProgress socketProgress;
    private final Handshake.Hello hello;
    private final ReconnectBackoff backoff;
    private final SilenceTimeout silenceTimeout;
    private final Runnable loopCloseListener = this::handleLoopClose;

    /** One for each older version that this process supports. Empty once the server has selected a version. */
    private final List<FallbackQueue> fallbackQueues = new ArrayList<>();

    private Codec<Request> requestCodec = Request.CODEC;
    private Codec<Response> responseCodec = Response.CODEC;

    /** How long requests fail without a new attempt after this connection has closed. */
    private long backoffNanos;

    private boolean isEstablished;

    /** Null without TLS. Called once the TLS handshake is complete. */
    private volatile @Nullable Supplier<ServerSession> serverIdentifier;

    private @Nullable ServerSession server;

    /** Whether a successor takes the new requests, and this connection closes once its own have ended. */
    private boolean isDraining;

    private long lastRequestNanos;
    private long backlogStartNanos;
    private long firstTimeoutNanos;
    private boolean isSilent;
    private boolean isSilenceExpired;
    private boolean isActive;
    private long closeNanos;
    private @Nullable Failure closeFailure;

    ClientConnection(
            NettyEventLoop loop,
            NettyTransport transport,
            Endpoint target,
            Handshake.Hello hello,
            @Nullable ClientConnection predecessor) {
        super(loop);
        this.transport = transport;
        this.target = target;
        this.hello = hello;
        pendingRequests = new PendingRequests(loop.readNanos());
        socketProgress = new SocketProgress(loop.readNanos());
        backoff = predecessor == null ? new ReconnectBackoff(!hello.clientName().isEmpty()) : predecessor.backoff;
        silenceTimeout = predecessor == null ? new SilenceTimeout() : predecessor.silenceTimeout;
    }

    void connect(@Nullable ClientCredentials credentials) {
        ProcessVersion ownVersion = transport.getVersion();
        for (int version = ownVersion.minVersion(); version < ownVersion.maxVersion(); version++) {
            fallbackQueues.add(new FallbackQueue(version));
        }
        if (writeHello(ownVersion.maxVersion())) {
            loop.addCloseListener(loopCloseListener);
            resolveTarget(address -> loop.execute(() -> scheduleOpen(address, credentials)));
        } else {
            close(ErrorCode.TOO_LARGE, "the token and name exceed %d bytes".formatted(Handshake.MAX_FRAME_BYTES));
        }
    }

    /** Whether the connection is draining, or has closed and its backoff has passed. */
    boolean isReplaceable(long nowNanos) {
        return isDraining || (isClosed() && nowNanos - closeNanos >= backoffNanos);
    }

    ConnectionState getState() {
        if (isClosed()) {
            return ConnectionState.FAILED;
        }
        if (isEstablished) {
            return ConnectionState.OPEN;
        }
        return isConnected() ? ConnectionState.HANDSHAKING : ConnectionState.CONNECTING;
    }

    /** Whether the connection closed so long ago that its backoff can be forgotten. */
    boolean isExpired(long nowNanos) {
        return isClosed() && nowNanos - closeNanos >= 2 * ReconnectBackoff.MAX_NANOS;
    }

    /** Marks the connection as one whose timeouts need frequent checks, and returns whether it was unmarked. */
    boolean activate() {
        boolean wasIdle = !isActive;
        isActive = true;
        return wasIdle;
    }

    /** Removes the mark of {@link #activate} if no timeout is running, and returns whether it did. */
    boolean deactivateIfIdle() {
        isActive = !isClosed() && (pendingRequests.getCount() > 0 || isSilent || isDraining);
        return !isActive;
    }

    /** Returns a time before which {@link #checkTimeouts} has no effect on an active connection. */
    long getNextTimeoutNanos() {
        return isSilent ? firstTimeoutNanos : pendingRequests.getEarliestDeadlineNanos();
    }

    /** Queues a request and returns null, or returns why it cannot be sent. */
    @Nullable
    Failure sendRequest(Request request, long nowNanos, long timeoutNanos, Consumer<Response> handler) {
        if (closeFailure != null) {
            return closeFailure;
        }
        if (pendingRequests.getCount() >= PendingRequests.MAX_COUNT || getUnsentByteCount() >= MAX_UNSENT_BYTES) {
            return createFailure(
                    ErrorCode.OVERLOADED,
                    "the queue is full with pendingRequestCount=" + pendingRequests.getCount() + ", unsentBytes="
                            + getUnsentByteCount());
        }
        lastRequestNanos = nowNanos;
        if (isClientLane()) {
            loop.recordRequest();
        }
        long requestId = pendingRequests.addRequest(handler, nowNanos, timeoutNanos, isExtensible(request));
        // The server counts a request's age from now, and must not drop content that a slow link has delivered at last.
        long serverTimeoutNanos = timeoutNanos + (isLargeWrite(request) ? Transport.MAX_EXTENSION_NANOS : 0);
        Failure failure = writeRequest(requestId, RequestTiming.encodeTiming(nowNanos, serverTimeoutNanos), request);
        if (failure != null) {
            pendingRequests.removeRequest(requestId);
        }
        return failure;
    }

    /** As {@link Transport#getProgressNanos}. */
    long getProgressNanos(long sendNanos) {
        // Until the server's first frame, the kernel reports the TCP handshake as received data.
        if (isClosed() || !isEstablished || pendingRequests.isOvertaken(sendNanos)) {
            return sendNanos;
        }
        long progressNanos = socketProgress.getProgressNanos(findChannel(), loop.readNanos());
        return progressNanos - sendNanos >= MIN_PROGRESS_NANOS ? progressNanos : sendNanos;
    }

    /** As {@link Transport#checkLinkCongestion}. */
    boolean checkLinkCongestion(long latencyNanos) {
        return socketProgress.checkCongestion(findChannel(), latencyNanos);
    }

    /** As {@link Transport#checkDelivery}. */
    boolean checkDelivery() {
        return closeFailure == null && getUnsentByteCount() == 0 && SocketProgress.checkDelivery(findChannel());
    }

    /** The timeouts of the other requests detect failures. */
    private static boolean isExtensible(Request request) {
        return request instanceof BlobRequest
                || request instanceof Request.GetMap
                || request instanceof SyncRequest
                || request instanceof EntryRequest;
    }

    private boolean isLargeWrite(Request request) {
        return hello.lane() != Lane.INTERACTIVE
                && (request instanceof BlobRequest.Write || request instanceof BlobRequest.Forward);
    }

    private @Nullable Failure writeRequest(long requestId, long timing, Request request) {
        try {
            if (!writeFrame(requestId, timing, requestCodec, request, Limits.MAX_REQUEST_FRAME_BYTES)) {
                return createFailure(
                        ErrorCode.TOO_LARGE, "the request exceeds %d bytes".formatted(Limits.MAX_REQUEST_FRAME_BYTES));
            }
        } catch (VersionException e) {
            return createFailure(ErrorCode.INCOMPATIBLE_VERSION, String.valueOf(e.getMessage()));
        }
        for (int index = 0; index < fallbackQueues.size(); index++) {
            fallbackQueues.get(index).addRequest(requestId, timing, request);
        }
        return null;
    }

    /** Fails the requests that are past their deadline, and closes the connection if it is silent or idle. */
    void checkTimeouts(long nowNanos) {
        List<Consumer<Response>> expired = pendingRequests.removeExpiredRequests(nowNanos, this::getProgressNanos);
        if (!expired.isEmpty()) {
            if (!isSilent) {
                isSilent = true;
                firstTimeoutNanos = nowNanos;
            }
            failRequests(expired, createTimeoutFailure());
        }
        if (server != null && acceptCheck(server.checkCredentials())) {
            isDraining = server.isOutdated(nowNanos);
        }
        if (isSilent && !isClosed()) {
            checkSilence(nowNanos);
        }
        if (pendingRequests.getCount() == 0 && (isDraining || nowNanos - lastRequestNanos >= IDLE_TIMEOUT_NANOS)) {
            close(ErrorCode.UNREACHABLE, "the connection is idle");
        }
    }

    /**
     * Fails the pending requests once the silence has lasted too long. The connection stays while the peer's kernel acknowledges: its
     * process is then only slow, and a new handshake from each client would keep it so.
     */
    private void checkSilence(long nowNanos) {
        if (getProgressNanos(firstTimeoutNanos) != firstTimeoutNanos) {
            endSilence();
            return;
        }
        boolean isNewlyExpired =
                !isSilenceExpired && silenceTimeout.checkExpiry(firstTimeoutNanos, nowNanos, isInTlsHandshake());
        isSilenceExpired |= isNewlyExpired;
        if (isSilenceExpired && (nowNanos - firstTimeoutNanos >= SilenceTimeout.MAX_NANOS || !isPeerAcknowledging())) {
            close(ErrorCode.UNREACHABLE, SILENCE_MESSAGE);
        } else if (isNewlyExpired) {
            failRequests(
                    pendingRequests.removeRequestsNotDueBy(nowNanos + SILENCE_GRACE_NANOS),
                    createFailure(ErrorCode.UNREACHABLE, SILENCE_MESSAGE));
        }
    }

    void close(ErrorCode code, String message) {
        if (closeFailure == null) {
            Failure failure = createFailure(code, message);
            closeFailure = failure;
            SendBacklog.addBytes(-getUnsentByteCount());
            closeNanos = loop.readNanos();
            backoffNanos = backoff.drawDelayNanos(loop.getRandom(), isInTlsHandshake());
            loop.removeCloseListener(loopCloseListener);
            transport.handshakeLimiter.removeConnection(this);
            closeSocket();
            clearFallbackQueues();
            failRequests(pendingRequests.removeAllRequests(), failure);
        }
    }

    /** A request that a response has caused, such as a miss's to its other replicas, would need a packet of its own. */
    @Override
    long getFlushIntervalNanos(Object body) {
        return transport.isDeliveringResponse && isClientLane() ? FOLLOW_UP_INTERVAL_NANOS : 0;
    }

    private boolean isClientLane() {
        return hello.lane() == Lane.INTERACTIVE && !hello.clientName().isEmpty();
    }

    @Override
    int getMaxInputFrameBytes() {
        return isEstablished ? Limits.MAX_RESPONSE_FRAME_BYTES : Handshake.MAX_FRAME_BYTES;
    }

    @Override
    int getReadAheadBytes(int admittedFrameBytes) {
        return READ_AHEAD_BYTES;
    }

    @Override
    void handleUnsentBytesChange(long byteCountChange) {
        if (closeFailure == null) {
            SendBacklog.addBytes(byteCountChange);
        }
        if (getUnsentByteCount() == byteCountChange) {
            backlogStartNanos = loop.readNanos();
        }
    }

    /** As {@link Transport#isBacklogged}. */
    boolean isBacklogged() {
        return !isClosed() && SendBacklog.exceedsShare(getUnsentByteCount(), loop.readNanos() - backlogStartNanos);
    }

    @Override
    void handleRead() {
        endSilence();
    }

    private void endSilence() {
        isSilent = false;
        isSilenceExpired = false;
    }

    @Override
    void handleFrame(long requestId, ByteBuf body) {
        if (requestId == Handshake.FRAME_ID || !isEstablished) {
            handleStatus(body);
            return;
        }
        Response response = decodeBody(responseCodec, body);
        if (response != null && (server == null || acceptCheck(server.checkResponse(response)))) {
            completeRequest(requestId, response);
        }
    }

    @Override
    void handleProtocolError(Failure failure) {
        close(ErrorCode.UNREACHABLE, failure.message());
    }

    @Override
    void handleDisconnect(@Nullable Throwable cause) {
        switch (cause) {
            case null ->
                close(
                        ErrorCode.UNREACHABLE,
                        isEstablished
                                ? "the server closed the connection"
                                : "the server closed the connection in the handshake; check that both ends agree on TLS");
            case SslHandshakeTimeoutException _ -> close(ErrorCode.UNREACHABLE, "the TLS handshake timed out");
            case SSLHandshakeException e ->
                close(ErrorCode.UNAUTHORIZED, "the TLS handshake failed: " + e.getMessage());
            case NotSslRecordException _ -> close(ErrorCode.UNAUTHORIZED, "the server does not use TLS");
            default -> close(ErrorCode.UNREACHABLE, String.valueOf(cause.getMessage()));
        }
    }

    /** Closes the connection and returns false if there is a {@code refusal}. */
    private boolean acceptCheck(@Nullable Failure refusal) {
        if (refusal != null) {
            close(refusal.code(), refusal.message());
        }
        return refusal == null;
    }

    /** The server completes its side of the handshake after this one, and only its status frame shows that. */
    private boolean isInTlsHandshake() {
        return serverIdentifier != null && isConnected() && !isEstablished;
    }

    private void completeRequest(long requestId, Response response) {
        boolean isExpired = response instanceof Failure failure && failure.code() == ErrorCode.EXPIRED;
        if (isExpired && pendingRequests.isBeforeDeadline(requestId, loop.readNanos())) {
            // This clock has stopped or run slow, as in a suspended machine. A new connection gives the server a new
            // reference.
            close(ErrorCode.UNREACHABLE, "the server's clock has advanced faster than this one");
        }
        Consumer<Response> handler = pendingRequests.removeAnsweredRequest(requestId);
        if (handler != null) {
            transport.isDeliveringResponse = true;
            deliverResponse(handler, isExpired ? createTimeoutFailure() : response);
            transport.isDeliveringResponse = false;
        }
    }

    private void handleLoopClose() {
        close(ErrorCode.UNREACHABLE, "the event loop is closed");
    }

    private void resolveTarget(Consumer<@Nullable InetAddress> callback) {
        InetAddress knownAddress = loop.getResolver()
                .findAddress(
                        target.host(),
                        newAddress -> loop.execute(() -> {
                            if (!isEstablished) {
                                close(ErrorCode.UNREACHABLE, "the host has changed its address to " + newAddress);
                            }
                        }));
        if (knownAddress == null) {
            loop.getResolver().awaitLookup(target.host(), callback);
        } else {
            callback.accept(knownAddress);
        }
    }

    private void handleStatus(ByteBuf body) {
        Handshake.Envelope<Handshake.Status> envelope = decodeBody(Handshake.STATUS_CODEC, body);
        if (envelope == null) {
            return;
        }
        Supplier<ServerSession> identifier = serverIdentifier;
        if (identifier != null) {
            server = identifier.get();
            if (!acceptCheck(server.checkCredentials())) {
                return;
            }
        }
        Handshake.Status status = envelope.body();
        Failure failure = transport.getVersion().negotiateVersion(envelope.sender()) == 0
                ? Handshake.createVersionFailure(transport.getVersion(), envelope.sender())
                : status.failure();
        if (failure != null) {
            close(failure.code(), failure.message());
            return;
        }
        UUID expectedClusterId = transport.pinClusterId(status.clusterId());
        if (expectedClusterId.equals(status.clusterId())) {
            isEstablished = true;
            backoff.reset();
            transport.handshakeLimiter.removeConnection(this);
            adoptVersion(envelope.version());
        } else {
            close(ErrorCode.WRONG_TARGET, "clusterId=%s, expected %s".formatted(status.clusterId(), expectedClusterId));
        }
    }

    private boolean writeHello(int version) {
        var envelope = new Handshake.Envelope<>(version, hello, transport.getVersion());
        return writeFrame(Handshake.FRAME_ID, Handshake.HELLO_CODEC, envelope, Handshake.MAX_FRAME_BYTES);
    }

    /** Repeats the requests that the server has ignored, if it has selected an older version than theirs. */
    private void adoptVersion(int version) {
        Map<Long, String> errorsByRequestId = Map.of();
        for (FallbackQueue queue : fallbackQueues) {
            if (queue.version == version) {
                requestCodec = Codecs.derive(Request.class, version);
                responseCodec = Codecs.derive(Response.class, version);
                writeHello(version);
                writeFrames(queue.frames);
                errorsByRequestId = queue.errorsByRequestId;
            }
        }
        clearFallbackQueues();
        errorsByRequestId.forEach((requestId, message) -> {
            Consumer<Response> handler = pendingRequests.removeRequest(requestId);
            if (handler != null) {
                deliverResponse(handler, createFailure(ErrorCode.INCOMPATIBLE_VERSION, message));
            }
        });
    }

    private void clearFallbackQueues() {
        fallbackQueues.forEach(queue -> queue.frames.clear());
        fallbackQueues.clear();
    }

    /** Only a server's bulk connections wait for a slot, so heartbeats and clients never do. A server has no token. */
    private void scheduleOpen(@Nullable InetAddress address, @Nullable ClientCredentials credentials) {
        if (!isClosed()
                && hello.lane() == Lane.BULK
                && credentials != null
                && credentials.getToken().isEmpty()) {
            transport.handshakeLimiter.addConnection(this, () -> openSocket(address, credentials));
        } else {
            openSocket(address, credentials);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void openSocket(@Nullable InetAddress address, @Nullable ClientCredentials credentials) {
        if (address == null) {
            close(ErrorCode.UNREACHABLE, "cannot resolve the host name");
        } else if (!target.hasValidPort()) {
            // In a task of its own, since no handler may run inside the call that sends its request.
            loop.execute(() -> close(ErrorCode.UNREACHABLE, "the port is out of range"));
            return;
        }
        if (isClosed()) {
            return;
        }
        // Without decryption, receiving a response is too little work to be worth a hand-off.
        boolean isPlainBulk = credentials == null && hello.lane() == Lane.BULK;
        boolean isServerBulk = hello.clientName().isEmpty() && hello.lane() == Lane.BULK;
        new Bootstrap()
                .group(isPlainBulk ? loop.getNettyLoop() : loop.selectSocketThread(hello.lane()))
                .channel(NettyEventLoop.getSocketChannelType())
                .disableResolver()
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(
                        ChannelOption.ALLOCATOR,
                        isServerBulk ? AlignedBuffers.BULK_ALLOCATOR : ByteBufAllocator.DEFAULT)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new ReceiveAllocator())
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        // A client library leaves its process's descriptors to the application.
                        if (hello.clientName().isEmpty() && DescriptorReserve.OUTGOING.isUsedBy(channel)) {
                            loop.execute(() ->
                                    close(ErrorCode.UNREACHABLE, "this process has too few free file descriptors"));
                            channel.close();
                            return;
                        }
                        CongestionControl.DEFAULT.prepareSocket(channel);
                        if (credentials != null) {
                            SslContext sslContext = credentials.getSslContext();
                            SslHandler sslHandler = sslContext.newHandler(
                                    channel.alloc(), target.host(), target.port(), loop.getWorkers());
                            channel.pipeline().addLast(new BulkDecryption(), sslHandler);
                            serverIdentifier = () -> credentials.identifyServer(
                                    sslHandler.engine().getSession(), sslContext, target.name());
                        }
                        attachTo(channel);
                    }
                })
                .localAddress(transport.getLocalAddress())
                .connect(new InetSocketAddress(address, target.port()))
                .addListener((ChannelFuture future) -> {
                    if (future.isSuccess()) {
                        CongestionControl.DEFAULT.adaptToPeer(future.channel());
                    } else {
                        // If it cannot create the socket, Netty calls this on its global executor.
                        loop.execute(() -> handleDisconnect(future.cause()));
                    }
                });
    }

    private void failRequests(List<Consumer<Response>> handlers, Failure failure) {
        handlers.forEach(handler -> deliverResponse(handler, failure));
    }

    private void deliverResponse(Consumer<Response> handler, Response response) {
        try {
            handler.accept(response);
        } catch (Throwable e) {
            loop.reportUncaughtException(e);
        }
    }

    private Failure createTimeoutFailure() {
        return createFailure(ErrorCode.TIMEOUT, "no response within the timeout");
    }

    private Failure createFailure(ErrorCode code, String message) {
        return new Failure(code, target + ": " + message);
    }
}
