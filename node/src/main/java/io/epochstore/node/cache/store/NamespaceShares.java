package io.epochstore.node.cache.store;

import io.epochstore.core.message.EntryHeader;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's cache among the namespaces, in bytes and in entries, and selects what to evict. Guarded by its {@link EntryIndex}.
 *
 * <p>A write to a namespace with a quota evicts only that namespace's entries. So that it can still write to a full cache, it has a
 * reservation, which counts as used. Free space lets it grow further, up to its maximum. All other namespaces share the rest.
 */
final class NamespaceShares {
    /** The default of ext4. Entries then take no larger a share of the inodes than the limit is of the disk. */
    private static final int BYTES_PER_INODE = 16 << 10;

    /** All reservations together take at most the limit divided by this. */
    private static final int RESERVATION_DIVISOR = 8;

    private static final class Share {
        final NavigableSet<IndexedEntry> entriesByUse = new TreeSet<>(IndexedEntry.USE_ORDER);
        long entryBytes;
        long partialBytes;
        boolean hasQuota;
        long reservedBytes;
        long reservedCount;
        long maxBytes = Long.MAX_VALUE;
        long maxCount = Long.MAX_VALUE;

        /** Whether it has grown since the limits last held. */
        boolean hasGrown;

        /** With a quota and no entry left to evict, its partial values must not displace the entries of others. */
        long getChargedBytes() {
            return hasQuota && entriesByUse.isEmpty()
                    ? reservedBytes
                    : Math.max(reservedBytes, entryBytes + partialBytes);
        }

        long getChargedCount() {
            return Math.max(reservedCount, entriesByUse.size());
        }

        boolean fitsMaximum(long addedBytes, int addedCount) {
            return entryBytes + partialBytes + addedBytes <= maxBytes && entriesByUse.size() + addedCount <= maxCount;
        }
    }

    private final int maxEntryCount;
    private final Map<Long, Share> shares = new HashMap<>();
    private Map<Long, Long> quotas = Map.of();
    private long usedBytes;
    private long limitBytes;

    NamespaceShares(int maxEntryCount) {
        this.maxEntryCount = maxEntryCount;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    void setLimit(long newLimitBytes) {
        limitBytes = newLimitBytes;
        updateShares();
    }

    void setQuotas(Map<Long, Long> newQuotas) {
        quotas = newQuotas;
        updateShares();
    }

    void addPartialBytes(long namespaceId, long byteCount) {
        Share share = getShare(namespaceId);
        share.partialBytes += byteCount;
        share.hasGrown |= byteCount > 0;
        usedBytes += byteCount;
    }

    void addEntry(IndexedEntry entry) {
        Share share = getShare(entry.header.namespaceId());
        long diskBytes = EntryFiles.countDiskBytes(entry.header.size());
        share.entriesByUse.add(entry);
        share.entryBytes += diskBytes;
        share.hasGrown = true;
        usedBytes += diskBytes;
    }

    void removeEntry(IndexedEntry entry) {
        Share share = getShare(entry.header.namespaceId());
        long diskBytes = EntryFiles.countDiskBytes(entry.header.size());
        share.entriesByUse.remove(entry);
        share.entryBytes -= diskBytes;
        usedBytes -= diskBytes;
    }

    void setUseTime(IndexedEntry entry, long useMillis, long useSequence) {
        NavigableSet<IndexedEntry> entriesByUse = getShare(entry.header.namespaceId()).entriesByUse;
        entriesByUse.remove(entry);
        entry.useMillis = useMillis;
        entry.useSequence = useSequence;
        entriesByUse.add(entry);
    }

    /** Whether the namespace's maximum holds the value, and its {@code unwrittenBytes} beside all partial values. */
    boolean hasShareFor(EntryHeader header, long unwrittenBytes) {
        Share share = getShare(header.namespaceId());
        return Math.max(EntryFiles.countDiskBytes(header.size()), share.partialBytes + unwrittenBytes)
                <= share.maxBytes;
    }

    /** Whether an entry that was last used at {@code useMillis} would not be the next to be evicted. */
    boolean wouldKeep(EntryHeader header, long useMillis) {
        Share share = getShare(header.namespaceId());
        long diskBytes = EntryFiles.countDiskBytes(header.size());
        long addedBytes = share.entryBytes + share.partialBytes + diskBytes - share.getChargedBytes();
        long addedCount = share.entriesByUse.size() + 1 - share.getChargedCount();
        if (share.fitsMaximum(diskBytes, 1) && addedBytes <= countFreeBytes() && addedCount <= countFreeEntries()) {
            return true;
        }
        IndexedEntry oldest = findOldest(other -> share.hasQuota ? other.equals(share) : !other.hasQuota);
        return oldest != null && oldest.useMillis < useMillis;
    }

    /** Returns the entry to evict next, or null if all limits hold. */
    @Nullable
    IndexedEntry findVictim() {
        IndexedEntry victim = findOldest(share -> !share.fitsMaximum(0, 0));
        if (victim != null) {
            return victim;
        }
        boolean lacksBytes = countFreeBytes() < 0;
        boolean lacksEntries = countFreeEntries() < 0;
        if (!lacksBytes && !lacksEntries) {
            shares.values().forEach(share -> share.hasGrown = false);
            return null;
        }
        Predicate<Share> exceedsReservation = share -> (lacksBytes && share.getChargedBytes() > share.reservedBytes)
                || (lacksEntries && share.getChargedCount() > share.reservedCount);
        victim = findOldest(exceedsReservation.and(share -> share.hasQuota && share.hasGrown));
        return victim != null ? victim : findOldest(exceedsReservation);
    }

    private @Nullable IndexedEntry findOldest(Predicate<Share> filter) {
        return shares.values().stream()
                .filter(share -> !share.entriesByUse.isEmpty() && filter.test(share))
                .map(share -> share.entriesByUse.first())
                .min(IndexedEntry.USE_ORDER)
                .orElse(null);
    }

    private long countFreeBytes() {
        return limitBytes
                - shares.values().stream().mapToLong(Share::getChargedBytes).sum();
    }

    private long countFreeEntries() {
        return getLimitCount()
                - shares.values().stream().mapToLong(Share::getChargedCount).sum();
    }

    private long getLimitCount() {
        return Math.min(maxEntryCount, limitBytes / BYTES_PER_INODE);
    }

    private Share getShare(long namespaceId) {
        return shares.computeIfAbsent(namespaceId, _ -> new Share());
    }

    private void updateShares() {
        shares.values().removeIf(share -> share.entriesByUse.isEmpty() && share.partialBytes == 0);
        quotas.keySet().forEach(this::getShare);
        shares.forEach((namespaceId, share) -> updateShare(share, quotas.getOrDefault(namespaceId, 0L)));
    }

    /** The maximums are equal parts of the limit, with one part left for the namespaces without a quota. */
    private void updateShare(Share share, long quotaBytes) {
        share.hasQuota = quotaBytes != 0;
        if (share.hasQuota) {
            int quotaCount = quotas.size();
            share.maxBytes = Math.min(quotaBytes, limitBytes / (quotaCount + 1));
            share.maxCount = Math.min(Math.ceilDiv(quotaBytes, BYTES_PER_INODE), getLimitCount() / (quotaCount + 1));
            share.reservedBytes = Math.min(share.maxBytes, limitBytes / RESERVATION_DIVISOR / quotaCount);
            share.reservedCount = Math.min(share.maxCount, getLimitCount() / RESERVATION_DIVISOR / quotaCount);
        } else {
            share.maxBytes = Long.MAX_VALUE;
            share.maxCount = Long.MAX_VALUE;
            share.reservedBytes = 0;
            share.reservedCount = 0;
        }
    }
}
