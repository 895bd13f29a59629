package io.epochstore.ledger.status;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.Layout;
import io.epochstore.ledger.planner.PlacementForecast;
import io.epochstore.ledger.state.Blocker;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.MassFailure;
import io.epochstore.ledger.state.NodeFilter;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.PartitionRecord;
import io.epochstore.ledger.state.ReplacementGate;
import io.epochstore.ledger.state.SafetyCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What remains of an active operation and what holds it up, derived from the state and the heartbeats. */
public final class OperationProgress {
    private final LedgerState state;
    private final ClusterMap map;
    private final ClusterObservation observation;
    private final Layout layout;
    private final Operation operation;
    private final List<Integer> nodeIds;
    private final NodeFilter filter;
    private final List<Integer> pendingPartitions = new ArrayList<>();
    private long copyBytes;

    /** The partitions that an add or a relabel needs moved, and for which the planner has not ordered that yet. */
    private int deficitCount;

    private long deficitBytes;

    public OperationProgress(LedgerState state, ClusterObservation observation, Layout layout, Operation operation) {
        this.state = state;
        this.map = state.map();
        this.observation = observation;
        this.layout = layout;
        this.operation = operation;
        nodeIds = operation.nodeIds().stream()
                .filter(id -> map.findNode(id) != null)
                .toList();
        filter = new NodeFilter(nodeIds);
        for (int partition : state.partitionIndex().listCandidates(filter)) {
            if (isPending(partition)) {
                pendingPartitions.add(partition);
                copyBytes += countMissingCopies(partition)
                        * observation.estimateUsage(map, partition).byteCount();
            }
        }
        if (operation.getType() == OperationType.ADD) {
            deficitCount = nodeIds.stream()
                    .filter(id -> !layout.isBalanced(id))
                    .mapToInt(id -> (int) Math.max(0, Math.round(-layout.getSurplus(id))))
                    .sum();
            deficitBytes = deficitCount * observation.getMeanPartitionBytes();
        } else if (isRelabel()) {
            PlacementForecast forecast = PlacementForecast.computeForecast(state, observation);
            deficitCount = forecast.countMovedPartitions();
            deficitBytes = forecast.getMovedBytes();
        }
    }

    /** Whether the operation is done, given, unless it is a removal, that the planner has no move for this state. */
    public boolean isComplete() {
        if (!pendingPartitions.isEmpty() || operation.isAwaitingFence() || hasUnreportedHoldings()) {
            return false;
        }
        if (isFilling() && !(map.hasPlacement() && listAbsentNodes().isEmpty())) {
            return false;
        }
        return deficitCount == 0 || isBalanceFinal();
    }

    int getPartitionsLeft() {
        // Several added nodes may lack the same partition.
        return Math.min(map.getPartitionCount(), pendingPartitions.size() + deficitCount);
    }

    long getBytesLeft() {
        return copyBytes + deficitBytes;
    }

    List<Blocker> listBlockers() {
        StallAnalysis analysis = new StallAnalysis(state, observation, layout);
        if (isFilling() || isRelabel()) {
            analysis.checkReceivers(isFilling() ? listAbsentNodes() : List.of(), deficitCount > 0);
        }
        analysis.checkPartitions(pendingPartitions, operation.getType());
        if (operation.getType() == OperationType.RETIRE || operation.getType() == OperationType.DRAIN) {
            analysis.checkFormerHolders(pendingPartitions, nodeIds, operation.getType());
        }
        List<Blocker> blockers = new ArrayList<>(analysis.listBlockers());
        List<Integer> absentIds = listAbsentHomes();
        if (blockers.isEmpty() && pendingPartitions.isEmpty() && deficitCount > 0 && !absentIds.isEmpty()) {
            blockers.add(analysis.describeAbsentHomes(absentIds));
        }
        List<Integer> silentIds = map.nodes().stream()
                .filter(node ->
                        node.canJoinSet() && observation.getNode(node.id()).isSilent())
                .map(NodeInfo::id)
                .toList();
        if (blockers.isEmpty() && pendingPartitions.isEmpty() && deficitCount > 0 && !silentIds.isEmpty()) {
            analysis.checkReceivers(silentIds, /* needsBalancing= */ false);
            blockers.addAll(analysis.listBlockers());
        }
        return blockers;
    }

    /** Lists the waits that end by themselves, and so leave the operation running. */
    List<Blocker> listWaits() {
        if (operation.isAwaitingFence()) {
            String message = "the loss takes effect once a majority of the ledger's members has applied epoch "
                    + operation.epoch();
            return List.of(Blocker.create(Blocker.Code.AWAITING_FENCE, message, map.listNames(nodeIds), List.of()));
        }
        if (operation.getType() == OperationType.MAINTENANCE || operation.getType() == OperationType.DRAIN) {
            return listVerificationWaits();
        }
        if (operation.getType() != OperationType.RETIRE) {
            return List.of();
        }

        List<Integer> releasingIds =
                nodeIds.stream().filter(id -> !map.getNode(id).isGone()).toList();
        NodeFilter releasingNodes = new NodeFilter(releasingIds);
        List<Integer> partitions = pendingPartitions.stream()
                .filter(partition -> releasingNodes.isFormerHolderOf(map.getAssignment(partition)))
                .toList();
        if (partitions.isEmpty()) {
            return listVerificationWaits();
        }
        String message = "%d partitions are released once all 3 members have read and verified each blob"
                .formatted(partitions.size());
        return List.of(Blocker.create(Blocker.Code.AWAITING_RELEASE, message, map.listNames(releasingIds), partitions));
    }

    private List<Blocker> listVerificationWaits() {
        List<Integer> partitions = pendingPartitions.stream()
                .filter(partition -> observation.isVerifying(state, partition))
                .toList();
        String message = "peers read and verify their copies of %d partitions".formatted(partitions.size());
        return partitions.isEmpty()
                ? List.of()
                : List.of(Blocker.create(Blocker.Code.AWAITING_VERIFICATION, message, List.of(), partitions));
    }

    /** Whether a retiring node may hold partitions that do not list it as a former holder. */
    private boolean hasUnreportedHoldings() {
        return operation.getType() == OperationType.RETIRE
                && nodeIds.stream()
                        .map(map::getNode)
                        .anyMatch(node -> !node.isGone()
                                && node.state() != NodeState.PENDING
                                && !observation.getNode(node.id()).hasConfirmedHoldings(operation.epoch()));
    }

    private boolean isFilling() {
        return operation.getType() == OperationType.ADD || operation.getType() == OperationType.RESUME;
    }

    private boolean isRelabel() {
        return operation.getType() == OperationType.RELABEL;
    }

    private List<Integer> listAbsentNodes() {
        return nodeIds.stream()
                .filter(id -> !map.getNode(id).isLive() || !observation.isResponsive(id))
                .toList();
    }

    /** Lists the nodes in maintenance or {@code DOWN}. The balancer moves no live copy of their partitions until they return or are replaced. */
    private List<Integer> listAbsentHomes() {
        return map.nodes().stream()
                .filter(node -> state.canBeHome(node) && !node.isLive())
                .map(NodeInfo::id)
                .toList();
    }

    /** Whether no partition is about to become movable, so that the remaining deficit is due to racks or space. */
    private boolean isBalanceFinal() {
        return !MassFailure.isPresent(map)
                && listAbsentHomes().isEmpty()
                && state.streamUnsettled().noneMatch(this::canSettle)
                && state.partitionIndex().streamIrregular().noneMatch(this::awaitsReturn)
                && !isGateAboutToOpen()
                && map.nodes().stream()
                        .filter(NodeInfo::canJoinSet)
                        .allMatch(node -> observation.isResponsive(node.id()));
    }

    /** Whether a home is about to take its slot back. The leader postpones that for a node that has just been silent. */
    private boolean awaitsReturn(int partition) {
        ReplicaSet current = map.getAssignment(partition).current();
        return state.partitionRecords().get(partition).homeIds().stream()
                        .map(map::getNode)
                        .anyMatch(home -> !current.contains(home.id()) && home.canJoinSet() && !home.isFull())
                && !isGateStalled(partition);
    }

    private boolean isGateStalled(int partition) {
        PartitionRecord record = state.partitionRecords().get(partition);
        ReplicaSet gate = record.gate();
        return gate != null
                && gate.listNodeIds().stream().noneMatch(observation::isResponsive)
                && !ReplacementGate.isOpen(map, record, observation.collectAdoptedEpochs());
    }

    /** Whether a partition's next move waits only for a heartbeat (P4), as it does after a full member got its substitute. */
    private boolean isGateAboutToOpen() {
        Map<Integer, Long> adoptedEpochs = observation.collectAdoptedEpochs();
        return state.partitionIndex()
                .streamIrregular()
                .mapToObj(state.partitionRecords()::get)
                .anyMatch(record -> {
                    ReplicaSet gate = record.gate();
                    return gate != null
                            && gate.listNodeIds().stream().anyMatch(observation::isResponsive)
                            && !ReplacementGate.isOpen(map, record, adoptedEpochs);
                });
    }

    private boolean isPending(int partition) {
        Assignment assignment = map.getAssignment(partition);
        return switch (operation.getType()) {
            case ADD, RESUME ->
                isPendingSlot(partition, 0) || isPendingSlot(partition, 1) || isPendingSlot(partition, 2);
            case DRAIN -> filter.isAssignedTo(state, partition) || !permitsStop(partition);
            case RETIRE ->
                !nodeIds.stream()
                        .allMatch(id -> SafetyCheck.permitsRetire(
                                state, partition, id, observation.createStopFilter(operation.epoch())));
            case MAINTENANCE -> !permitsStop(partition);
            case DECLARE_LOSS -> !assignment.isSettled() && awaitsDeclaredLoss(partition);
            case RELABEL ->
                assignment.current().listNodeIds().stream()
                        .anyMatch(id -> map.getNode(id).isLive() && Layout.isIncoming(assignment, id));
            default -> false;
        };
    }

    private boolean permitsStop(int partition) {
        return nodeIds.stream()
                .allMatch(id -> SafetyCheck.permitsStop(map, partition, id, observation.createStopFilter()));
    }

    private boolean awaitsDeclaredLoss(int partition) {
        return map.getAssignment(partition).previous().stream()
                        .anyMatch(set -> map.hasDeclaredMember(set) && filter.intersectsSet(set))
                || operation.request().digests().stream().anyMatch(digest -> map.getPartition(digest) == partition);
    }

    /** Whether one of the operation's nodes has yet to take the slot, or to catch up in it. */
    private boolean isPendingSlot(int partition, int slot) {
        Assignment assignment = map.getAssignment(partition);
        int homeId = state.partitionRecords().get(partition).homeIds().get(slot);
        if (filter.containsNode(layout.findRestorableOrigin(partition, slot))
                || filter.containsNode(layout.findReleasingOrigin(partition, slot))) {
            return true;
        }
        if (!filter.containsNode(homeId)) {
            return false;
        }
        if (assignment.current().getNodeId(slot) != homeId) {
            // A full home keeps its substitute until it has space, which no operation waits for.
            return !map.getNode(homeId).isFull();
        }
        // Sets that other operations supersede later, or that wait for another node to return, do not hold this one up.
        NodeInfo home = map.getNode(homeId);
        return assignment.previous().stream()
                .filter(set ->
                        !set.contains(homeId) || set.endEpoch() <= operation.epoch() || home.hasRestartedSince(set))
                .anyMatch(set -> canSettle(assignment) || assignment.getSyncedEpoch(homeId) < set.endEpoch());
    }

    private boolean canSettle(Assignment assignment) {
        return assignment.deferredNodeIds().isEmpty()
                && assignment.current().listNodeIds().stream()
                        .allMatch(id -> map.getNode(id).isLive());
    }

    private int countMissingCopies(int partition) {
        Assignment assignment = map.getAssignment(partition);
        int count = 0;
        for (int slot = 0; slot < ReplicaSet.SIZE && operation.getType() != OperationType.MAINTENANCE; slot++) {
            int homeId = state.partitionRecords().get(partition).homeIds().get(slot);
            boolean isChangingHome = isFilling()
                    ? filter.containsNode(layout.findRestorableOrigin(partition, slot))
                    : !isRelabel() && filter.containsNode(homeId);
            if (isChangingHome
                    || Layout.isIncoming(assignment, assignment.current().getNodeId(slot))) {
                count++;
            }
        }
        return count;
    }
}
