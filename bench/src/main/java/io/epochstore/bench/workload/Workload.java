package io.epochstore.bench.workload;

import java.util.List;
import java.util.Map;

/**
 * A validated workload file. {@code docs/benchmark.md} defines the format.
 *
 * @param retentionSeconds 0 if the blobs are in {@code default}, and so never expire
 */
public record Workload(
        String name,
        long seed,
        ClusterShape cluster,
        int preloadBlobCount,
        double warmupSeconds,
        double settleTimeoutSeconds,
        int clientCount,
        List<SizeBucket> sizes,
        List<Phase> phases,
        List<Event> events,
        int retentionSeconds) {

    /** The cluster at the start of the run. */
    public record ClusterShape(int nodeCount, int rackCount, int ledgerCount, Map<String, String> settings) {}

    /** Sizes that are log-uniform in {@code [minBytes, maxBytes]}, with a weight relative to the other buckets. */
    public record SizeBucket(double weight, long minBytes, long maxBytes) {}

    /** Returns the length of the timed phases. */
    public double getDurationSeconds() {
        return phases.stream().mapToDouble(Phase::durationSeconds).sum();
    }

    /** Returns the number of hot blobs, which are written with the preload but are outside its Zipf distribution. */
    public int getHotBlobCount() {
        return phases.stream()
                .mapToInt(phase -> phase.reads().hotBlobCount())
                .max()
                .orElse(0);
    }

    /** Returns the number of storage processes that {@code add} events need beyond the initial nodes. */
    public int getSpareNodeCount() {
        return events.stream()
                .filter(event -> event.selector() == Selector.SPARE)
                .mapToInt(Event::count)
                .sum();
    }

    public boolean hasPartition() {
        return events.stream().anyMatch(event -> event.action() == Action.PARTITION);
    }
}
