package io.epochstore.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the exchanges of one connection, one at a time and in order. Decoded messages that cannot be processed yet wait in a
 * backlog, and the socket is not read while there is one, which bounds it to one read.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which completes the exchange.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** An unread request body up to this size is discarded, so that the connection stays usable. */
    private static final int MAX_DISCARD_BYTES = 1 << 20;

    /** Closing with unread input resets the connection, which can destroy the response before the client reads it. */
    private static final long LINGER_MILLIS = 2000;

    private static final int MAX_PIECE_BYTES = 256 << 10;

    private final Router router;
    private final MemoryBudget bodyBudget;
    private final AtomicInteger abandonedCount;
    private final long timeoutNanos;
    private final Deque<HttpObject> backlog = new ArrayDeque<>();
    private @Nullable ChannelHandlerContext context;
    private @Nullable Future<?> timer;

    private @Nullable HttpExchange exchange;
    private @Nullable BodyConsumer bodyConsumer;
    private boolean isBodyPending;
    private boolean isBodyPaused;
    private boolean isContinuePending;
    private boolean isWritingContent;
    private boolean isInputEnded;
    private boolean isLastExchange;
    private boolean isClosing;
    private boolean isProcessing;

    private long deadlineNanos;
    private long bytesSinceProgress;

    HttpConnection(Router router, MemoryBudget bodyBudget, AtomicInteger abandonedCount, Duration timeout) {
        this.abandonedCount = abandonedCount;
        this.router = router;
        this.bodyBudget = bodyBudget;
        this.timeoutNanos = timeout.toNanos();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext addedContext) {
        context = addedContext;
        resetDeadline();
        timer = getLoop()
                .scheduleWithFixedDelay(this::checkDeadline, timeoutNanos, timeoutNanos / 8, TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext unused, Object message) {
        backlog.addLast((HttpObject) message);
        processBacklog();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext unused) {
        resetDeadline();
        processBacklog();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext unused, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            isInputEnded = true;
            processBacklog();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext unused) {
        Objects.requireNonNull(timer).cancel(false);
        isClosing = true;
        completeExchange();
        processBacklog();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("connection failed: channel={}", getContext().channel(), cause);
        } else {
            LOG.error("connection failed: channel={}", getContext().channel(), cause);
        }
        abort();
    }

    EventExecutor getLoop() {
        return getContext().executor();
    }

    /** Closes the connection once the exchange in progress, if any, has completed. */
    void closeGracefully() {
        isLastExchange = true;
        if (exchange == null && !isClosing) {
            closeAfter(getContext().writeAndFlush(Unpooled.EMPTY_BUFFER));
        }
    }

    void abort() {
        isClosing = true;
        getContext().close();
        completeExchange();
    }

    void readBody(BodyConsumer consumer) {
        if (!isBodyPending) {
            consumer.endBody();
            return;
        }
        if (isContinuePending) {
            isContinuePending = false;
            getContext().writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        bodyConsumer = consumer;
        resetDeadline();
        processBacklog();
    }

    void setBodyPaused(boolean isPaused) {
        if (isBodyPaused != isPaused) {
            isBodyPaused = isPaused;
            resetDeadline();
            processBacklog();
        }
    }

    /** Adds the headers that every response has, and decides whether the connection stays open. */
    void prepareResponse(HttpExchange respondingExchange, HttpResponseStatus status) {
        long length = respondingExchange.getContentLength();
        if (isBodyPending && (isContinuePending || length < 0 || length > MAX_DISCARD_BYTES)) {
            isLastExchange = true;
        }
        if (isLastExchange) {
            respondingExchange.setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        } else if (!respondingExchange.getRequest().protocolVersion().isKeepAliveDefault()) {
            respondingExchange.setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
        }
        router.notifyResponse(respondingExchange, status);
    }

    void writeResponse(FullHttpResponse response) {
        writeLastMessage(response);
    }

    void writeHead(HttpResponse head) {
        getContext().write(head, getContext().voidPromise());
    }

    void writeContent(byte[] content, Runnable onWritten) {
        isWritingContent = true;
        resetDeadline();
        writeContentFrom(content, 0, onWritten);
    }

    /** Netty copies each piece to a direct buffer. A small one comes from its pool, and is still in the CPU's cache. */
    private void writeContentFrom(byte[] content, int offset, Runnable onWritten) {
        int length = Math.min(content.length - offset, MAX_PIECE_BYTES);
        getContext()
                .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(content, offset, length)))
                .addListener(future -> {
                    if (!future.isSuccess()) {
                        abort();
                    } else if (offset + length < content.length) {
                        writeContentFrom(content, offset + length, onWritten);
                    } else {
                        isWritingContent = false;
                        resetDeadline();
                        onWritten.run();
                    }
                });
    }

    void endResponse() {
        writeLastMessage(LastHttpContent.EMPTY_LAST_CONTENT);
    }

    private void writeLastMessage(HttpObject message) {
        if (isLastExchange) {
            closeAfter(getContext().writeAndFlush(message));
        } else {
            getContext().writeAndFlush(message, getContext().voidPromise());
        }
        completeExchange();
        resetDeadline();
        processBacklog();
    }

    private void closeAfter(ChannelFuture lastWrite) {
        isClosing = true;
        boolean hasUnreadInput = !isInputEnded && (isBodyPending || !backlog.isEmpty());
        long delayMillis = hasUnreadInput ? LINGER_MILLIS : 0;
        lastWrite.addListener(_ -> getLoop().schedule(this::abort, delayMillis, TimeUnit.MILLISECONDS));
    }

    private void completeExchange() {
        HttpExchange completedExchange = exchange;
        exchange = null;
        bodyConsumer = null;
        isBodyPaused = false;
        if (completedExchange != null) {
            completedExchange.complete();
            if (!completedExchange.isReleased()) {
                abandonedCount.incrementAndGet();
                completedExchange.addReleaseListener(abandonedCount::decrementAndGet);
            }
        }
    }

    /** Handlers call back into this class, so only the outermost call runs the loop. */
    private void processBacklog() {
        if (isProcessing) {
            return;
        }
        isProcessing = true;
        try {
            while (!backlog.isEmpty() && canProcess(backlog.getFirst())) {
                processMessage(backlog.removeFirst());
            }
            if (backlog.isEmpty() && isInputEnded) {
                handleEndOfInput();
            }
        } finally {
            isProcessing = false;
        }
        getContext().channel().config().setAutoRead(backlog.isEmpty());
    }

    private boolean canProcess(HttpObject message) {
        if (isClosing) {
            return true;
        }
        if (message instanceof HttpRequest) {
            return exchange == null && getContext().channel().isWritable();
        }
        return exchange == null || !isBodyPending || isReadingBody();
    }

    private boolean isReadingBody() {
        return isBodyPending && bodyConsumer != null && !isBodyPaused;
    }

    private void processMessage(HttpObject message) {
        try {
            if (isClosing) {
                return;
            }
            if (message instanceof HttpRequest request) {
                beginExchange(request);
            } else if (isBodyPending) {
                deliverContent((HttpContent) message);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void beginExchange(HttpRequest request) {
        HttpExchange newExchange = new HttpExchange(this, request);
        exchange = newExchange;
        HttpException refusal = request.decoderResult().isFailure()
                ? describeDecoderFailure(request.decoderResult().cause())
                : BodyHeaders.findRefusal(request);
        if (refusal != null) {
            isBodyPending = true;
            refuseAndClose(refusal);
            return;
        }
        isBodyPending = newExchange.getContentLength() != 0;
        isContinuePending = isBodyPending && newExchange.expectsContinue();
        isLastExchange |= !HttpUtil.isKeepAlive(request);
        newExchange.runGuarded(() -> router.dispatch(newExchange, bodyBudget));
    }

    private void deliverContent(HttpContent content) {
        if (content.decoderResult().isFailure()) {
            refuseAndClose(describeDecoderFailure(content.decoderResult().cause()));
            return;
        }
        bytesSinceProgress += content.content().readableBytes();
        if (bytesSinceProgress >= HttpLimits.MIN_PROGRESS_BYTES) {
            resetDeadline();
        }
        boolean isLast = content instanceof LastHttpContent;
        isBodyPending = !isLast;
        HttpExchange receiver = exchange;
        BodyConsumer consumer = bodyConsumer;
        if (receiver != null && consumer != null) {
            receiver.runGuarded(() -> {
                consumer.acceptContent(content.content());
                if (isLast && !receiver.isComplete()) {
                    consumer.endBody();
                }
            });
        }
    }

    private void handleEndOfInput() {
        if (exchange != null && isBodyPending) {
            refuseAndClose(
                    HttpException.createInvalidRequest("the connection ended before the request body was complete"));
        } else {
            closeGracefully();
        }
    }

    private void refuseAndClose(HttpException refusal) {
        isLastExchange = true;
        if (exchange == null) {
            closeGracefully();
        } else {
            exchange.sendFailure(refusal);
        }
    }

    private void resetDeadline() {
        deadlineNanos = System.nanoTime() + timeoutNanos;
        bytesSinceProgress = 0;
    }

    /** The deadline applies only while the server waits for the client. */
    private void checkDeadline() {
        if (System.nanoTime() - deadlineNanos < 0) {
            return;
        }
        if (exchange == null || isWritingContent || !getContext().channel().isWritable()) {
            abort();
        } else if (isReadingBody()) {
            refuseAndClose(new HttpException(
                    HttpResponseStatus.REQUEST_TIMEOUT,
                    "TIMEOUT",
                    "less than %d bytes of the request body arrived in %d ms"
                            .formatted(HttpLimits.MIN_PROGRESS_BYTES, TimeUnit.NANOSECONDS.toMillis(timeoutNanos))));
        }
    }

    private static HttpException describeDecoderFailure(Throwable cause) {
        if (cause instanceof TooLongFrameException) {
            return new HttpException(
                    HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
                    "TOO_LARGE",
                    String.valueOf(cause.getMessage()));
        }
        String kind = cause instanceof PrematureChannelClosureException ? "truncated" : "malformed";
        return HttpException.createInvalidRequest("%s HTTP request: %s".formatted(kind, cause.getMessage()));
    }

    private ChannelHandlerContext getContext() {
        return Objects.requireNonNull(context);
    }
}
