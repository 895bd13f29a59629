package io.epochstore.node.membership;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.settings.Setting;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Which nodes relay probes, as each node computes it from its map. Every node is its own relay if all can probe one member more than a
 * majority every 10 ms, within {@code majority_probe_rate}. Otherwise there are as many relays as can each do so every 1.8 ms.
 *
 * @param relayIds empty if no node is {@code UP}
 * @param ownRelayId the relay of this node's group
 * @param spacingNanos the least time between a relay's batches
 * @param probeSpacingNanos the least mean time between a node's own probes
 */
record RelayPlan(List<Integer> relayIds, int ownRelayId, long spacingNanos, long probeSpacingNanos) {
    /** A relay adds a round trip and two passes through a busy node's loop, which cost more than half of this. */
    private static final long MAX_DIRECT_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final double BATCH_SPACING_SECONDS = 0.0018;

    /** A second relay can take over from a failed one, however low the rate is. */
    private static final int MIN_RELAY_COUNT = 2;

    private static final long MAX_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    static boolean canRelay(NodeInfo node) {
        return node.health() == NodeHealth.UP && node.state() != NodeState.RETIRED;
    }

    static RelayPlan computePlan(ClusterMap map, int ownId, int memberCount) {
        List<Integer> nodeIds = map.nodes().stream()
                .filter(RelayPlan::canRelay)
                .map(NodeInfo::id)
                .toList();
        long memberRate = Math.max(1, map.settings().getValue(Setting.MAJORITY_PROBE_RATE));
        double batchRate = (double) memberRate * memberCount / Math.min(memberCount, memberCount / 2 + 2);
        long directSpacingNanos = (long) (TimeUnit.SECONDS.toNanos(nodeIds.size()) / batchRate);
        if (directSpacingNanos <= MAX_DIRECT_SPACING_NANOS) {
            return new RelayPlan(nodeIds, ownId, 0, directSpacingNanos);
        }
        double affordableCount = batchRate * BATCH_SPACING_SECONDS;
        int relayCount = Math.min(nodeIds.size(), Math.max(MIN_RELAY_COUNT, (int) affordableCount));
        List<Integer> relayIds = IntStream.range(0, relayCount)
                .mapToObj(index -> nodeIds.get(Math.ceilDiv(index * nodeIds.size(), relayCount)))
                .toList();
        int ownIndex = nodeIds.indexOf(ownId);
        return new RelayPlan(
                relayIds,
                ownIndex < 0 ? ownId : relayIds.get(ownIndex * relayCount / nodeIds.size()),
                Math.min((long) (TimeUnit.SECONDS.toNanos(relayCount) / batchRate), MAX_SPACING_NANOS),
                0);
    }
}
