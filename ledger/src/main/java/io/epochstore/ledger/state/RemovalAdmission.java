package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** P8: decides whether a drain, maintenance or retire is accepted. */
public final class RemovalAdmission {
    private static final int MAX_BLOCKERS = 8;

    private final LedgerState state;
    private final ClusterMap map;
    private final OperationType type;
    private final Set<Integer> nodeIds;
    private final NodeFilter namedNodes;
    private final AdmissionEvidence evidence;
    private final CopyCounting counting;
    private @Nullable List<Integer> concernedPartitions;
    private @Nullable List<Blocker> blockersIfUpToDate;

    RemovalAdmission(LedgerState state, OperationType type, Set<Integer> nodeIds, AdmissionEvidence evidence) {
        this(state, type, nodeIds, evidence, CopyCounting.forCommands(state.map()));
    }

    private RemovalAdmission(
            LedgerState state,
            OperationType type,
            Set<Integer> nodeIds,
            AdmissionEvidence evidence,
            CopyCounting counting) {
        this.counting = counting;
        this.state = state;
        this.map = state.map();
        this.type = type;
        this.nodeIds = nodeIds;
        this.namedNodes = new NodeFilter(nodeIds);
        this.evidence = evidence;
    }

    /** Creates the check of {@code request} for the leader. Ignores unknown node names, which the state machine rejects. */
    public static RemovalAdmission forRequest(LedgerState state, OperationRequest request, AdmissionEvidence evidence) {
        Set<String> names = new HashSet<>(request.nodeNames());
        Set<Integer> nodeIds = state.map().nodes().stream()
                .filter(node -> names.contains(node.name()))
                .map(NodeInfo::id)
                .collect(Collectors.toSet());
        return new RemovalAdmission(state, request.type(), nodeIds, evidence, CopyCounting.BY_SET);
    }

    /** Returns the partitions whose copies the request concerns. */
    public List<Integer> listPartitions() {
        if (concernedPartitions == null) {
            concernedPartitions = collectPartitions();
        }
        return concernedPartitions;
    }

    private List<Integer> collectPartitions() {
        // A drained node keeps its copies and serves them, so a drain does not concern the partitions that it has left.
        return SafetyCheck.listPartitions(
                state,
                namedNodes,
                partition -> namedNodes.isAssignedTo(state, partition)
                        || (type != OperationType.DRAIN && hasFormerHolder(partition)));
    }

    /** Whether the request is safe if all counted members are up to date. */
    public boolean isSafeIfUpToDate() {
        return findBlockersIfUpToDate().isEmpty();
    }

    /** Whether only a missing cover would refuse the request if all counted members were up to date. */
    public boolean lacksOnlyCover() {
        List<Blocker> blockers = findBlockersIfUpToDate();
        return blockers.size() == 1 && blockers.getFirst().code() == Blocker.Code.NO_COVER;
    }

    /** Returns the partitions that would have too few copies even if all counted members were up to date. */
    public List<Integer> listPartitionsWithoutEnoughHolders() {
        return listPartitions().stream().filter(this::lacksHolders).toList();
    }

    private boolean lacksHolders(int partition) {
        return !counting.hasEnoughCopies(map, map.getAssignment(partition), id -> isCounted(id, partition));
    }

    /** Whether the request lacks only copies that counted current members are making. */
    public boolean awaitsCatchUp() {
        List<Blocker> blockers = findBlockersIfUpToDate();
        return !blockers.isEmpty()
                && blockers.stream().allMatch(blocker -> blocker.code() == Blocker.Code.TOO_FEW_COPIES)
                && listShortPartitions().stream().allMatch(this::hasEnoughReceivers);
    }

    private boolean hasEnoughReceivers(int partition) {
        Assignment assignment = map.getAssignment(partition);
        return assignment.current().listNodeIds().stream()
                        .filter(id -> isCounted(id, partition) && !assignment.isDeferred(id))
                        .count()
                >= SafetyCheck.MIN_LIVE_COPIES;
    }

    /** Returns the partitions for which the evidence shows too few copies. */
    public List<Integer> listShortPartitions() {
        return listPartitions().stream()
                .filter(partition -> isUnproven(partition) || lacksHolders(partition))
                .toList();
    }

    /** Returns what makes the request unsafe; empty if it is admitted. */
    List<Blocker> findBlockers() {
        List<Integer> partitions = listPartitions();
        List<Blocker> blockers = findBlockersIfUpToDate();
        if (!blockers.isEmpty()) {
            return blockers;
        }
        return createCopyBlockers(
                map,
                listUnprovenPartitions(partitions),
                (id, partition) -> isCounted(id, partition) && evidence.isUpToDate(map, id, partition));
    }

    private List<Blocker> findBlockersIfUpToDate() {
        if (blockersIfUpToDate == null) {
            blockersIfUpToDate = collectBlockersIfUpToDate(listPartitions());
        }
        return blockersIfUpToDate;
    }

    private List<Blocker> collectBlockersIfUpToDate(List<Integer> partitions) {
        List<Integer> uncoveredPartitions = listUncoveredPartitions(partitions);
        List<Blocker> blockers = new ArrayList<>(
                findCopyBlockers(map, omitAwaitingCover(partitions, uncoveredPartitions), this::isCounted, counting));
        if (type != OperationType.MAINTENANCE) {
            createCoverBlocker(uncoveredPartitions).ifPresent(blockers::add);
            new CapacityCheck(state, nodeIds, evidence).findBlocker().ifPresent(blockers::add);
        }
        return List.copyOf(blockers);
    }

    /**
     * Omits the uncovered partitions that two responding nodes have copied before. Those cannot show that they are up to date without a
     * cover, which is therefore the only cause of the refusal.
     */
    private List<Integer> omitAwaitingCover(List<Integer> partitions, List<Integer> uncoveredPartitions) {
        Set<Integer> omitted = uncoveredPartitions.stream()
                .filter(partition ->
                        map.hasVersion4Rules() && countRespondingHolders(partition) >= SafetyCheck.MIN_LIVE_COPIES)
                .collect(Collectors.toSet());
        return partitions.stream()
                .filter(partition -> !omitted.contains(partition))
                .toList();
    }

    private long countRespondingHolders(int partition) {
        Assignment assignment = map.getAssignment(partition);
        return assignment.listAssignedNodeIds().stream()
                .map(map::getNode)
                .filter(node -> evidence.hasResponded(node) && node.isLive() && assignment.hasEverSynced(node.id()))
                .count();
    }

    private List<Integer> listUnprovenPartitions(List<Integer> partitions) {
        return partitions.stream().filter(this::isUnproven).toList();
    }

    /** Whether the writes of a set may have too few copies, because members have not shown that they are up to date. */
    private boolean isUnproven(int partition) {
        Assignment assignment = map.getAssignment(partition);
        boolean mayHoldWrites = false;
        boolean lacksCopies = false;
        for (ReplicaSet set : assignment.isSettled() ? List.of(assignment.current()) : assignment.listSets()) {
            if (evidence.isProbed(map, set)) {
                mayHoldWrites |= namedNodes.intersectsSet(set);
                lacksCopies |= CopyRule.countCopiesOfWrites(
                                map,
                                assignment,
                                set,
                                id -> isCounted(id, partition),
                                id -> evidence.isUpToDate(map, id, partition))
                        < SafetyCheck.MIN_LIVE_COPIES;
            }
        }
        return lacksCopies && (mayHoldWrites || hasFormerHolder(partition));
    }

    /** A declared loss ends when the node returns, which it can do while it is in maintenance. */
    private boolean hasFormerHolder(int partition) {
        boolean mayReturn = type == OperationType.MAINTENANCE && map.hasVersion4Rules();
        return map.getAssignment(partition).formerHolderIds().stream()
                .anyMatch(id ->
                        nodeIds.contains(id) && (mayReturn || !map.getNode(id).isLossDeclared()));
    }

    /** Responding nodes that drain or retire keep serving until their blobs are elsewhere. */
    private boolean isCounted(int nodeId, int partition) {
        NodeInfo node = map.getNode(nodeId);
        return node.isLive()
                && evidence.hasResponded(node)
                && !(type == OperationType.MAINTENANCE && nodeIds.contains(nodeId))
                && !(evidence.isDeficient(nodeId, partition) && needsSoundHolders(partition));
    }

    /** Damage and lag of other nodes do not matter only if each named holder hands its blobs over. */
    private boolean needsSoundHolders(int partition) {
        Assignment assignment = map.getAssignment(partition);
        return type == OperationType.MAINTENANCE
                || (counting == CopyCounting.BY_SET
                        && Stream.concat(
                                        assignment.listAssignedNodeIds().stream(),
                                        assignment.formerHolderIds().stream())
                                .anyMatch(id -> nodeIds.contains(id) && isSilent(id)));
    }

    /** A partition with too few copies is already a blocker. Its cover matters only if the request names a silent node. */
    private boolean needsCoverCheck(int partition) {
        Assignment assignment = map.getAssignment(partition);
        return counting.hasEnoughCopies(map, assignment, id -> isCounted(id, partition))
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
    private List<Integer> listUncoveredPartitions(List<Integer> partitions) {
        if (type == OperationType.MAINTENANCE) {
            return List.of();
        }
        List<Integer> affectedPartitions =
                partitions.stream().filter(this::needsCoverCheck).toList();
        IntPredicate hasResponded = id -> evidence.hasResponded(map.getNode(id));
        return SafetyCheck.listUncoveredPartitions(
                        state, listSilentNodeIds(affectedPartitions), hasResponded, /* includesFormerHolders= */ false)
                .stream()
                .filter(Set.copyOf(affectedPartitions)::contains)
                .toList();
    }

    private Optional<Blocker> createCoverBlocker(List<Integer> partitions) {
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

    static List<Blocker> findCopyBlockers(
            ClusterMap map, List<Integer> partitions, HolderFilter filter, CopyCounting counting) {
        List<Integer> unsafePartitions = partitions.stream()
                .filter(partition -> !counting.hasEnoughCopies(
                        map, map.getAssignment(partition), id -> filter.isCounted(id, partition)))
                .toList();
        return createCopyBlockers(
                map,
                unsafePartitions,
                (id, partition) -> filter.isCounted(id, partition)
                        && counting.holdsAllSets(map, map.getAssignment(partition), id));
    }

    /** Groups {@code unsafePartitions} by the nodes that {@code filter} does not count, largest group first. */
    private static List<Blocker> createCopyBlockers(
            ClusterMap map, List<Integer> unsafePartitions, HolderFilter filter) {
        Map<List<String>, List<Integer>> partitionsByCause = new LinkedHashMap<>();
        Map<List<Integer>, List<Integer>> groupsByNodeIds = new HashMap<>();
        for (int partition : unsafePartitions) {
            Assignment assignment = map.getAssignment(partition);
            List<Integer> uncountedIds = new ArrayList<>(assignment.listAssignedNodeIds());
            uncountedIds.removeIf(id -> assignment.isDeferred(id) || filter.isCounted(id, partition));
            groupsByNodeIds
                    .computeIfAbsent(
                            uncountedIds,
                            ids -> partitionsByCause.computeIfAbsent(
                                    map.listNames(ids).stream().sorted().toList(), _ -> new ArrayList<>()))
                    .add(partition);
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
