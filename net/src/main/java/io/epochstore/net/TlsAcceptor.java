package io.epochstore.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a server's TLS handshakes on one thread of their own, so that a storm of them takes one core at most and delays no
 * established connection. A connection that waits costs no cryptography, also if its client gives up. See {@code
 * journal/tls.md}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
public final class TlsAcceptor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TlsAcceptor.class);

    /** Bounds memory. A handshake mostly waits for its client, so a low limit would leave the thread idle. */
    private static final int MAX_HANDSHAKE_COUNT = 4096;

    /** A handshake that takes longer continues without its slot, so that silent clients cannot occupy them all. */
    static final long SLOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;
    private static final int MAX_CLIENT_HELLO_BYTES = 32 << 10;

    /** Between two batches the thread reads its sockets, and so completes handshakes and notices closed connections. */
    private static final int BATCH_SIZE = 16;

    private static final long FULL_RETRY_MILLIS = 5;
    private static final long OVERLOADED_INTERVAL_MILLIS = 20;

    private final EventLoop thread;
    private final Supplier<SslContext> contextSupplier;
    private final BooleanSupplier isOverloaded;
    private final int maxHandshakeCount;
    private final HandshakeQueue<PendingConnection> queue = new HandshakeQueue<>();
    private final SequencedSet<PendingConnection> slotHolders = new LinkedHashSet<>();
    private boolean isBatchScheduled;

    /**
     * Creates an acceptor. Both suppliers are called on its thread.
     *
     * @param contextSupplier asked for each connection, since certificates are reloaded
     * @param isOverloaded while true, only 50 handshakes a second are started
     */
    public TlsAcceptor(String threadName, Supplier<SslContext> contextSupplier, BooleanSupplier isOverloaded) {
        this(threadName, contextSupplier, isOverloaded, MAX_HANDSHAKE_COUNT);
    }

    TlsAcceptor(
            String threadName,
            Supplier<SslContext> contextSupplier,
            BooleanSupplier isOverloaded,
            int maxHandshakeCount) {
        this.maxHandshakeCount = maxHandshakeCount;
        thread = NettyEventLoop.createGroup(NettyEventLoop.createThreadFactory(threadName), 1)
                .next();
        this.contextSupplier = contextSupplier;
        this.isOverloaded = isOverloaded;
    }

    /**
     * Takes over an accepted channel that is not registered. May be called from any thread.
     *
     * @param onEstablished called on the acceptor's thread after a successful handshake. It appends a handler for the input
     *     that follows, as {@link ChannelHandoff#moveChannel} does
     */
    public void acceptChannel(Channel channel, Consumer<Channel> onEstablished) {
        try {
            thread.execute(() -> thread.register(channel).addListener(registration -> {
                if (registration.isSuccess()
                        && !thread.isShuttingDown()
                        && channel.remoteAddress() instanceof InetSocketAddress client) {
                    new PendingConnection(channel, client.getAddress(), onEstablished).awaitClientHello();
                } else {
                    channel.close();
                }
            }));
        } catch (RejectedExecutionException e) {
            channel.unsafe().closeForcibly();
        }
    }

    /** Closes the connections that are not established, and ends the thread. Does not wait for either. */
    @Override
    public void close() {
        thread.parent().shutdownGracefully(0, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void scheduleBatch(long delayMillis) {
        if (!isBatchScheduled) {
            isBatchScheduled = true;
            thread.schedule(this::startBatch, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void startBatch() {
        isBatchScheduled = false;
        if (queue.isEmpty()) {
            return;
        }
        long nowNanos = System.nanoTime();
        while (!slotHolders.isEmpty() && nowNanos - slotHolders.getFirst().startNanos >= SLOT_TIMEOUT_NANOS) {
            slotHolders.removeFirst();
        }
        boolean isThrottled = isOverloaded.getAsBoolean();
        int startCount = Math.min(isThrottled ? 1 : BATCH_SIZE, maxHandshakeCount - slotHolders.size());
        if (isThrottled) {
            scheduleBatch(OVERLOADED_INTERVAL_MILLIS);
        } else {
            scheduleBatch(startCount == 0 ? FULL_RETRY_MILLIS : 0);
        }
        for (int count = 0; count < startCount && !queue.isEmpty(); count++) {
            queue.removeNext(nowNanos).startHandshake(nowNanos);
        }
    }

    /** A connection until its handshake ends. During the handshake it is the last handler, and takes the errors. */
    private final class PendingConnection extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private final InetAddress address;
        private final Consumer<Channel> onEstablished;
        private final InputHolder clientHello = new InputHolder(this::handleEarlyInput);
        private final Future<?> timer;
        private final boolean isHalfClosureAllowed;
        private int earlyByteCount;
        private long startNanos;

        PendingConnection(Channel channel, InetAddress address, Consumer<Channel> onEstablished) {
            this.channel = channel;
            this.address = address;
            this.onEstablished = onEstablished;
            timer = thread.schedule(
                    () -> channel.close(channel.voidPromise()), HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            isHalfClosureAllowed = channel.config().getOption(ChannelOption.ALLOW_HALF_CLOSURE);
        }

        void awaitClientHello() {
            // A client that gives up must leave the queue.
            channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
            channel.pipeline().addLast(clientHello);
            channel.closeFuture().addListener(_ -> {
                // An established connection may close on another thread, and has nothing left here.
                if (thread.inEventLoop()) {
                    releaseResources();
                }
            });
        }

        void startHandshake(long nowNanos) {
            startNanos = nowNanos;
            slotHolders.add(this);
            SslHandler sslHandler = contextSupplier.get().newHandler(channel.alloc());
            sslHandler.setHandshakeTimeoutMillis(0);
            channel.pipeline().addLast(sslHandler, this);
            sslHandler.handshakeFuture().addListener(handshake -> {
                if (handshake.isSuccess()) {
                    releaseResources();
                    channel.pipeline().remove(this);
                    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, isHalfClosureAllowed);
                    onEstablished.accept(channel);
                }
            });
            clientHello.replayInput();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("the TLS handshake with address={} failed", address, cause);
            context.close();
        }

        private void handleEarlyInput(ByteBuf bytes) {
            earlyByteCount += bytes.readableBytes();
            if (earlyByteCount > MAX_CLIENT_HELLO_BYTES) {
                channel.close();
            } else {
                queue.addConnection(address, this, System.nanoTime());
                scheduleBatch(0);
            }
        }

        private void releaseResources() {
            timer.cancel(false);
            queue.removeConnection(address, this);
            slotHolders.remove(this);
        }
    }
}
