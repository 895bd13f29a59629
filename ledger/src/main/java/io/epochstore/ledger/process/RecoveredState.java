package io.epochstore.ledger.process;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.Assignments;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NodeRecord;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.PartitionRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Derives the first state of a recovered ledger from a stored state and the map to resume. */
final class RecoveredState {
    /** Skips the epochs and operation IDs that the lost ledger may have used without the knowledge of any responder. */
    static final long EPOCH_MARGIN = 100_000;

    private static final int NODE_ID_MARGIN = 1000;

    private RecoveredState() {}

    /** Creates the state. {@code mapAmendment} receives its map, which already has the new epoch. */
    static LedgerState createState(
            LedgerState source, ClusterMap map, UnaryOperator<ClusterMap> mapAmendment, long timeMillis) {
        boolean isSourceCurrent = source.map().equals(map);
        long epoch = Math.max(source.getEpoch(), map.epoch()) + EPOCH_MARGIN;
        List<Assignment> assignments = map.assignments();
        List<PartitionRecord> partitionRecords = source.partitionRecords();
        NavigableMap<Long, Operation> operations = new TreeMap<>(source.operations());
        if (!isSourceCurrent) {
            partitionRecords =
                    assignments.stream().map(RecoveredState::deriveRecord).toList();
            assignments =
                    assignments.stream().map(RecoveredState::orderHomeBackfill).toList();
            // The lost epochs may have finished or superseded them.
            operations.values().removeIf(Operation::isActive);
        }
        NavigableMap<Integer, NodeRecord> nodeRecords = new TreeMap<>();
        map.nodes().forEach(node -> nodeRecords.put(node.id(), source.getNodeRecord(node.id())));
        List<HistoryEntry> history = new ArrayList<>(source.recentHistory());
        history.add(new HistoryEntry(
                epoch,
                timeMillis,
                "recover",
                List.of(),
                HistoryEntry.LEDGER_OPERATOR,
                "recovered from the state of epoch=%d and the map of epoch=%d"
                        .formatted(source.getEpoch(), map.epoch())));
        return new LedgerState(
                mapAmendment.apply(new ClusterMap(
                        map.clusterId(),
                        epoch,
                        map.partitionBits(),
                        map.settings(),
                        map.nodes(),
                        assignments,
                        map.lostDigests(),
                        map.clusterVersion())),
                nodeRecords,
                partitionRecords,
                operations,
                history,
                source.retiredStoreIds(),
                nodeRecords.keySet().stream().reduce(source.lastNodeId(), Math::max) + NODE_ID_MARGIN,
                source.lastOperationId() + EPOCH_MARGIN,
                source.movedBytes(),
                source.changeRecords(),
                null);
    }

    /** The gate is the newest set that a replacement superseded. A settled set needs none: its successors have synced. */
    private static PartitionRecord deriveRecord(Assignment assignment) {
        List<Integer> currentIds = assignment.current().listNodeIds();
        ReplicaSet gate = assignment.previous().reversed().stream()
                .filter(set -> !set.listNodeIds().equals(currentIds))
                .findFirst()
                .orElse(null);
        return new PartitionRecord(
                findHomeIds(assignment), Collections.nCopies(ReplicaSet.SIZE, PartitionRecord.NO_NODE), gate);
    }

    /** A member is its slot's home, unless it is a substitute without a backfill for a member of a previous set. */
    private static List<Integer> findHomeIds(Assignment assignment) {
        List<Integer> homeIds = new ArrayList<>(assignment.current().listNodeIds());
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            if (assignment.isDeferred(homeIds.get(slot)) && !assignment.isSettled()) {
                int formerId = assignment.previous().getFirst().getNodeId(slot);
                if (!homeIds.contains(formerId)) {
                    homeIds.set(slot, formerId);
                }
            }
        }
        return List.copyOf(homeIds);
    }

    /** A substitute that has become a home needs the older data too. */
    private static Assignment orderHomeBackfill(Assignment assignment) {
        List<Integer> homeIds = findHomeIds(assignment);
        return Assignments.withDeferredNodeIds(
                assignment,
                assignment.deferredNodeIds().stream()
                        .filter(nodeId -> !homeIds.contains(nodeId))
                        .toList());
    }
}
