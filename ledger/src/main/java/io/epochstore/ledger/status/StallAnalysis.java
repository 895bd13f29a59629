package io.epochstore.ledger.status;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.Layout;
import io.epochstore.ledger.planner.NodeContents;
import io.epochstore.ledger.state.Blocker;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.MassFailure;
import io.epochstore.ledger.state.SafetyCheck;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Finds the causes that keep partitions from settling, grouped by the action that removes them. */
final class StallAnalysis {
    private static final int MAX_LISTED_DIGESTS = 1024;

    /** The nodes and partitions of one cause. */
    private record Group(NavigableSet<Integer> nodeIds, NavigableSet<Integer> partitions) {}

    private final LedgerState state;
    private final ClusterMap map;
    private final ClusterObservation observation;
    private final Layout layout;
    private final Advisor advisor;
    private final Map<Blocker.Code, Group> groups = new EnumMap<>(Blocker.Code.class);
    private final List<Blocker> blockers = new ArrayList<>();
    private boolean isWaitingForBalancer;

    StallAnalysis(LedgerState state, ClusterObservation observation, Layout layout) {
        this.state = state;
        this.map = state.map();
        this.observation = observation;
        this.layout = layout;
        this.advisor = new Advisor(state, observation);
    }

    void checkReceivers(List<Integer> absentNodeIds, boolean needsBalancing) {
        isWaitingForBalancer = needsBalancing;
        List<Integer> silentIds = absentNodeIds.stream().filter(this::isAbsent).toList();
        if (!silentIds.isEmpty()) {
            addNodes(Blocker.Code.NODE_UNAVAILABLE, silentIds);
        }
        long activeCount = map.nodes().stream().filter(NodeInfo::canJoinSet).count();
        if (!map.hasPlacement() && activeCount < ReplicaSet.SIZE) {
            addNodes(Blocker.Code.TOO_FEW_NODES, List.of());
        }
        if (needsBalancing && MassFailure.isPresent(map)) {
            List<Integer> downIds = map.nodes().stream()
                    .filter(node -> MassFailure.isInService(node) && node.health() == NodeHealth.DOWN)
                    .map(NodeInfo::id)
                    .toList();
            String message = "rebalancing waits while a rack or more than 10% of the nodes are DOWN. "
                    + advisor.adviseAbsentNodes("Bring them back", downIds).text();
            blockers.add(Blocker.create(Blocker.Code.REPAIR_PAUSED, message, map.listNames(downIds), List.of()));
        }
    }

    /** Returns the blocker of a rebalancing that needs the partitions of homes that are down or in maintenance. */
    Blocker describeAbsentHomes(List<Integer> absentIds) {
        List<String> names = map.listNames(absentIds);
        List<Integer> downIds = absentIds.stream()
                .filter(id -> !map.getNode(id).state().isMaintenance())
                .toList();
        String message =
                "the partitions of %s move only once those nodes are up and out of maintenance".formatted(names)
                        + (downIds.isEmpty()
                                ? ""
                                : ". "
                                        + advisor.adviseAbsentNodes("Bring them back", downIds)
                                                .text());
        return Blocker.create(Blocker.Code.NODE_UNAVAILABLE, message, names, List.of());
    }

    void checkPartitions(List<Integer> pendingPartitions, OperationType type) {
        List<Integer> partitions =
                pendingPartitions.isEmpty() && isWaitingForBalancer ? listSettlingPartitions() : pendingPartitions;
        List<Integer> unresponsiveIds = map.nodes().stream()
                .filter(node ->
                        node.canJoinSet() && !observation.getNode(node.id()).isResponsive())
                .map(NodeInfo::id)
                .toList();
        Blocker.Code shortage = selectShortageCode(layout.listAvailableIds().length, unresponsiveIds.size());
        List<Integer> shortageIds = shortage == Blocker.Code.NODE_UNAVAILABLE ? unresponsiveIds : List.of();
        for (int partition : partitions) {
            checkMembers(partition, type);
            // An add, a resume or a relabel does not wait for a partition that cannot settle.
            boolean isStranded = type != OperationType.ADD
                    && type != OperationType.RELABEL
                    && type != OperationType.RESUME
                    && needsEveryMember(partition, type)
                    && map.getAssignment(partition).current().listNodeIds().stream()
                            .map(map::getNode)
                            .anyMatch(node -> state.isLost(node)
                                    || (node.state() == NodeState.DRAINING
                                            && (type == OperationType.DRAIN || type == OperationType.RETIRE))
                                    || (node.state() != NodeState.ACTIVE && !node.isLive()))
                    && !layout.hasSpareNode(partition);
            if (isStranded) {
                addNodes(shortage, shortageIds).partitions().add(partition);
            }
        }
        checkDigests(partitions);
        boolean isPaused = map.settings().getValue(Setting.REPAIR_NODE_RATE) == 0
                || map.settings().getValue(Setting.REPAIR_CLUSTER_RATE) == 0;
        if (isPaused
                && partitions.stream()
                        .anyMatch(partition ->
                                type != OperationType.MAINTENANCE || observation.isVerifying(state, partition))) {
            String message = "repair_node_rate or repair_cluster_rate is 0";
            blockers.add(Blocker.create(Blocker.Code.REPAIR_PAUSED, message, List.of(), List.of()));
        }
    }

    /** The balancer moves only settled partitions, so an operation that needs more of them waits for these. */
    private List<Integer> listSettlingPartitions() {
        return state.partitionIndex()
                .streamIrregular()
                .filter(partition -> {
                    Assignment assignment = map.getAssignment(partition);
                    return !assignment.isSettled()
                            && assignment.current().listNodeIds().stream()
                                    .allMatch(id -> map.getNode(id).isLive() && !assignment.isDeferred(id));
                })
                .boxed()
                .toList();
    }

    /** A maintenance needs only two members that sync. */
    private boolean needsEveryMember(int partition, OperationType type) {
        Assignment assignment = map.getAssignment(partition);
        long presentCount = assignment.current().listNodeIds().stream()
                .filter(id -> !isAbsent(id) && !assignment.isDeferred(id))
                .count();
        return type != OperationType.MAINTENANCE || presentCount < SafetyCheck.MIN_LIVE_COPIES;
    }

    private void checkMembers(int partition, OperationType type) {
        Assignment assignment = map.getAssignment(partition);
        addPartition(Blocker.Code.NO_COVER, partition, CoverAnalysis.listAwaitedNodeIds(map, observation, assignment));
        List<Integer> memberIds = assignment.current().listNodeIds();
        // An absent member that is leaving, or is in maintenance, is being replaced and delays nothing.
        List<Integer> absentIds = memberIds.stream()
                .filter(id ->
                        isAbsent(id) && map.getNode(id).state() == NodeState.ACTIVE && !state.isLost(map.getNode(id)))
                .toList();
        if (needsEveryMember(partition, type)) {
            addPartition(Blocker.Code.NODE_UNAVAILABLE, partition, absentIds);
            // A substitute syncs only by a backfill, which the planner orders only where the partition fits.
            addPartition(Blocker.Code.NO_SPACE, partition, layout.listSubstitutesWithoutSpace(partition));
        }
        List<Integer> fullIds = memberIds.stream()
                .filter(id -> observation.getNode(id).lacksSpaceFor(partition)
                        || (layout.lacksSpace(id)
                                && (assignment.getSyncedEpoch(id)
                                                < assignment.current().startEpoch()
                                        || getContents(id).laggingPartitions().contains(partition))))
                .toList();
        addPartition(Blocker.Code.NO_SPACE, partition, fullIds);
        if (type == OperationType.RETIRE || type == OperationType.MAINTENANCE) {
            List<Integer> damagedIds = memberIds.stream()
                    .filter(id ->
                            !isAbsent(id) && getContents(id).damagedPartitions().contains(partition))
                    .toList();
            addPartition(Blocker.Code.DAMAGED_COPIES, partition, damagedIds);
        }
    }

    /** A retiring node releases its partitions itself. One that has failed or only drains needs two other copies of each instead. */
    void checkFormerHolders(List<Integer> partitions, List<Integer> leavingIds, OperationType type) {
        List<Integer> silentIds = leavingIds.stream()
                .filter(id -> map.getNode(id).isRetiring()
                        && !map.getNode(id).isGone()
                        && observation.getNode(id).isSilent())
                .toList();
        if (!silentIds.isEmpty()) {
            addNodes(Blocker.Code.NODE_UNAVAILABLE, silentIds);
        }
        for (int partition : partitions) {
            Assignment assignment = map.getAssignment(partition);
            if (assignment.formerHolderIds().stream()
                    .anyMatch(id -> leavingIds.contains(id)
                            && !(type == OperationType.DRAIN
                                    ? SafetyCheck.permitsStop(
                                            map, partition, id, observation.createVerifiedStopFilter())
                                    : SafetyCheck.permitsStopWithoutUnknownDamage(
                                            map, partition, id, observation.createVerifiedStopFilter())))) {
                List<Integer> uncountedIds = assignment.current().listNodeIds().stream()
                        .filter(id -> isAbsent(id)
                                || !CopyRule.holdsEndedSets(map, assignment, id)
                                || !observation.isSoundHolder(id, partition))
                        .toList();
                addPartition(Blocker.Code.TOO_FEW_COPIES, partition, uncountedIds);
            }
        }
    }

    /** Returns why a partition has no spare node. More nodes are not the remedy if enough are only unresponsive, as after a restart. */
    private static Blocker.Code selectShortageCode(int availableCount, int unresponsiveCount) {
        if (availableCount >= ReplicaSet.SIZE) {
            return Blocker.Code.NO_SPACE;
        }
        return availableCount + unresponsiveCount >= ReplicaSet.SIZE
                ? Blocker.Code.NODE_UNAVAILABLE
                : Blocker.Code.TOO_FEW_NODES;
    }

    private void checkDigests(List<Integer> partitions) {
        List<Digest> digests = observation.collectUnavailableDigests().stream()
                .filter(digest -> Collections.binarySearch(partitions, map.getPartition(digest)) >= 0)
                .toList();
        if (!digests.isEmpty()) {
            String message = "%s. %s"
                    .formatted(
                            observation.describeUnavailableBlobs(digests.size()),
                            advisor.adviseUnavailableBlobs(digests).text());
            blockers.add(new Blocker(
                    Blocker.Code.BLOBS_UNAVAILABLE,
                    message,
                    List.of(),
                    0,
                    List.of(),
                    digests.stream().limit(MAX_LISTED_DIGESTS).toList()));
        }
    }

    List<Blocker> listBlockers() {
        List<Blocker> all = new ArrayList<>();
        groups.forEach((code, group) -> all.add(Blocker.create(
                code, describeGroup(code, group), map.listNames(group.nodeIds()), List.copyOf(group.partitions()))));
        all.addAll(blockers);
        return List.copyOf(all);
    }

    private String describeGroup(Blocker.Code code, Group group) {
        int count = group.partitions().size();
        List<String> names = map.listNames(group.nodeIds());
        return switch (code) {
            case NO_COVER ->
                "%d partitions may have blobs that only %s hold. %s"
                        .formatted(
                                count,
                                names,
                                advisor.adviseCover(group.nodeIds()).text());
            case NODE_UNAVAILABLE ->
                "%s do not respond. %s"
                        .formatted(
                                names,
                                advisor.adviseAbsentNodes("Bring them back", group.nodeIds())
                                        .text());
            case NO_SPACE ->
                "%d partitions need more space than is free (nodes without enough space: %s); add nodes or free space"
                        .formatted(count, names);
            case TOO_FEW_NODES -> "fewer than %d nodes are active and live; add nodes".formatted(ReplicaSet.SIZE);
            case TOO_FEW_COPIES ->
                "%d partitions have fewer than %d live copies on other nodes, until %s have returned or synced"
                        .formatted(count, SafetyCheck.MIN_LIVE_COPIES, names);
            case DAMAGED_COPIES ->
                "%d partitions have damaged or unreadable copies on %s, which must be repaired first; if this lasts, check their disks"
                        .formatted(count, names);
            default -> throw new IllegalArgumentException("code=%s has no group".formatted(code));
        };
    }

    private NodeContents getContents(int nodeId) {
        return observation.getNode(nodeId).contents();
    }

    private boolean isAbsent(int nodeId) {
        return !map.getNode(nodeId).isLive() || observation.getNode(nodeId).isSilent();
    }

    private void addPartition(Blocker.Code code, int partition, List<Integer> nodeIds) {
        if (!nodeIds.isEmpty()) {
            addNodes(code, nodeIds).partitions().add(partition);
        }
    }

    private Group addNodes(Blocker.Code code, List<Integer> nodeIds) {
        Group group = groups.computeIfAbsent(code, _ -> new Group(new TreeSet<>(), new TreeSet<>()));
        group.nodeIds().addAll(nodeIds);
        return group;
    }
}
