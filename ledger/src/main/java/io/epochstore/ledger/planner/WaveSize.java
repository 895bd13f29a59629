package io.epochstore.ledger.planner;

import io.epochstore.admin.api.Traffic;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;

/**
 * How much a node is ordered to fetch at a time. A wave costs clients retries and cold caches in proportion to its size
 * and their request rate, and each wave leaves the disks idle until its reports are committed. So waves shrink as
 * the request rate rises, down to {@code wave_size}. But a wave that the node fetches in less time than a
 * report takes would limit its rate, so a node that is fetching gets a larger one. See {@code journal/repair-pacing.md}.
 */
final class WaveSize {
    private static final int MIN_PARTITIONS = 4;

    /** Without clients, a wave is what a node's repair budget fetches in this time. */
    private static final double IDLE_WAVE_SECONDS = 4;

    /** The request rate of one node at which a wave has half of that size. */
    private static final double HALVING_REQUESTS_PER_SECOND = 2;

    /** Well above the time from the end of a partition's copy to the start of its successor's, which is up to 2.5 s under load. */
    private static final long MIN_WAVE_SECONDS = 5;

    private final long baseBytes;
    private final long meanPartitionBytes;

    WaveSize(Settings settings, ClusterObservation observation) {
        double nodeCount = Math.max(1, observation.nodes().size());
        double budgetBytesPerSecond = Math.min(
                (double) settings.getValue(Setting.REPAIR_NODE_RATE),
                (double) settings.getValue(Setting.REPAIR_CLUSTER_RATE) / nodeCount);
        Traffic traffic = observation.sumTraffic();
        double requestsPerSecond = (traffic.readsPerSecond() + traffic.writesPerSecond()) / nodeCount;
        double adaptiveBytes =
                budgetBytesPerSecond * IDLE_WAVE_SECONDS / (1 + requestsPerSecond / HALVING_REQUESTS_PER_SECOND);
        baseBytes = Math.max(settings.getValue(Setting.WAVE_SIZE), (long) adaptiveBytes);
        meanPartitionBytes = Math.max(1, observation.getMeanPartitionBytes());
    }

    long countPartitions(NodeObservation receiver) {
        long waveBytes =
                Math.max(baseBytes, MIN_WAVE_SECONDS * receiver.traffic().movedBytesPerSecond());
        return Math.max(MIN_PARTITIONS, waveBytes / meanPartitionBytes);
    }
}
