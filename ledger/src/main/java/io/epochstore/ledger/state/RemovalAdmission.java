package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/** P8: decides whether a drain, maintenance or retire is accepted. */
final class RemovalAdmission {
    private static final int MAX_BLOCKERS = 8;

    private final LedgerState state;
    private final ClusterMap map;
    private final OperationType type;
    private final Set<Integer> nodeIds;
    private final AdmissionEvidence evidence;

    RemovalAdmission(LedgerState state, OperationType type, Set<Integer> nodeIds, AdmissionEvidence evidence) {
        this.state = state;
        this.map = state.map();
        this.type = type;
        this.nodeIds = nodeIds;
        this.evidence = evidence;
    }

    /** Returns what makes the request unsafe; empty if it is admitted. */
    List<Blocker> findBlockers() {
        NodeFilter filter = new NodeFilter(nodeIds);
        // A drained node keeps its copies and serves them, so a drain does not concern the partitions that it has left.
        List<Integer> partitions = SafetyCheck.listPartitions(
                state,
                filter,
                partition -> filter.isAssignedTo(state, partition)
                        || (type != OperationType.DRAIN && hasFormerHolder(partition)));
        List<Blocker> blockers = new ArrayList<>(findCopyBlockers(map, partitions, this::isCounted));
        if (type != OperationType.MAINTENANCE) {
            findCoverBlocker(partitions.stream().filter(this::needsCoverCheck).toList())
                    .ifPresent(blockers::add);
            new CapacityCheck(state, nodeIds, evidence).findBlocker().ifPresent(blockers::add);
        }
        return List.copyOf(blockers);
    }

    private boolean hasFormerHolder(int partition) {
        return map.getAssignment(partition).formerHolderIds().stream()
                .anyMatch(id -> nodeIds.contains(id) && !map.getNode(id).isLossDeclared());
    }

    /** Responding nodes that drain or retire keep serving until their blobs are elsewhere. */
    private boolean isCounted(int nodeId, int partition) {
        NodeInfo node = map.getNode(nodeId);
        return node.isLive()
                && evidence.hasResponded(node)
                && !(type == OperationType.MAINTENANCE
                        && (nodeIds.contains(nodeId) || evidence.isDeficient(nodeId, partition)));
    }

    /** A partition with too few copies is already a blocker. Its cover matters only if the request names a silent node. */
    private boolean needsCoverCheck(int partition) {
        Assignment assignment = map.getAssignment(partition);
        return SafetyCheck.countHolders(assignment, id -> isCounted(id, partition)) >= SafetyCheck.MIN_LIVE_COPIES
                || assignment.listAssignedNodeIds().stream().anyMatch(id -> nodeIds.contains(id) && isSilent(id));
    }

    private boolean isSilent(int nodeId) {
        return !evidence.hasResponded(map.getNode(nodeId))
                && !map.getNode(nodeId).isLossDeclared();
    }

    /**
     * A silent node hands nothing over, and may have the only copy of a blob if its peer's disk is old. So the responding nodes must
     * be able to prove that they have all blobs of {@code affectedPartitions}.
     */
    private Optional<Blocker> findCoverBlocker(List<Integer> affectedPartitions) {
        IntPredicate hasResponded = id -> evidence.hasResponded(map.getNode(id));
        List<Integer> partitions =
                SafetyCheck.listUncoveredPartitions(state, listSilentNodeIds(affectedPartitions), hasResponded).stream()
                        .filter(Set.copyOf(affectedPartitions)::contains)
                        .toList();
        if (partitions.isEmpty()) {
            return Optional.empty();
        }
        List<String> names = map.listNames(listSilentNodeIds(partitions));
        String message =
                "%d partitions may have blobs whose only copy is on a node that does not respond; start %s and their peers, or declare_loss of those that are gone for good"
                        .formatted(partitions.size(), names);
        return Optional.of(Blocker.create(Blocker.Code.NO_COVER, message, names, partitions));
    }

    private List<Integer> listSilentNodeIds(List<Integer> partitions) {
        return partitions.stream()
                .flatMap(partition -> map.getAssignment(partition).listAssignedNodeIds().stream())
                .distinct()
                .filter(this::isSilent)
                .sorted()
                .toList();
    }

    /** Groups the partitions that have too few holders by the nodes that do not count, largest group first. */
    static List<Blocker> findCopyBlockers(ClusterMap map, List<Integer> partitions, HolderFilter filter) {
        Map<List<String>, List<Integer>> partitionsByCause = new LinkedHashMap<>();
        for (int partition : partitions) {
            Assignment assignment = map.getAssignment(partition);
            IntPredicate isCounted = id -> filter.isCounted(id, partition);
            if (SafetyCheck.countHolders(assignment, isCounted) < SafetyCheck.MIN_LIVE_COPIES) {
                List<String> names = assignment.listAssignedNodeIds().stream()
                        .filter(id -> !assignment.isDeferred(id))
                        .filter(id -> !(assignment.isFullHolder(id) && isCounted.test(id)))
                        .map(id -> map.getNode(id).name())
                        .sorted()
                        .toList();
                partitionsByCause.computeIfAbsent(names, _ -> new ArrayList<>()).add(partition);
            }
        }
        return partitionsByCause.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
                .limit(MAX_BLOCKERS)
                .map(entry -> Blocker.create(
                        Blocker.Code.TOO_FEW_COPIES,
                        ("%d partitions would have fewer than %d live copies, because %s are to be stopped, do not"
                                        + " respond or are still syncing; retry after repair, or with fewer nodes")
                                .formatted(entry.getValue().size(), SafetyCheck.MIN_LIVE_COPIES, entry.getKey()),
                        entry.getKey(),
                        entry.getValue()))
                .toList();
    }
}
