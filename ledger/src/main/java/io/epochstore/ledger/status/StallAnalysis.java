package io.epochstore.ledger.status;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.Layout;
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
import java.util.function.IntPredicate;

/** Finds the causes that keep partitions from settling, grouped by the action that removes them. */
final class StallAnalysis {
    private static final int MAX_LISTED_DIGESTS = 1024;

    /** The nodes and partitions of one cause. */
    private record Group(NavigableSet<String> nodeNames, List<Integer> partitions) {}

    private final LedgerState state;
    private final ClusterMap map;
    private final ClusterObservation observation;
    private final Layout layout;
    private final Map<Blocker.Code, Group> groups = new EnumMap<>(Blocker.Code.class);
    private final List<Blocker> blockers = new ArrayList<>();

    StallAnalysis(LedgerState state, ClusterObservation observation, Layout layout) {
        this.state = state;
        this.map = state.map();
        this.observation = observation;
        this.layout = layout;
    }

    /** Returns the nodes whose return, or declared loss, the partition needs before any member can sync; often none. */
    static List<Integer> listUncoveredNodeIds(ClusterMap map, ClusterObservation observation, Assignment assignment) {
        IntPredicate isReachable = id -> map.getNode(id).health() == NodeHealth.UP
                && !observation.getNode(id).isSilent();
        return assignment.previous().stream()
                .filter(set -> CoverRule.findClause(map, assignment, set, isReachable) == null)
                .flatMap(set -> set.listNodeIds().stream()
                        .filter(id -> !isReachable.test(id) || map.getNode(id).isLostTo(set)))
                .distinct()
                .toList();
    }

    void checkReceivers(List<Integer> absentNodeIds, boolean needsBalancing) {
        List<Integer> silentIds = absentNodeIds.stream().filter(this::isAbsent).toList();
        if (!silentIds.isEmpty()) {
            addNodes(Blocker.Code.NODE_UNAVAILABLE, silentIds);
        }
        long activeCount = map.nodes().stream().filter(NodeInfo::canJoinSet).count();
        if (!map.hasPlacement() && activeCount < ReplicaSet.SIZE) {
            addNodes(Blocker.Code.TOO_FEW_NODES, List.of());
        }
        if (needsBalancing && MassFailure.isPresent(map)) {
            String message = "rebalancing waits while a rack or more than 10% of the nodes are DOWN";
            blockers.add(Blocker.create(Blocker.Code.REPAIR_PAUSED, message, List.of(), List.of()));
        }
    }

    void checkPartitions(List<Integer> partitions, OperationType type) {
        Blocker.Code shortage =
                layout.listAvailableIds().length < ReplicaSet.SIZE ? Blocker.Code.TOO_FEW_NODES : Blocker.Code.NO_SPACE;
        for (int partition : partitions) {
            checkMembers(partition, type);
            boolean isStranded = (type == OperationType.DRAIN || type == OperationType.RETIRE)
                    && map.getAssignment(partition).current().listNodeIds().stream()
                            .anyMatch(id -> map.getNode(id).state() == NodeState.DRAINING)
                    && !layout.hasSpareNode(partition);
            if (isStranded) {
                addNodes(shortage, List.of()).partitions().add(partition);
            }
        }
        checkDigests(partitions);
        boolean isPaused = map.settings().getValue(Setting.REPAIR_NODE_RATE) == 0
                || map.settings().getValue(Setting.REPAIR_CLUSTER_RATE) == 0;
        if (isPaused && !partitions.isEmpty() && type != OperationType.MAINTENANCE) {
            String message = "repair_node_rate or repair_cluster_rate is 0";
            blockers.add(Blocker.create(Blocker.Code.REPAIR_PAUSED, message, List.of(), List.of()));
        }
    }

    private void checkMembers(int partition, OperationType type) {
        Assignment assignment = map.getAssignment(partition);
        addPartition(Blocker.Code.NO_COVER, partition, listUncoveredNodeIds(map, observation, assignment));
        List<Integer> memberIds = assignment.current().listNodeIds();
        // An absent member that is leaving, or is in maintenance, is being replaced and delays nothing.
        List<Integer> absentIds = memberIds.stream()
                .filter(id ->
                        isAbsent(id) && map.getNode(id).state() == NodeState.ACTIVE && !state.isLost(map.getNode(id)))
                .toList();
        long presentCount = memberIds.stream()
                .filter(id -> !isAbsent(id) && !assignment.isDeferred(id))
                .count();
        if (type != OperationType.MAINTENANCE || presentCount < SafetyCheck.MIN_LIVE_COPIES) {
            addPartition(Blocker.Code.NODE_UNAVAILABLE, partition, absentIds);
        }
        List<Integer> fullIds = memberIds.stream()
                .filter(id -> observation.getNode(id).isFull()
                        && assignment.getSyncedEpoch(id) < assignment.current().startEpoch())
                .toList();
        addPartition(Blocker.Code.NO_SPACE, partition, fullIds);
    }

    private void checkDigests(List<Integer> partitions) {
        List<Digest> digests = observation.collectUnavailableDigests().stream()
                .filter(digest -> Collections.binarySearch(partitions, map.getPartition(digest)) >= 0)
                .limit(MAX_LISTED_DIGESTS)
                .toList();
        if (!digests.isEmpty()) {
            String message =
                    "%d blobs have no reachable intact copy; bring their holders back, upload them again or declare_loss"
                            .formatted(digests.size());
            blockers.add(new Blocker(Blocker.Code.BLOBS_UNAVAILABLE, message, List.of(), 0, List.of(), digests));
        }
    }

    List<Blocker> listBlockers() {
        List<Blocker> all = new ArrayList<>();
        groups.forEach((code, group) ->
                all.add(Blocker.create(code, describeGroup(code, group), group.nodeNames(), group.partitions())));
        all.addAll(blockers);
        return List.copyOf(all);
    }

    private static String describeGroup(Blocker.Code code, Group group) {
        int count = group.partitions().size();
        return switch (code) {
            case NO_COVER ->
                "%d partitions may have blobs that only %s hold; start those nodes, or declare_loss for all of them"
                        .formatted(count, group.nodeNames());
            case NODE_UNAVAILABLE -> "%s do not respond; start or retire them".formatted(group.nodeNames());
            case NO_SPACE ->
                "%d partitions need more space than is free (full nodes: %s); add nodes"
                        .formatted(count, group.nodeNames());
            case TOO_FEW_NODES -> "fewer than %d nodes are active and live; add nodes".formatted(ReplicaSet.SIZE);
            case TOO_FEW_COPIES,
                    BLOBS_UNAVAILABLE,
                    NOT_LOST,
                    REPAIR_PAUSED,
                    SUPERSEDED,
                    DAMAGED_COPIES,
                    AWAITING_RELEASE,
                    AWAITING_FENCE -> throw new IllegalArgumentException("code=%s has no group".formatted(code));
        };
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
        Group group = groups.computeIfAbsent(code, _ -> new Group(new TreeSet<>(), new ArrayList<>()));
        nodeIds.forEach(id -> group.nodeNames().add(map.getNode(id).name()));
        return group;
    }
}
