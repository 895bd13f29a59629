package io.epochstore.simulator.check;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.CopyFault;
import io.epochstore.simulator.cluster.StorageMachine;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tracks the faults that last: while one does, the copies that its node acknowledges or syncs are faulty too. */
final class NodeFaults {
    /** The ledger has replaced the node's directory by another in {@code epoch}. */
    private record Replacement(long epoch, CopyFault fault) {}

    private final Cluster cluster;
    private final Map<String, Replacement> replacements = new HashMap<>();

    /** When each node's last declaration of loss ended, or {@link Long#MAX_VALUE} while it lasts. */
    private final Map<String, Long> declarationEndNanos = new HashMap<>();

    NodeFaults(Cluster cluster) {
        this.cluster = cluster;
    }

    void beginDeclaration(String nodeName) {
        declarationEndNanos.put(nodeName, Long.MAX_VALUE);
    }

    void updateNode(NodeInfo old, NodeInfo node) {
        if (node.health() == NodeHealth.UP) {
            declarationEndNanos.replace(node.name(), Long.MAX_VALUE, cluster.environment.readNanos());
        }
        if (!node.endpoint().equals(old.endpoint())) {
            replacements.put(node.name(), new Replacement(node.incarnation(), CopyFault.UNDETECTED_LOSS));
        }
    }

    /** Returns the fault of a copy that {@code machine} has accepted in {@code epoch} at {@code acceptNanos}, or null. */
    @Nullable
    CopyFault findFault(StorageMachine machine, long epoch, long acceptNanos) {
        Replacement replacement = replacements.get(machine.getName());
        if (cluster.isDuplicated(machine) || (replacement != null && epoch < replacement.epoch)) {
            return CopyFault.UNDETECTED_LOSS;
        }
        return declarationEndNanos.getOrDefault(machine.getName(), -1L) >= acceptNanos ? CopyFault.DECLARED_LOSS : null;
    }
}
