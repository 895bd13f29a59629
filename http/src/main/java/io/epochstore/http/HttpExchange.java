package io.epochstore.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.EventExecutor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * One request and its response. A handler may read the request, set headers and call a {@code send} method on any one
 * thread. The streaming methods and the listeners are confined to the connection's loop. Once the exchange has completed,
 * as it does when the client disconnects, sending has no effect.
 */
public final class HttpExchange {
    private static final Logger LOG = LoggerFactory.getLogger(HttpExchange.class);
    private static final byte[] NO_BYTES = new byte[0];

    private final HttpConnection connection;
    private final HttpRequest request;
    private final long contentLength;
    private final long startNanos = System.nanoTime();
    private final HttpHeaders responseHeaders =
            DefaultHttpHeadersFactory.headersFactory().newHeaders();
    private final List<Runnable> completionListeners = new ArrayList<>();
    private final List<Runnable> releaseListeners = new ArrayList<>(0);
    private Map<String, String> pathParameters = Map.of();
    private byte[] body = NO_BYTES;
    private boolean isResponseStarted;
    private boolean isComplete;

    /** The completion, and each call of {@link #retainResources} that has not been released. */
    private int holderCount = 1;

    HttpExchange(HttpConnection connection, HttpRequest request) {
        this.connection = connection;
        this.request = request;
        if (request.decoderResult().isFailure()) {
            contentLength = 0;
        } else {
            contentLength = HttpUtil.isTransferEncodingChunked(request) ? -1 : HttpUtil.getContentLength(request, 0L);
        }
    }

    public HttpMethod getMethod() {
        return request.method();
    }

    /** Returns the path as sent, without the query. */
    public String getPath() {
        int queryIndex = request.uri().indexOf('?');
        return queryIndex < 0 ? request.uri() : request.uri().substring(0, queryIndex);
    }

    /** Returns the decoded path segment that matched <code>{name}</code> in the route's pattern. */
    public String getPathParameter(String name) {
        String segment = Objects.requireNonNull(pathParameters.get(name), name);
        return segment.indexOf('%') < 0 ? segment : decodeUri(segment, QueryStringDecoder::path);
    }

    public @Nullable String findQueryParameter(String name) {
        List<String> values =
                decodeUri(request.uri(), QueryStringDecoder::parameters).get(name);
        return values == null ? null : values.getLast();
    }

    /** Throws {@link HttpException} if the query has a parameter that is not in {@code allowedNames}. */
    public void checkQueryParameters(List<String> allowedNames) {
        for (String name :
                decodeUri(request.uri(), QueryStringDecoder::parameters).keySet()) {
            if (!allowedNames.contains(name)) {
                throw HttpException.createInvalidRequest("unknown query parameter '%s', expected %s"
                        .formatted(name, allowedNames.isEmpty() ? "none" : "one of " + allowedNames));
            }
        }
    }

    /** Returns an integer query parameter, or throws {@link HttpException} if it is malformed. */
    public long getLongQueryParameter(String name, long defaultValue) {
        String text = findQueryParameter(name);
        try {
            return text == null ? defaultValue : Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw HttpException.createInvalidRequest("invalid %s='%s', expected an integer".formatted(name, text));
        }
    }

    public @Nullable String findHeader(CharSequence name) {
        return request.headers().get(name);
    }

    /** Returns the value of each occurrence of a header. */
    public List<String> listHeaderValues(CharSequence name) {
        return request.headers().getAll(name);
    }

    /** Returns the declared size of the request body, or -1 if it is chunked. */
    public long getContentLength() {
        return contentLength;
    }

    /** Whether the client waits for {@code 100 Continue}, which {@link #readBody} sends, before it sends the body. */
    public boolean expectsContinue() {
        return HttpUtil.is100ContinueExpected(request);
    }

    public long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    /** Returns the request body of a route that is not streaming. */
    public byte[] getBody() {
        return body;
    }

    /** Parses {@link #getBody} as {@link Json#parseRequest} does. */
    public <T> T parseJsonBody(Class<T> type) {
        return Json.parseRequest(body, type);
    }

    /** Starts the delivery of the request body of a streaming route. */
    public void readBody(BodyConsumer consumer) {
        if (!isComplete) {
            connection.readBody(consumer);
        }
    }

    /** Stops or resumes the delivery of the request body. TCP flow control passes a pause on to the client. */
    public void setBodyPaused(boolean isPaused) {
        if (!isComplete) {
            connection.setBodyPaused(isPaused);
        }
    }

    public HttpExchange setHeader(CharSequence name, Object value) {
        responseHeaders.set(name, value);
        return this;
    }

    public void sendEmpty(HttpResponseStatus status) {
        sendResponse(status, NO_BYTES);
    }

    public void sendBytes(HttpResponseStatus status, CharSequence contentType, byte[] content) {
        setHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
        sendResponse(status, content);
    }

    public void sendJson(HttpResponseStatus status, Object value) {
        sendBytes(status, HttpHeaderValues.APPLICATION_JSON, Json.MAPPER.writeValueAsBytes(value));
    }

    /** Sends {@code {"code", "message"}}, or aborts the connection if a streamed response has begun. */
    public void sendError(HttpResponseStatus status, String code, String message) {
        // Without the object mapper, whose first use would stall the loop just when the first requests fail.
        StringBuilder json = new StringBuilder("{\"code\":\"").append(code).append("\",\"message\":\"");
        JsonStringEncoder.getInstance().quoteAsString(message, json);
        sendBytes(
                status,
                HttpHeaderValues.APPLICATION_JSON,
                json.append("\"}").toString().getBytes(StandardCharsets.UTF_8));
    }

    /** Sends the error of an {@link HttpException}. Logs any other {@code failure} and sends 500. */
    public void sendFailure(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            sendFailure(failure.getCause());
        } else if (failure instanceof HttpException refusal) {
            sendError(refusal.getStatus(), refusal.getCode(), String.valueOf(refusal.getMessage()));
        } else {
            LOG.error("handler failed: method={} path={}", getMethod(), getPath(), failure);
            sendError(
                    HttpResponseStatus.INTERNAL_SERVER_ERROR, "INTERNAL_ERROR", "internal error; see the server's log");
        }
    }

    /** Runs a later step of a handler, and passes an exception to {@link #sendFailure}. */
    public void runGuarded(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            sendFailure(e);
        }
    }

    /** Sends the head of a response whose body of {@code length} bytes follows by {@link #writeContent}. */
    public void beginResponse(HttpResponseStatus status, long length) {
        if (!isComplete) {
            prepareHead(status, length);
            connection.writeHead(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, responseHeaders));
        }
    }

    /** Runs {@code onWritten} once the socket has taken {@code content}, and never if the connection fails first. */
    public void writeContent(byte[] content, Runnable onWritten) {
        if (!isComplete) {
            connection.writeContent(content, () -> {
                if (!isComplete) {
                    runGuarded(onWritten);
                }
            });
        }
    }

    public void endResponse() {
        if (!isComplete) {
            connection.endResponse();
        }
    }

    public boolean isComplete() {
        return isComplete;
    }

    /** Runs {@code listener} once the response has ended or the connection has closed; at once if either has happened. */
    public void addCompletionListener(Runnable listener) {
        if (isComplete) {
            listener.run();
        } else {
            completionListeners.add(listener);
        }
    }

    /**
     * Keeps the exchange's memory reserved, and its connection counted, until the returned action runs. For work that
     * continues after a disconnect. Both calls are confined to the loop, and this one precedes the completion.
     */
    public Runnable retainResources() {
        holderCount++;
        return this::releaseResources;
    }

    boolean isReleased() {
        return holderCount == 0;
    }

    /** Runs {@code listener} once the exchange has completed and no work retains it; at once if that is so. */
    void addReleaseListener(Runnable listener) {
        if (isReleased()) {
            listener.run();
        } else {
            releaseListeners.add(listener);
        }
    }

    EventExecutor getLoop() {
        return connection.getLoop();
    }

    HttpRequest getRequest() {
        return request;
    }

    void setPathParameters(Map<String, String> matchedParameters) {
        pathParameters = matchedParameters;
    }

    void setBody(byte[] aggregatedBody) {
        body = aggregatedBody;
    }

    void complete() {
        isComplete = true;
        completionListeners.forEach(Runnable::run);
        completionListeners.clear();
        releaseResources();
    }

    private void releaseResources() {
        if (--holderCount == 0) {
            releaseListeners.forEach(Runnable::run);
            releaseListeners.clear();
        }
    }

    private void sendResponse(HttpResponseStatus status, byte[] content) {
        if (!connection.getLoop().inEventLoop()) {
            connection.getLoop().execute(() -> sendResponse(status, content));
        } else if (isComplete) {
            LOG.debug("dropped the response to a completed exchange: path={} status={}", getPath(), status);
        } else if (isResponseStarted) {
            // The body stays shorter than its Content-Length, which every client reports as an error.
            connection.abort();
        } else {
            prepareHead(status, content.length);
            ByteBuf buffer =
                    getMethod().equals(HttpMethod.HEAD) ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(content);
            connection.writeResponse(new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, status, buffer, responseHeaders, EmptyHttpHeaders.INSTANCE));
        }
    }

    private void prepareHead(HttpResponseStatus status, long length) {
        isResponseStarted = true;
        responseHeaders.set(HttpHeaderNames.CONTENT_LENGTH, Long.toString(length));
        connection.prepareResponse(this, status);
    }

    private static <T> T decodeUri(String uri, Function<QueryStringDecoder, T> getter) {
        try {
            return getter.apply(new QueryStringDecoder(uri));
        } catch (IllegalArgumentException e) {
            throw HttpException.createInvalidRequest("invalid percent-encoding: " + e.getMessage());
        }
    }
}
