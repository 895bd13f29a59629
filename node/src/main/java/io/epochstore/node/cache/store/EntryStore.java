package io.epochstore.node.cache.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryId;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.EntryRequest.Offer;
import io.epochstore.core.message.EntryRequest.WriteEntryChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's cache entries. Thread-safe. Methods block on the disk unless they say otherwise, and a disk error costs only the
 * entry concerned. A shard of the keys is indexed when it is first used, so the node's start does not wait for the directory.
 */
public final class EntryStore {
    private static final Logger LOG = LoggerFactory.getLogger(EntryStore.class);
    private static final Response MISS = new Response.EntryMiss();

    private final EntryFiles files;
    private final EntryIndex index;
    private final EvictionTable evictions = new EvictionTable();

    /** Also the lock of the table's file. */
    private final AtomicBoolean areEvictionsLoaded = new AtomicBoolean();

    private final PartialEntries partialEntries;
    private final LongSupplier wallClockMillis;
    private final AtomicLong lastMillis = new AtomicLong();

    /** Whether each shard is indexed. Each flag is also the lock of its shard's scan. */
    private final List<AtomicBoolean> loadedShards = Stream.generate(AtomicBoolean::new)
            .limit(1 << EntryFiles.SHARD_BITS)
            .toList();

    /**
     * Creates a store that refuses writes until {@link #setLimit}. The first write creates {@code directory}.
     *
     * @param indexBytes the heap that the index may take, which limits the number of entries
     */
    public EntryStore(Path directory, long indexBytes, LongSupplier wallClockMillis) {
        this.wallClockMillis = wallClockMillis;
        files = new EntryFiles(directory);
        index = new EntryIndex(
                Math.clamp(indexBytes / EntryIndex.HEAP_BYTES_PER_ENTRY, 1, Integer.MAX_VALUE), evictions);
        partialEntries = new PartialEntries(files, index);
    }

    /** Indexes the shards that no request has used yet. */
    public void loadEntries() {
        for (int shard = 0; shard < loadedShards.size(); shard++) {
            loadShard(shard);
        }
    }

    /** Does not block. */
    public EntryUsage getUsage() {
        return index.getUsage();
    }

    /** Sets the disk space that entries may take. Does not block: the next write or {@link #reclaimSpace} evicts. */
    public void setLimit(long limitBytes) {
        index.setLimit(limitBytes);
    }

    /** Sets the quotas in bytes, by namespace ID, which {@link NamespaceShares} turns into limits. Does not block. */
    public void setQuotas(Map<Long, Long> quotas) {
        index.setQuotas(quotas);
    }

    /** Returns up to {@code maxCount} indexed entries that follow {@code afterId}. Does not block. */
    public List<Offer> listEntries(EntryId afterId, int maxCount) {
        return index.listEntries(afterId, maxCount, readMillis());
    }

    public Response handleRequest(EntryRequest request) {
        return switch (request) {
            case EntryRequest.LookUpEntry(Digest key) -> lookUpEntry(key);
            case EntryRequest.ReadEntryChunk(EntryId id, long offset) -> {
                loadShard(id.key());
                recordRead(index.findEntry(id));
                yield readChunk(id, offset);
            }
            case WriteEntryChunk chunk -> writeChunk(chunk);
            case EntryRequest.OfferEntries(List<Offer> offers) -> answerOffers(offers);
        };
    }

    /** Answers like a {@link EntryRequest.ReadEntryChunk}, but does not count as a use. */
    public Response readChunk(EntryId id, long offset) {
        EntryHeader header = index.findEntry(id);
        if (header == null) {
            return MISS;
        }
        if (!isChunkOffset(offset) || (offset > 0 && offset >= header.size())) {
            return new Failure(
                    ErrorCode.INVALID_REQUEST, "no chunk at offset=%d of size=%d".formatted(offset, header.size()));
        }
        try {
            return new Response.Entry(header, new Payload(files.readChunk(header, offset)));
        } catch (IOException e) {
            if (!(e instanceof NoSuchFileException)) {
                LOG.warn("dropped an unreadable cache entry: key={} cause={}", id.key(), e.toString());
            }
            removeEntry(id);
            return MISS;
        }
    }

    public void removeEntry(EntryId id) {
        deleteFiles(index.removeEntry(id));
    }

    /** Deletes replaced and abandoned values, and evicts entries until the limit holds. */
    public void reclaimSpace() {
        long nowMillis = readMillis();
        deleteFiles(index.expireReplacedEntries(nowMillis));
        discardPartialEntries(nowMillis - PartialEntries.IDLE_TIMEOUT_MILLIS);
        evictEntries();
    }

    /** Saves what has been evicted, for the next start. */
    public void saveEvictions() {
        synchronized (areEvictionsLoaded) {
            byte[] encoded = evictions.encodeIfChanged();
            try {
                if (encoded != null) {
                    files.writeEvictions(encoded);
                }
            } catch (IOException e) {
                LOG.warn("cannot save the cache's evictions: {}", e.toString());
            }
        }
    }

    private void loadEvictions() throws IOException {
        synchronized (areEvictionsLoaded) {
            if (!areEvictionsLoaded.getAndSet(true)) {
                evictions.mergeEncoded(files.readEvictions());
            }
        }
    }

    private Response lookUpEntry(Digest key) {
        EntryHeader header = findNewest(key);
        if (header == null) {
            return createMiss(key);
        }
        recordRead(header);
        Response response = header.isInline() ? readChunk(header.id(), 0) : new Response.Entry(header, Payload.EMPTY);
        // A miss would hide the write that has just replaced this one.
        return response instanceof Response.EntryMiss ? lookUpEntry(key) : response;
    }

    private Response createMiss(Digest key) {
        EntryHeader bound = evictions.findBound(key);
        return bound == null ? MISS : new Response.Entry(bound, Payload.EMPTY);
    }

    private void recordRead(@Nullable EntryHeader header) {
        long nowMillis = readMillis();
        if (header != null && index.recordRead(header.id(), nowMillis)) {
            try {
                files.saveUseTime(header, nowMillis);
            } catch (IOException e) {
                LOG.debug("cannot save the use of a cache entry: id={}", header.id(), e);
            }
        }
    }

    private Response writeChunk(WriteEntryChunk chunk) {
        Failure refusal = checkChunk(chunk);
        if (refusal != null) {
            return refusal;
        }
        EntryId id = chunk.header().id();
        EntryHeader newest = findNewest(id.key());
        if (newest != null && newest.isNewerThan(id)) {
            return new Response.Entry(newest, Payload.EMPTY);
        }
        try {
            boolean isStored = index.findEntry(id) != null
                    || partialEntries.appendChunk(chunk, readMillis(), () -> commitEntry(chunk))
                    || index.findEntry(id) != null;
            evictEntries();
            return isStored
                    ? Response.DONE
                    : new Failure(ErrorCode.CONTENT_NEEDED, "the bytes before offset=" + chunk.offset() + " are gone");
        } catch (IOException e) {
            return new Failure(ErrorCode.UNAVAILABLE, "cannot write the cache entry: " + e);
        }
    }

    private void commitEntry(WriteEntryChunk lastChunk) throws IOException {
        long useMillis = readMillis() - lastChunk.idleMillis();
        files.commitEntry(lastChunk.header(), useMillis);
        deleteFiles(index.addEntry(lastChunk.header(), useMillis));
    }

    private @Nullable Failure checkChunk(WriteEntryChunk chunk) {
        EntryHeader header = chunk.header();
        int length = chunk.payload().getLength();
        boolean isConsistent = chunk.isLast()
                ? header.size() - chunk.offset() == length && length <= EntryHeader.CHUNK_BYTES
                : header.size() - chunk.offset() >= length && length == EntryHeader.CHUNK_BYTES;
        if (!isConsistent
                || !isChunkOffset(chunk.offset())
                || header.size() < chunk.offset()
                || (length == 0 && chunk.offset() > 0)
                || (header.isTombstone() && header.size() > 0)
                || chunk.idleMillis() < 0) {
            return new Failure(ErrorCode.INVALID_REQUEST, "inconsistent chunk: " + chunk);
        }
        return checkSize(header, header.size() - chunk.offset());
    }

    /** A value may take half of the limit, so that it cannot evict everything else. */
    private @Nullable Failure checkSize(EntryHeader header, long unwrittenBytes) {
        long size = header.size();
        long limitBytes = index.getUsage().limitBytes();
        if (size <= EntryHeader.MAX_VALUE_BYTES && EntryFiles.countDiskBytes(size) <= limitBytes / 2) {
            return header.isTombstone() || index.hasShareFor(header, unwrittenBytes)
                    ? null
                    : new Failure(
                            ErrorCode.NO_SPACE,
                            "size=%d exceeds the share of the node's cache that the namespace has by its quota"
                                    .formatted(size));
        }
        return new Failure(
                ErrorCode.NO_SPACE,
                limitBytes == 0
                        ? "the node has no space for cache entries: its disk is full, or cache_size is 0"
                        : "the value takes %d bytes on disk, more than half of the %d that cache_size and the free space leave for cache entries"
                                .formatted(EntryFiles.countDiskBytes(size), limitBytes));
    }

    private static boolean isChunkOffset(long offset) {
        return offset >= 0 && offset % EntryHeader.CHUNK_BYTES == 0;
    }

    private Response answerOffers(List<Offer> offers) {
        List<EntryId> missingIds = new ArrayList<>();
        List<EntryId> heldIds = new ArrayList<>();
        List<EntryId> supersededIds = new ArrayList<>();
        for (Offer offer : offers) {
            EntryHeader header = offer.header();
            EntryHeader newest = findNewest(header.id().key());
            EntryHeader latest =
                    newest == null ? evictions.findBound(header.id().key()) : newest;
            if (newest != null && header.id().equals(newest.id())) {
                heldIds.add(header.id());
            } else if (latest != null && !header.isNewerThan(latest.id())) {
                supersededIds.add(header.id());
            } else if (checkSize(header, header.size()) == null
                    && (newest != null || index.wouldKeep(header, readMillis() - offer.idleMillis()))) {
                missingIds.add(header.id());
            }
        }
        return new Response.MissingEntries(missingIds, heldIds, supersededIds);
    }

    private void evictEntries() {
        for (List<EntryHeader> evicted = index.evictEntry(); !evicted.isEmpty(); evicted = index.evictEntry()) {
            deleteFiles(evicted);
        }
        EntryUsage usage = index.getUsage();
        if (usage.entryCount() == 0 && usage.usedBytes() > usage.limitBytes()) {
            discardPartialEntries(Long.MAX_VALUE);
        }
    }

    private void discardPartialEntries(long cutoffMillis) {
        try {
            partialEntries.discardIdleEntries(cutoffMillis);
        } catch (IOException e) {
            LOG.warn("cannot delete a partial cache entry: {}", e.toString());
        }
    }

    private void deleteFiles(List<EntryHeader> headers) {
        for (EntryHeader header : headers) {
            try {
                files.deleteEntry(header);
            } catch (IOException e) {
                LOG.warn("cannot delete a cache entry: {}", e.toString());
            }
        }
    }

    private @Nullable EntryHeader findNewest(Digest key) {
        loadShard(key);
        return index.findNewest(key);
    }

    private void loadShard(Digest key) {
        loadShard(key.getPartition(EntryFiles.SHARD_BITS));
    }

    private void loadShard(int shard) {
        AtomicBoolean isLoaded = loadedShards.get(shard);
        if (isLoaded.get()) {
            return;
        }
        synchronized (isLoaded) {
            if (isLoaded.get()) {
                return;
            }
            try {
                loadEvictions();
                files.scanShard(
                        shard,
                        (header, useMillis) -> deleteFiles(index.addEntry(header, Math.min(useMillis, readMillis()))));
            } catch (IOException | DirectoryIteratorException e) {
                LOG.warn("cannot index all cache entries of shard={}: {}", shard, e.toString());
            }
            isLoaded.set(true);
        }
    }

    /** Never decreases, or a clock that is set back would have the newest entries evicted first. */
    private long readMillis() {
        return lastMillis.accumulateAndGet(wallClockMillis.getAsLong(), Math::max);
    }
}
