package io.epochstore.client;

import io.epochstore.client.routing.RecentReads;
import io.epochstore.client.routing.Router;
import io.epochstore.core.Digest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** What the operations of one client share. Confined to the client's loop. */
final class OperationContext {
    /** The chunks that all transfers together may hold beyond the one that each of them is guaranteed. */
    private static final int MAX_READ_AHEAD_CHUNKS = 48;

    private static final long WRITE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long BULK_READ_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    final EventLoop loop;
    final Router router;
    final RecentReads recentReads = new RecentReads();
    final long timeoutNanos;
    final TickQueue smallReadTicks;
    final TickQueue bulkReadTicks;
    final TickQueue writeTicks;

    /** The reads that wait for the leading {@link HotRead} of each digest. */
    final Map<Digest, List<HotRead>> hotReadFollowers = new HashMap<>();

    long hedgedReadCount;
    long sharedReadCount;
    long readFailoverCount;
    long writeRetryCount;

    private final Set<ClientOperation> mapWaiters = new LinkedHashSet<>();
    private int operationCount;
    private int readAheadChunkCount;

    OperationContext(EventLoop loop, Transport transport, ClientConfig config, IntPredicate isSuspected) {
        this.loop = loop;
        timeoutNanos = config.timeout().toNanos();
        router = new Router(loop, transport, config.seeds(), isSuspected, this::wakeMapWaiters);
        smallReadTicks = new TickQueue(loop, router.getHedgePolicy()::getDelayNanos);
        bulkReadTicks = new TickQueue(loop, () -> BULK_READ_TICK_NANOS);
        writeTicks = new TickQueue(loop, () -> WRITE_TICK_NANOS);
    }

    Router getRouter() {
        return router;
    }

    /** Returns the number of operations and transfers in progress, those in the background included. */
    int getOperationCount() {
        return operationCount;
    }

    /** Returns the numbers of extra and of saved requests so far, by cause. */
    Map<String, Long> getCounters() {
        return new TreeMap<>(Map.of(
                "hedged_reads",
                hedgedReadCount,
                "read_failovers",
                readFailoverCount,
                "shared_reads",
                sharedReadCount,
                "write_retries",
                writeRetryCount));
    }

    void addOperationCount(int countChange) {
        operationCount += countChange;
    }

    void addMapWaiter(ClientOperation operation) {
        mapWaiters.add(operation);
    }

    void removeMapWaiter(ClientOperation operation) {
        if (!mapWaiters.isEmpty()) {
            mapWaiters.remove(operation);
        }
    }

    boolean tryAcquireReadAheadChunk() {
        if (readAheadChunkCount >= MAX_READ_AHEAD_CHUNKS) {
            return false;
        }
        readAheadChunkCount++;
        return true;
    }

    void releaseReadAheadChunks(int chunkCount) {
        readAheadChunkCount -= chunkCount;
    }

    private void wakeMapWaiters() {
        List<ClientOperation> waiters = List.copyOf(mapWaiters);
        mapWaiters.clear();
        for (ClientOperation waiter : waiters) {
            if (!waiter.isFinished()) {
                waiter.advance();
            }
        }
    }
}
