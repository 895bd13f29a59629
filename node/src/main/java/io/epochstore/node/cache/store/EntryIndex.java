package io.epochstore.node.cache.store;

import io.epochstore.core.Digest;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryId;
import io.epochstore.core.message.EntryRequest.Offer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

    /** The default of ext4. Entries then take no larger a share of the inodes than the limit is of the disk. */
    private static final int BYTES_PER_INODE = 16 << 10;

    private static final class Entry {
        final EntryHeader header;
        long useMillis;
        long savedUseMillis;

        /** Orders the uses of one millisecond. */
        long useSequence;

        boolean hasBeenRead;

        Entry(EntryHeader header) {
            this.header = header;
        }
    }

    private final int maxEntryCount;
    private final EvictionTable evictions;
    private final NavigableMap<EntryId, Entry> entries = new TreeMap<>();
    private final NavigableSet<Entry> entriesByUse = new TreeSet<>(
            Comparator.<Entry>comparingLong(entry -> entry.useMillis).thenComparingLong(entry -> entry.useSequence));
    private final Set<Entry> replacedEntries = new LinkedHashSet<>();
    private long lastUseSequence;
    private long entryBytes;
    private long reservedBytes;
    private long limitBytes;

    EntryIndex(int maxEntryCount, EvictionTable evictions) {
        this.evictions = evictions;
        this.maxEntryCount = maxEntryCount;
    }

    synchronized EntryUsage getUsage() {
        return new EntryUsage(entries.size(), entryBytes + reservedBytes, limitBytes);
    }

    synchronized void setLimit(long newLimitBytes) {
        limitBytes = newLimitBytes;
    }

    /** Counts space for a value that is not complete, or with a negative {@code byteCount} releases it. */
    synchronized void addReservedBytes(long byteCount) {
        reservedBytes += byteCount;
    }

    synchronized @Nullable EntryHeader findNewest(Digest key) {
        Map.Entry<EntryId, Entry> newest = entries.floorEntry(EntryId.createUpperBound(key));
        return newest != null && newest.getKey().key().equals(key) ? newest.getValue().header : null;
    }

    synchronized @Nullable EntryHeader findEntry(EntryId id) {
        Entry entry = entries.get(id);
        return entry == null ? null : entry.header;
    }

    synchronized List<Offer> listEntries(EntryId afterId, int maxCount, long nowMillis) {
        List<Offer> offers = new ArrayList<>();
        for (Entry entry : entries.tailMap(afterId, false).values()) {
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
        return fitsLimits(EntryFiles.countDiskBytes(header.size()), 1)
                || (!entriesByUse.isEmpty() && entriesByUse.first().useMillis < useMillis);
    }

    /** Makes the entry the most recently used. Returns whether the caller is to save that time. */
    synchronized boolean recordRead(EntryId id, long nowMillis) {
        Entry entry = entries.get(id);
        if (entry == null) {
            return false;
        }
        entry.hasBeenRead = true;
        setUseTime(entry, nowMillis);
        if (nowMillis - entry.savedUseMillis < USE_SAVE_INTERVAL_MILLIS) {
            return false;
        }
        entry.savedUseMillis = nowMillis;
        return true;
    }

    /** Adds an entry, and removes all but the newest write of its key, except those that a client may be downloading. */
    synchronized List<EntryHeader> addEntry(EntryHeader header, long useMillis) {
        var added = new Entry(header);
        if (entries.putIfAbsent(header.id(), added) != null) {
            return List.of();
        }
        entryBytes += EntryFiles.countDiskBytes(header.size());
        added.savedUseMillis = useMillis;
        setUseTime(added, useMillis);

        List<EntryHeader> removed = new ArrayList<>();
        List<Entry> writes = listWrites(EntryId.createUpperBound(header.id().key()));
        for (Entry replaced : writes.subList(0, writes.size() - 1)) {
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

    /** Removes the least recently used entry if a limit is exceeded. */
    synchronized List<EntryHeader> evictEntry() {
        if (fitsLimits(0, 0) || entriesByUse.isEmpty()) {
            return List.of();
        }
        EntryId id = entriesByUse.first().header.id();
        evictions.recordEviction(id);
        return removeEntry(id);
    }

    synchronized List<EntryHeader> expireReplacedEntries(long nowMillis) {
        return List.copyOf(replacedEntries).stream()
                .filter(entry -> nowMillis - entry.useMillis >= REPLACED_LIFETIME_MILLIS)
                .map(this::unlinkEntry)
                .toList();
    }

    private boolean fitsLimits(long addedBytes, int addedCount) {
        return entryBytes + reservedBytes + addedBytes <= limitBytes
                && entries.size() + addedCount <= Math.min(maxEntryCount, limitBytes / BYTES_PER_INODE);
    }

    /** Returns the writes of a key up to {@code lastId}, oldest first. */
    private List<Entry> listWrites(EntryId lastId) {
        return List.copyOf(entries.subMap(EntryId.createLowerBound(lastId.key()), true, lastId, true)
                .values());
    }

    private void setUseTime(Entry entry, long useMillis) {
        entriesByUse.remove(entry);
        entry.useMillis = useMillis;
        entry.useSequence = ++lastUseSequence;
        entriesByUse.add(entry);
    }

    private EntryHeader unlinkEntry(Entry entry) {
        entries.remove(entry.header.id());
        entriesByUse.remove(entry);
        replacedEntries.remove(entry);
        entryBytes -= EntryFiles.countDiskBytes(entry.header.size());
        return entry.header;
    }
}
