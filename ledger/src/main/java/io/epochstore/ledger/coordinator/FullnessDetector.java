package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.Command;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Decides {@link NodeInfo#isFull}. Each change moves all of a node's slots, so it has hysteresis in time and in space. */
final class FullnessDetector {
    /** An upload that reserves the last bytes and is then cancelled must make no epoch. */
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A full node takes its slots back once this fraction of its usable space is free. */
    private static final double MIN_FREE_FRACTION = 0.01;

    private final EventLoop loop;
    private final LocalLedger ledger;
    private final DecisionSubmitter submitter;
    private final Map<Integer, ConditionTimer> timersByNodeId = new HashMap<>();

    FullnessDetector(EventLoop loop, LocalLedger ledger) {
        this.loop = loop;
        this.ledger = ledger;
        submitter = new DecisionSubmitter(loop, ledger);
    }

    void evaluateNodes(NavigableMap<Integer, NodeObservation> observations) {
        timersByNodeId.keySet().retainAll(observations.keySet());
        NavigableMap<Boolean, NavigableMap<Integer, Long>> incarnationsByFullness = new TreeMap<>();
        observations.forEach((nodeId, observed) -> {
            NodeInfo node = ledger.getMap().getNode(nodeId);
            ConditionTimer timer = timersByNodeId.computeIfAbsent(nodeId, _ -> new ConditionTimer());
            if (timer.hasHeldFor(
                    node.isFull() ? hasSpace(observed) : observed.isFull(), HOLD_NANOS, loop.readNanos())) {
                incarnationsByFullness
                        .computeIfAbsent(!node.isFull(), _ -> new TreeMap<>())
                        .put(nodeId, node.incarnation());
            }
        });

        // Nodes that have become full go first, since their partitions save blobs with 2 copies meanwhile.
        Map.Entry<Boolean, NavigableMap<Integer, Long>> change = incarnationsByFullness.lastEntry();
        if (change != null) {
            submitter.submitDecision(
                    new Command.ChangeFullness(loop.readWallClockMillis(), change.getKey(), change.getValue()));
        }
    }

    private static boolean hasSpace(NodeObservation observed) {
        NodeStatistics statistics = observed.getStatistics();
        return observed.isResponsive() && statistics.freeBytes() > MIN_FREE_FRACTION * statistics.getUsableBytes();
    }
}
