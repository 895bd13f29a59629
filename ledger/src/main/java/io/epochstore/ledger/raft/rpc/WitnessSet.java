package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.Response;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The storage nodes of one map that keep the ledger's high-water marks: those that are neither failed nor retired. They
 * are identified by store ID, since a node with a new data directory has lost its mark.
 */
public record WitnessSet(List<UUID> storeIds) {
    private static final int MIN_MARK_COUNT = 3;
    private static final int NODES_PER_MARK = 10;

    /** The nodes that a read quorum shares with every write quorum, since one of them may have an old disk. */
    private static final int SHARED_NODE_COUNT = 2;

    public static boolean isWitness(NodeInfo node) {
        return node.health() != NodeHealth.FAILED && node.state() != NodeState.RETIRED;
    }

    /** Returns {@code k}: how many of the nodes must store the mark of a decision. */
    public int getWriteQuorum() {
        int nodeCount = storeIds.size();
        return nodeCount <= SHARED_NODE_COUNT
                ? nodeCount
                : Math.min(nodeCount - 1, Math.max(MIN_MARK_COUNT, nodeCount / NODES_PER_MARK));
    }

    /** Returns how many answers are needed to find every mark. For an empty set that number is unattainable. */
    public int getReadQuorum() {
        return storeIds.size() - getWriteQuorum() + Math.clamp(storeIds.size(), 1, SHARED_NODE_COUNT);
    }

    public long countResponders(Collection<Response.Mark> answers) {
        Set<UUID> responderIds = answers.stream().map(Response.Mark::storeId).collect(Collectors.toSet());
        return storeIds.stream().filter(responderIds::contains).count();
    }
}
