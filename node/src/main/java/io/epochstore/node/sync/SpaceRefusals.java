package io.epochstore.node.sync;

import io.epochstore.core.message.LogPage;
import io.epochstore.node.membership.NodeContext;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The partitions in which the store has refused a fetched blob for lack of space. The node's free space does not show them: a blob
 * that is large relative to the disk is refused without making the node full.
 */
final class SpaceRefusals {
    /** Over twice the longest backoff after which {@link LogPuller} fetches a lacking blob again. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private record Refusal(LogPage.Entry entry, long timeNanos) {}

    private final NodeContext context;
    private final NavigableMap<Integer, Refusal> latestRefusals = new TreeMap<>();

    SpaceRefusals(NodeContext context) {
        this.context = context;
    }

    void recordRefusal(int partition, LogPage.Entry entry) {
        latestRefusals.put(partition, new Refusal(entry, context.loop().readNanos()));
    }

    /** Returns the assigned partitions that still lack a recently refused blob. */
    List<Integer> listPartitions() {
        long nowNanos = context.loop().readNanos();
        latestRefusals
                .entrySet()
                .removeIf(entry -> nowNanos - entry.getValue().timeNanos() > EXPIRY_NANOS
                        || !context.view().isAssignedTo(entry.getKey())
                        || !BlobFetcher.isLacking(
                                context.store(), entry.getValue().entry()));
        return List.copyOf(latestRefusals.keySet());
    }
}
