package io.epochstore.simulator.check;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Transition;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.StorageMachine;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tracks which blobs are saved, from the acknowledgments that nodes send, and which the failure model gives up. */
public final class SavedBlobs implements ClusterListener {
    private record Write(Digest digest, long epoch) {}

    private final Cluster cluster;
    private final Map<Write, SavedBlob> writes = new LinkedHashMap<>();
    private final Map<Digest, SavedBlob> savedByDigest = new LinkedHashMap<>();
    private final Map<StorageMachine, Long> presumedLostEpochs = new HashMap<>();
    private Consumer<SavedBlob> saveListener = _ -> {};
    private boolean mayForgetLostBlobs;

    SavedBlobs(Cluster cluster) {
        this.cluster = cluster;
    }

    public @Nullable SavedBlob findSaved(Digest digest) {
        return savedByDigest.get(digest);
    }

    /** Returns the saved blobs to which the promises apply. */
    public List<SavedBlob> listGuaranteed() {
        return savedByDigest.values().stream().filter(blob -> !blob.isLost).toList();
    }

    /** A lost blob is "unavailable". It may be "not found" only after an old disk or a declared loss. */
    public boolean mayBeNotFound(SavedBlob blob) {
        return blob.isLost && mayForgetLostBlobs;
    }

    public boolean isSavedInEpoch(Digest digest, long epoch) {
        SavedBlob write = writes.get(new Write(digest, epoch));
        return write != null && write.isSaved();
    }

    void setSaveListener(Consumer<SavedBlob> listener) {
        saveListener = listener;
    }

    void recordAcknowledgment(StorageMachine machine, Digest digest, long epoch) {
        SavedBlob write = writes.computeIfAbsent(new Write(digest, epoch), _ -> new SavedBlob(digest, epoch));
        if (write.isSaved() || !write.acknowledgers.add(machine)) {
            return;
        }
        if (presumedLostEpochs.getOrDefault(machine, 0L) < epoch) {
            write.guarantors.add(machine);
        }
        SavedBlob earlier = savedByDigest.get(digest);
        if (write.isSaved() && (earlier == null || earlier.isLost)) {
            savedByDigest.put(digest, write);
            for (long later = epoch + 1; later <= cluster.getMap().epoch(); later++) {
                findSetEnd(write, cluster.log.getMapAt(later));
            }
            updateGuarantors(write);
            saveListener.accept(write);
        }
    }

    @Override
    public void observeCommit(LedgerState oldState, Command command, Transition transition) {
        if (transition.delta() == null) {
            return;
        }
        mayForgetLostBlobs |= command instanceof Command.SubmitOperation submit
                && submit.request().type() == OperationType.DECLARE_LOSS;
        ClusterMap map = transition.state().map();
        for (NodeInfo node : map.nodes()) {
            boolean isFailed = node.health() == NodeHealth.FAILED && node.state() != NodeState.RETIRED;
            if (isFailed || node.storeIncarnation() == map.epoch()) {
                presumedLostEpochs.put(cluster.getMachine(node.name()), map.epoch() - (isFailed ? 0 : 1));
                removeGuarantor(cluster.getMachine(node.name()));
            }
        }
        for (SavedBlob blob : savedByDigest.values()) {
            findSetEnd(blob, map);
            updateGuarantors(blob);
        }
    }

    @Override
    public void observeDiskLoss(StorageMachine machine, boolean isDetectable) {
        mayForgetLostBlobs |= !isDetectable;
        removeGuarantor(machine);
        savedByDigest.values().forEach(this::updateGuarantors);
    }

    private void removeGuarantor(StorageMachine machine) {
        writes.values().forEach(write -> write.guarantors.remove(machine));
    }

    private static void findSetEnd(SavedBlob blob, ClusterMap map) {
        long startEpoch =
                map.getAssignment(map.getPartition(blob.digest)).current().startEpoch();
        if (startEpoch > blob.epoch) {
            blob.setEndEpoch = Math.min(blob.setEndEpoch, startEpoch);
        }
    }

    private void updateGuarantors(SavedBlob blob) {
        if (blob.isLost) {
            return;
        }
        if (blob.guarantors.isEmpty()) {
            blob.isLost = true;
            cluster.environment.countPath("blob.double_failure");
            cluster.environment.trace(() -> blob + " has lost every guarantor");
            return;
        }
        ClusterMap map = cluster.getMap();
        Assignment assignment = map.getAssignment(map.getPartition(blob.digest));
        List<Integer> memberIds = assignment.current().listNodeIds();
        if (memberIds.stream().allMatch(id -> assignment.getSyncedEpoch(id) >= blob.setEndEpoch)) {
            List<StorageMachine> holders = memberIds.stream()
                    .filter(id -> map.getNode(id).health() != NodeHealth.FAILED)
                    .map(cluster::getMachine)
                    .filter(machine -> machine.holdsCopy(blob.digest) && !machine.hasFlippedBits())
                    .toList();
            blob.guarantors.clear();
            blob.guarantors.addAll(holders);
        }
    }
}
