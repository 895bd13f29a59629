package io.epochstore.http;

import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.Priority;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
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
    private static final String RETRY_AFTER_SECONDS = "1";
    private static final AsciiString TIMEOUT_HEADER = AsciiString.cached("Epochstore-Timeout-Ms");
    private static final Pattern TIMEOUT_SYNTAX = Pattern.compile("0*[1-9]\\d{0,17}");

    private final HttpConnection connection;
    private final ServerLoop loop;
    private final HttpRequest request;
    private final RequestTarget target;
    private final long contentLength;
    private final long startNanos;
    private final ResponseHead responseHead;
    private final List<Runnable> completionListeners = new ArrayList<>(1);
    private Runnable releaseListener = () -> {};
    private @Nullable Route route;
    private @Nullable MemoryAccount account;
    private byte[] body = NO_BYTES;
    private boolean isResponseStarted;
    private volatile boolean isComplete;

    /** The completion, and each call of {@link #retainResources} that has not been released. */
    private int holderCount = 1;

    HttpExchange(HttpConnection connection, ServerLoop loop, HttpRequest request) {
        this(connection, loop, request, loop.getEventLoop().ticker().nanoTime(), new ResponseHead());
    }

    private HttpExchange(
            HttpConnection connection,
            ServerLoop loop,
            HttpRequest request,
            long startNanos,
            ResponseHead responseHead) {
        this.responseHead = responseHead;
        this.connection = connection;
        this.loop = loop;
        this.request = request;
        this.startNanos = startNanos;
        target = RequestTarget.parseTarget(request.uri());
        if (request.decoderResult().isFailure()) {
            contentLength = 0;
        } else {
            contentLength = HttpUtil.isTransferEncodingChunked(request) ? -1 : HttpUtil.getContentLength(request, 0L);
        }
    }

    public HttpMethod getMethod() {
        return request.method();
    }

    /** Returns the IP address of the connection's other end, which may be a proxy. */
    public String getClientAddress() {
        return connection.getClientAddress();
    }

    /** Returns the port on which the server has accepted the connection. */
    public int getLocalPort() {
        return connection.getLocalPort();
    }

    /** Returns the path as sent, without the query. */
    public String getPath() {
        return target.path();
    }

    /** Returns the host and port that the client addressed. An absolute-form target overrides the {@code Host} header. */
    public @Nullable String findAuthority() {
        return target.authority() == null ? findHeader(HttpHeaderNames.HOST) : target.authority();
    }

    /** Returns the decoded path segment that matched <code>{name}</code> in the route's pattern. */
    public String getPathParameter(String name) {
        String segment = Objects.requireNonNull(route).getParameter(getPath(), name);
        return segment.indexOf('%') < 0 ? segment : decodeUri(segment, QueryStringDecoder::path);
    }

    public @Nullable String findQueryParameter(String name) {
        if (request.uri().indexOf('?') < 0) {
            return null;
        }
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

    /** Whether the request declares a body of at most 64 KiB, or none. */
    public boolean hasSmallBody() {
        return contentLength >= 0 && contentLength <= Limits.MAX_INLINE_BYTES;
    }

    /** Whether the client waits for {@code 100 Continue}, which {@link #readBody} sends, before it sends the body. */
    public boolean expectsContinue() {
        return HttpUtil.is100ContinueExpected(request);
    }

    public long getElapsedNanos() {
        return loop.getEventLoop().ticker().nanoTime() - startNanos;
    }

    /** Returns the time until the timeout that the request states, or else {@code defaultNanos}, has passed. It is 0 once the client has disconnected. */
    public long getRemainingNanos(long defaultNanos) {
        return isComplete ? 0 : getTimeoutNanos(defaultNanos) - getElapsedNanos();
    }

    /** Throws {@link HttpException} if the request's timeout is malformed. */
    long getTimeoutNanos(long defaultNanos) {
        String text = findHeader(TIMEOUT_HEADER);
        if (text == null) {
            return defaultNanos;
        }
        if (!TIMEOUT_SYNTAX.matcher(text).matches()) {
            throw HttpException.createInvalidRequest(
                    "invalid %s '%.80s', expected a positive integer".formatted(TIMEOUT_HEADER, text));
        }
        return TimeUnit.MILLISECONDS.toNanos(Long.parseLong(text));
    }

    /** Returns the request body of a route that is not streaming. */
    public byte[] getBody() {
        return body;
    }

    /** Parses {@link #getBody} as {@link Json#parseRequest} does. */
    public <T> T parseJsonBody(Class<T> type) {
        return Json.parseRequest(body, type);
    }

    /**
     * Declares this exchange a large transfer, which must not delay the small requests of its loop. Called before the body
     * is read and before the response begins.
     *
     * @return true if the handler must stop, since this exchange has completed and a bulk worker's route gets the request;
     *     false if this is a bulk worker already, or the server has none
     */
    public boolean moveToBulkLoop() {
        return isComplete || connection.moveToBulkLoop(null);
    }

    /**
     * As {@link #moveToBulkLoop()}, for a request without a body. Instead of the route, {@code continuation} gets the new exchange,
     * which has the response headers of this one.
     */
    public boolean moveToBulkLoop(HttpHandler continuation) {
        return isComplete || connection.moveToBulkLoop(continuation);
    }

    /** Reads the request body of a streaming route into memory, for {@link #getBody}, and then calls {@code handler}. */
    public void aggregateBody(int maxBodyBytes, HttpHandler handler) {
        if (contentLength == 0) {
            handler.handleExchange(this);
        } else {
            readBody(new BodyAggregator(this, maxBodyBytes, handler));
        }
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

    /** Lets the connection wait for, and read at once, up to {@code byteCount} further bytes of the body, for which the consumer has memory. */
    public void expectBodyBytes(int byteCount) {
        if (!isComplete) {
            connection.expectBodyBytes(byteCount);
        }
    }

    /**
     * Sends a line of a {@code 102 Processing} response after each {@code interval}, until the final response begins. Called on the loop,
     * after the request body has ended. HTTP/1.0 has no interim responses.
     */
    public void startProcessingResponse(Duration interval) {
        if (request.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
            Runnable writeLine = () -> {
                if (!isResponseStarted) {
                    connection.writeProcessingLine();
                }
            };
            Future<?> timer = getEventLoop()
                    .scheduleWithFixedDelay(writeLine, interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
            addCompletionListener(() -> timer.cancel(false));
        }
    }

    public HttpExchange setHeader(CharSequence name, Object value) {
        responseHead.setHeader(name.toString(), value.toString());
        return this;
    }

    public void sendEmpty(HttpResponseStatus status) {
        sendResponse(status, 0, NO_BYTES);
    }

    /** Sends a response that describes a body of {@code length} bytes and omits it: a 304, or the answer to HEAD. */
    public void sendHead(HttpResponseStatus status, long length) {
        sendResponse(status, length, NO_BYTES);
    }

    public void sendBytes(HttpResponseStatus status, CharSequence contentType, byte[] content) {
        setHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
        sendResponse(status, content.length, getMethod().equals(HttpMethod.HEAD) ? NO_BYTES : content);
    }

    public void sendJson(HttpResponseStatus status, Object value) {
        sendBytes(status, HttpHeaderValues.APPLICATION_JSON, Json.MAPPER.writeValueAsBytes(value));
    }

    /** Sends {@code {"code", "message"}}, or aborts the connection if a streamed response has begun. */
    public void sendError(HttpResponseStatus status, String code, String message) {
        // A cache may otherwise keep a 404, and so hide a blob that is saved afterwards.
        setHeader(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        boolean isUnavailable = status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE);
        if (isUnavailable) {
            setHeader(HttpHeaderNames.RETRY_AFTER, RETRY_AFTER_SECONDS);
        }
        // Without the object mapper, whose first use would stall the loop just when the first requests fail.
        StringBuilder json = new StringBuilder("{\"code\":\"").append(code).append("\",\"message\":\"");
        JsonStringEncoder.getInstance().quoteAsString(message, json);
        sendBytes(
                isUnavailable ? loop.getRouter().getRetryStatus(this) : status,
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
        } catch (RuntimeException | LinkageError e) {
            sendFailure(e);
        }
    }

    /** Begins a response whose body of {@code length} bytes, at least one, follows by {@link #writeContent}. */
    public void beginResponse(HttpResponseStatus status, long length) {
        if (!isComplete) {
            connection.writeHead(prepareHead(status, length));
        }
    }

    /** Borrows {@code content}. Runs {@code onWritten} once the socket has taken it, and never after a disconnect. */
    public void writeContent(Payload content, Runnable onWritten) {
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

    /** May be called from any thread. */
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

    /** Sets what runs once the exchange has completed and no work retains it. */
    void setReleaseListener(Runnable listener) {
        releaseListener = listener;
    }

    /** Reserves memory for a body until the exchange is released, or throws {@link HttpException}. Called on the loop, before completion. */
    public void reserveMemory(long byteCount) {
        if (account == null) {
            // Not INTERACTIVE, so that the bodies of stalled writes leave memory for reads.
            account = loop.getBudget().openAccount(Priority.BULK);
        }
        if (!account.tryReserve(byteCount)) {
            throw HttpException.createOverloaded("the memory for request and response bodies is in use; retry");
        }
    }

    boolean hasReservedMemory() {
        return account != null;
    }

    public EventLoop getEventLoop() {
        return loop.getEventLoop();
    }

    /** Returns when the request's head arrived, on the clock of the loop's ticker. */
    long getStartNanos() {
        return startNanos;
    }

    HttpExchange copyToLoop(ServerLoop newLoop) {
        return new HttpExchange(connection, newLoop, request, startNanos, responseHead);
    }

    HttpRequest getRequest() {
        return request;
    }

    void setRoute(Route matchedRoute) {
        route = matchedRoute;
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
            if (account != null) {
                account.close();
            }
            releaseListener.run();
        }
    }

    private void sendResponse(HttpResponseStatus status, long length, byte[] content) {
        if (!loop.getEventLoop().inEventLoop()) {
            loop.getEventLoop().execute(() -> sendResponse(status, length, content));
        } else if (isComplete) {
            LOG.debug("dropped the response to a completed exchange: path={} status={}", getPath(), status);
        } else if (isResponseStarted) {
            // The body stays shorter than its Content-Length, which every client reports as an error.
            connection.abort();
        } else {
            connection.writeResponse(prepareHead(status, length), content);
        }
    }

    private byte[] prepareHead(HttpResponseStatus status, long length) {
        isResponseStarted = true;
        if (!status.equals(HttpResponseStatus.NO_CONTENT)) {
            setHeader(HttpHeaderNames.CONTENT_LENGTH, Long.toString(length));
        }
        boolean isRead = getMethod().equals(HttpMethod.GET) || getMethod().equals(HttpMethod.HEAD);
        if (isRead && !responseHead.hasHeader(HttpHeaderNames.CACHE_CONTROL.toString())) {
            // A proxy may otherwise choose a lifetime itself (RFC 9111, section 4.2.2), and serve an old status.
            setHeader(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        }
        connection.prepareResponse(this, status);
        return responseHead.encodeHead(status);
    }

    private static <T> T decodeUri(String uri, Function<QueryStringDecoder, T> getter) {
        try {
            return getter.apply(new QueryStringDecoder(uri));
        } catch (IllegalArgumentException e) {
            throw HttpException.createInvalidRequest("invalid percent-encoding: " + e.getMessage());
        }
    }
}
