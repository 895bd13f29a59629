package io.epochstore.bench.driver;

import io.epochstore.bench.blob.BlobContent;
import io.epochstore.core.Limits;
import io.epochstore.net.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A keep-alive HTTP/1.1 connection, with one exchange at a time. Confined to its channel's loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    /** One attempt of a request. It ends with one call of {@link #finishResponse} or {@link #failAttempt}. */
    interface Exchange {
        /** Returns a {@link FullHttpRequest}, or only the head if {@link #findStreamedBody} has the body. */
        HttpRequest createRequest();

        @Nullable
        BlobContent findStreamedBody();

        void acceptBody(int status, ByteBuf bytes);

        void finishResponse(int status);

        void failAttempt(String code, String message);
    }

    private final NettyEventLoop loop;
    private final Consumer<HttpConnection> idleListener;
    private @Nullable Channel channel;
    private @Nullable Exchange exchange;
    private long lastProgressNanos;
    private long timeoutNanos;
    private boolean isRequestSent;
    private boolean isKeepAlive;
    private boolean isClosed;
    private int status;

    /** Creates a connection that passes itself to {@code idleListener} whenever it can take another exchange. */
    HttpConnection(NettyEventLoop loop, Consumer<HttpConnection> idleListener) {
        this.loop = loop;
        this.idleListener = idleListener;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Starts an exchange that fails once it makes no progress for {@code newTimeoutNanos}. */
    void startExchange(Exchange newExchange, long newTimeoutNanos) {
        exchange = newExchange;
        timeoutNanos = newTimeoutNanos;
        lastProgressNanos = loop.readNanos();
        if (channel != null && channel.isActive()) {
            sendRequest(channel, newExchange);
        }
    }

    void checkTimeout(long nowNanos) {
        if (exchange != null && nowNanos - lastProgressNanos > timeoutNanos) {
            closeConnection("TIMEOUT", "no progress for %d ms".formatted(timeoutNanos / 1_000_000));
        }
    }

    void closeConnection(String code, String message) {
        Exchange failedExchange = exchange;
        exchange = null;
        isClosed = true;
        if (channel != null) {
            channel.close();
        }
        if (failedExchange != null) {
            failedExchange.failAttempt(code, message);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (exchange != null) {
            sendRequest(context.channel(), exchange);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        loop.runGuarded(() -> closeConnection("UNREACHABLE", "the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        loop.runGuarded(() -> closeConnection("UNREACHABLE", cause.toString()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        loop.runGuarded(() -> readMessage(message));
    }

    private void readMessage(HttpObject message) {
        Exchange activeExchange = exchange;
        if (activeExchange == null || message.decoderResult().isFailure()) {
            closeConnection("UNREACHABLE", "invalid or truncated HTTP response: " + message.decoderResult());
            return;
        }
        lastProgressNanos = loop.readNanos();
        if (message instanceof HttpResponse response) {
            status = response.status().code();
            isKeepAlive = HttpUtil.isKeepAlive(response);
        }
        if (message instanceof HttpContent chunk && chunk.content().isReadable()) {
            activeExchange.acceptBody(status, chunk.content());
        }
        if (message instanceof LastHttpContent) {
            exchange = null;
            if (isKeepAlive && isRequestSent) {
                idleListener.accept(this);
            } else {
                closeConnection("", "");
            }
            activeExchange.finishResponse(status);
        }
    }

    private void sendRequest(Channel activeChannel, Exchange activeExchange) {
        BlobContent body = activeExchange.findStreamedBody();
        isRequestSent = body == null;
        activeChannel.writeAndFlush(activeExchange.createRequest(), activeChannel.voidPromise());
        if (body != null) {
            sendChunk(activeChannel, body, 0);
        }
    }

    /** Each chunk is generated once the last has reached the socket, which bounds memory. */
    private void sendChunk(Channel activeChannel, BlobContent body, long offset) {
        int length = (int) Math.min(Limits.CHUNK_BYTES, body.size() - offset);
        ByteBuf bytes = Unpooled.wrappedBuffer(body.generateBytes(offset, length));
        isRequestSent = offset + length == body.size();
        lastProgressNanos = loop.readNanos();
        if (isRequestSent) {
            activeChannel.writeAndFlush(new DefaultLastHttpContent(bytes), activeChannel.voidPromise());
        } else {
            activeChannel.writeAndFlush(new DefaultHttpContent(bytes)).addListener(write -> {
                if (write.isSuccess()) {
                    loop.schedule(1, () -> sendChunk(activeChannel, body, offset + length));
                }
            });
        }
    }
}
