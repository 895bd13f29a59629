package io.epochstore.ledger.process;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.Response;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.state.Assignments;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NodeRecord;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.PartitionRecord;
import io.epochstore.ledger.state.RetentionRecovery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Derives the first state of a recovered ledger from a stored state and the map to resume. */
final class RecoveredState {
    /** Skips the epochs and operation IDs that the lost ledger may have used without the knowledge of any responder. */
    static final long EPOCH_MARGIN = 100_000;

    private static final int NODE_ID_MARGIN = 1000;

    /** Operation IDs resume at the epoch times this, so two recoveries from one source use different ones. */
    private static final long OPERATION_IDS_PER_EPOCH = 10;

    private RecoveredState() {}

    /** Creates the state, with {@link HolderSets} if {@code mayLackPlacements}. */
    static LedgerState createState(
            LedgerState source, ClusterMap map, NodeSurvey survey, boolean mayLackPlacements, long timeMillis) {
        boolean isSourceCurrent = source.map().equals(map);
        // The nodes may have crashed before they stored a map of an earlier recovery, but its mark is durable.
        long nodeEpoch =
                Math.max(survey.getHighestEpoch(), survey.getHighestMark().getRecoveredEpoch());
        long epoch = Math.max(map.epoch(), nodeEpoch) + EPOCH_MARGIN;
        List<NodeInfo> nodes = map.nodes();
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
            // Without an active retire, a draining node must keep its data.
            nodes = nodes.stream().map(node -> node.withRetiring(false)).toList();
        }
        NavigableMap<Integer, NodeRecord> nodeRecords = new TreeMap<>();
        map.nodes()
                .forEach(node -> nodeRecords.put(
                        node.id(), deriveNodeRecord(source, node, survey.findInventory(node), map.clusterVersion())));
        List<HistoryEntry> history = new ArrayList<>(source.recentHistory());
        history.add(new HistoryEntry(
                epoch,
                timeMillis,
                "recover",
                List.of(),
                HistoryEntry.LEDGER_OPERATOR,
                "recovered from the state of epoch=%d and the map of epoch=%d"
                        .formatted(source.getEpoch(), map.epoch())));
        ClusterMap resumedMap = new ClusterMap(
                map.clusterId(),
                epoch,
                map.partitionBits(),
                map.settings(),
                nodes,
                assignments,
                map.lostDigests(),
                map.clusterVersion(),
                map.namespaces());
        var state = new LedgerState(
                mayLackPlacements ? HolderSets.addHolderSets(resumedMap, survey) : resumedMap,
                nodeRecords,
                partitionRecords,
                operations,
                history,
                listRetiredStoreIds(source, map),
                nodeRecords.keySet().stream().reduce(source.lastNodeId(), Math::max) + NODE_ID_MARGIN,
                Math.max(source.lastOperationId() + EPOCH_MARGIN, epoch * OPERATION_IDS_PER_EPOCH),
                source.movedBytes(),
                source.changeRecords(),
                source.retention(),
                null);
        return RetentionRecovery.restartRetention(state, survey.getHighestCutoffs());
    }

    /** Keeps of the source's record only what concerns the state and the incarnation that {@code node} still has. */
    private static NodeRecord deriveNodeRecord(
            LedgerState source, NodeInfo node, Response.@Nullable Inventory inventory, int clusterVersion) {
        NodeInfo sourceNode = source.map().findNode(node.id());
        NodeRecord record = source.getNodeRecord(node.id());
        if (sourceNode == null
                || sourceNode.state() != node.state()
                || sourceNode.stopRequestEpoch() != node.stopRequestEpoch()) {
            record = record.withFlags(false, false).withMaintenanceDuration(0);
        }
        ProcessVersion version = record.version();
        if (inventory != null && node.state() != NodeState.RETIRED) {
            version = inventory.version();
        } else if (sourceNode == null || sourceNode.incarnation() != node.incarnation()) {
            version = new ProcessVersion("unknown", clusterVersion, clusterVersion);
        }
        return record.withProcess(record.startId(), version, record.supersededIncarnation());
    }

    /** A node leaves the map only some time after it was retired. */
    private static List<UUID> listRetiredStoreIds(LedgerState source, ClusterMap map) {
        Set<UUID> storeIds = new LinkedHashSet<>(source.retiredStoreIds());
        source.map().nodes().stream()
                .filter(node -> map.findNode(node.id()) == null)
                .forEach(node -> storeIds.add(node.storeId()));
        for (NodeInfo node : map.nodes()) {
            if (node.state() == NodeState.RETIRED) {
                storeIds.add(node.storeId());
            } else {
                storeIds.remove(node.storeId());
            }
        }
        return List.copyOf(storeIds);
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
