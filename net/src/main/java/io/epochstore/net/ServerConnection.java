package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.VersionException;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.PayloadCarrier;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.net.security.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering end of one TCP connection: handshake, authorization and back-pressure. */
final class ServerConnection extends FramedConnection {
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);

    /** The socket is not read while requests in progress and unsent responses take this much memory. */
    static final long MAX_CONNECTION_BYTES = 16 << 20;

    /** What a connection may use even when the server as a whole is past its soft limit. */
    private static final long RESERVED_CONNECTION_BYTES = 64 << 10;

    /** Charged for every request, so that the limits bound the number of small requests too. */
    private static final int REQUEST_OVERHEAD_BYTES = 2048;

    /** Above the mean and below the maximum, which would let 250 disk reads block a connection's cached reads. */
    private static final int INLINE_READ_BYTES = Limits.MAX_INLINE_BYTES / 4;

    private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Longer than a client's, so that the client closes first and never sends into a closed socket. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

    /** Applies to a client that leaves a frame incomplete or a response unread while the server is short of memory. */
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Closing with unread input would reset the connection, and could discard the error before the client reads it. */
    private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final RpcServer server;
    private final ServerConfig config;
    private final RequestHandler handler;
    private final @Nullable SslHandler sslHandler;

    /** Null until the handshake has succeeded. */
    private @Nullable Caller caller;

    private boolean hasFailed;

    private int version = ProcessVersion.CURRENT.maxVersion();
    private Codec<Request> requestCodec = Request.CODEC;
    private Codec<Response> responseCodec = Response.CODEC;

    /** Whether the client's frames are of a newer version, and so are ignored until it repeats its hello. */
    private boolean isAwaitingFallback;

    private long inProgressByteCount;
    private boolean hasProgressed;
    private long lastProgressNanos;

    ServerConnection(
            NettyEventLoop loop,
            RpcServer server,
            ServerConfig config,
            RequestHandler handler,
            @Nullable SslHandler sslHandler) {
        super(loop, false);
        this.server = server;
        this.config = config;
        this.handler = handler;
        this.sslHandler = sslHandler;
        lastProgressNanos = loop.readNanos();
    }

    /** Closes the connection if it makes no progress, and applies changes of the credentials. */
    void checkConnection(long nowNanos, boolean isMemoryLow) {
        if (hasProgressed) {
            hasProgressed = false;
            lastProgressNanos = nowNanos;
        }
        if (inProgressByteCount == 0 && nowNanos - lastProgressNanos >= getProgressTimeoutNanos(isMemoryLow)) {
            closeSocket();
        } else if (caller != null && !hasFailed) {
            checkCaller(caller);
        }
    }

    private long getProgressTimeoutNanos(boolean isMemoryLow) {
        if (isMemoryLow && getUnsentByteCount() + getUnparsedByteCount() > 0) {
            return STALL_TIMEOUT_NANOS;
        }
        return caller == null ? HANDSHAKE_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS;
    }

    @Override
    int getMaxInputFrameBytes() {
        return caller == null ? Handshake.MAX_FRAME_BYTES : Limits.MAX_REQUEST_FRAME_BYTES;
    }

    @Override
    boolean isInputPaused() {
        long usedBytes = inProgressByteCount + getUnsentByteCount();
        return usedBytes >= (server.isPastSoftLimit() ? RESERVED_CONNECTION_BYTES : MAX_CONNECTION_BYTES);
    }

    @Override
    void handleUnsentBytesChange(long byteCountChange) {
        server.addUsedBytes(byteCountChange);
        if (byteCountChange < 0) {
            hasProgressed = true;
            parseFrames();
        }
    }

    @Override
    void handleUnparsedBytesChange(int byteCountChange) {
        server.addUnparsedBytes(byteCountChange);
        // Pausing would not help, since only further input completes a frame.
        if (byteCountChange > 0 && server.isPastUnparsedLimit()) {
            handleProtocolError(new Failure(ErrorCode.OVERLOADED, config.name() + " has too much unparsed input"));
        }
    }

    @Override
    void handleFrame(long requestId, ByteBuf body) {
        hasProgressed = true;
        if (caller == null) {
            handleHello(body);
            return;
        }
        if (isAwaitingFallback) {
            isAwaitingFallback = requestId != Handshake.FRAME_ID;
            return;
        }
        int bodyBytes = body.readableBytes();
        Request request = decodeBody(requestCodec, body);
        if (request == null) {
            return;
        }
        Failure refusal = caller.checkRequest(request);
        if (refusal != null) {
            writeResponse(requestId, refusal);
        } else if (isSmallWrite(request)
                ? server.isPastSmallWriteLimit()
                : server.isPastHardLimit() && !isLivenessSignal(request)) {
            writeResponse(
                    requestId, new Failure(ErrorCode.OVERLOADED, config.name() + " has too many requests in progress"));
        } else {
            dispatchRequest(requestId, request, REQUEST_OVERHEAD_BYTES + bodyBytes + estimateResponseBytes(request));
        }
    }

    @Override
    void handleProtocolError(Failure failure) {
        LOG.debug("closing a connection: {}", failure.message());
        hasFailed = true;
        writeStatus(failure);
        discardInput();
        loop.schedule(LINGER_NANOS, this::closeSocket);
    }

    @Override
    void handleDisconnect(@Nullable Throwable cause) {
        if (cause != null) {
            LOG.debug("a connection failed", cause);
        }
        closeSocket();
        server.removeConnection(this);
    }

    private void dispatchRequest(long requestId, Request request, int chargedBytes) {
        addInProgressBytes(request, chargedBytes);
        PayloadCarrier.visitPayloads(request, Payload::retain);
        handler.handleRequest(request, response -> {
            PayloadCarrier.visitPayloads(request, Payload::release);
            addInProgressBytes(request, -chargedBytes);
            writeResponse(requestId, response);
        });
    }

    private void addInProgressBytes(Request request, int byteCountChange) {
        if (isSmallWrite(request)) {
            server.addSmallWriteBytes(byteCountChange);
        } else {
            inProgressByteCount += byteCountChange;
            server.addUsedBytes(byteCountChange);
        }
    }

    private void writeResponse(long requestId, Response response) {
        try {
            if (!writeFrame(requestId, responseCodec, response, Limits.MAX_RESPONSE_FRAME_BYTES)) {
                String message = "the response exceeds %d bytes".formatted(Limits.MAX_RESPONSE_FRAME_BYTES);
                writeResponse(requestId, new Failure(ErrorCode.TOO_LARGE, message));
            }
        } catch (VersionException e) {
            writeResponse(requestId, new Failure(ErrorCode.INCOMPATIBLE_VERSION, String.valueOf(e.getMessage())));
        }
    }

    private void writeStatus(@Nullable Failure failure) {
        var status = new Handshake.Envelope<>(
                version, new Handshake.Status(config.clusterId(), failure), ProcessVersion.CURRENT);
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
                writeStatus(null);
            }
        }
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

    private static boolean isSmallWrite(Request request) {
        return request instanceof BlobRequest.Write write && write.getLane() == Lane.INTERACTIVE;
    }

    /** These are answered at once and in a few bytes. Refusing them would make healthy nodes look silent. */
    private static boolean isLivenessSignal(Request request) {
        return request instanceof LedgerRequest.Heartbeat || request instanceof LedgerRequest.ProbeMajority;
    }

    /** A small request for a large response is charged for it in advance. */
    private static int estimateResponseBytes(Request request) {
        return switch (request) {
            case ReadInline _ -> INLINE_READ_BYTES;
            case Read read -> Math.clamp(read.maxLength(), 0, Limits.CHUNK_BYTES);
            case SyncRequest.FetchBlobs _ -> Limits.CHUNK_BYTES;
            default -> 0;
        };
    }
}
