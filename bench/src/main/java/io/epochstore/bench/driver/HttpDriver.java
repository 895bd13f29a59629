package io.epochstore.bench.driver;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.ErrorResponse;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.common.Json;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.net.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The HTTP data API. An attempt that stalls, breaks or gets a 503 is repeated through another node. */
public final class HttpDriver implements BlobDriver {
    /** Bounds the connections. Further requests wait, and their latency includes that. */
    private static final int MAX_ACTIVE_REQUESTS = 512;

    private static final long FIRST_STALL_TIMEOUT_NANOS = 400_000_000;
    private static final long RETRY_DELAY_NANOS = 10_000_000;
    private static final long MAX_RETRY_DELAY_NANOS = 1_500_000_000;
    private static final byte[] NO_BYTES = new byte[0];

    private final NettyEventLoop loop;
    private final HttpGateways gateways;
    private final @Nullable String authorization;
    private final Backlog backlog;
    private final long extraTimeoutNanos;
    private @Nullable Function<Digest, String> firstUrlChooser;
    private String pathPrefix = "";
    private long retryCount;

    /**
     * Creates a driver that sends requests to the present elements of {@code urls}.
     *
     * @param localAddress the source address of connections, or null for any
     * @param extraTimeout is added to the deadline of each operation, and to the stall timeout of each attempt
     */
    public HttpDriver(
            NettyEventLoop loop,
            Supplier<List<String>> urls,
            @Nullable DriverCredentials credentials,
            @Nullable InetAddress localAddress,
            Duration extraTimeout) {
        this.extraTimeoutNanos = extraTimeout.toNanos();
        this.loop = loop;
        this.backlog = new Backlog(loop, MAX_ACTIVE_REQUESTS, extraTimeoutNanos);
        this.gateways = new HttpGateways(loop, urls, credentials, localAddress);
        this.authorization = credentials == null ? null : credentials.getAuthorizationHeader();
    }

    /** Has {@code chooser} select the node for the first attempt of each PUT and GET. */
    public void setFirstUrlChooser(Function<Digest, String> chooser) {
        firstUrlChooser = chooser;
    }

    @Override
    public void putBytes(Digest digest, byte[] bytes, Consumer<Reply> handler) {
        Call call = new Call(HttpMethod.PUT, digest, bytes.length, handler);
        call.requestBody = bytes;
        submitCall(call);
    }

    @Override
    public void putStream(Digest digest, BlobContent content, Consumer<Reply> handler) {
        Call call = new Call(HttpMethod.PUT, digest, content.size(), handler);
        call.streamedBody = content;
        submitCall(call);
    }

    @Override
    public void getBlob(Digest digest, ContentVerifier verifier, Consumer<Reply> handler) {
        Call call = new Call(HttpMethod.GET, digest, verifier.getExpectedSize(), handler);
        call.verifier = verifier;
        submitCall(call);
    }

    @Override
    public void findMissing(List<Digest> digests, IntToLongFunction sizeByIndex, Consumer<Reply> handler) {
        byte[] json = Json.MAPPER.writeValueAsBytes(
                Map.of("digests", digests.stream().map(Digest::toString).toList(), "verify", false));
        Call call = new Call(HttpMethod.POST, null, json.length, handler);
        call.requestBody = json;
        submitCall(call);
    }

    @Override
    public void selectNamespace(String name) {
        pathPrefix = "/ns/" + name;
    }

    @Override
    public Map<String, Long> getCounters() {
        return Map.of("retries", retryCount);
    }

    private void submitCall(Call call) {
        backlog.submitOperation(
                lagNanos -> {
                    call.lagNanos = lagNanos;
                    call.startAttempt();
                },
                call.handler);
    }

    /** One operation, through all of its attempts. */
    private final class Call implements HttpConnection.Exchange {
        private final HttpMethod method;

        /** Null for an existence check. */
        private final @Nullable Digest digest;

        private final long size;
        private final long submitNanos = loop.readNanos();
        private final long deadlineNanos;
        private final Consumer<Reply> handler;
        private final ByteArrayOutputStream responseBody = new ByteArrayOutputStream(0);
        private byte[] requestBody = NO_BYTES;
        private @Nullable BlobContent streamedBody;
        private @Nullable ContentVerifier verifier;
        private HttpGateways.@Nullable Gateway gateway;
        private int attemptCount;
        private long lagNanos;

        Call(HttpMethod method, @Nullable Digest digest, long size, Consumer<Reply> handler) {
            this.method = method;
            this.digest = digest;
            this.size = size;
            this.deadlineNanos = submitNanos + BlobDriver.computeTimeoutNanos(size) + extraTimeoutNanos;
            this.handler = handler;
        }

        void startAttempt() {
            long remainingNanos = deadlineNanos - loop.readNanos();
            gateway = attemptCount == 0 && digest != null && firstUrlChooser != null
                    ? gateways.getGateway(firstUrlChooser.apply(digest))
                    : gateways.chooseGateway();
            attemptCount++;
            if (gateway == null || remainingNanos <= 0) {
                retryOrFail(new Reply.Failed("UNREACHABLE", "no node or connection was available"));
                return;
            }
            responseBody.reset();
            if (verifier != null) {
                verifier.restartContent();
            }
            // A gateway is silent while it stores a large blob, for a time that grows with the size.
            long sizeNanos = BlobDriver.computeTimeoutNanos(size) - BlobDriver.computeTimeoutNanos(0);
            gateway.startExchange(
                    this,
                    Math.min(
                            remainingNanos,
                            FIRST_STALL_TIMEOUT_NANOS * attemptCount + sizeNanos / 2 + extraTimeoutNanos));
        }

        @Override
        public HttpRequest createRequest() {
            String path = pathPrefix + (digest == null ? "/v1/find-missing" : "/cas/" + digest);
            HttpRequest request = streamedBody != null
                    ? new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, path)
                    : new DefaultFullHttpRequest(
                            HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(requestBody));
            request.headers()
                    .set(HttpHeaderNames.HOST, Objects.requireNonNull(gateway).getAuthority());
            if (verifier == null) {
                HttpUtil.setContentLength(request, size);
            }
            if (method.equals(HttpMethod.POST)) {
                request.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
            }
            if (authorization != null) {
                request.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
            }
            return request;
        }

        @Override
        public @Nullable BlobContent findStreamedBody() {
            return streamedBody;
        }

        @Override
        public void acceptBody(int status, ByteBuf bytes) {
            if (verifier != null && status == 200) {
                verifier.acceptPayload(new Payload(List.of(bytes)));
            } else {
                responseBody.writeBytes(ByteBufUtil.getBytes(bytes));
            }
        }

        @Override
        public void finishResponse(int status) {
            Objects.requireNonNull(gateway).finishExchange(true);
            Reply reply = parseReply(status);
            if (status == 503
                    || (reply instanceof Reply.Existence existence
                            && !existence.undecided().isEmpty())) {
                retryOrFail(reply);
            } else {
                finishCall(reply);
            }
        }

        @Override
        public void failAttempt(String code, String message) {
            Objects.requireNonNull(gateway).finishExchange(false);
            retryOrFail(new Reply.Failed(code, gateway.getAuthority() + ": " + message));
        }

        private Reply parseReply(int status) {
            if (status == 404 && verifier != null) {
                return Reply.NOT_FOUND;
            } else if ((status == 200 || status == 201) && !method.equals(HttpMethod.POST)) {
                return Reply.DONE;
            }
            try {
                return parseDocument(
                        status, Json.MAPPER.readTree(responseBody.toByteArray()).asObject());
            } catch (JacksonException | IllegalArgumentException e) {
                return new Reply.Failed("HTTP_" + status, "invalid response body: " + e.getMessage());
            }
        }

        private void retryOrFail(Reply failure) {
            long delayNanos =
                    Math.clamp(RETRY_DELAY_NANOS * (attemptCount - 1) * (attemptCount - 1), 1, MAX_RETRY_DELAY_NANOS);
            if (deadlineNanos - loop.readNanos() > delayNanos + RETRY_DELAY_NANOS) {
                retryCount++;
                loop.schedule(delayNanos, this::startAttempt);
            } else {
                // The backlog is the cause if it left less than the time of one attempt, however quickly those failed.
                if (attemptCount == 1 || deadlineNanos - submitNanos - lagNanos < FIRST_STALL_TIMEOUT_NANOS) {
                    backlog.recordMissedDeadline(lagNanos);
                }
                finishCall(failure);
            }
        }

        private void finishCall(Reply reply) {
            backlog.finishOperation();
            handler.accept(reply);
        }
    }

    private static Reply parseDocument(int status, JsonNode document) {
        if (status == 200) {
            return AdminJson.parseDocument(document, Reply.Existence.class);
        }
        ErrorResponse error = AdminJson.parseDocument(document, ErrorResponse.class);
        return new Reply.Failed(
                Objects.requireNonNullElse(error.code(), "HTTP_" + status),
                Objects.requireNonNullElse(error.message(), ""));
    }
}
