package io.epochstore.core.map;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.codec.CompressedCodec;
import io.epochstore.core.codec.NestedCodec;
import io.epochstore.core.codec.Since;
import io.epochstore.core.settings.Settings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The difference between the maps of {@code epoch - 1} and {@code epoch}.
 *
 * @param nodes the new and the changed nodes
 * @param settings null if unchanged
 * @param lostDigests null if unchanged
 * @param clusterVersion 0 if unchanged
 * @param namespaces the new and the changed namespaces
 * @param purgeEpochs the newly purged digests
 */
public record MapDelta(
        long epoch,
        List<NodeInfo> nodes,
        List<Integer> removedNodeIds,
        List<Change> changes,
        @Nullable Settings settings,
        @Nullable List<LostDigest> lostDigests,
        @Since(2) int clusterVersion,
        @Since(4) List<Namespace> namespaces,
        @Since(4) NavigableMap<Digest, Long> purgeEpochs) {
    /** Compressed, because the ledger sends each delta to every node. */
    public static final NestedCodec<MapDelta> CODEC =
            new NestedCodec<>(MapDelta.class, codec -> new CompressedCodec<>(codec, Limits.MAX_RESPONSE_FRAME_BYTES));

    /** The new assignment of a partition. The first placement lists every partition. */
    public record Change(int partition, Assignment assignment) {}

    /** Creates a delta that changes no namespace and purges nothing. */
    public MapDelta(
            long epoch,
            List<NodeInfo> nodes,
            List<Integer> removedNodeIds,
            List<Change> changes,
            @Nullable Settings settings,
            @Nullable List<LostDigest> lostDigests,
            int clusterVersion) {
        this(
                epoch,
                nodes,
                removedNodeIds,
                changes,
                settings,
                lostDigests,
                clusterVersion,
                List.of(),
                Collections.emptyNavigableMap());
    }

    public ClusterMap applyTo(ClusterMap map) {
        if (epoch != map.epoch() + 1) {
            throw new IllegalArgumentException(
                    "delta of epoch=%d does not follow epoch=%d".formatted(epoch, map.epoch()));
        }
        return new ClusterMap(
                map.clusterId(),
                epoch,
                map.partitionBits(),
                Objects.requireNonNullElse(settings, map.settings()),
                applyToNodes(map),
                applyToAssignments(map),
                Objects.requireNonNullElse(lostDigests, map.lostDigests()),
                Math.max(clusterVersion, map.clusterVersion()),
                map.namespaces().withChanges(namespaces, purgeEpochs));
    }

    private List<NodeInfo> applyToNodes(ClusterMap map) {
        if (nodes.isEmpty() && removedNodeIds.isEmpty()) {
            return map.nodes();
        }
        NavigableMap<Integer, NodeInfo> nodesById = new TreeMap<>();
        map.nodes().forEach(node -> nodesById.put(node.id(), node));
        nodes.forEach(node -> nodesById.put(node.id(), node));
        removedNodeIds.forEach(nodesById::remove);
        return List.copyOf(nodesById.values());
    }

    private List<Assignment> applyToAssignments(ClusterMap map) {
        if (changes.isEmpty()) {
            return map.assignments();
        }
        // A copy into a typed array would load every assignment into the CPU's cache, to check its class.
        List<Assignment> assignments = new ArrayList<>(
                map.hasPlacement() ? map.assignments() : Collections.nCopies(map.getPartitionCount(), null));
        for (Change change : changes) {
            if (change.partition() < 0 || change.partition() >= assignments.size()) {
                throw new IllegalArgumentException("%s has no partition=%d".formatted(map, change.partition()));
            }
            assignments.set(change.partition(), change.assignment());
        }
        if (!map.hasPlacement() && assignments.contains(null)) {
            throw new IllegalArgumentException("the first placement, of epoch=%d, omits a partition".formatted(epoch));
        }
        return List.copyOf(assignments);
    }
}
