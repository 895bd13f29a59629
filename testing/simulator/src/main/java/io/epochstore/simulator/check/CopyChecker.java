package io.epochstore.simulator.check;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.HolderFilter;
import io.epochstore.ledger.state.LedgerState;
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
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Compares what the ledger believes with the copies that are on the disks: covers, copy counts, "safe to stop" and synced epochs. */
final class CopyChecker implements ClusterListener {
    private final Cluster cluster;
    private final SavedBlobs savedBlobs;

    /** The ledger's epoch when each node last lost copies. */
    private final Map<String, Long> diskLossEpochs = new HashMap<>();

    private Set<Integer> safeToStopIds = Set.of();

    CopyChecker(Cluster cluster, SavedBlobs savedBlobs) {
        this.cluster = cluster;
        this.savedBlobs = savedBlobs;
        savedBlobs.setSaveListener(this::checkBlob);
    }

    @Override
    public void observeCommit(LedgerState oldState, Command command, Transition transition) {
        if (transition.delta() != null) {
            safeToStopIds = SafetyCheck.listSafeToStop(transition.state(), HolderFilter.ALL);
            savedBlobs.listGuaranteed().forEach(this::checkBlob);
        }
    }

    @Override
    public void observeCopyFault(String nodeName, Predicate<Digest> isAffected, CopyFault fault) {
        diskLossEpochs.put(nodeName, cluster.getMap().epoch());
    }

    @Override
    public void observeRelease(StorageMachine machine, int partition, List<Digest> digests) {
        digests.stream().map(savedBlobs::findSaved).filter(Objects::nonNull).forEach(this::checkBlob);
    }

    private void checkBlob(SavedBlob blob) {
        if (blob.exceedsFailureModel()) {
            return;
        }
        ClusterMap map = cluster.getMap();
        Assignment assignment = map.getAssignment(map.getPartition(blob.digest));
        List<Integer> namedIds = assignment.listAssignedNodeIds();
        List<NodeInfo> holders = namedIds.stream()
                .map(map::getNode)
                .filter(node -> isPresumedHolder(node, blob))
                .toList();
        Invariant.TWO_COPIES.require(
                !diskLossEpochs.isEmpty() || holders.size() >= ReplicaSet.WRITE_QUORUM,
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
        for (int nodeId : namedIds) {
            if (safeToStopIds.contains(nodeId)) {
                checkSafeToStop(blob, map.getNode(nodeId), holders);
            }
        }
    }

    private void checkSafeToStop(SavedBlob blob, NodeInfo node, List<NodeInfo> holders) {
        boolean hasAcknowledged = blob.acknowledgers.contains(node.name());
        long liveCount = holders.stream()
                .filter(holder -> holder.isLive() && !(hasAcknowledged && hasStoppedBefore(holder, node)))
                .count();
        Invariant.SAFE_TO_STOP.require(
                liveCount >= SafetyCheck.MIN_LIVE_COPIES,
                () -> describeHolders(
                        blob, "has %d live copies while %s is safe to stop".formatted(liveCount, node.name())));
    }

    /** Whether the incarnation of {@code holder} had ended before {@code node} was asked to enter maintenance. */
    private boolean hasStoppedBefore(NodeInfo holder, NodeInfo node) {
        long stopEpoch = cluster.getRegisteredMachine(holder).getStopEpoch();
        return holder.incarnation() <= stopEpoch && stopEpoch < node.stopRequestEpoch();
    }

    /** The ledger cannot know of a disk loss until the node registers again, so until then the node counts. */
    private boolean isPresumedHolder(NodeInfo node, SavedBlob blob) {
        StorageMachine machine = cluster.getRegisteredMachine(node);
        return machine.holdsCopy(blob.digest) || diskLossEpochs.getOrDefault(node.name(), 0L) >= node.incarnation();
    }

    private List<StorageMachine> listHolders(SavedBlob blob) {
        return cluster.listMachines().stream()
                .filter(machine -> machine.holdsCopy(blob.digest))
                .toList();
    }

    private String describeHolders(SavedBlob blob, String problem) {
        ClusterMap map = cluster.getMap();
        return "%s %s; holders=%s, %s"
                .formatted(
                        blob, problem, listHolders(blob), Traces.formatAssignment(map, map.getPartition(blob.digest)));
    }
}
