package io.epochstore.node.sync;

import io.epochstore.core.LogPage;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.node.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Replaces the copies that a read or the scrub found damaged, and discards those whose loss is declared. */
public final class DamageRepairer {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_COPIES_PER_PASS = 1024;

    private final NodeContext context;
    private final BlobFetcher fetcher;

    public DamageRepairer(NodeContext context, BlobFetcher fetcher) {
        this.context = context;
        this.fetcher = fetcher;
    }

    public void start() {
        context.loop().schedule(INTERVAL_NANOS, this::repairCopies);
    }

    private void repairCopies() {
        var countdown = new Countdown(this::start);
        if (context.view().hasPlacement()) {
            ClusterMap map = context.view().getMap();
            Map<Integer, List<LogPage.Entry>> copiesByPartition = new TreeMap<>();
            for (LogPage.Entry copy : context.store().listDamagedCopies(MAX_COPIES_PER_PASS)) {
                // An unnamed node fetches nothing. A named one discards the copy once no source has the blob.
                if (!context.view().isNamedBy(map.getPartition(copy.digest()))
                        && map.lostDigests().stream()
                                .anyMatch(lost -> lost.digest().equals(copy.digest()))) {
                    context.store().discardDamagedCopy(copy.digest());
                } else {
                    copiesByPartition
                            .computeIfAbsent(map.getPartition(copy.digest()), key -> new ArrayList<>())
                            .add(copy);
                }
            }
            copiesByPartition.forEach((partition, copies) -> {
                countdown.increment();
                fetcher.fetchBlobs(partition, copies, context.view().getSelf().id(), true, countdown::decrement);
            });
        }
        countdown.decrement();
    }
}
