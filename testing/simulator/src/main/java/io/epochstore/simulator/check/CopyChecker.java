package io.epochstore.simulator.check;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.core.message.LogPage;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.HolderFilter;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.SafetyCheck;
import io.epochstore.ledger.state.Transition;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.CopyFault;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Compares what the ledger believes with the copies that are on the disks: covers, copy counts, removals and synced epochs. */
final class CopyChecker implements ClusterListener {
    private final Cluster cluster;
    private final SavedBlobs savedBlobs;
    private final LedgerChecker ledgerChecker;

    /** The ledger's epoch when each node last lost copies. */
    private final Map<String, Long> diskLossEpochs = new HashMap<>();

    /** When an operator sent the last accepted request for each node's maintenance, by node ID. */
    private final Map<Integer, Long> maintenanceRequestNanos = new HashMap<>();

    private Set<Integer> safeToStopIds = Set.of();

    CopyChecker(Cluster cluster, SavedBlobs savedBlobs, LedgerChecker ledgerChecker) {
        this.ledgerChecker = ledgerChecker;
        this.cluster = cluster;
        this.savedBlobs = savedBlobs;
        savedBlobs.setSaveListener(this::checkBlob);
    }

    @Override
    public void observeCommit(LedgerState oldState, Command command, Transition transition) {
        if (transition.delta() != null) {
            safeToStopIds = SafetyCheck.listSafeToStop(transition.state(), HolderFilter.ALL);
            savedBlobs.listGuaranteed().forEach(this::checkBlob);
            oldState.map().nodes().forEach(old -> checkCompletion(oldState.map(), old));
        }
    }

    /** The blobs that were saved before the request must have two copies on nodes that have run since. */
    @Override
    public void observeAcceptance(LedgerState oldState, Operation operation) {
        Long startNanos = ledgerChecker.findRequestNanos(operation.request());
        if (startNanos == null || !operation.getType().isRemoval()) {
            return;
        }
        if (operation.getType() == OperationType.MAINTENANCE) {
            operation.nodeIds().forEach(id -> maintenanceRequestNanos.put(id, startNanos));
        }
        ClusterMap map = oldState.map();
        Predicate<NodeInfo> isCounted =
                node -> cluster.getRegisteredMachine(node).hasRunSince(startNanos)
                        && !(operation.getType() == OperationType.MAINTENANCE
                                && operation.nodeIds().contains(node.id()));
        for (SavedBlob blob : savedBlobs.listGuaranteed()) {
            Assignment assignment = map.getAssignment(map.getPartition(blob.digest));
            boolean isAffected = operation.nodeIds().stream()
                    .anyMatch(id -> wasMemberBefore(assignment, id, startNanos)
                            || (operation.getType() != OperationType.DRAIN
                                    && isFormerHolder(map, map.getNode(id), blob)));
            if (isAffected && blob.saveNanos < startNanos) {
                requireLiveCopies(
                        Invariant.SAFE_REMOVAL, map, blob, isCounted, () -> operation.request() + " is accepted");
            }
        }
    }

    private boolean wasMemberBefore(Assignment assignment, int nodeId, long nanos) {
        return Stream.concat(assignment.previous().stream(), Stream.of(assignment.current()))
                .anyMatch(set -> set.contains(nodeId) && cluster.log.getCommitNanos(set.startEpoch()) <= nanos);
    }

    private void checkCompletion(ClusterMap oldMap, NodeInfo old) {
        NodeInfo node = cluster.getMap().findNode(old.id());
        if (node == null
                || node.state() == old.state()
                || (node.state() != NodeState.DRAINED && node.state() != NodeState.RETIRED)) {
            return;
        }
        for (SavedBlob blob : savedBlobs.listGuaranteed()) {
            if (isFormerHolder(oldMap, old, blob)) {
                requireLiveCopies(
                        Invariant.SAFE_REMOVAL,
                        oldMap,
                        blob,
                        _ -> true,
                        () -> node.name() + " becomes " + node.state());
            }
        }
    }

    /** An operator who has declared a node lost has given up its copies. */
    private static boolean isFormerHolder(ClusterMap map, NodeInfo node, SavedBlob blob) {
        return !node.isLossDeclared()
                && map.getAssignment(map.getPartition(blob.digest))
                        .formerHolderIds()
                        .contains(node.id());
    }

    @Override
    public void observeCopyFault(String nodeName, Predicate<Digest> isAffected, CopyFault fault) {
        diskLossEpochs.put(nodeName, cluster.getMap().epoch());
    }

    @Override
    public void observeRelease(StorageMachine machine, int partition, List<LogPage.Entry> entries) {
        entries.forEach(entry -> savedBlobs.listSaved(entry.digest()).forEach(this::checkBlob));
    }

    private void checkBlob(SavedBlob blob) {
        if (blob.exceedsFailureModel()) {
            return;
        }
        ClusterMap map = cluster.getMap();
        Assignment assignment = map.getAssignment(map.getPartition(blob.digest));

        long holderCount = streamHolders(map, blob).count();
        // A declared or duplicated node still has its copy, so only the loss of data excuses a missing holder.
        int excusedCount = diskLossEpochs.isEmpty() ? 0 : blob.faults.size();
        Invariant.TWO_COPIES.require(
                holderCount + excusedCount >= ReplicaSet.WRITE_QUORUM,
                () -> describeHolders(blob, "is not on two named nodes"));
        // A reader may reach exactly the nodes that lack the blob, so this needs no read to find a false "not found".
        Invariant.NO_FALSE_NOT_FOUND.require(
                !CoverRule.coversAllSets(map, assignment, id -> !isPresumedHolder(map.getNode(id), blob)),
                () -> describeHolders(blob, "is absent from a cover"));
        for (SyncedEpoch entry : assignment.syncedEpochs()) {
            NodeInfo node = map.getNode(entry.nodeId());
            Invariant.SYNCED_EPOCH.require(
                    entry.epoch() < blob.setEndEpoch || isPresumedHolder(node, blob),
                    () -> describeHolders(blob, "is not on %s, syncedEpoch=%d".formatted(node.name(), entry.epoch())));
        }
        for (int nodeId : safeToStopIds) {
            NodeInfo node = map.getNode(nodeId);
            if (assignment.isAssignedTo(nodeId) || isFormerHolder(map, node, blob)) {
                boolean hasAcknowledged = blob.acknowledgers.contains(node.name());
                requireLiveCopies(
                        Invariant.SAFE_TO_STOP,
                        map,
                        blob,
                        holder -> !(hasAcknowledged && hasStoppedBefore(holder, node, assignment)),
                        () -> node.name() + " is safe to stop");
            }
        }
    }

    private void requireLiveCopies(
            Invariant invariant,
            ClusterMap map,
            SavedBlob blob,
            Predicate<NodeInfo> isCounted,
            Supplier<String> event) {
        long liveCount = streamHolders(map, blob)
                .filter(NodeInfo::isLive)
                .filter(isCounted)
                .count();
        invariant.require(
                liveCount >= SafetyCheck.MIN_LIVE_COPIES,
                () -> describeHolders(blob, "has %d live copies when %s".formatted(liveCount, event.get())));
    }

    private Stream<NodeInfo> streamHolders(ClusterMap map, SavedBlob blob) {
        return map.getAssignment(map.getPartition(blob.digest)).listAssignedNodeIds().stream()
                .map(map::getNode)
                .filter(node -> isPresumedHolder(node, blob));
    }

    /**
     * Whether the incarnation of {@code holder} had ended before {@code node} was asked to enter maintenance. A member's peers report after
     * the request's epoch. Those of a former holder only answer the probe that precedes that epoch (P8).
     */
    private boolean hasStoppedBefore(NodeInfo holder, NodeInfo node, Assignment assignment) {
        StorageMachine machine = cluster.getRegisteredMachine(holder);
        Long requestNanos = maintenanceRequestNanos.get(node.id());
        if (!assignment.isAssignedTo(node.id()) && requestNanos != null && machine.hasStoppedSince(requestNanos)) {
            return false;
        }
        long stopEpoch = machine.getStopEpoch();
        return node.state().isMaintenance() && holder.incarnation() <= stopEpoch && stopEpoch < node.stopRequestEpoch();
    }

    /** The ledger cannot know of a disk loss until the node registers again, so until then the node counts. */
    private boolean isPresumedHolder(NodeInfo node, SavedBlob blob) {
        StorageMachine machine = cluster.getRegisteredMachine(node);
        return blob.isHeldBy(machine) || diskLossEpochs.getOrDefault(node.name(), 0L) >= node.incarnation();
    }

    private List<StorageMachine> listHolders(SavedBlob blob) {
        return cluster.listMachines().stream().filter(blob::isHeldBy).toList();
    }

    private String describeHolders(SavedBlob blob, String problem) {
        ClusterMap map = cluster.getMap();
        return "%s %s; holders=%s, %s"
                .formatted(
                        blob, problem, listHolders(blob), Traces.formatAssignment(map, map.getPartition(blob.digest)));
    }
}
