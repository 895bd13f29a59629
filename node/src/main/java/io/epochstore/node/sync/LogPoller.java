package io.epochstore.node.sync;

import io.epochstore.node.membership.NodeContext;
import io.epochstore.node.sync.PartitionSync.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Pulls every peer's logs in turn without an announcement, which a node that accepts no connections never receives. It
 * causes at most one request per interval, whatever the number of nodes and partitions.
 */
final class LogPoller {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final NodeContext context;
    private final LogPuller puller;

    /** The rest of the present cycle. Each batch is one request to one peer. */
    private final Deque<List<Source>> batches = new ArrayDeque<>();

    LogPoller(NodeContext context, LogPuller puller) {
        this.context = context;
        this.puller = puller;
    }

    void start() {
        context.loop().scheduleRepeating(INTERVAL_NANOS, this::pollNextBatch);
    }

    private void pollNextBatch() {
        if (batches.isEmpty()) {
            planCycle();
        }
        if (!batches.isEmpty()) {
            // A source with a gap is pulled again after its own backoff.
            batches.removeFirst().stream().filter(source -> !source.hasGap).forEach(puller::requestPull);
        }
    }

    private void planCycle() {
        Map<Integer, List<Source>> sourcesByPeer = new TreeMap<>();
        for (PartitionSync sync : puller.listPartitions()) {
            for (Source source : sync.listSources()) {
                sourcesByPeer
                        .computeIfAbsent(source.nodeId, _ -> new ArrayList<>())
                        .add(source);
            }
        }
        sourcesByPeer.keySet().removeIf(peerId -> !PeerHealth.isUp(context, peerId));
        List<List<Source>> cycle = new ArrayList<>();
        for (List<Source> sources : sourcesByPeer.values()) {
            for (int start = 0; start < sources.size(); start += LogPuller.MAX_CURSORS_PER_PULL) {
                cycle.add(sources.subList(start, Math.min(sources.size(), start + LogPuller.MAX_CURSORS_PER_PULL)));
            }
        }
        // In the order of their IDs, nodes that started together would all poll the same peer at once.
        Collections.shuffle(cycle, context.loop().getRandom());
        batches.addAll(cycle);
    }
}
