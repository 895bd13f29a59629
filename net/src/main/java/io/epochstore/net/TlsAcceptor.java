package io.epochstore.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a server's TLS handshakes on one thread of their own, so that a storm of them takes one core at most and delays no
 * established connection. A connection that waits costs no cryptography, also if its client gives up. While too many wait, a
 * {@link SynFilter} can drop further attempts. See {@code journal/tls.md} and
 * {@code journal/surge.md}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
public final class TlsAcceptor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TlsAcceptor.class);

    /** Bounds memory. A handshake mostly waits for its client, so a low limit would leave the thread idle. */
    private static final int MAX_HANDSHAKE_COUNT = 4096;

    /** When others wait for its slot, a handshake that has taken this long is closed. */
    static final long SLOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The connections that may be unfinished, for each slot. */
    static final int CONNECTIONS_PER_SLOT = 4;

    private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;
    private static final int MAX_EARLY_BYTES = 8 << 10;
    private static final int RECORD_HEADER_BYTES = 5;
    private static final int HANDSHAKE_RECORD_TYPE = 22;

    /** Between two batches the thread reads its sockets, and so completes handshakes and notices closed connections. */
    private static final int BATCH_SIZE = 16;

    /** The waiting connections from which further attempts of their address are dropped. */
    private static final int MAX_WAITING_PER_ADDRESS = 1024;

    private static final int MAX_OVERLOADED_WAITING_PER_ADDRESS = 4;

    private static final long FULL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EventLoop thread;
    private final Supplier<SslContext> contextSupplier;
    private final BooleanSupplier isOverloaded;
    private final int maxHandshakeCount;
    private final HandshakeQueue<PendingConnection> queue = new HandshakeQueue<>();
    private final HandshakeThrottle throttle;
    private final LongSupplier clock;
    private final SequencedSet<PendingConnection> slotHolders = new LinkedHashSet<>();
    private final SequencedSet<PendingConnection> unfinished = new LinkedHashSet<>();
    private final Map<InetAddress, SequencedSet<PendingConnection>> unfinishedByAddress = new HashMap<>();
    private SynFilter filter = SynFilter.NONE;
    private volatile @Nullable Channel listener;
    private boolean isBatchScheduled;

    /**
     * Creates an acceptor. Both suppliers are called on its thread.
     *
     * @param contextSupplier asked for each connection, since certificates are reloaded
     * @param isOverloaded while true, a {@link HandshakeThrottle} applies
     */
    public TlsAcceptor(String threadName, Supplier<SslContext> contextSupplier, BooleanSupplier isOverloaded) {
        this(threadName, contextSupplier, isOverloaded, MAX_HANDSHAKE_COUNT, System::nanoTime);
    }

    TlsAcceptor(
            String threadName,
            Supplier<SslContext> contextSupplier,
            BooleanSupplier isOverloaded,
            int maxHandshakeCount,
            LongSupplier clock) {
        this.clock = clock;
        throttle = new HandshakeThrottle(clock.getAsLong());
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

    /** Has {@code portListener} drop connection attempts while too many connections wait. */
    public void enableSynFilter(Channel portListener) {
        listener = portListener;
    }

    /** Closes the connections that are not established, and ends the thread. Does not wait for either. */
    @Override
    public void close() {
        thread.parent().shutdownGracefully(0, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void scheduleBatch(long delayNanos) {
        if (!isBatchScheduled) {
            isBatchScheduled = true;
            thread.schedule(this::startBatch, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void startBatch() {
        isBatchScheduled = false;
        long nowNanos = clock.getAsLong();
        boolean needsTokens = isOverloaded.getAsBoolean();
        int batchSize = needsTokens ? Math.min(BATCH_SIZE, throttle.countTokens(nowNanos)) : BATCH_SIZE;
        boolean isThrottled = batchSize < BATCH_SIZE;
        updateFilter(isThrottled);
        if (queue.isEmpty()) {
            return;
        }
        if (slotHolders.size() == maxHandshakeCount
                && nowNanos - slotHolders.getFirst().startNanos >= SLOT_TIMEOUT_NANOS) {
            slotHolders.getFirst().evict();
        }
        int startCount = Math.min(batchSize, maxHandshakeCount - slotHolders.size());
        if (isThrottled) {
            scheduleBatch(HandshakeThrottle.INTERVAL_NANOS);
        } else {
            scheduleBatch(startCount == 0 ? FULL_RETRY_NANOS : 0);
        }
        for (int count = 0; count < startCount && !queue.isEmpty(); count++) {
            if (needsTokens) {
                throttle.takeToken(nowNanos);
            }
            queue.removeNext(nowNanos).startHandshake(nowNanos);
        }
    }

    /** Batches continue until one finds the queue empty, and that one removes the filter. */
    private void updateFilter(boolean isThrottled) {
        Channel portListener = listener;
        if (portListener == null) {
            return;
        }
        SynFilter newFilter =
                queue.selectFilter(filter, isThrottled ? MAX_OVERLOADED_WAITING_PER_ADDRESS : MAX_WAITING_PER_ADDRESS);
        if (!newFilter.equals(filter)) {
            filter = newFilter;
            filter.applyTo(portListener);
        }
    }

    /** Past the limit a host loses its own oldest connection, so its flood closes those of no other host. */
    private void addUnfinished(PendingConnection connection) {
        SequencedSet<PendingConnection> ofSameAddress =
                unfinishedByAddress.computeIfAbsent(connection.address, _ -> new LinkedHashSet<>());
        ofSameAddress.add(connection);
        unfinished.add(connection);
        if (unfinished.size() > CONNECTIONS_PER_SLOT * maxHandshakeCount) {
            (ofSameAddress.size() > 1 ? ofSameAddress : unfinished).getFirst().evict();
        }
    }

    /** A connection until its handshake ends. It is the last handler: it takes the input before the handshake, and all errors. */
    private final class PendingConnection extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private final InetAddress address;
        private final Consumer<Channel> onEstablished;

        /** A copy, since a client that sends single bytes would pin a receive buffer for each. */
        private final ByteBuf earlyInput = Unpooled.buffer(0, MAX_EARLY_BYTES);

        private final Future<?> timer;
        private final boolean isHalfClosureAllowed;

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
            channel.pipeline().addLast(this);
            channel.closeFuture().addListener(_ -> {
                // An established connection may close on another thread, and has nothing left here.
                if (thread.inEventLoop()) {
                    releaseResources();
                }
            });
            addUnfinished(this);
        }

        void evict() {
            releaseResources();
            channel.close();
        }

        void startHandshake(long nowNanos) {
            startNanos = nowNanos;
            slotHolders.add(this);
            SslHandler sslHandler = contextSupplier.get().newHandler(channel.alloc());
            sslHandler.setHandshakeTimeoutMillis(0);
            String ownName = channel.pipeline().context(this).name();
            channel.pipeline()
                    .addBefore(ownName, null, new InputCompactor(sslHandler))
                    .addBefore(ownName, null, new BulkDecryption())
                    .addBefore(ownName, null, sslHandler);
            sslHandler.handshakeFuture().addListener(handshake -> {
                if (handshake.isSuccess()) {
                    releaseResources();
                    channel.pipeline().remove(this);
                    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, isHalfClosureAllowed);
                    onEstablished.accept(channel);
                }
            });
            ByteBuf clientHello =
                    channel.alloc().directBuffer(earlyInput.readableBytes()).writeBytes(earlyInput);
            earlyInput.clear().capacity(0);
            channel.pipeline().fireChannelRead(clientHello).fireChannelReadComplete();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("the TLS handshake with address={} failed", address, cause);
            context.close();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            boolean isTooLarge = bytes.readableBytes() > earlyInput.maxWritableBytes();
            if (!isTooLarge) {
                earlyInput.writeBytes(bytes);
            }
            bytes.release();
            int recordBytes = earlyInput.readableBytes() - RECORD_HEADER_BYTES;
            if (isTooLarge || earlyInput.getByte(0) != HANDSHAKE_RECORD_TYPE) {
                channel.close();
            } else if (recordBytes >= 0
                    && recordBytes >= earlyInput.getUnsignedShort(RECORD_HEADER_BYTES - Short.BYTES)) {
                queue.addConnection(address, this, clock.getAsLong());
                scheduleBatch(0);
            }
        }

        private void releaseResources() {
            timer.cancel(false);
            queue.removeConnection(address, this);
            slotHolders.remove(this);
            unfinished.remove(this);
            unfinishedByAddress.computeIfPresent(address, (_, connections) -> {
                connections.remove(this);
                return connections.isEmpty() ? null : connections;
            });
        }
    }
}
