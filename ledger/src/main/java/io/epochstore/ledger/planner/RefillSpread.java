package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.state.Move;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Repairs the partitions of a node that has returned with an empty disk as fast as those of a dead node. Alone, the node would
 * fetch its whole share while those partitions have two copies. So it keeps only as many as each other node gets, and is the origin of
 * the rest, which return in waves once they have three copies. See {@code journal/replaced-disks.md}.
 */
final class RefillSpread {
    /** A refill of up to this many waves takes under a minute, which is not worth moving the data twice. */
    private static final int MAX_UNSPREAD_WAVE_COUNT = 256;

    private record Refill(int partition, int slot, long storedBytes, long missingBytes) {}

    private final Layout layout;
    private final NodeSelector selector;
    private final PlanBuilder plan;

    /** For each node, the partitions that it fetches and that {@link Layout#getIncomingCount} does not count. */
    private final int[] pendingCounts;

    RefillSpread(Layout layout, NodeSelector selector, PlanBuilder plan) {
        this.layout = layout;
        this.selector = selector;
        this.plan = plan;
        pendingCounts = new int[layout.getState().lastNodeId() + 1];
    }

    /** Returns whether a slot changes its home. */
    boolean planMoves() {
        Map<Integer, List<Refill>> refillsByNodeId = new TreeMap<>();
        layout.getState().partitionIndex().streamIrregular().forEach(partition -> {
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                int nodeId = layout.getMemberId(partition, slot);
                if (isRefilling(partition, slot, nodeId)) {
                    refillsByNodeId
                            .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                            .add(describeRefill(partition, slot, nodeId));
                    pendingCounts[nodeId]++;
                }
            }
        });
        boolean hasMoves = false;
        for (Map.Entry<Integer, List<Refill>> entry : refillsByNodeId.entrySet()) {
            hasMoves |= spreadRefills(entry.getKey(), entry.getValue());
        }
        return hasMoves;
    }

    private boolean isRefilling(int partition, int slot, int nodeId) {
        Assignment assignment = layout.getAssignment(partition);
        return layout.getHomeId(partition, slot) == nodeId
                && layout.isAvailable(nodeId)
                && !assignment.isFullHolder(nodeId)
                && assignment.hasSetLostBy(layout.getState().map().getNode(nodeId));
    }

    private Refill describeRefill(int partition, int slot, int nodeId) {
        long storedBytes =
                layout.getObservation().getNode(nodeId).contents().latestUsage().getByteCount(partition);
        return new Refill(partition, slot, storedBytes, Math.max(0, layout.getPartitionBytes(partition) - storedBytes));
    }

    private boolean spreadRefills(int nodeId, List<Refill> refills) {
        long waveBytes = layout.getState().map().settings().getValue(Setting.WAVE_SIZE);
        if (refills.stream().mapToLong(Refill::missingBytes).sum() / MAX_UNSPREAD_WAVE_COUNT <= waveBytes) {
            return false;
        }
        // The node fetches in ascending order, so it keeps the partitions that it has begun or would begin first.
        refills.sort(Comparator.comparingLong(Refill::storedBytes).thenComparingInt(refill -> -refill.partition));
        boolean hasMoves = false;
        for (Refill refill : refills) {
            if (plan.isDecided(refill.partition) || refill.storedBytes > refill.missingBytes) {
                continue;
            }
            int targetId = selector.selectLeastBusyHome(refill.partition, refill.slot, this::countFetches);
            if (targetId != NO_NODE
                    && countFetches(targetId) + 1 < countFetches(nodeId)
                    && layout.computeHomePenalty(refill.partition, refill.slot, targetId)
                            <= layout.computeHomePenalty(refill.partition, refill.slot, nodeId)) {
                int oldFetchCount = countFetches(targetId);
                plan.addMove(Move.Kind.EVACUATE, refill.partition, refill.slot, targetId);
                // The layout does not count a move that waits for its gate.
                pendingCounts[targetId] += oldFetchCount + 1 - countFetches(targetId);
                pendingCounts[nodeId]--;
                hasMoves = true;
            }
        }
        return hasMoves;
    }

    private int countFetches(int nodeId) {
        return pendingCounts[nodeId] + layout.getIncomingCount(nodeId);
    }
}
