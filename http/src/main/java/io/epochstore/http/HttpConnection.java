package io.epochstore.http;

import io.epochstore.core.Payload;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.Priority;
import io.epochstore.core.process.StarvationGuard;
import io.epochstore.net.ChannelHandoff;
import io.epochstore.net.RemoteAddresses;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the exchanges of one connection, one at a time and in order. Decoded messages that cannot be processed yet wait in a
 * backlog, which stops the reading of the socket. Confined to one loop at a time: the one that its {@link LoopAssignment}
 * selects.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** An unread request body up to this size is discarded, so that the connection stays usable. */
    private static final int MAX_DISCARD_BYTES = 1 << 20;

    /** The backlog that a connection may hold even when the budget is exhausted. */
    private static final int GUARANTEED_BACKLOG_BYTES = 4 << 10;

    /** The same for a paused transfer. It is exceeded after a half-close, when Netty reads all that the socket has. */
    private static final int GUARANTEED_TRANSFER_BACKLOG_BYTES = 3 * HttpLimits.MAX_READ_BYTES;

    private static final byte[] CONTINUE_HEAD = new ResponseHead().encodeHead(HttpResponseStatus.CONTINUE);

    private final Channel channel;
    private final RequestDecoder decoder;
    private final LoopAssignment assignment;
    private final AtomicInteger abandonedCount;
    private final long timeoutNanos;
    private final boolean isSurplus;
    private final InputBacklog backlog = new InputBacklog();
    private final BodyReader bodyReader;
    private final ResponseWriter writer;
    private final ProcessingResponse processingResponse;
    private ServerLoop loop;

    /** Holds the backlog and the unsent responses. Null while the connection is on no loop: it moves, or has closed. */
    private @Nullable MemoryAccount account;

    private @Nullable HttpExchange exchange;
    private @Nullable PendingRequest queueEntry;

    /** A completed exchange whose request is handled again once the connection has moved. */
    private @Nullable HttpExchange movingExchange;

    /** Continues that request, or null to route it again. */
    private @Nullable HttpHandler movingHandler;

    private @Nullable BodyConsumer bodyConsumer;
    private boolean isBodyPending;
    private boolean isBodyPaused;
    private boolean isContinuePending;
    private boolean isInputEnded;
    private boolean isLastExchange;
    private boolean isProcessing;

    /** No further exchange begins, and all input is discarded. */
    private boolean isClosing;

    /** Closing with unread input resets the connection, which can destroy the response before the client reads it. */
    private boolean mustDrainInput;

    private long lastProgressNanos;
    private long bytesSinceProgress;

    /**
     * Creates the handler of {@code channel}.
     *
     * @param isSurplus whether the connection exceeds {@link HttpLimits#maxConnectionCount}
     */
    HttpConnection(
            Channel channel,
            RequestDecoder decoder,
            LoopAssignment assignment,
            AtomicInteger abandonedCount,
            Duration timeout,
            boolean isSurplus) {
        this.channel = channel;
        this.decoder = decoder;
        this.assignment = assignment;
        this.abandonedCount = abandonedCount;
        this.timeoutNanos = timeout.toNanos();
        this.isSurplus = isSurplus;
        isLastExchange = isSurplus;
        loop = assignment.getTargetLoop();
        bodyReader = new BodyReader(channel);
        writer = new ResponseWriter(channel, this::recordProgress);
        processingResponse = new ProcessingResponse(writer);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext unused) {
        joinLoop();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext unused) {
        leaveLoop();
    }

    @Override
    public void channelRead(ChannelHandlerContext unused, Object message) {
        bodyReader.beginReads();
        backlog.addLast((HttpObject) message);
        advance();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext unused) {
        bodyReader.completeReads();
        if (account != null) {
            loop.getIncompleteHeads().setByteCount(this, decoder.getHeldBytes());
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext unused, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            isInputEnded = true;
            advance();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext unused) {
        abort();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("connection failed: channel={}", channel, cause);
        } else {
            LOG.error("connection failed: channel={}", channel, cause);
        }
        abort();
    }

    int getLocalPort() {
        return ((InetSocketAddress) channel.localAddress()).getPort();
    }

    String getClientAddress() {
        return RemoteAddresses.formatHost(channel.remoteAddress());
    }

    boolean isInputEnded() {
        return isInputEnded;
    }

    /** Closes the connection once the exchange in progress, if any, has completed. */
    void closeGracefully() {
        isLastExchange = true;
        if (exchange == null && movingExchange == null) {
            isClosing = true;
            mustDrainInput = false;
            advance();
        }
    }

    void abort() {
        isClosing = true;
        movingExchange = null;
        backlog.discardMessages();
        leaveLoop();
        channel.close();
        completeExchange();
    }

    /** A timeout applies only while the server waits for the client. */
    void checkTimeout(long nowNanos, boolean isMemoryScarce, boolean isBodyMemoryScarce) {
        boolean isShortened = isSurplus
                || (isBodyMemoryScarce && exchange != null && exchange.hasReservedMemory())
                || (isMemoryScarce && (exchange != null || writer.isBlocked()));
        long limitNanos = isShortened ? Math.min(timeoutNanos, HttpLimits.SHORT_TIMEOUT.toNanos()) : timeoutNanos;
        if (nowNanos - lastProgressNanos < limitNanos) {
            return;
        }
        if (exchange == null || writer.isBlocked()) {
            abort();
        } else if (isReadingBody()) {
            refuseAndClose(new HttpException(
                    HttpResponseStatus.REQUEST_TIMEOUT,
                    "TIMEOUT",
                    "less than %d bytes of the request body arrived in %d ms"
                            .formatted(HttpLimits.MIN_PROGRESS_BYTES, TimeUnit.NANOSECONDS.toMillis(limitNanos))));
        }
    }

    /** See {@link HttpExchange#moveToBulkLoop}. */
    boolean moveToBulkLoop(@Nullable HttpHandler continuation) {
        if (!assignment.assignBulkLoop()) {
            return false;
        }
        StarvationGuard.SHARED.recordTransfer();
        movingExchange = exchange;
        movingHandler = continuation;
        completeExchange();
        recordProgress();
        return true;
    }

    void readBody(BodyConsumer consumer) {
        if (!isBodyPending) {
            consumer.endBody();
            return;
        }
        bodyConsumer = consumer;
        if (isContinuePending) {
            isContinuePending = false;
            writer.writeMessage(CONTINUE_HEAD, new byte[0]);
        }
        recordProgress();
    }

    void setBodyPaused(boolean isPaused) {
        if (isBodyPaused != isPaused) {
            isBodyPaused = isPaused;
            recordProgress();
        }
    }

    void expectBodyBytes(int byteCount) {
        bodyReader.setExpectedBytes(byteCount);
    }

    void writeProcessingLine() {
        processingResponse.writeNextLine();
    }

    /** Adds the headers that every response has, and decides whether the connection stays open. */
    void prepareResponse(HttpExchange respondingExchange, HttpResponseStatus status) {
        processingResponse.endResponse();
        long length = respondingExchange.getContentLength();
        if (isBodyPending && (isContinuePending || length < 0 || length > MAX_DISCARD_BYTES)) {
            isLastExchange = true;
        }
        if (isLastExchange) {
            respondingExchange.setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        } else if (!respondingExchange.getRequest().protocolVersion().isKeepAliveDefault()) {
            respondingExchange.setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
        }
        respondingExchange.setHeader(HttpHeaderNames.DATE, loop.formatDate());
        loop.getRouter().notifyResponse(respondingExchange, status);
        releaseQueueSlot();
    }

    void writeHead(byte[] head) {
        writer.writeHead(head);
    }

    void writeContent(Payload content, Runnable onWritten) {
        restartTimeout();
        loop.getRouter().notifyContent(exchange, content.getLength());
        writer.writeContent(content, onWritten);
    }

    void writeResponse(byte[] head, byte[] content) {
        loop.getRouter().notifyContent(exchange, content.length);
        writer.writeMessage(head, content);
        endResponse();
    }

    void endResponse() {
        if (isLastExchange) {
            isClosing = true;
            mustDrainInput = isBodyPending || !backlog.isEmpty();
        }
        assignment.recordExchangeEnd();
        completeExchange();
        recordProgress();
    }

    private void completeExchange() {
        HttpExchange completedExchange = exchange;
        exchange = null;
        bodyConsumer = null;
        isBodyPaused = false;
        bodyReader.setExpectedBytes(0);
        if (completedExchange != null) {
            releaseQueueSlot();
            completedExchange.complete();
            if (!completedExchange.isReleased()) {
                abandonedCount.incrementAndGet();
                completedExchange.setReleaseListener(abandonedCount::decrementAndGet);
            }
        }
    }

    private void releaseQueueSlot() {
        if (queueEntry != null) {
            loop.getQueue().releaseSlot(queueEntry);
            queueEntry = null;
        }
    }

    private void recordProgress() {
        restartTimeout();
        advance();
    }

    private void restartTimeout() {
        lastProgressNanos = System.nanoTime();
        bytesSinceProgress = 0;
    }

    /** Takes every step that the present state permits. Handlers call back, so only the outermost call does. */
    private void advance() {
        if (isProcessing) {
            return;
        }
        isProcessing = true;
        try {
            while (!backlog.isEmpty() && canProcess(backlog.getFirst())) {
                processMessage(backlog.removeFirst());
            }
            if (backlog.isEmpty() && isInputEnded && movingExchange == null) {
                handleEndOfInput();
            }
        } finally {
            isProcessing = false;
        }
        if (account == null) {
            return;
        }
        if (!tryUpdateAccount(account)) {
            shedBacklog();
            return;
        }
        channel.config().setAutoRead(backlog.permitsReading() && !(isBodyPaused && isBodyPending));
        if (writer.isBlocked()) {
            return;
        }
        if (isClosing && mustDrainInput && !isInputEnded) {
            writer.shutDownOutput();
        } else if (isClosing) {
            abort();
        } else if (!isOnTargetLoop()) {
            startMove();
        }
    }

    /** Refuses the request whose body waits, which discards the backlog. No response can precede that of an earlier request. */
    private void shedBacklog() {
        if (exchange != null && isBodyPending && !backlog.isLong()) {
            refuseAndClose(HttpException.createOverloaded("the memory for request bodies is in use; retry"));
        } else {
            abort();
        }
    }

    /** Returns false if the backlog exceeds its share. The messages of a long one cost far more than the bytes that the client sent. */
    private boolean tryUpdateAccount(MemoryAccount memory) {
        long addedBytes = backlog.getByteCount() + writer.getUnsentBytes() - memory.getUsedBytes();
        if (addedBytes == 0) {
            return true;
        }
        memory.setPriority(backlog.isLong() ? Priority.SLOW : Priority.INTERACTIVE);
        if (addedBytes < 0) {
            memory.release(-addedBytes);
        } else if (backlog.isLong()
                || backlog.getByteCount()
                        > (bodyConsumer == null ? GUARANTEED_BACKLOG_BYTES : GUARANTEED_TRANSFER_BACKLOG_BYTES)) {
            return memory.tryReserve(addedBytes);
        } else {
            memory.charge(addedBytes);
        }
        return true;
    }

    private boolean isOnTargetLoop() {
        return loop.equals(assignment.getTargetLoop());
    }

    private void startMove() {
        leaveLoop();
        // A channel that closes between two loops may never become inactive.
        ChannelFutureListener closeListener = _ -> abort();
        channel.closeFuture().addListener(closeListener);
        ChannelHandoff.moveChannel(channel, assignment.getTargetLoop().getEventLoop(), () -> {
            channel.closeFuture().removeListener(closeListener);
            loop = assignment.getTargetLoop();
            joinLoop();
            HttpExchange movedExchange = movingExchange;
            HttpHandler continuation = movingHandler;
            movingExchange = null;
            movingHandler = null;
            if (movedExchange != null && continuation != null) {
                exchange = movedExchange.copyToLoop(loop);
                queueExchange(exchange, continuation);
            } else if (movedExchange != null) {
                submitExchange(movedExchange.copyToLoop(loop));
            }
            advance();
        });
    }

    private void joinLoop() {
        account = loop.getBudget().openAccount(Priority.INTERACTIVE);
        restartTimeout();
        loop.addConnection(this);
    }

    private void leaveLoop() {
        if (account != null) {
            account.close();
            account = null;
            loop.removeConnection(this);
            loop.getIncompleteHeads().setByteCount(this, 0);
        }
    }

    private boolean canProcess(HttpObject message) {
        if (isClosing) {
            return true;
        }
        if (message instanceof HttpRequest) {
            return exchange == null && !writer.isBlocked() && isOnTargetLoop();
        }
        return !isBodyPending || isReadingBody() || (exchange == null && movingExchange == null);
    }

    private boolean isReadingBody() {
        return isBodyPending && bodyConsumer != null && !isBodyPaused;
    }

    private void processMessage(HttpObject message) {
        try {
            if (isClosing) {
                discardMessage(message);
            } else if (message instanceof HttpRequest request) {
                beginExchange(request);
            } else if (isBodyPending) {
                deliverContent((HttpContent) message);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    /** Draining ends with the body, since a client with TLS may be waiting for the connection to close. */
    private void discardMessage(HttpObject message) {
        if (isBodyPending
                && message instanceof LastHttpContent
                && message.decoderResult().isSuccess()) {
            isBodyPending = false;
            mustDrainInput &= !backlog.isEmpty() || !writer.isEncrypted();
        }
    }

    private void beginExchange(HttpRequest request) {
        var newExchange = new HttpExchange(this, loop, request);
        HttpException refusal = RequestValidator.findRefusal(request);
        if (refusal != null) {
            exchange = newExchange;
            isBodyPending = true;
            refuseAndClose(refusal);
            return;
        }
        isBodyPending = newExchange.getContentLength() != 0;
        isContinuePending = isBodyPending && newExchange.expectsContinue();
        isLastExchange |= !HttpUtil.isKeepAlive(request);
        submitExchange(newExchange);
    }

    private void submitExchange(HttpExchange newExchange) {
        exchange = newExchange;
        Route route = loop.getRouter().findRoute(newExchange);
        if (route == null) {
            loop.getRouter().refuseUnroutedRequest(newExchange);
        } else if (isSurplus && !route.isControl()) {
            newExchange.sendFailure(HttpException.createOverloaded("the server has too many connections; retry"));
        } else if (route.isControl() || (isBodyPending && loop.getQueue().isBypassedByUploads())) {
            route.serveExchange(newExchange);
        } else {
            queueExchange(newExchange, route::serveExchange);
        }
    }

    private void queueExchange(HttpExchange newExchange, HttpHandler handler) {
        newExchange.runGuarded(() -> {
            queueEntry = new PendingRequest(this, newExchange, handler, loop.getBudget());
            loop.getQueue().submitRequest(queueEntry);
        });
    }

    private void deliverContent(HttpContent content) {
        if (content.decoderResult().isFailure()) {
            refuseAndClose(RequestValidator.describeDecoderFailure(
                    content.decoderResult().cause()));
            return;
        }
        loop.getRouter().notifyContent(exchange, content.content().readableBytes());
        bytesSinceProgress += content.content().readableBytes();
        if (bytesSinceProgress >= HttpLimits.MIN_PROGRESS_BYTES) {
            restartTimeout();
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
}
