package io.epochstore.store;

import io.epochstore.core.process.Gmac;
import io.epochstore.core.process.ThreadPriority;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.store.disk.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link SegmentStore} in a local directory, with the lock on it and the threads that serve it. */
public final class LocalStore implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalStore.class);

    /** The queue depth that reads which miss the page cache can reach. */
    private static final int READ_THREAD_COUNT = 16;

    private static final int UPLOAD_THREAD_COUNT = 4;
    private static final int BACKGROUND_THREAD_COUNT = 4;
    private static final long IDLE_THREAD_SECONDS = 3;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final LocalDisk disk;
    private final EventLoop loop;
    private final List<ThreadPoolExecutor> pools = new ArrayList<>();
    private final SegmentStore store;
    private boolean isClosed;

    private LocalStore(LocalDisk disk, EventLoop loop, StoreOptions options) throws IOException {
        this.disk = disk;
        this.loop = loop;
        StoreExecutors executors = new StoreExecutors(
                createPool(ThreadPriority.createShortSliceFactory(createFactory(options.nodeName() + "-commit-")), 1),
                createPool(
                        ThreadPriority.createShortSliceFactory(createFactory(options.nodeName() + "-read-")),
                        READ_THREAD_COUNT),
                createPool(createFactory(options.nodeName() + "-verify-"), BlobVerifier.MAX_BULK_TASKS),
                createPool(
                        ThreadPriority.createLowPriorityFactory(createFactory(options.nodeName() + "-bulk-")),
                        READ_THREAD_COUNT),
                createPool(
                        ThreadPriority.createLowPriorityFactory(createFactory(options.nodeName() + "-upload-")),
                        UPLOAD_THREAD_COUNT),
                createPool(createFactory(options.nodeName() + "-background-"), BACKGROUND_THREAD_COUNT));
        store = SegmentStore.open(disk, loop, executors, options, new SecureRandom());
        executors.bulkRead().execute(Gmac::warmUp);
    }

    /** Locks and recovers {@code directory}, or formats it if it is empty or missing. Call it off the loop. */
    public static LocalStore open(Path directory, EventLoop loop, StoreOptions options) throws IOException {
        LocalDisk disk = LocalDisk.open(directory);
        try {
            return new LocalStore(disk, loop, options);
        } catch (IOException | RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    /** Returns the store, which only the loop may use. */
    public SegmentStore getStore() {
        return store;
    }

    /**
     * Closes the store, stops its threads and unlocks the directory. Call it off the loop, while the loop runs.
     *
     * @throws IOException if a disk call is stalled. The directory is then unlocked when that call returns
     */
    @Override
    public void close() throws IOException {
        close(CLOSE_TIMEOUT);
    }

    synchronized void close(Duration closeTimeout) throws IOException {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            closeStore(closeTimeout);
            pools.forEach(ThreadPoolExecutor::shutdown);
            for (ThreadPoolExecutor pool : pools) {
                if (!pool.awaitTermination(closeTimeout.toNanos(), TimeUnit.NANOSECONDS)) {
                    unlockInBackground();
                    throw new IOException(
                            "data directory %s stays locked until a stalled disk call returns".formatted(disk));
                }
            }
        } catch (InterruptedException e) {
            unlockInBackground();
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while closing data directory " + disk, e);
        }
        disk.close();
    }

    /** Drops the queued tasks, since another disk may be mounted at the same path by the time that they would run. */
    private void unlockInBackground() {
        pools.forEach(ThreadPoolExecutor::shutdown);
        pools.forEach(pool -> pool.getQueue().clear());
        Thread.ofPlatform().name("store-unlock").daemon().start(() -> {
            pools.forEach(ThreadPoolExecutor::close);
            try {
                disk.close();
                LOG.info("data directory {} is unlocked", disk);
            } catch (IOException e) {
                LOG.warn("cannot unlock data directory {}", disk, e);
            }
        });
    }

    private void closeStore(Duration closeTimeout) throws InterruptedException {
        CountDownLatch closed = new CountDownLatch(1);
        try {
            loop.execute(() -> store.close(closed::countDown));
            if (!closed.await(closeTimeout.toNanos(), TimeUnit.NANOSECONDS)) {
                LOG.warn("the store in {} did not close within {} s", disk, closeTimeout.toSeconds());
            }
        } catch (RejectedExecutionException e) {
            LOG.warn("the store in {} is abandoned, since its loop has stopped", disk);
        }
    }

    /** The store bounds what it submits. Idle threads end, so that a machine can host many idle nodes. */
    private ThreadPoolExecutor createPool(ThreadFactory factory, int threadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                factory,
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        pools.add(pool);
        return pool;
    }

    private static ThreadFactory createFactory(String threadNamePrefix) {
        return Thread.ofPlatform().name(threadNamePrefix, 0).daemon().factory();
    }
}
