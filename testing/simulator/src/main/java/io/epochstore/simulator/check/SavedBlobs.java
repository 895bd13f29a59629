package io.epochstore.simulator.check;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.LostDigest;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.Transition;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.CopyFault;
import io.epochstore.simulator.cluster.DataDirectory;
import io.epochstore.simulator.cluster.StorageMachine;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which blobs are retained, from the acknowledgments that nodes send and the ledger's cutoffs, and counts the faulty copies of
 * each. A blob has one {@link SavedBlob} for each claim under which it was saved.
 */
public final class SavedBlobs implements ClusterListener {
    /** What two acknowledgments must share to save a blob (P3). It is derived independently of the map's partition epoch. */
    record Write(Digest digest, Claim claim, long setStartEpoch, long declarationEpoch) {}

    private record Key(Digest digest, Claim claim) {}

    private record Attempt(Digest digest, String namespaceName) {}

    private final Cluster cluster;
    private final NodeFaults nodeFaults;

    /** The writes with one acknowledgment. */
    private final Map<Write, SavedBlob> partialWrites = new LinkedHashMap<>();

    private final Set<Write> savedWrites = new HashSet<>();
    private final Set<Attempt> writeAttempts = new HashSet<>();
    private final Map<Key, SavedBlob> savedByKey = new LinkedHashMap<>();

    /** When a cutoff last ended a saved claim of each blob. */
    private final Map<Digest, Long> endNanos = new HashMap<>();

    /** The writes that a later one of the same blob has replaced. Reads that began earlier still refer to them. */
    private final List<SavedBlob> replacedWrites = new ArrayList<>();

    private final Map<Digest, Long> declarationEpochs = new HashMap<>();
    private Consumer<SavedBlob> saveListener = _ -> {};

    SavedBlobs(Cluster cluster) {
        this.cluster = cluster;
        nodeFaults = new NodeFaults(cluster);
    }

    /** Returns the blob's saved claims that have not ended. */
    public List<SavedBlob> listSaved(Digest digest) {
        return savedByKey.values().stream()
                .filter(blob -> blob.digest.equals(digest))
                .toList();
    }

    /** Records that a client begins a write, which alone may add the blob to that namespace. */
    public void recordWriteAttempt(Digest digest, String namespaceName) {
        writeAttempts.add(new Attempt(digest, namespaceName));
    }

    public boolean hasWriteAttempt(Digest digest, String namespaceName) {
        return writeAttempts.contains(new Attempt(digest, namespaceName));
    }

    public boolean hasEndedSince(Digest digest, long startNanos) {
        return endNanos.getOrDefault(digest, -1L) >= startNanos;
    }

    /** Returns the saved blobs that no read may call "not found". */
    public List<SavedBlob> listKnown() {
        return savedByKey.values().stream()
                .filter(blob -> !blob.mayBeNotFound())
                .toList();
    }

    /** Returns the saved blobs whose faults are within the failure model, apart from damage. */
    public List<SavedBlob> listGuaranteed() {
        return savedByKey.values().stream()
                .filter(blob -> !blob.exceedsFailureModel())
                .toList();
    }

    /** Returns the saved blobs that repair must restore, because a node that is not retired has an intact copy. */
    public List<SavedBlob> listRecoverable() {
        List<StorageMachine> machines = cluster.listMachines().stream()
                .filter(machine -> !cluster.isRetired(machine))
                .toList();
        return listGuaranteed().stream()
                .filter(blob -> machines.stream().anyMatch(blob::isIntactOn))
                .toList();
    }

    /** Adds the blobs whose faults exceed the failure model to the coverage report. */
    public void countDoubleFailures() {
        savedByKey.values().stream()
                .filter(SavedBlob::exceedsFailureModel)
                .forEach(_ -> cluster.environment.countPath("blob.double_failure"));
    }

    public boolean isSavedInEpoch(Digest digest, String namespaceName, long epoch) {
        Namespace namespace = cluster.log.getMapAt(epoch).namespaces().findOpenByName(namespaceName);
        return namespace != null && savedWrites.contains(findWrite(digest, namespace.id(), epoch));
    }

    /** Returns null if the map of {@code epoch} has no placement, or that namespace is not open. */
    @Nullable
    Write findWrite(Digest digest, long namespaceId, long epoch) {
        ClusterMap map = cluster.log.getMapAt(epoch);
        Namespace namespace = map.namespaces().findOpenById(namespaceId);
        if (namespace == null || !map.hasPlacement()) {
            return null;
        }
        long declarationEpoch = map.lostDigests().stream()
                .filter(lost -> lost.digest().equals(digest))
                .mapToLong(LostDigest::epoch)
                .max()
                .orElse(0);
        return new Write(
                digest,
                namespace.getOpenClaim(),
                map.getAssignment(map.getPartition(digest)).current().startEpoch(),
                declarationEpoch);
    }

    /** Returns the epoch of the digest's last declaration of loss, or 0. */
    public long getDeclarationEpoch(Digest digest) {
        return declarationEpochs.getOrDefault(digest, 0L);
    }

    void setSaveListener(Consumer<SavedBlob> listener) {
        saveListener = listener;
    }

    void recordAcknowledgment(StorageMachine machine, Digest digest, Claim claim, long epoch, long receiveNanos) {
        Write write = Objects.requireNonNull(findWrite(digest, claim.namespaceId(), epoch));
        SavedBlob blob = partialWrites.computeIfAbsent(write, _ -> new SavedBlob(digest, claim, epoch, receiveNanos));
        blob.acknowledgers.add(machine.getName());
        blob.guarantors.add(machine.getName());
        addLastingFault(blob, machine, epoch, receiveNanos);
        if (!blob.isSaved()) {
            return;
        }
        blob.saveNanos = cluster.environment.readNanos();
        partialWrites.remove(write);
        savedWrites.add(write);
        blob.isDeclaredLost = epoch < getDeclarationEpoch(digest);
        if (checkEnd(blob, cluster.getMap())) {
            return;
        }
        Key key = new Key(digest, claim);
        SavedBlob earlier = savedByKey.get(key);
        if (earlier == null || (earlier.exceedsFailureModel() && !blob.exceedsFailureModel())) {
            Optional.ofNullable(savedByKey.put(key, blob)).ifPresent(replacedWrites::add);
            for (long later = epoch + 1; later <= cluster.getMap().epoch(); later++) {
                followMap(blob, cluster.log.getMapAt(later));
            }
            saveListener.accept(blob);
        }
    }

    @Override
    public void observeCommit(LedgerState oldState, Command command, Transition transition) {
        if (transition.delta() == null) {
            return;
        }
        ClusterMap map = transition.state().map();
        if (!map.namespaces().equals(oldState.map().namespaces())) {
            savedByKey.values().removeIf(blob -> checkEnd(blob, map));
            replacedWrites.removeIf(blob -> checkEnd(blob, map));
        }
        for (NodeInfo node : map.nodes()) {
            NodeInfo old = Objects.requireNonNullElse(oldState.map().findNode(node.id()), node);
            nodeFaults.updateNode(old, node);
            if (!node.endpoint().equals(old.endpoint())) {
                // The registration of a second process can be committed after that process has ended.
                observeCopyFault(node.name(), _ -> true, CopyFault.UNDETECTED_LOSS);
            }
        }
        if (command instanceof Command.RegisterNodes registrations) {
            registrations
                    .registrations()
                    .forEach(request -> observeCopyFault(
                            request.profile().endpoint().name(),
                            digest -> request.lostPartitions().contains(map.getPartition(digest)),
                            CopyFault.DETECTED_LOSS));
        }
        for (SavedBlob blob : savedByKey.values()) {
            followMap(blob, map);
            updateGuarantors(blob, map);
        }
    }

    @Override
    public void observeAcceptance(LedgerState oldState, Operation operation) {
        if (operation.getType() != OperationType.DECLARE_LOSS) {
            return;
        }
        ClusterMap map = cluster.getMap();
        for (Digest digest : operation.request().digests()) {
            cluster.environment.countPath("blob.declared_lost");
            declarationEpochs.put(digest, map.epoch());
            streamBlobs().filter(blob -> blob.digest.equals(digest)).forEach(blob -> blob.isDeclaredLost = true);
        }
        for (int nodeId : operation.nodeIds()) {
            String name = map.getNode(nodeId).name();
            if (map.getNode(nodeId).health() != NodeHealth.UP) {
                nodeFaults.beginDeclaration(name);
                observeCopyFault(name, _ -> true, CopyFault.DECLARED_LOSS);
            }
            // Of a node that is UP, the declaration concerns only the copies that it has lost.
            streamBlobs()
                    .filter(blob -> blob.faults.containsKey(name))
                    .forEach(blob -> blob.addFault(name, CopyFault.DECLARED_LOSS));
        }
    }

    @Override
    public void observeCopyFault(String nodeName, Predicate<Digest> isAffected, CopyFault fault) {
        List<DataDirectory> directories = cluster.streamAllMachines()
                .filter(machine -> machine.getName().equals(nodeName))
                .map(StorageMachine::getDirectory)
                .toList();
        streamBlobs()
                .filter(blob -> isAffected.test(blob.digest))
                .filter(blob -> blob.guarantors.contains(nodeName)
                        || directories.stream()
                                .anyMatch(directory -> directory.wasDamaged(blob.digest)
                                        || directory.hadIntactCopySince(blob.digest, blob.writeNanos)))
                .forEach(blob -> blob.addFault(nodeName, fault));
    }

    /** Marks {@code blob} as ended if {@code map} ends its claim, and returns whether it does. */
    private boolean checkEnd(SavedBlob blob, ClusterMap map) {
        blob.hasEnded = map.namespaces().hasEnded(blob.digest, blob.claim.namespaceId(), blob.claim.generation());
        if (blob.hasEnded) {
            cluster.environment.countPath("blob.claim_ended");
            endNanos.put(blob.digest, cluster.environment.readNanos());
        }
        return blob.hasEnded;
    }

    private Stream<SavedBlob> streamBlobs() {
        return Stream.of(savedByKey.values(), partialWrites.values(), replacedWrites)
                .flatMap(Collection::stream);
    }

    private void addLastingFault(SavedBlob blob, StorageMachine machine, long epoch, long acceptNanos) {
        CopyFault fault = nodeFaults.findFault(machine, epoch, acceptNanos);
        if (fault != null) {
            blob.addFault(machine.getName(), fault);
        }
    }

    private static void followMap(SavedBlob blob, ClusterMap map) {
        long startEpoch =
                map.getAssignment(map.getPartition(blob.digest)).current().startEpoch();
        if (startEpoch > blob.epoch) {
            blob.setEndEpoch = Math.min(blob.setEndEpoch, startEpoch);
        }
        for (NodeInfo node : map.nodes()) {
            if (node.health() == NodeHealth.FAILED && blob.guarantors.contains(node.name())) {
                blob.failedGuarantors.add(node.name());
            }
        }
    }

    /** A settle completes the repair: it ends every fault, except those of members that the ledger has not seen yet. */
    private void updateGuarantors(SavedBlob blob, ClusterMap map) {
        Assignment assignment = map.getAssignment(map.getPartition(blob.digest));
        List<Integer> memberIds = assignment.current().listNodeIds();
        for (int nodeId : memberIds) {
            if (assignment.getSyncedEpoch(nodeId) < blob.setEndEpoch) {
                return;
            }
        }
        if (blob.exceedsFailureModel()) {
            return;
        }
        blob.guarantors.clear();
        blob.guarantors.addAll(map.listNames(memberIds));
        blob.failedGuarantors.clear();
        blob.faults
                .keySet()
                .removeIf(name -> !blob.guarantors.contains(name) || blob.isHeldBy(cluster.getMachine(name)));
        memberIds.forEach(
                id -> addLastingFault(blob, cluster.getMachine(id), map.epoch(), cluster.environment.readNanos()));
        followMap(blob, map);
    }
}
