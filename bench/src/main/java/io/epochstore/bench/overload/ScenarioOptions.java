package io.epochstore.bench.overload;

import io.epochstore.bench.workload.Workload;
import java.util.Map;

/**
 * The scale of the scenarios.
 *
 * @param windowSeconds the unit of which each measured period is a multiple
 * @param threadCount the event loops on which the clients that cause the overload run
 * @param restartClientCount the clients of the node that restarts
 * @param transferCount the simultaneous uploads, and the slow clients
 * @param uploadClientCount the clients among which the simultaneous uploads are divided
 */
public record ScenarioOptions(
        int warmupSeconds,
        int windowSeconds,
        int threadCount,
        int restartClientCount,
        int transferCount,
        int uploadClientCount,
        long bulkBlobBytes) {
    /** With three nodes, each holds every blob. */
    public static final Workload.ClusterShape CLUSTER_SHAPE = new Workload.ClusterShape(3, 3, 1, Map.of());
}
