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

    /** Returns the nodes of the affected partitions that do not answer or take no writes. */
    List<String> listAbsentNames() {
        Set<Integer> nodeIds = new TreeSet<>();
        partitions.forEach(
                partition -> nodeIds.addAll(map.getAssignment(partition).listAssignedNodeIds()));
        nodeIds.removeIf(id -> map.getNode(id).isLive() && !absentNodes.containsNode(id));
        return map.listNames(nodeIds);
    }

    /**
     * Whether each group of blobs (P8) has a holder that answers, from which a check can complete a write. A holder that has restarted
     * counts, although it may be no cover: its disk is expected to be intact.
     */
    private boolean hasHolders(int partition, Assignment assignment) {
        List<NodeInfo> nodes = assignment.listAssignedNodeIds().stream()
                .filter(id -> !absentNodes.containsNode(id))
                .map(map::getNode)
                .toList();
        return nodes.stream().anyMatch(node -> holdsSettledBlobs(assignment, node.id()))
                && assignment.previous().stream().allMatch(set -> holdsWrites(partition, assignment, set, nodes));
    }

    private boolean holdsSettledBlobs(Assignment assignment, int nodeId) {
        return CopyRule.holdsSettledBlobs(map, assignment, nodeId)
                || CopyRule.includesSettledSets(assignment, assignment.getRetainedEpoch(nodeId));
    }

    /** The write quorum proves that enough members have every write. A single one is taken to, unless it is known to miss writes. */
    private boolean holdsWrites(int partition, Assignment assignment, ReplicaSet set, List<NodeInfo> nodes) {
        int memberCount = 0;
        for (NodeInfo node : nodes) {
            if (CopyRule.hasSyncedPast(assignment, set, node.id())
                    || assignment.getRetainedEpoch(node.id()) >= set.endEpoch()) {
                return true;
            }
            if (CopyRule.canAcknowledge(set, node.id()) && !node.isReformattedSince(set)) {
                if (!node.isFull()
                        && !getObservation(node.id())
                                .contents()
                                .laggingPartitions()
                                .contains(partition)) {
                    return true;
                }
                memberCount++;
            }
        }
        return memberCount > CopyRule.countAcknowledgers(set) - ReplicaSet.WRITE_QUORUM;
    }

    private NodeObservation getObservation(int nodeId) {
        return observations.getOrDefault(nodeId, NodeObservation.UNKNOWN);
    }
}
