package io.epochstore.simulator.check;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.Transition;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.CopyFault;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.testkit.NetworkObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Checks the steps that give up a copy for good, against the bytes on the disks: release, discard and retirement. */
final class DeletionChecker implements ClusterListener, NetworkObserver {
    private record Copy(StorageMachine machine, Digest digest) {}

    /** A holder's requests for the confirmations of one replica set. */
    private record ReleaseCheck(Endpoint holder, int partition, long setStartEpoch) {}

    private final Cluster cluster;
    private final SavedBlobs savedBlobs;
    private final KnownHolders knownHolders;

    /** When the first request of each check arrived. Only a verification after that is evidence. */
    private final Map<ReleaseCheck, Long> checkStartNanos = new HashMap<>();

    /** The epoch of the last write that each copy has acknowledged. */
    private final Map<Copy, Long> writeEpochs = new HashMap<>();

    /** When the last retirement of each node was accepted, by node ID. */
    private final Map<Integer, Long> retireNanos = new HashMap<>();

    DeletionChecker(Cluster cluster, SavedBlobs savedBlobs, KnownHolders knownHolders) {
        this.cluster = cluster;
        this.savedBlobs = savedBlobs;
        this.knownHolders = knownHolders;
    }

    @Override
    public void observeRequest(Endpoint client, Endpoint server, Request request) {
        if (request instanceof SyncRequest.ConfirmHeld confirm) {
            recordCheckStart(client, confirm.partition(), cluster.log.getMapAt(confirm.epoch()));
        }
    }

    @Override
    public void observeResponse(
            Endpoint client, Endpoint server, Request request, long receiveNanos, Response response) {
        if (response instanceof Response.Stored stored && !(request instanceof BlobRequest.Relay)) {
            writeEpochs.put(
                    new Copy(Objects.requireNonNull(cluster.findMachine(server)), MessageChecker.getDigest(request)),
                    stored.epoch());
        } else if (request instanceof SyncRequest.ConfirmHeld confirm && response instanceof Response.Done) {
            StorageMachine machine = Objects.requireNonNull(cluster.findMachine(server));
            long startNanos = recordCheckStart(client, confirm.partition(), cluster.log.getMapAt(confirm.epoch()));
            for (LogPage.Entry entry : confirm.entries()) {
                for (SavedBlob blob : listUndeclared(entry)) {
                    Invariant.RELEASE.require(
                            blob.wasIntactSince(machine, cluster.subtractVerificationAge(startNanos)),
                            () -> "%s confirmed %s without its claim and an intact copy".formatted(machine, blob));
                }
            }
        }
    }

    @Override
    public void observeRelease(StorageMachine machine, int partition, List<LogPage.Entry> entries) {
        cluster.environment.countPath(entries.isEmpty() ? "node.release_of_cursors" : "node.release");
        // A copy that is destroyed after its confirmation is the same as one destroyed after the release.
        long startNanos = recordCheckStart(
                machine.getEndpoint(),
                partition,
                Objects.requireNonNull(machine.getNode().findMap()));
        for (LogPage.Entry entry : entries) {
            writeEpochs.remove(new Copy(machine, entry.digest()));
            for (SavedBlob blob : listUndeclared(entry)) {
                List<StorageMachine> holders = listOtherMachines(
                        machine, other -> blob.wasIntactSince(other, cluster.subtractVerificationAge(startNanos)));
                Invariant.RELEASE.require(
                        holders.size() >= ReplicaSet.SIZE,
                        () -> "%s released %s, which leaves intact copies on %s".formatted(machine, blob, holders));
            }
        }
    }

    @Override
    public void observeDiscard(StorageMachine machine, Digest digest) {
        cluster.environment.countPath("node.discard");
        long writeEpoch = Objects.requireNonNullElse(writeEpochs.remove(new Copy(machine, digest)), 0L);
        Invariant.DAMAGE_IS_NOT_ABSENCE.require(
                writeEpoch < savedBlobs.getDeclarationEpoch(digest),
                () -> "%s discarded %s with writeEpoch=%d and declarationEpoch=%d"
                        .formatted(machine, digest, writeEpoch, savedBlobs.getDeclarationEpoch(digest)));
    }

    @Override
    public void observeCopyFault(String nodeName, Predicate<Digest> isAffected, CopyFault fault) {
        writeEpochs.keySet().removeIf(copy -> copy.machine.getName().equals(nodeName) && isAffected.test(copy.digest));
    }

    @Override
    public void observeAcceptance(LedgerState oldState, Operation operation) {
        if (operation.getType() == OperationType.RETIRE) {
            operation.nodeIds().forEach(id -> retireNanos.put(id, cluster.environment.readNanos()));
        }
    }

    @Override
    public void observeCommit(LedgerState oldState, Command command, Transition transition) {
        for (NodeInfo node : transition.state().map().nodes()) {
            Long startNanos = node.state() == NodeState.RETIRED ? retireNanos.remove(node.id()) : null;
            NodeInfo old = oldState.map().findNode(node.id());
            // An operator who has declared the node lost has given up its copies.
            if (startNanos != null && old != null && old.state() != NodeState.RETIRED && !old.isLossDeclared()) {
                checkRetirement(node, startNanos);
            }
        }
    }

    /** A node that is still {@code UP} can have its blobs verified elsewhere. For a silent one, the index must do. */
    private void checkRetirement(NodeInfo node, long startNanos) {
        StorageMachine machine = cluster.getMachine(node.name());
        boolean isResponding =
                node.health() == NodeHealth.UP && machine.isRunning() && cluster.isUndisturbedSince(startNanos);
        for (SavedBlob blob : savedBlobs.listKnown()) {
            if (!knownHolders.isKnownHolder(machine, blob)
                    || !machine.getDirectory().hasIntactCopy(blob.digest)) {
                continue;
            }
            List<StorageMachine> holders = listOtherMachines(
                    machine,
                    other -> other.hasRunSince(startNanos)
                            && (blob.wasIntactSince(other, startNanos)
                                    || (!isResponding && other.getDirectory().wasDamaged(blob.digest))));
            Invariant.LAST_COPY.require(
                    !holders.isEmpty(), () -> "%s is retired with the last live copy of %s".formatted(machine, blob));
        }
    }

    /** Returns the time of the first call for this check. */
    private long recordCheckStart(Endpoint holder, int partition, ClusterMap map) {
        return checkStartNanos.computeIfAbsent(
                new ReleaseCheck(
                        holder,
                        partition,
                        map.getAssignment(partition).current().startEpoch()),
                _ -> cluster.environment.readNanos());
    }

    /** Returns the saved claims that the holder of {@code entry} holds, and whose loss is not declared. */
    private List<SavedBlob> listUndeclared(LogPage.Entry entry) {
        return savedBlobs.listSaved(entry.digest()).stream()
                .filter(blob -> entry.claim().covers(blob.claim) && !blob.isDeclaredLost)
                .toList();
    }

    private List<StorageMachine> listOtherMachines(StorageMachine machine, Predicate<StorageMachine> filter) {
        return cluster.streamAllMachines()
                .filter(other -> !other.equals(machine) && filter.test(other))
                .toList();
    }
}
