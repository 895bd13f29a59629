package io.epochstore.node.process;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.cache.EntryClient;
import io.epochstore.node.cache.EntryHandoff;
import io.epochstore.node.cache.EntryPlacement;
import io.epochstore.node.cache.EntryServer;
import io.epochstore.node.cache.SpaceGovernor;
import io.epochstore.node.cache.store.EntryStore;
import io.epochstore.node.gateway.LocalEntries;
import io.epochstore.store.SegmentStore;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs the node's cache entries on the replica's loop, with disk threads of their own, so that no blob queues behind them. */
final class EntryHost implements AutoCloseable {
    private static final int DISK_THREAD_COUNT = 8;
    private static final long IDLE_THREAD_SECONDS = 3;
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private final String nodeName;
    private final EventLoop loop;
    private final ThreadPoolExecutor diskExecutor;
    private final EntryStore store;
    private final EntryServer server;
    private final SpaceGovernor governor;
    private final EntryPlacement placement;

    /** Creates the host, whose handler passes all other requests to {@code replica}. */
    EntryHost(String nodeName, EventLoop loop, EntryStore store, SegmentStore blobStore, ReplicaHost replica) {
        this.nodeName = nodeName;
        this.loop = loop;
        diskExecutor = new ThreadPoolExecutor(
                DISK_THREAD_COUNT,
                DISK_THREAD_COUNT,
                IDLE_THREAD_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(nodeName + "-entries-", 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        diskExecutor.allowCoreThreadTimeOut(true);
        this.store = store;
        server = new EntryServer(loop, store, diskExecutor, replica);
        governor = new SpaceGovernor(loop, server, blobStore::getFreeBytes);
        placement = new EntryPlacement(loop::readNanos, replica::isSuspected);
        blobStore.setEvictableBytes(() -> store.getUsage().usedBytes());
    }

    RequestHandler getHandler() {
        return server;
    }

    LocalEntries getLocalEntries() {
        return new LocalEntries(placement, store::getUsage);
    }

    /** Starts the background work, for which the loop uses {@code transport}. */
    void start(Transport transport) {
        loop.execute(() -> {
            governor.start();
            new EntryHandoff(nodeName, new EntryClient(loop, transport, placement), server).start();
        });
    }

    /** Called on the loop. */
    void adoptMap(ClusterMap map) {
        placement.adoptMap(map);
        governor.adoptMap(map);
    }

    /** Waits for the disk calls in progress, since the data directory is unlocked afterwards. */
    @Override
    public void close() {
        diskExecutor.execute(store::saveEvictions);
        diskExecutor.shutdown();
        try {
            diskExecutor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
