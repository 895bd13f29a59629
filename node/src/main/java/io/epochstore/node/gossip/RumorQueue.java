package io.epochstore.node.gossip;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The nodes whose state has recently changed, each with the number of times that it has been sent. */
final class RumorQueue {
    /** With this many transmissions per decimal digit of the cluster size, a rumor almost surely reaches every node. */
    private static final int TRANSMISSION_FACTOR = 4;

    /** Ordered by the next transmission: a new entry goes first, and a sent one last. */
    private final LinkedHashMap<Integer, Integer> sendCountsByNodeId = new LinkedHashMap<>();

    void addRumor(int nodeId) {
        sendCountsByNodeId.putFirst(nodeId, 0);
    }

    boolean isEmpty() {
        return sendCountsByNodeId.isEmpty();
    }

    /** Returns up to {@code maxCount} nodes for one datagram, and forgets those that have been sent often enough. */
    List<Integer> takeNodeIds(int maxCount, int peerCount) {
        if (isEmpty()) {
            return List.of();
        }
        int maxSendCount = TRANSMISSION_FACTOR * (int) Math.ceil(Math.log10(peerCount + 2));
        List<Integer> nodeIds = new ArrayList<>();
        for (int remaining = Math.min(maxCount, sendCountsByNodeId.size()); remaining > 0; remaining--) {
            Map.Entry<Integer, Integer> entry = sendCountsByNodeId.pollFirstEntry();
            nodeIds.add(entry.getKey());
            if (entry.getValue() + 1 < maxSendCount) {
                sendCountsByNodeId.putLast(entry.getKey(), entry.getValue() + 1);
            }
        }
        return nodeIds;
    }
}
