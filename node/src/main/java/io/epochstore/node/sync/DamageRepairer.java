package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.LogPage;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.index.CopyState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Has the fetcher verify or replace the copies that were found damaged or unreadable. A copy that stays damaged is retried
 * with a backoff, so that it neither occupies the disk nor hides the copies after it.
 */
final class DamageRepairer {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_BACKOFF_SHIFT = 4;
    private static final int MAX_COPIES_PER_PASS = 1024;

    private record Backoff(int shift, long duePass) {}

    private final NodeContext context;
    private final BlobFetcher fetcher;
    private final UnavailableBlobs unavailableBlobs;
    private final Map<Digest, Backoff> backoffs = new HashMap<>();
    private long passCount;

    /** The part of the store's damaged copies that the last pass listed. It advances with each pass, and wraps around. */
    private List<LogPage.Entry> window = List.of();

    private long windowOffset;

    DamageRepairer(NodeContext context, BlobFetcher fetcher, UnavailableBlobs unavailableBlobs) {
        this.context = context;
        this.fetcher = fetcher;
        this.unavailableBlobs = unavailableBlobs;
    }

    void start() {
        context.loop().schedule(INTERVAL_NANOS, this::repairCopies);
    }

    private void repairCopies() {
        passCount++;
        var countdown = new Countdown(this::start);
        ClusterMap map = context.view().findMap();
        if (map != null) {
            Map<Integer, List<LogPage.Entry>> copiesByPartition = new TreeMap<>();
            List<LogPage.Entry> entries = new ArrayList<>(listDueCopies());
            entries.forEach(copy -> extendBackoff(copy.digest()));
            entries.addAll(unavailableBlobs.beginRecheck());
            for (LogPage.Entry copy : entries) {
                copiesByPartition
                        .computeIfAbsent(map.getPartition(copy.digest()), _ -> new ArrayList<>())
                        .add(copy);
            }
            copiesByPartition.forEach((partition, copies) -> {
                // An assigned node discards a copy only once no source has the blob.
                if (!context.view().isAssignedTo(partition)) {
                    copies.removeIf(copy -> unavailableBlobs.discardIfDeclaredLost(copy.digest()));
                }
                countdown.increment();
                fetcher.fetchBlobs(partition, copies, null, TransferKind.BACKFILL, countdown::decrement);
            });
        }
        countdown.decrement();
    }

    private List<LogPage.Entry> listDueCopies() {
        // The expiry bounds the map, however many copies are damaged.
        backoffs.entrySet()
                .removeIf(entry -> !isDamaged(entry.getKey())
                        || passCount - entry.getValue().duePass() > 1 << MAX_BACKOFF_SHIFT);
        windowOffset = window.size() < MAX_COPIES_PER_PASS
                ? 0
                : windowOffset
                        + window.stream()
                                .filter(copy -> isDamaged(copy.digest()))
                                .count();
        window = context.store().listDamagedCopies(windowOffset, MAX_COPIES_PER_PASS);
        return window.stream()
                .filter(copy -> {
                    Backoff backoff = backoffs.get(copy.digest());
                    return backoff == null
                            || backoff.duePass() <= passCount
                            || context.store().isDeclaredLost(copy.digest());
                })
                .toList();
    }

    private boolean isDamaged(Digest digest) {
        return context.store().getCopyState(digest) == CopyState.DAMAGED;
    }

    private void extendBackoff(Digest digest) {
        Backoff previous = backoffs.get(digest);
        int shift = previous == null ? 0 : Math.min(previous.shift() + 1, MAX_BACKOFF_SHIFT);
        backoffs.put(digest, new Backoff(shift, passCount + (1L << shift)));
    }
}
