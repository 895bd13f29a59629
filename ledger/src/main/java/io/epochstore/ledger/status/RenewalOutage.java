package io.epochstore.ledger.status;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NodeFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * R7: the partitions in which faults keep clients from renewing blobs. While there is one, the ledger holds expiry, sweeps and shorter
 * retentions. A lack of space is no such fault, since a full cluster needs those to free it. Runs off the loop.
 */
public final class RenewalOutage {
    private final ClusterMap map;
    private final Map<Integer, NodeObservation> observations;
    private final NodeFilter absentNodes;
    private final List<Integer> partitions = new ArrayList<>();

    public RenewalOutage(LedgerState state, Map<Integer, NodeObservation> observations) {
        map = state.map();
        this.observations = observations;
        absentNodes = NodeFilter.selectNodes(
                map,
                node -> node.state() == NodeState.RETIRED || !CoverAnalysis.canAnswer(node, getObservation(node.id())));
        NodeFilter unwritableNodes =
                NodeFilter.selectNodes(map, node -> !node.isLive() || absentNodes.containsNode(node.id()));
        for (int partition : state.partitionIndex().listCandidates(unwritableNodes)) {
            Assignment assignment = map.getAssignment(partition);
            long writableCount = assignment.current().listNodeIds().stream()
                    .filter(id -> !unwritableNodes.containsNode(id))
                    .count();
            if (writableCount < ReplicaSet.WRITE_QUORUM || !hasHolders(partition, assignment)) {
                partitions.add(partition);
            }
        }
    }

    public boolean isPresent() {
        return !partitions.isEmpty();
    }

    List<Integer> listPartitions() {
        return partitions;
    }

    /** Returns the nodes of the affected partitions that do not answer, take no writes or have lost their data. */
    List<String> listAbsentNames() {
        Set<Integer> nodeIds = new TreeSet<>();
        for (int partition : partitions) {
            Assignment assignment = map.getAssignment(partition);
            for (int nodeId : assignment.listAssignedNodeIds()) {
                NodeInfo node = map.getNode(nodeId);
                if (!node.isLive() || absentNodes.containsNode(nodeId) || assignment.hasSetLostBy(node)) {
                    nodeIds.add(nodeId);
                }
            }
        }
        return map.listNames(nodeIds);
    }

    /**
     * Whether each group of blobs (P8) has a holder that answers, from which a check can complete a write. A holder that has restarted
     * counts, although it may be no cover: its disk is expected to be intact. One with known damage does not count while an absent node
     * may have the intact copy.
     */
    private boolean hasHolders(int partition, Assignment assignment) {
        List<NodeInfo> assignedNodes =
                assignment.listAssignedNodeIds().stream().map(map::getNode).toList();
        boolean isNodeAwaited = assignedNodes.stream()
                .anyMatch(node -> absentNodes.containsNode(node.id())
                        && node.state() != NodeState.RETIRED
                        && !node.isLossDeclared());
        List<NodeInfo> holders = assignedNodes.stream()
                .filter(node -> !absentNodes.containsNode(node.id()))
                .filter(node -> !(isNodeAwaited && hasKnownDamage(node.id(), partition)))
                .toList();
        return holders.stream().anyMatch(node -> holdsSettledBlobs(assignment, node.id()))
                && assignment.previous().stream().allMatch(set -> holdsWrites(assignment, set, holders));
    }

    private boolean hasKnownDamage(int nodeId, int partition) {
        return getObservation(nodeId).contents().damagedPartitions().contains(partition);
    }

    private boolean holdsSettledBlobs(Assignment assignment, int nodeId) {
        return CopyRule.holdsSettledBlobs(map, assignment, nodeId)
                || CopyRule.includesSettledSets(assignment, assignment.getRetainedEpoch(nodeId));
    }

    /**
     * Whether {@code holders} have every write of {@code set} whose loss is not declared. Only a sync report or the write quorum proves
     * that: a member reports no lag behind peers that do not answer.
     */
    private boolean holdsWrites(Assignment assignment, ReplicaSet set, List<NodeInfo> holders) {
        if (holders.stream()
                .anyMatch(node -> CopyRule.hasSyncedPast(assignment, set, node.id())
                        || assignment.getRetainedEpoch(node.id()) >= set.endEpoch())) {
            return true;
        }
        List<NodeInfo> missingMembers = set.listNodeIds().stream()
                .filter(id -> CopyRule.canAcknowledge(set, id))
                .map(map::getNode)
                .filter(node -> !holders.contains(node) || node.hasLostDataOf(set))
                .toList();
        return missingMembers.size() < ReplicaSet.WRITE_QUORUM
                || missingMembers.stream()
                        .allMatch(node -> node.isDeclaredLostTo(set) || node.state() == NodeState.RETIRED);
    }

    private NodeObservation getObservation(int nodeId) {
        return observations.getOrDefault(nodeId, NodeObservation.UNKNOWN);
    }
}
