package io.epochstore.bench;

import io.epochstore.bench.workload.Workload;
import io.epochstore.bench.workload.WorkloadParser;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Workloads and cluster maps for tests. */
public final class Fixtures {
    public static final List<String> LEDGER_NAMES = List.of("ledger-1", "ledger-2", "ledger-3");

    private Fixtures() {}

    /** Returns a small workload as JSON. Single quotes in {@code events} stand for double quotes. */
    public static String createWorkloadJson(String events) {
        return """
                {'cluster': {'nodes': 6}, 'preload_blobs': 200, 'warmup_s': 0.05, 'clients': 4,
                 'sizes': [{'weight': 50, 'min_bytes': 0, 'max_bytes': 4096}, {'weight': 1, 'min_bytes': 60000, 'max_bytes': 1200000}],
                 'phases': [{'duration_s': 0.25, 'ops_per_s': 4000, 'mix': {'put': 0.3, 'get': 0.6, 'find_missing': 0.1},
                   'find_missing_batch': 5, 'duplicate_put_fraction': 0.25, 'absent_fraction': 0.1, 'recent_fraction': 0.2,
                   'read_after_write_fraction': 0.1, 'hot_blobs': 2, 'hot_fraction': 0.05, 'zipf_exponent': 0.99}],
                 'events': [%s]}
                """.formatted(events).replace('\'', '"');
    }

    public static Workload parseWorkload(String json) {
        return WorkloadParser.parseJson(json.getBytes(StandardCharsets.UTF_8));
    }

    public static Workload createWorkload(String events) {
        return parseWorkload(createWorkloadJson(events));
    }

    /**
     * Returns a settled map with 16 partitions. Node {@code i} is {@code node-i} in rack {@code i % 3}, and partition 0 is on
     * nodes 0, 1 and 2.
     */
    public static ClusterMap createMap(long epoch, int activeCount, int pendingCount) {
        List<NodeInfo> nodes = IntStream.range(0, activeCount + pendingCount)
                .mapToObj(id -> new NodeInfo(
                        id,
                        new NodeProfile(new Endpoint("node-" + id, "127.0.0.1", 1), "", "rack-" + id % 3, "host", 1),
                        new UUID(0, id),
                        1,
                        1,
                        id < activeCount ? NodeState.ACTIVE : NodeState.PENDING,
                        NodeHealth.UP,
                        0))
                .toList();
        List<Assignment> assignments = IntStream.range(0, 16)
                .mapToObj(index -> new ReplicaSet(
                        index % activeCount, (index + 1) % activeCount, (index + 2) % activeCount, 1, 0, 0))
                .map(set -> new Assignment(
                        set,
                        List.of(),
                        set.listNodeIds().stream()
                                .map(id -> new SyncedEpoch(id, 1))
                                .toList(),
                        List.of(),
                        1))
                .toList();
        return new ClusterMap(new UUID(0, 0), epoch, 4, Settings.DEFAULTS, nodes, assignments, List.of());
    }
}
