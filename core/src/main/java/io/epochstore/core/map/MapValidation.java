package io.epochstore.core.map;

import io.epochstore.core.Limits;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the structure of a received map, on which all code that reads a map relies. */
public final class MapValidation {
    private MapValidation() {}

    /** Throws {@link IllegalArgumentException} unless {@code map} is well-formed, and can follow the valid map {@code previous}. */
    @SuppressWarnings("ReferenceEquality") // A delta keeps the instances that it does not change.
    public static void checkMap(ClusterMap map, @Nullable ClusterMap previous) {
        if (map.partitionBits() < 1 || map.partitionBits() > Limits.MAX_PARTITION_BITS) {
            throw new IllegalArgumentException("invalid partitionBits=" + map.partitionBits());
        }
        if (map.hasPlacement() && map.assignments().size() != map.getPartitionCount()) {
            throw new IllegalArgumentException("%s has partitionBits=%d".formatted(map, map.partitionBits()));
        }
        checkNodes(map);
        if (previous == null || previous.namespaces() != map.namespaces() || previous.epoch() > map.epoch()) {
            checkNamespaces(map);
        }
        if (previous != null
                && (!map.clusterId().equals(previous.clusterId())
                        || map.partitionBits() != previous.partitionBits()
                        || (previous.hasPlacement() && !map.hasPlacement()))) {
            throw new IllegalArgumentException("%s is not of the same cluster as %s".formatted(map, previous));
        }
        // Without an element type, a comparison needs no cast, which would load every assignment into the CPU's cache.
        List<?> assignments = map.assignments();
        List<?> checked =
                previous != null && previous.nodes().stream().allMatch(node -> map.findNode(node.id()) != null)
                        ? previous.assignments()
                        : List.of();
        if (checked == assignments) {
            return;
        }
        IntObjectMap<NodeInfo> nodesById =
                new IntObjectHashMap<>(4 * map.nodes().size());
        map.nodes().forEach(node -> nodesById.put(node.id(), node));
        for (int partition = 0; partition < assignments.size(); partition++) {
            if (checked.isEmpty() || checked.get(partition) != assignments.get(partition)) {
                checkAssignment(map, partition, nodesById);
            }
        }
    }

    private static void checkNodes(ClusterMap map) {
        int previousId = -1;
        for (NodeInfo node : map.nodes()) {
            if (node.id() <= previousId) {
                throw new IllegalArgumentException("nodeId=%d follows nodeId=%d".formatted(node.id(), previousId));
            }
            if (node.stopRequestEpoch() > map.epoch()) {
                throw new IllegalArgumentException(
                        "%s has stopRequestEpoch=%d".formatted(map, node.stopRequestEpoch()));
            }
            previousId = node.id();
        }
    }

    /** Does not compare with an earlier map, since a recovered ledger may lack a namespace, a cutoff or a purge (R9). */
    private static void checkNamespaces(ClusterMap map) {
        NamespaceTable table = map.namespaces();
        if (!map.hasVersion4Rules() && !table.equals(NamespaceTable.INITIAL)) {
            throw new IllegalArgumentException(
                    "%s has namespaces or purges in clusterVersion=%d".formatted(map, map.clusterVersion()));
        }
        Namespace first = table.getDefault();
        if (!first.isDefault()
                || !first.name().equals(Namespace.DEFAULT_NAME)
                || first.isClosed()
                || first.hasRetention()) {
            throw new IllegalArgumentException("%s has an invalid default namespace".formatted(map));
        }
        long previousId = -1;
        for (Namespace namespace : table.entries()) {
            if (namespace.id() <= previousId || !isWellFormed(namespace, map)) {
                throw new IllegalArgumentException(
                        "%s has an invalid or misordered namespace of id=%d".formatted(map, namespace.id()));
            }
            previousId = namespace.id();
        }
        if (table.purgeEpochs().values().stream().anyMatch(epoch -> epoch < 1 || epoch > map.epoch())) {
            throw new IllegalArgumentException("%s has a purge of an invalid epoch".formatted(map));
        }
    }

    private static boolean isWellFormed(Namespace namespace, ClusterMap map) {
        boolean hasValidName = namespace.isDeleted()
                ? namespace.equals(namespace.toDeleted())
                : Namespace.findNameError(namespace.name()) == null
                        && namespace.equals(map.namespaces().findByName(namespace.name()));
        return hasValidName
                && namespace.retentionNanos() >= 0
                && namespace.quotaBytes() >= 0
                && namespace.cutoff() >= 0
                && Math.max(namespace.id(), namespace.cutoff()) <= namespace.openGeneration()
                && namespace.openGeneration() <= map.epoch();
    }

    private static void checkAssignment(ClusterMap map, int partition, IntObjectMap<NodeInfo> nodesById) {
        Assignment assignment = map.getAssignment(partition);
        ReplicaSet set = assignment.current();
        if (set.nodeId0() == set.nodeId1() || set.nodeId0() == set.nodeId2() || set.nodeId1() == set.nodeId2()) {
            throw new IllegalArgumentException(
                    "partition=%d has the repeated members %s".formatted(partition, set.listNodeIds()));
        }
        checkMembersExist(map, set, nodesById);
        // Indexed loops, since every process checks thousands of assignments at a large epoch, on its event loop.
        for (int index = 0; index < assignment.previous().size(); index++) {
            checkMembersExist(map, assignment.previous().get(index), nodesById);
        }
        for (int index = 0; index < assignment.formerHolderIds().size(); index++) {
            checkNodeExists(map, assignment.formerHolderIds().get(index), nodesById);
        }
        for (int index = 0; index < assignment.syncedEpochs().size(); index++) {
            checkNodeExists(map, assignment.syncedEpochs().get(index).nodeId(), nodesById);
        }
    }

    private static void checkMembersExist(ClusterMap map, ReplicaSet set, IntObjectMap<NodeInfo> nodesById) {
        for (int index = 0; index < ReplicaSet.SIZE; index++) {
            checkNodeExists(map, set.getNodeId(index), nodesById);
        }
    }

    private static void checkNodeExists(ClusterMap map, int nodeId, IntObjectMap<NodeInfo> nodesById) {
        if (!nodesById.containsKey(nodeId)) {
            throw new IllegalArgumentException("%s lacks the assigned nodeId=%d".formatted(map, nodeId));
        }
    }
}
