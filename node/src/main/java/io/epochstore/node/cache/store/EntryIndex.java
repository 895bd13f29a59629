package io.epochstore.node.cache.store;

import io.epochstore.core.Digest;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryId;
import io.epochstore.core.message.EntryRequest.Offer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The stored entries, by ID and by last use, and the space that they take. Thread-safe, and never blocks on the disk: a method
 * that removes entries returns them, and the caller deletes their files.
 */
final class EntryIndex {
    /** The heap that one entry takes, with its nodes in both trees. */
    static final int HEAP_BYTES_PER_ENTRY = 256;

    /** How long a replaced value stays after its last read, so that a download in progress can end. */
    static final long REPLACED_LIFETIME_MILLIS = TimeUnit.MINUTES.toMillis(2);

    /** The precision of the order of eviction after a restart. */
    static final long USE_SAVE_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(1);

    private final EvictionTable evictions;
    private final NavigableMap<EntryId, IndexedEntry> entries = new TreeMap<>();
    private final NamespaceShares shares;
    private final Set<IndexedEntry> replacedEntries = new LinkedHashSet<>();
    private long lastUseSequence;

    EntryIndex(int maxEntryCount, EvictionTable evictions) {
        this.evictions = evictions;
        shares = new NamespaceShares(maxEntryCount);
    }

    synchronized EntryUsage getUsage() {
        return new EntryUsage(entries.size(), shares.getUsedBytes(), shares.getLimitBytes());
    }

    synchronized void setLimit(long newLimitBytes) {
        shares.setLimit(newLimitBytes);
    }

    synchronized void setQuotas(Map<Long, Long> quotas) {
        shares.setQuotas(quotas);
    }

    /** Counts space for a value that is not complete, or with a negative {@code byteCount} releases it. */
    synchronized void addReservedBytes(long namespaceId, long byteCount) {
        shares.addPartialBytes(namespaceId, byteCount);
    }

    /** See {@link NamespaceShares#hasShareFor}. */
    synchronized boolean hasShareFor(EntryHeader header, long unwrittenBytes) {
        return shares.hasShareFor(header, unwrittenBytes);
    }

    synchronized @Nullable EntryHeader findNewest(Digest key) {
        Map.Entry<EntryId, IndexedEntry> newest = entries.floorEntry(EntryId.createUpperBound(key));
        return newest != null && newest.getKey().key().equals(key) ? newest.getValue().header : null;
    }

    synchronized @Nullable EntryHeader findEntry(EntryId id) {
        IndexedEntry entry = entries.get(id);
        return entry == null ? null : entry.header;
    }

    synchronized List<Offer> listEntries(EntryId afterId, int maxCount, long nowMillis) {
        List<Offer> offers = new ArrayList<>();
        for (IndexedEntry entry : entries.tailMap(afterId, false).values()) {
            if (offers.size() == maxCount) {
                break;
            }
            if (!replacedEntries.contains(entry)) {
                offers.add(new Offer(entry.header, Math.max(0, nowMillis - entry.useMillis)));
            }
        }
        return offers;
    }

    /** Whether an entry that was last used at {@code useMillis} would not be the next to be evicted. */
    synchronized boolean wouldKeep(EntryHeader header, long useMillis) {
        return shares.wouldKeep(header, useMillis);
    }

    /** Makes the entry the most recently used. Returns whether the caller is to save that time. */
    synchronized boolean recordRead(EntryId id, long nowMillis) {
        IndexedEntry entry = entries.get(id);
        if (entry == null) {
            return false;
        }
        entry.hasBeenRead = true;
        shares.setUseTime(entry, nowMillis, ++lastUseSequence);
        if (nowMillis - entry.savedUseMillis < USE_SAVE_INTERVAL_MILLIS) {
            return false;
        }
        entry.savedUseMillis = nowMillis;
        return true;
    }

    /** Adds an entry, and removes all but the newest write of its key, except those that a client may be downloading. */
    synchronized List<EntryHeader> addEntry(EntryHeader header, long useMillis) {
        var added = new IndexedEntry(header);
        if (entries.putIfAbsent(header.id(), added) != null) {
            return List.of();
        }
        added.savedUseMillis = useMillis;
        added.useMillis = useMillis;
        added.useSequence = ++lastUseSequence;
        shares.addEntry(added);

        List<EntryHeader> removed = new ArrayList<>();
        List<IndexedEntry> writes =
                listWrites(EntryId.createUpperBound(header.id().key()));
        for (IndexedEntry replaced : writes.subList(0, writes.size() - 1)) {
            if (replaced.hasBeenRead && !replaced.header.isInline()) {
                replacedEntries.add(replaced);
            } else {
                removed.add(unlinkEntry(replaced));
            }
        }
        return removed;
    }

    /** Removes an entry and the writes that it replaced, which would otherwise be visible again. */
    synchronized List<EntryHeader> removeEntry(EntryId id) {
        return listWrites(id).stream().map(this::unlinkEntry).toList();
    }

    /** Removes an entry if a limit is exceeded. */
    synchronized List<EntryHeader> evictEntry() {
        IndexedEntry victim = shares.findVictim();
        if (victim == null) {
            return List.of();
        }
        EntryId id = victim.header.id();
        evictions.recordEviction(id);
        return removeEntry(id);
    }

    synchronized List<EntryHeader> expireReplacedEntries(long nowMillis) {
        return List.copyOf(replacedEntries).stream()
                .filter(entry -> nowMillis - entry.useMillis >= REPLACED_LIFETIME_MILLIS)
                .map(this::unlinkEntry)
                .toList();
    }

    /** Returns the writes of a key up to {@code lastId}, oldest first. */
    private List<IndexedEntry> listWrites(EntryId lastId) {
        return List.copyOf(entries.subMap(EntryId.createLowerBound(lastId.key()), true, lastId, true)
                .values());
    }

    private EntryHeader unlinkEntry(IndexedEntry entry) {
        entries.remove(entry.header.id());
        shares.removeEntry(entry);
        replacedEntries.remove(entry);
        return entry.header;
    }
}
