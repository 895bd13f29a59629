package io.epochstore.node.gateway;

import io.epochstore.client.tree.TreeEntry;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.http.HttpException;
import io.epochstore.node.replica.HotBlobCache;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The decoded directories that a node has read in the last seconds, or is reading. Without it, each request for a file would read and
 * parse all directories of its path. Loads count against the capacity too, and wait for each other. Thread-safe.
 */
final class DirectoryCache {
    static final int BYTES_PER_DIRECTORY = 512;
    static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Bounds the loads whose clients have left. */
    private static final int MAX_WAITING_LOAD_COUNT = 1024;

    private record WaitingLoad(Slot slot, long totalBytes, long startNanos, Runnable onReserved) {}

    /** One directory. Whoever has {@link #claimLoad claimed} it calls {@link #completeLoad} or {@link #failLoad}. */
    final class Slot {
        final CompletableFuture<CachedDirectory> directory = new CompletableFuture<>();
        private final DirectoryId id;
        private boolean isClaimed;
        private boolean isLoaded;
        private long loadNanos;
        private long reservedBytes;

        private Slot(DirectoryId id) {
            this.id = id;
        }

        /** Returns true for the first caller. */
        boolean claimLoad() {
            synchronized (DirectoryCache.this) {
                boolean isFirst = !isClaimed;
                isClaimed = true;
                return isFirst;
            }
        }

        /** Runs {@code onReserved}, on any thread, once the reservation is {@code totalBytes}. Otherwise it throws {@link HttpException}, or the load fails later. */
        void awaitBytes(long totalBytes, Runnable onReserved) {
            checkLimit(totalBytes);
            synchronized (DirectoryCache.this) {
                if (!tryReserveBytes(totalBytes)) {
                    if (waitingLoads.size() == MAX_WAITING_LOAD_COUNT) {
                        throw createShortage();
                    }
                    waitingLoads.add(new WaitingLoad(this, totalBytes, nanoClock.getAsLong(), onReserved));
                    return;
                }
            }
            onReserved.run();
        }

        /** Raises the reservation to {@code totalBytes}, or throws {@link HttpException}. */
        void reserveBytes(long totalBytes) {
            checkLimit(totalBytes);
            if (!tryReserveBytes(totalBytes)) {
                throw createShortage();
            }
        }

        /** Lowers the reservation, which has covered the peak of the load, to what stays in memory. */
        void completeLoad(List<TreeEntry> entries) {
            var result = new CachedDirectory(entries);
            long memoryBytes = BYTES_PER_DIRECTORY + result.estimateMemoryBytes();
            synchronized (DirectoryCache.this) {
                long freedBytes = Math.max(reservedBytes - memoryBytes, 0);
                loadingBytes -= reservedBytes;
                reservedBytes -= freedBytes;
                usedBytes -= freedBytes;
                isLoaded = true;
                loadNanos = nanoClock.getAsLong();
                slotsById.remove(id);
                slotsById.put(id, this);
            }
            directory.complete(result);
            resumeLoads();
        }

        void failLoad(Throwable failure) {
            removeSlot(failure);
            resumeLoads();
        }

        private void removeSlot(Throwable failure) {
            synchronized (DirectoryCache.this) {
                slotsById.remove(id);
                usedBytes -= reservedBytes;
                loadingBytes -= reservedBytes;
            }
            directory.completeExceptionally(failure);
        }

        private void checkLimit(long totalBytes) {
            if (totalBytes > capacityBytes / 2) {
                throw HttpException.createTooLarge(
                        "directory %s needs over %d bytes of memory, this node's limit; use `epochstore tree ls` or `get --tree`"
                                .formatted(id.digest(), capacityBytes / 2));
            }
        }

        /** Evicts directories only if that makes room. */
        private boolean tryReserveBytes(long totalBytes) {
            synchronized (DirectoryCache.this) {
                long growthBytes = Math.max(totalBytes - reservedBytes, 0);
                if (loadingBytes + growthBytes > capacityBytes) {
                    return false;
                }
                evictSlots(growthBytes);
                usedBytes += growthBytes;
                loadingBytes += growthBytes;
                reservedBytes += growthBytes;
                return true;
            }
        }
    }

    private final long capacityBytes;
    private final LongSupplier nanoClock;

    /** The loaded slots are in the order of their expiry. */
    private final Map<DirectoryId, Slot> slotsById = new LinkedHashMap<>();

    private final List<WaitingLoad> waitingLoads = new ArrayList<>();
    private long usedBytes;

    /** The part of {@link #usedBytes} that no eviction frees. */
    private long loadingBytes;

    DirectoryCache(long capacityBytes) {
        this(capacityBytes, System::nanoTime);
    }

    DirectoryCache(long capacityBytes, LongSupplier nanoClock) {
        this.capacityBytes = capacityBytes;
        this.nanoClock = nanoClock;
    }

    synchronized Slot getSlot(DirectoryId id) {
        evictSlots(0);
        return slotsById.computeIfAbsent(id, Slot::new);
    }

    void expireSlots() {
        synchronized (this) {
            evictSlots(0);
        }
        resumeLoads();
    }

    /** Starts the waiting loads that fit, and fails those that have waited too long. */
    private void resumeLoads() {
        List<Runnable> actions = new ArrayList<>();
        synchronized (this) {
            waitingLoads.removeIf(load -> {
                if (load.slot.tryReserveBytes(load.totalBytes)) {
                    return actions.add(load.onReserved);
                }
                return nanoClock.getAsLong() - load.startNanos >= MAX_WAIT_NANOS
                        && actions.add(() -> load.slot.removeSlot(createShortage()));
            });
        }
        actions.forEach(Runnable::run);
    }

    private static HttpException createShortage() {
        return HttpException.createOverloaded("the memory for directories is in use; retry");
    }

    /** Removes the expired directories, and then the oldest until {@code freeBytes} are free. */
    private void evictSlots(long freeBytes) {
        long nowNanos = nanoClock.getAsLong();
        for (Iterator<Slot> slots = slotsById.values().iterator(); slots.hasNext(); ) {
            Slot slot = slots.next();
            if (!slot.isLoaded) {
                continue;
            }
            if (nowNanos - slot.loadNanos < HotBlobCache.LIFETIME_NANOS && usedBytes + freeBytes <= capacityBytes) {
                return;
            }
            slots.remove();
            usedBytes -= slot.reservedBytes;
        }
    }
}
