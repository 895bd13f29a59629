package io.epochstore.store.index;

import io.epochstore.core.ClaimUsage;
import io.epochstore.store.format.Bytes;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sums over one partition's entries, for each live generation. With them, a cutoff takes effect on usage and on the
 * checkpoint's hash without a visit to any entry.
 */
final class ClaimTotals {
    private static final class Sums {
        int claimCount;
        long byteCount;
        long sequenceHash;
    }

    private final ClaimTable claims;
    private final IntObjectMap<Sums> sumsByClaimId = new IntObjectHashMap<>(2);
    /** The sums that were changed last, which spares most appends the map's cache misses. */
    private @Nullable Sums lastSums;

    private int lastClaimId;
    private long sequenceHash;
    private int endedCount;

    /** Whether the sums are part of the table's usage. Recovery's threads must not change that. */
    private boolean isPublished;

    ClaimTotals(ClaimTable claims) {
        this.claims = claims;
    }

    void addEntry(IndexEntry entry) {
        changeSums(entry, 1);
    }

    void removeEntry(IndexEntry entry) {
        changeSums(entry, -1);
    }

    /** Must follow each {@link ClaimTable#setCutoffs}. */
    void applyCutoffs() {
        for (int claimId : List.copyOf(sumsByClaimId.keySet())) {
            if (claims.hasEnded(claimId)) {
                Sums sums = sumsByClaimId.remove(claimId);
                endedCount += sums.claimCount;
                sequenceHash -= sums.sequenceHash;
            }
        }
    }

    /** Adds the sums to the table's usage, or subtracts them. {@code shouldPublish} must differ from the present state. */
    void setPublished(boolean shouldPublish) {
        isPublished = shouldPublish;
        long sign = shouldPublish ? 1 : -1;
        sumsByClaimId.forEach(
                (claimId, sums) -> claims.addUsage(claimId, sign * sums.claimCount, sign * sums.byteCount));
    }

    List<ClaimUsage> listUsage() {
        List<ClaimUsage> usages = new ArrayList<>(sumsByClaimId.size());
        sumsByClaimId.forEach((claimId, sums) ->
                usages.add(new ClaimUsage(claims.getClaim(claimId), sums.claimCount, sums.byteCount)));
        return usages;
    }

    /** Returns an order-independent hash of the live claims' sequences. */
    long getSequenceHash() {
        return sequenceHash;
    }

    /** Returns the number of entries that have ended and are not removed. */
    int getEndedCount() {
        return endedCount;
    }

    private void changeSums(IndexEntry entry, int sign) {
        if (claims.hasEnded(entry.claimId())) {
            endedCount += sign;
            return;
        }
        Sums sums = lastSums != null && lastClaimId == entry.claimId() ? lastSums : sumsByClaimId.get(entry.claimId());
        if (sums == null) {
            sums = new Sums();
            sumsByClaimId.put(entry.claimId(), sums);
        }
        long byteCount = sign * entry.copy().size();
        long hash = sign * Bytes.mixBits(entry.sequence());
        sums.claimCount += sign;
        sums.byteCount += byteCount;
        sums.sequenceHash += hash;
        sequenceHash += hash;
        lastClaimId = entry.claimId();
        lastSums = sums.claimCount == 0 ? null : sums;
        if (lastSums == null) {
            sumsByClaimId.remove(entry.claimId());
        }
        if (isPublished) {
            claims.addUsage(entry.claimId(), sign, byteCount);
        }
    }
}
