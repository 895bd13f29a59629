package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The storage nodes of one map that keep the ledger's high-water marks: those that are neither failed nor retired. They
 * are identified by store ID, since a node with a new data directory has lost its mark.
 */
public record WitnessSet(List<UUID> storeIds) {
    private static final int MIN_MARK_COUNT = 3;
    private static final int NODES_PER_MARK = 10;

    public static boolean isWitness(NodeInfo node) {
        return node.health() != NodeHealth.FAILED && node.state() != NodeState.RETIRED;
    }

    /** Returns {@code k}: how many of the nodes must store the mark of a decision. */
    public int getWriteQuorum() {
        int nodeCount = storeIds.size();
        return Math.min(Math.ceilDiv(nodeCount, 2), Math.max(MIN_MARK_COUNT, nodeCount / NODES_PER_MARK));
    }

    /** Returns how many answers include a node of every write quorum. For an empty set that number is unattainable. */
    public int getReadQuorum() {
        return storeIds.size() - getWriteQuorum() + 1;
    }

    public long countResponders(Set<UUID> responderIds) {
        return storeIds.stream().filter(responderIds::contains).count();
    }
}
