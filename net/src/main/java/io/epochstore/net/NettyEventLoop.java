package io.epochstore.net;

import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.process.ThreadPriority;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link EventLoop} on one Netty thread, which is a daemon. It uses epoll where the native library loads, and NIO
 * elsewhere. Timers have sub-millisecond resolution with epoll. Tasks that arrive after {@link #close} are dropped.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    private static final SecureRandom SECURE_RANDOM = new SecureRandom();
    private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);
    private static final int WORKER_THREAD_COUNT =
            Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
    private static final int SOCKET_THREAD_COUNT = ReplicaSet.SIZE;

    private static final long THREAD_KEEP_ALIVE_SECONDS = 30;
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final String threadName;
    private final IoEventLoopGroup group;
    private final io.netty.channel.EventLoop nettyLoop;
    private final ExecutorService workers;
    private final ExecutorService fileWorkers;
    private final HostResolver resolver;
    private final LoopDelayMeter delayMeter;
    private final OpenLoopDetector openLoopDetector = new OpenLoopDetector();
    private final PollPacer pollPacer = new PollPacer(openLoopDetector);
    private final FlushScheduler flushScheduler = new FlushScheduler(this, openLoopDetector);
    private final Set<Runnable> closeListeners = new LinkedHashSet<>();
    private final Map<Lane, Integer> socketCountsByLane = new ConcurrentHashMap<>();
    private final Consumer<Throwable> uncaughtExceptionHandler;
    private final RandomGenerator random =
            new SplittableRandom(UUID.randomUUID().getLeastSignificantBits());

    private @Nullable List<io.netty.channel.EventLoop> socketThreads;
    private volatile boolean hasSocketThreads = true;
    private volatile boolean isHelperPriorityLow;
    private boolean hasRunCloseListeners;

    /**
     * Creates a loop.
     *
     * @param uncaughtExceptionHandler receives whatever a task, timer, offloaded work or message handler throws. That is
     *     a programmer error, so a server logs it and halts.
     */
    public NettyEventLoop(String threadName, Consumer<Throwable> uncaughtExceptionHandler) {
        this(threadName, uncaughtExceptionHandler, HostResolver.SHARED);
    }

    NettyEventLoop(String threadName, Consumer<Throwable> uncaughtExceptionHandler, HostResolver resolver) {
        this.resolver = resolver;
        this.uncaughtExceptionHandler = uncaughtExceptionHandler;
        this.threadName = threadName;
        group = createGroup(createThreadFactory(threadName), 1, () -> this::pollSockets);
        nettyLoop = group.next();
        workers = createPool(createHelperFactory("worker-" + threadName), WORKER_THREAD_COUNT);
        fileWorkers = createPool(createHelperFactory("file-" + threadName), WORKER_THREAD_COUNT);
        delayMeter = new LoopDelayMeter((SingleThreadEventLoop) nettyLoop);
    }

    static Class<? extends ServerSocketChannel> getServerChannelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends SocketChannel> getSocketChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** Returns the Netty loop, so that other channels can share this thread. */
    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    /** Returns how long input now waits for this loop. Called on the loop, for each read from a socket. */
    public long getQueueDelayNanos() {
        return delayMeter.getDelayNanos();
    }

    /** Has the loop poll only once in each interval while requests are frequent; 0 turns that off. Called on the loop. */
    public void setPollInterval(long intervalNanos) {
        pollPacer.setIntervalNanos(intervalNanos);
    }

    /** As {@link #setPollInterval}, at any rate and also while callers wait for their responses. May be called from any thread. */
    public void setSaturationPollInterval(long intervalNanos) {
        pollPacer.setSaturationIntervalNanos(intervalNanos);
    }

    /** Called on the loop, for each request that it serves, or sends as a client. */
    void recordRequest() {
        openLoopDetector.recordRequest();
    }

    FlushScheduler getFlushScheduler() {
        return flushScheduler;
    }

    /** Has the loop's thread preempt others when it wakes. See {@link ThreadPriority#shortenTimeSlice}. */
    public void shortenTimeSlice() {
        execute(ThreadPriority::shortenTimeSlice);
    }

    /** Makes the loop serve its bulk connections itself. That saves a hand-off on a loop that has no small requests to delay. */
    public void keepSocketsOnLoop() {
        hasSocketThreads = false;
    }

    /**
     * Lowers the priority of the socket and worker threads that start from now on. That is not the default, since a client's
     * transfers must keep their share of a machine that other programs saturate.
     */
    public void lowerHelperPriority() {
        isHelperPriorityLow = true;
    }

    /**
     * Returns the thread that reads, writes and encrypts for a new connection. Each lane takes the socket threads in turn, so the
     * streams of one upload never share one. May be called from any thread.
     */
    io.netty.channel.EventLoop selectSocketThread(Lane lane) {
        if (lane == Lane.INTERACTIVE || lane == Lane.CONTROL || !hasSocketThreads) {
            return nettyLoop;
        }
        return getSocketThreads()
                .get(Math.floorMod(socketCountsByLane.merge(lane, 1, Integer::sum), SOCKET_THREAD_COUNT));
    }

    /** The threads end after the loop. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private synchronized List<io.netty.channel.EventLoop> getSocketThreads() {
        if (socketThreads == null) {
            IoEventLoopGroup threads = createGroup(createHelperFactory("socket-" + threadName), SOCKET_THREAD_COUNT);
            group.terminationFuture()
                    .addListener(_ -> threads.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS));
            socketThreads = Stream.<io.netty.channel.EventLoop>generate(threads::next)
                    .limit(SOCKET_THREAD_COUNT)
                    .toList();
        }
        return socketThreads;
    }

    Executor getWorkers() {
        return workers;
    }

    HostResolver getResolver() {
        return resolver;
    }

    /** Has {@code listener} run on the loop when that closes, or now if it is closing. Called on the loop. */
    void addCloseListener(Runnable listener) {
        if (hasRunCloseListeners) {
            listener.run();
        } else {
            closeListeners.add(listener);
        }
    }

    void removeCloseListener(Runnable listener) {
        closeListeners.remove(listener);
    }

    public boolean isInLoop() {
        return nettyLoop.inEventLoop();
    }

    /** Runs {@code task} on the calling thread, and passes what it throws to the uncaught exception handler. */
    public void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable e) {
            reportUncaughtException(e);
        }
    }

    public void reportUncaughtException(Throwable exception) {
        uncaughtExceptionHandler.accept(exception);
    }

    @Override
    public long readNanos() {
        return System.nanoTime();
    }

    @Override
    public long readWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getSecureRandom() {
        return SECURE_RANDOM;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        submitTask(nettyLoop, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        if (nettyLoop.isShuttingDown()) {
            return () -> {};
        }
        Future<?> future = nettyLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> callback) {
        offloadTo(workers, work, callback);
    }

    @Override
    public <T> void offloadFileAccess(Supplier<T> work, Consumer<T> callback) {
        offloadTo(fileWorkers, work, callback);
    }

    /** Closes the loop's channels and stops its threads. Waits for that unless it is called on the loop. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void close() {
        // Not a shutdown hook, which Netty skips if other tasks arrive until the end.
        execute(() -> {
            hasRunCloseListeners = true;
            List.copyOf(closeListeners).forEach(this::runGuarded);
            closeListeners.clear();
        });
        group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (!isInLoop()) {
            group.terminationFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
        workers.shutdown();
        fileWorkers.shutdown();
    }

    private ThreadFactory createHelperFactory(String helperName) {
        ThreadFactory normalFactory = createThreadFactory(helperName);
        return task -> (isHelperPriorityLow ? ThreadPriority.createLowPriorityFactory(normalFactory) : normalFactory)
                .newThread(task);
    }

    static ThreadFactory createThreadFactory(String threadName) {
        return new DefaultThreadFactory(threadName, true);
    }

    static IoEventLoopGroup createGroup(ThreadFactory threadFactory, int threadCount) {
        return createGroup(threadFactory, threadCount, DefaultSelectStrategyFactory.INSTANCE);
    }

    private static IoEventLoopGroup createGroup(
            ThreadFactory threadFactory, int threadCount, SelectStrategyFactory strategy) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                threadFactory,
                Epoll.isAvailable()
                        ? EpollInterestGuard.wrapFactory(EpollIoHandler.newFactory(0, strategy))
                        : NioIoHandler.newFactory());
    }

    /** The loop's {@link SelectStrategy}. It sleeps outside epoll, so that no sender, timer or other thread pays to wake it. */
    private int pollSockets(IntSupplier poller, boolean hasTasks) throws Exception {
        if (!hasTasks) {
            long sleepNanos =
                    pollPacer.isEnabled() ? pollPacer.computeSleepNanos(readNanos(), readWallClockMillis()) : 0;
            if (sleepNanos == 0) {
                return SelectStrategy.SELECT;
            }
            LockSupport.parkNanos(sleepNanos);
        }
        return poller.get();
    }

    private <T> void offloadTo(Executor executor, Supplier<T> work, Consumer<T> callback) {
        submitTask(executor, () -> {
            T result = work.get();
            execute(() -> callback.accept(result));
        });
    }

    /** Runs {@code task} guarded on {@code executor}, or drops it if that has ended. */
    void submitTask(Executor executor, Runnable task) {
        try {
            executor.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            LOG.debug("dropped a task because the event loop is closed", e);
        }
    }

    static ExecutorService createPool(ThreadFactory threadFactory, int threadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                THREAD_KEEP_ALIVE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                threadFactory);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
