package io.epochstore.client;

import io.epochstore.client.routing.DuplicateReadPolicy;
import io.epochstore.client.routing.RecentReads;
import io.epochstore.client.routing.Router;
import io.epochstore.client.routing.TransferQueue;
import io.epochstore.client.routing.TransferSlots;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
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
import org.jspecify.annotations.Nullable;

/** What the operations of one client share. Confined to the client's loop. */
final class OperationContext {
    /** The unit of {@link #uploads}. A staged upload takes the slots of one chunk, and a {@code Put} those of its content. */
    private static final int UPLOAD_SLOT_BYTES = 1024;

    private static final int MAX_HASH_PASSES = 16;
    private static final long MIN_CHUNK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long WRITE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    final EventLoop loop;
    final Router router;
    final RecentReads recentReads = new RecentReads();
    final DuplicatePredictor duplicatePredictor = new DuplicatePredictor();
    final CacheHints cacheHints;
    final SharedEpochReads epochReads;
    final long timeoutNanos;

    /** The timeout of a request that moves a chunk. It grows with the configured one, which can thus allow for a slow link. */
    final long chunkTimeoutNanos;

    final TickQueue smallReadTicks;
    final TickQueue bulkReadTicks;
    final TickQueue writeTicks;
    final BatchedTimers waitTimers;
    final SizePredictor sizePredictor;
    final ReadPacer readPacer;
    final DuplicateReadPolicy duplicateReads;
    final ReadAheadPool readAhead;
    final TransferSlots downloads;
    final TransferSlots uploads;
    final TransferSlots hashPasses;
    final TransferQueue arrayReads;
    final Set<ChunkPipeline> pipelines = new LinkedHashSet<>();

    /** The reads that wait for the leading {@link HotRead} of each digest. */
    final Map<Digest, List<HotRead>> hotReadFollowers = new HashMap<>();

    /** The calls that await their result. {@code maxOperationCount} bounds these, and not their steps or third copies. */
    int pendingCallCount;

    /** The sum of all extensions so far. An operation gets those that are added while it runs. */
    long timeoutExtensionNanos;

    /** The decaying maximum of the latencies of small {@link ForwardedWrite}s. The first ones may meet a slow link. */
    long forwardLatencyNanos = TimeUnit.MILLISECONDS.toNanos(500);

    long cachedReadCount;
    long hedgedReadCount;
    long sharedReadCount;
    long skippedCopyCount;
    long readFailoverCount;
    long writeRetryCount;
    int pendingChunkReadCount;
    long unansweredUploadBytes;
    long nextUploadRank;

    /** Set by {@link #abortTransfers}. */
    @Nullable
    Failed abortError;

    private final Set<ClientOperation> mapWaiters = new LinkedHashSet<>();
    private int operationCount;

    OperationContext(EventLoop loop, Transport transport, ClientConfig config, IntPredicate isSuspected) {
        this.loop = loop;
        timeoutNanos = config.timeout().toNanos();
        chunkTimeoutNanos = Math.max(MIN_CHUNK_TIMEOUT_NANOS, timeoutNanos / 2);
        router = new Router(loop, transport, config.seeds(), config.localNodeName(), isSuspected, this::wakeMapWaiters);
        // A gateway caches small blobs itself.
        cacheHints = new CacheHints(loop, router, config.localNodeName() == null);
        epochReads = new SharedEpochReads(loop, router);
        smallReadTicks = new TickQueue(loop, router.getHedgePolicy()::getDelayNanos);
        readPacer = new ReadPacer(timeoutNanos);
        duplicateReads = router.getDuplicateReadPolicy();
        bulkReadTicks = new TickQueue(loop, readPacer::getHedgeDelayNanos);
        waitTimers = new BatchedTimers(loop, ClientOperation.WAIT_CHECK_INTERVAL_NANOS);
        writeTicks = new TickQueue(loop, () -> WRITE_TICK_NANOS);
        sizePredictor = new SizePredictor(loop);
        readAhead = new ReadAheadPool(config.maxChunkCount() - config.getMaxTransferCount());
        downloads = new TransferSlots(loop, config.getMaxTransferCount());
        uploads = new TransferSlots(loop, config.getMaxTransferCount() * (Limits.CHUNK_BYTES / UPLOAD_SLOT_BYTES));
        hashPasses = new TransferSlots(loop, MAX_HASH_PASSES);
        arrayReads = new TransferQueue(config.maxArrayBytes());
    }

    Router getRouter() {
        return router;
    }

    /** Returns the number of operations and transfers in progress, those in the background included. */
    int getOperationCount() {
        return operationCount + pipelines.size();
    }

    /** Returns the numbers of extra and of saved requests so far, by cause. */
    Map<String, Long> getCounters() {
        return new TreeMap<>(Map.of(
                "cached_reads",
                cachedReadCount,
                "deferred_connection_requests",
                router.getDeferredConnectionRequestCount(),
                "hedged_reads",
                hedgedReadCount,
                "read_failovers",
                readFailoverCount,
                "shared_reads",
                sharedReadCount,
                "skipped_third_copies",
                skippedCopyCount,
                "write_retries",
                writeRetryCount));
    }

    /** Returns the permit for sending a blob of {@code size} bytes to one node. */
    TransferQueue.Permit createUploadPermit(long size) {
        return uploads.createPermit(size, Math.ceilDiv(Math.clamp(size, 1, Limits.CHUNK_BYTES), UPLOAD_SLOT_BYTES));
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

    /** Ends every transfer with {@code error}, also those that start later, which releases their buffers. */
    void abortTransfers(Failed error) {
        abortError = error;
        List.copyOf(pipelines).forEach(pipeline -> pipeline.end(error));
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
