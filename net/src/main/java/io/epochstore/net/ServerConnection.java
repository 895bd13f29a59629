package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.admission.ConnectionAdmission;
import io.epochstore.core.admission.ConnectionAdmission.Verdict;
import io.epochstore.core.admission.RequestClass;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.codec.VersionException;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ClientIdentity;
import io.epochstore.core.message.DeferredRead;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.process.SmallRequestTracker;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.WritePreparer;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.net.security.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering end of one TCP connection: handshake, authorization and admission. */
final class ServerConnection extends FramedConnection implements ConnectionAdmission.Connection {
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);

    static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Longer than a client's, so that the client closes first and never sends into a closed socket. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

    /** Closing with unread input would reset the connection, and could discard the error before the client reads it. */
    private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A TLS connection that is closed keeps its unsent responses for this long. Netty's default is 3 s. */
    private static final long TLS_CLOSE_TIMEOUT_MILLIS = 50;

    /** The responses to a busy client's next packet usually end the wait much sooner. */
    private static final long ACKNOWLEDGMENT_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(1500);

    private final RpcServer server;
    private final ServerConfig config;
    private final RequestHandler handler;
    private final ConnectionAdmission admission;
    private final @Nullable SslHandler sslHandler;

    /** Null until the handshake has succeeded. */
    private @Nullable Caller caller;

    /** Null if the caller is a storage node or a ledger member. */
    private @Nullable ClientIdentity client;

    private boolean hasFailed;

    private int version = ProcessVersion.CURRENT.maxVersion();
    private Codec<Request> requestCodec = Request.CODEC;
    private Codec<Response> responseCodec = Response.CODEC;

    /** Whether the client's frames are of a newer version, and so are ignored until it repeats its hello. */
    private boolean isAwaitingFallback;

    private boolean wasLastFrameRefused;
    private long loopDelayNanos;
    private long batchNanos;
    private boolean hasProgressed;
    private long lastProgressNanos;

    ServerConnection(
            NettyEventLoop loop,
            RpcServer server,
            ServerConfig config,
            RequestHandler handler,
            @Nullable SslHandler sslHandler) {
        super(loop);
        this.server = server;
        this.config = config;
        this.handler = handler;
        this.sslHandler = sslHandler;
        if (sslHandler != null) {
            sslHandler.setCloseNotifyFlushTimeoutMillis(TLS_CLOSE_TIMEOUT_MILLIS);
        }
        admission = new ConnectionAdmission(server.admission, this);
        lastProgressNanos = loop.readNanos();
    }

    /** Closes the connection if it makes no progress, and applies changes of the credentials. */
    void checkConnection(long nowNanos) {
        if (hasProgressed) {
            hasProgressed = false;
            lastProgressNanos = nowNanos;
        }
        long timeoutNanos = caller == null ? HANDSHAKE_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS;
        if (admission.checkStall() || (!admission.hasRequests() && nowNanos - lastProgressNanos >= timeoutNanos)) {
            close();
        } else if (caller != null && !hasFailed) {
            checkCaller(caller);
        }
    }

    void close() {
        admission.close();
        closeSocket();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        super.channelActive(context);
        server.addConnection(this);
    }

    @Override
    int getMaxInputFrameBytes() {
        return caller == null ? Handshake.MAX_FRAME_BYTES : Limits.MAX_REQUEST_FRAME_BYTES;
    }

    /** An acknowledgment follows a sync, and so would need a packet of its own. */
    @Override
    long getFlushIntervalNanos(Object body) {
        return body instanceof Response.Stored ? ACKNOWLEDGMENT_INTERVAL_NANOS : 0;
    }

    @Override
    boolean isInputPaused() {
        return admission.isInputPaused();
    }

    /** Only a connection that holds a reservation reads ahead, which bounds the total. */
    @Override
    int getReadAheadBytes(int admittedFrameBytes) {
        return server.admission.isMemoryScarce()
                ? 1
                : Math.clamp(admittedFrameBytes, 1, ReceiveAllocator.MAX_READ_BYTES);
    }

    /** Under overload, admission must see a frame before anything is spent on its content. */
    @Override
    WriteAssembler.@Nullable Settings findAssemblySettings() {
        WritePreparer preparer = server.findWritePreparer();
        return preparer == null
                        || caller == null
                        || isAwaitingFallback
                        || wasLastFrameRefused
                        || server.admission.isMemoryScarce()
                ? null
                : new WriteAssembler.Settings(requestCodec, preparer, server.assemblyPermits);
    }

    @Override
    void beginBatch() {
        batchNanos = loop.readNanos();
        loopDelayNanos = loop.getQueueDelayNanos();
    }

    /** The other connections' requests add nothing to this one's packet, and would only delay it. */
    @Override
    void handleReadEnd() {
        flushUrgentFrames();
    }

    @Override
    void handleUnsentBytesChange(long byteCountChange) {
        admission.addUnsentBytes(byteCountChange);
        if (byteCountChange < 0) {
            hasProgressed = true;
            parseFrames();
        }
    }

    @Override
    void setUnparsedBytes(int byteCount) {
        server.unparsedInput.setByteCount(this, byteCount);
    }

    void evictInput() {
        // Not OVERLOADED, since this also fails the requests that have started.
        handleProtocolError(new Failure(ErrorCode.UNREACHABLE, config.name() + " has too much unparsed input"));
    }

    @Override
    Verdict admitFrame(long requestId, ByteBuf buffer, int bodyIndex, int bodyBytes) {
        if (caller == null) {
            return Verdict.ADMITTED;
        }
        if (isAwaitingFallback) {
            isAwaitingFallback = requestId != Handshake.FRAME_ID;
            return Verdict.REFUSED;
        }
        if (bodyBytes < HEAD_BYTES) {
            handleProtocolError(new Failure(
                    ErrorCode.INVALID_REQUEST,
                    "malformed frame: bodyBytes=%d, expected at least %d".formatted(bodyBytes, HEAD_BYTES)));
            return Verdict.REFUSED;
        }
        // A slow sender would hold its reservation for a long time.
        if (ConnectionAdmission.isLargeBody(bodyBytes)
                && server.admission.isMemoryScarce()
                && tryLeaveFrameInSocket()) {
            return Verdict.DEFERRED;
        }
        RequestClass requestClass = RequestClass.forTag(buffer.getByte(bodyIndex + Long.BYTES));
        Verdict verdict = admission.offerHeader(
                requestId, requestClass, bodyBytes, buffer.getLong(bodyIndex), loopDelayNanos, batchNanos);
        wasLastFrameRefused = verdict == Verdict.REFUSED;
        return verdict;
    }

    @Override
    void handleFrame(long requestId, ByteBuf body) {
        hasProgressed = true;
        if (caller == null) {
            handleHello(body);
            return;
        }
        Request request = findAssembledRequest();
        if (request == null) {
            request = decodeBody(requestCodec, body.skipBytes(Long.BYTES));
        }
        if (request == null) {
            return;
        }
        Failure refusal = caller.checkRequest(request, config.namespaces());
        if (refusal != null) {
            admission.refuseRequest(requestId, refusal);
        } else {
            admission.startRequest(requestId, request);
        }
    }

    @Override
    void handleProtocolError(Failure failure) {
        LOG.debug("closing a connection: {}", failure.message());
        hasFailed = true;
        writeStatus(failure);
        discardInput();
        loop.schedule(LINGER_NANOS, this::close);
    }

    @Override
    void handleDisconnect(@Nullable Throwable cause) {
        if (cause != null) {
            LOG.debug("a connection failed", cause);
        }
        close();
        server.removeConnection(this);
    }

    @Override
    public void dispatchRequest(long requestId, Request request, long deadlineNanos, Consumer<Response> responder) {
        loop.recordRequest();
        if (!hasSocketThread() && (request instanceof BlobRequest || request instanceof EntryRequest)) {
            SmallRequestTracker.SHARED.recordRequest();
        }
        config.senderListener().accept(caller == null ? null : caller.findMachine(), request);
        Consumer<Response> observedResponder =
                config.observer().observeRequest(client, request, admission.getSendNanos(), responder);
        if (client != null && request instanceof Request.GetMap poll && poll.waitMillis() > 0) {
            server.handleClientPoll(poll, observedResponder);
        } else {
            handler.handleRequest(request, admission.getMeasuredSendNanos(), deadlineNanos, observedResponder);
        }
    }

    @Override
    public void resumeInput() {
        parseFrames();
    }

    @Override
    public void sendResponse(long requestId, Response response) {
        DeferredRead read = DeferredRead.findRead(response);
        if (read != null) {
            Runnable repetition = () -> read.repeatRead(answer -> sendResponse(requestId, answer));
            writeDeferredFrame(new DeferredFrame(requestId, responseCodec, read, () -> loop.execute(repetition)));
            return;
        }
        try {
            if (!writeFrame(requestId, responseCodec, response, Limits.MAX_RESPONSE_FRAME_BYTES)) {
                String message = "the response exceeds %d bytes".formatted(Limits.MAX_RESPONSE_FRAME_BYTES);
                sendResponse(requestId, new Failure(ErrorCode.TOO_LARGE, message));
            }
        } catch (VersionException e) {
            sendResponse(requestId, new Failure(ErrorCode.INCOMPATIBLE_VERSION, String.valueOf(e.getMessage())));
        } catch (DecodeException e) {
            // A relayed value is first decoded here, if the caller has another version than its source.
            sendResponse(requestId, new Failure(ErrorCode.UNAVAILABLE, "malformed relayed value: " + e.getMessage()));
        }
    }

    private void writeStatus(@Nullable Failure failure) {
        // A caller replaces the failure with its own message unless the sender's range includes its version. The
        // refusal of an
        // older caller must reach it, since only this release knows the upgrade step.
        ProcessVersion own = ProcessVersion.CURRENT;
        var sender = new ProcessVersion(own.release(), Math.min(own.minVersion(), version), own.maxVersion());
        var status = new Handshake.Envelope<>(version, new Handshake.Status(config.clusterId(), failure), sender);
        writeFrame(Handshake.FRAME_ID, Handshake.STATUS_CODEC, status, Handshake.MAX_FRAME_BYTES);
    }

    private void handleHello(ByteBuf body) {
        Handshake.Envelope<Handshake.Hello> envelope = decodeBody(Handshake.HELLO_CODEC, body);
        if (envelope == null || !negotiateVersion(envelope)) {
            return;
        }
        Handshake.Hello hello = envelope.body();
        if (hello.clusterId() != null && !hello.clusterId().equals(config.clusterId())) {
            String message =
                    "the server has clusterId=%s, expected %s".formatted(config.clusterId(), hello.clusterId());
            handleProtocolError(new Failure(ErrorCode.WRONG_TARGET, message));
        } else if (!hello.targetName().equals(Endpoint.ANY_NAME)
                && !hello.targetName().equals(config.name())) {
            handleProtocolError(new Failure(ErrorCode.WRONG_TARGET, "the server has name=" + config.name()));
        } else {
            SSLSession session = sslHandler == null ? null : sslHandler.engine().getSession();
            Caller newCaller = Caller.authenticate(config.credentials(), session, hello.token(), config.nodeNames());
            if (checkCaller(newCaller)) {
                caller = newCaller;
                client = identifyClient(envelope);
                writeStatus(null);
            }
        }
    }

    /** Version 1 has no client names. With TLS, a caller with a token is a client whatever it claims. */
    private @Nullable ClientIdentity identifyClient(Handshake.Envelope<Handshake.Hello> envelope) {
        Handshake.Hello hello = envelope.body();
        if (envelope.version() > 1
                && hello.clientName().isEmpty()
                && hello.token().isEmpty()) {
            return null;
        }
        return new ClientIdentity("rpc", RemoteAddresses.formatHost(getRemoteAddress()), hello.clientName());
    }

    /** Selects the highest common version, or ends the connection and returns false if there is none. */
    private boolean negotiateVersion(Handshake.Envelope<Handshake.Hello> hello) {
        int commonVersion = ProcessVersion.CURRENT.negotiateVersion(hello.sender());
        if (commonVersion == 0) {
            // A client of version 1 decodes only a status with its own version.
            version = hello.version();
            Failure failure = Handshake.createVersionFailure(hello.sender(), ProcessVersion.CURRENT);
            server.logVersionRefusal(getRemoteAddress(), failure);
            handleProtocolError(failure);
            return false;
        }
        version = commonVersion;
        requestCodec = Codecs.derive(Request.class, version);
        responseCodec = Codecs.derive(Response.class, version);
        isAwaitingFallback = hello.version() != version;
        return true;
    }

    /** Ends the connection and returns false if the credentials of {@code checkedCaller} are not valid now. */
    private boolean checkCaller(Caller checkedCaller) {
        Failure refusal = checkedCaller.checkCredentials(loop.readNanos());
        if (refusal != null) {
            handleProtocolError(refusal);
        }
        return refusal == null;
    }
}
