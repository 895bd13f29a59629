package io.epochstore.node.service;

import io.epochstore.client.ChunkResult;
import io.epochstore.client.ChunkSink;
import io.epochstore.client.LocalCache;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.replica.DemandMeter;
import io.epochstore.node.replica.GatewayTraffic;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks of hot large blobs, in a node's memory, whether or not it is their replica. Only downloads read it, so a cached
 * copy never counts as a saved one. The capacity includes the chunks that are being loaded or sent. Thread-safe. See {@code
 * journal/hot-large-blobs.md}.
 */
public final class ChunkCache {
    /** Fetches chunks from the replicas. */
    public interface Loader {
        /** Called on any thread. Calls {@code callback} later, with content that its checksum has verified. */
        void loadChunk(Digest digest, long blobSize, int chunkIndex, Consumer<ChunkResult> callback);
    }

    /** A chunk that nobody has read for this long is dropped by {@link #expireChunks}. */
    public static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** The least count of the {@link DemandMeter} at which a blob's chunks are loaded. */
    static final int MIN_DEMAND = 5;

    /** Until then only a far hotter blob displaces a chunk. That bounds the loads of a working set which does not fit. */
    static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final Logger LOG = LoggerFactory.getLogger(ChunkCache.class);
    private static final int DISPLACEMENT_FACTOR = 4;
    private static final int MAX_EVICTION_CANDIDATES = 32;

    /** Readers in lockstep would otherwise all wait for each load, and leave the link idle. */
    private static final int PREFETCH_CHUNK_COUNT = 2;

    /** A chunk that was loaded for a download which hashes the blob has passed only its checksum, so no other may use it. */
    private record Key(Digest digest, int chunkIndex, boolean needsChunkHash) {}

    private static final class Entry {
        final long blobSize;
        final int length;
        final List<Consumer<@Nullable SealedChunk>> waiters = new ArrayList<>();
        long lastUseNanos;

        /** Null while it is loaded. */
        @Nullable
        SealedChunk content;

        Entry(long blobSize, int length) {
            this.blobSize = blobSize;
            this.length = length;
        }

        boolean isEvictable() {
            return content != null && content.refCnt() == 1;
        }
    }

    private final long capacityBytes;
    private final Predicate<Digest> isPurged;
    private final Loader loader;
    private final GatewayTraffic traffic;
    private final DemandMeter demand = new DemandMeter();

    /** The least recently used is first. */
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private long usedBytes;

    public ChunkCache(long capacityBytes, GatewayTraffic traffic, Predicate<Digest> isPurged, Loader loader) {
        this.isPurged = isPurged;
        this.capacityBytes = SealedChunk.isSupported() ? capacityBytes : 0;
        this.traffic = traffic;
        this.loader = loader;
    }

    public synchronized void expireChunks(long nowNanos) {
        removeChunks((_, entry) -> entry.isEvictable() && nowNanos - entry.lastUseNanos >= EXPIRY_NANOS);
    }

    /** Called once {@code isPurged} holds for further digests (R8). A load in progress is dropped when it completes. */
    public synchronized void discardPurgedBlobs() {
        removeChunks((key, entry) -> entry.content != null && isPurged.test(key.digest));
    }

    /** Frees the memory, once no loop uses the cache. */
    public synchronized void close() {
        removeChunks((_, _) -> true);
    }

    /** See {@link DemandMeter}. */
    void recordReader(Digest digest, long nowNanos) {
        demand.recordReader(digest, nowNanos);
    }

    /** Records a read of a blob that a replica has found hot, which qualifies it for the cache at once. */
    void recordHotRead(Digest digest, long nowNanos) {
        int addedCount = Math.max(1, MIN_DEMAND - demand.getCount(digest, nowNanos));
        for (int count = 0; count < addedCount; count++) {
            demand.recordReader(digest, nowNanos);
        }
    }

    /** See {@link LocalCache#findBlobSize}. */
    synchronized long findBlobSize(Digest digest, long offset, boolean needsChunkHash) {
        Entry entry = entries.isEmpty() ? null : entries.get(new Key(digest, getChunkIndex(offset), needsChunkHash));
        return entry != null && entry.content != null ? entry.blobSize : ChunkSink.UNKNOWN_SIZE;
    }

    /** As the other method, for a chunk of either kind. */
    long findBlobSize(Digest digest, long offset) {
        return Math.max(findBlobSize(digest, offset, false), findBlobSize(digest, offset, true));
    }

    synchronized void discardBlob(Digest digest) {
        removeChunks((key, entry) -> entry.content != null && key.digest.equals(digest));
    }

    /**
     * Lends a range within one chunk to {@code callback}, or passes null if the cache cannot provide it. Called on {@code loop},
     * on which the callback runs, possibly at once.
     *
     * @param hashedLoader null if the reader hashes the whole blob. Otherwise it loads chunks that a replica has compared with a tag or a SHA-256
     */
    void readRange(
            EventLoop loop,
            Digest digest,
            long blobSize,
            long offset,
            int length,
            @Nullable Loader hashedLoader,
            Consumer<@Nullable Payload> callback) {
        long startNanos = loop.readNanos();
        Consumer<@Nullable SealedChunk> lender = chunk -> {
            if (chunk != null) {
                traffic.reads().recordRequest(length, loop.readNanos() - startNanos);
            }
            lendRange(chunk, offset, length, callback);
        };
        SealedChunk retainedChunk;
        synchronized (this) {
            Entry entry = loadChunks(
                    new Key(digest, getChunkIndex(offset), hashedLoader != null),
                    Objects.requireNonNullElse(hashedLoader, loader),
                    blobSize,
                    startNanos);
            if (entry != null && entry.content == null) {
                entry.waiters.add(chunk -> loop.execute(() -> lender.accept(chunk)));
                return;
            }
            retainedChunk = entry == null ? null : ReferenceCountUtil.retain(entry.content);
        }
        lender.accept(retainedChunk);
    }

    private static void lendRange(
            @Nullable SealedChunk retainedChunk, long offset, int length, Consumer<@Nullable Payload> callback) {
        if (retainedChunk == null) {
            callback.accept(null);
            return;
        }
        try {
            callback.accept(retainedChunk.getRange((int) (offset % Limits.CHUNK_BYTES), length));
        } finally {
            retainedChunk.release();
        }
    }

    /** Returns the entry of {@code key}, or null, and prefetches the following chunks. */
    private @Nullable Entry loadChunks(Key key, Loader chunkLoader, long blobSize, long nowNanos) {
        Entry entry = loadChunk(key, chunkLoader, blobSize, nowNanos);
        int lastIndex = Math.min(key.chunkIndex + PREFETCH_CHUNK_COUNT, getChunkIndex(blobSize - 1));
        for (int index = key.chunkIndex + 1; entry != null && index <= lastIndex; index++) {
            loadChunk(new Key(key.digest, index, key.needsChunkHash), chunkLoader, blobSize, nowNanos);
        }
        return entry;
    }

    private @Nullable Entry loadChunk(Key key, Loader chunkLoader, long blobSize, long nowNanos) {
        Entry entry = entries.get(key);
        if (entry == null) {
            int length = (int) Math.min(Limits.CHUNK_BYTES, blobSize - (long) key.chunkIndex * Limits.CHUNK_BYTES);
            int readerCount = demand.getCount(key.digest, nowNanos);
            if (readerCount < MIN_DEMAND || !tryReserve(length, readerCount, nowNanos)) {
                return null;
            }
            entry = new Entry(blobSize, length);
            entries.put(key, entry);
            chunkLoader.loadChunk(key.digest, blobSize, key.chunkIndex, result -> completeLoad(key, result));
        }
        entry.lastUseNanos = nowNanos;
        // A client may have stated a wrong size, with which the load fails.
        return entry.blobSize == blobSize ? entry : null;
    }

    private boolean tryReserve(int length, int readerCount, long nowNanos) {
        var candidates = entries.entrySet().iterator();
        for (int count = 0; usedBytes + length > capacityBytes; count++) {
            if (count == MAX_EVICTION_CANDIDATES || !candidates.hasNext()) {
                return false;
            }
            Map.Entry<Key, Entry> candidate = candidates.next();
            Entry entry = candidate.getValue();
            if (entry.isEvictable()
                    && (nowNanos - entry.lastUseNanos >= MIN_IDLE_NANOS
                            || readerCount
                                    > DISPLACEMENT_FACTOR * demand.getCount(candidate.getKey().digest, nowNanos))) {
                candidates.remove();
                releaseEntry(entry);
            }
        }
        usedBytes += length;
        return true;
    }

    private static @Nullable SealedChunk copyChunk(ChunkResult result, boolean isHashed) {
        try {
            return result instanceof ChunkResult.Chunk(Payload content)
                    ? SealedChunk.copyContent(content, isHashed)
                    : null;
        } catch (IOException e) {
            LOG.debug("cannot cache a chunk", e);
            return null;
        }
    }

    private void completeLoad(Key key, ChunkResult result) {
        SealedChunk copy = copyChunk(result, !key.needsChunkHash);
        synchronized (this) {
            if (copy != null && isPurged.test(key.digest)) {
                copy.release();
                copy = null;
            }
            Entry entry = Objects.requireNonNull(entries.get(key));
            entry.content = copy;
            entry.waiters.forEach(waiter -> waiter.accept(ReferenceCountUtil.retain(entry.content)));
            entry.waiters.clear();
            if (copy == null) {
                entries.remove(key);
                releaseEntry(entry);
            }
        }
    }

    private void removeChunks(BiPredicate<Key, Entry> filter) {
        entries.entrySet().removeIf(candidate -> {
            boolean isRemoved = filter.test(candidate.getKey(), candidate.getValue());
            if (isRemoved) {
                releaseEntry(candidate.getValue());
            }
            return isRemoved;
        });
    }

    private void releaseEntry(Entry entry) {
        usedBytes -= entry.length;
        ReferenceCountUtil.release(entry.content);
    }

    private static int getChunkIndex(long offset) {
        return Math.clamp(offset / Limits.CHUNK_BYTES, 0, Integer.MAX_VALUE);
    }
}
