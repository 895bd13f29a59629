package io.epochstore.ledger.planner;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a node's present incarnation has reported of its partitions.
 *
 * @param baselineUsage a report so old that every healthy peer has since copied its blobs and reported them
 * @param damagedPartitions those in which it knows of a damaged or unreadable copy
 * @param laggingPartitions those in which it has for several seconds lacked blobs that a peer lists
 * @param unverifiedPartitions those that it has yet to verify so that a peer is safe to stop
 */
public record NodeContents(
        UsageReport latestUsage,
        UsageReport baselineUsage,
        Set<Integer> damagedPartitions,
        Set<Integer> laggingPartitions,
        Set<Integer> unverifiedPartitions) {
    public static final NodeContents UNKNOWN =
            new NodeContents(UsageReport.NONE, UsageReport.NONE, Set.of(), Set.of(), Set.of());

    /** Returns the damaged and the lagging partitions, in ascending order. */
    List<Integer> listDeficientPartitions() {
        return Stream.concat(damagedPartitions.stream(), laggingPartitions.stream())
                .mapToInt(Integer::intValue)
                .sorted()
                .distinct()
                .boxed()
                .toList();
    }

    /** Returns the number of this node's blobs that the latest report of each healthy peer includes. */
    public long getBaselineBlobCount(int partition) {
        return Math.min(baselineUsage.getBlobCount(partition), latestUsage.getBlobCount(partition));
    }
}
