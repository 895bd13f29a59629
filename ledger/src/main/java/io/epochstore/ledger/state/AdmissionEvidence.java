package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.Since;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * What the leader observed after an operator's request arrived (P8).
 *
 * @param responders the incarnation of each node that answered a probe, by node ID
 * @param spaceByNodeId from the latest heartbeats
 * @param unavailableDigests those of the request's digests that a node has failed to fetch from any holder
 * @param deficientPartitions by node ID, the partitions in which the node is known to have damaged copies or to lack blobs, in ascending order
 * @param sync null if no node was asked to sync, which takes all to be up to date
 */
public record AdmissionEvidence(
        NavigableMap<Integer, Long> responders,
        NavigableMap<Integer, Space> spaceByNodeId,
        List<Digest> unavailableDigests,
        @Since(2) NavigableMap<Integer, List<Integer>> deficientPartitions,
        @Since(3) @Nullable SyncResult sync) {

    /** Creates the evidence of a cluster without deficient partitions. */
    public AdmissionEvidence(
            NavigableMap<Integer, Long> responders,
            NavigableMap<Integer, Space> spaceByNodeId,
            List<Digest> unavailableDigests) {
        this(responders, spaceByNodeId, unavailableDigests, Collections.emptyNavigableMap(), null);
    }

    /** The content that a node stores, and the content that it can still accept. */
    public record Space(long usedBytes, long freeBytes) {}

    /**
     * The nodes that have fetched, since the request arrived, every write that they had missed.
     *
     * @param epoch the newest when the leader evaluated the evidence
     * @param partitionsByNodeId each in ascending order
     * @param forwardedPartitionsByNodeId those of them, in ascending order, in which a full node's substitute has fetched the writes instead
     */
    public record SyncResult(
            long epoch,
            NavigableMap<Integer, List<Integer>> partitionsByNodeId,
            @Since(4) NavigableMap<Integer, List<Integer>> forwardedPartitionsByNodeId) {
        /** Creates a result without full nodes. */
        public SyncResult(long epoch, NavigableMap<Integer, List<Integer>> partitionsByNodeId) {
            this(epoch, partitionsByNodeId, Collections.emptyNavigableMap());
        }

        /** Whether the confirmation that a full node gave for its substitute in {@code epoch} still holds in {@code map}. */
        public static boolean isForwardingCurrent(ClusterMap map, int nodeId, int partition, long epoch) {
            return map.getNode(nodeId).isFull()
                    && map.getAssignment(partition).current().startEpoch() <= epoch;
        }
    }

    /** Whether the node answered the probe and has not registered again since. */
    public boolean hasResponded(NodeInfo node) {
        return responders.getOrDefault(node.id(), 0L) == node.incarnation();
    }

    public AdmissionEvidence withSync(SyncResult newSync) {
        return new AdmissionEvidence(responders, spaceByNodeId, unavailableDigests, deficientPartitions, newSync);
    }

    public AdmissionEvidence withoutSpace() {
        return new AdmissionEvidence(
                responders, Collections.emptyNavigableMap(), unavailableDigests, deficientPartitions, sync);
    }

    boolean isUpToDate(ClusterMap map, int nodeId, int partition) {
        if (sync == null) {
            return true;
        }
        boolean isForwarded =
                map.hasVersion4Rules() && containsPartition(sync.forwardedPartitionsByNodeId(), nodeId, partition);
        return containsPartition(sync.partitionsByNodeId(), nodeId, partition)
                && (!isForwarded || SyncResult.isForwardingCurrent(map, nodeId, partition, sync.epoch()));
    }

    private static boolean containsPartition(
            Map<Integer, List<Integer>> partitionsByNodeId, int nodeId, int partition) {
        return Collections.binarySearch(partitionsByNodeId.getOrDefault(nodeId, List.of()), partition) >= 0;
    }

    /** Whether {@code set} needs proof. One that began after the leader's evaluation does only if it may have absorbed an earlier set. */
    boolean isProbed(ClusterMap map, ReplicaSet set) {
        return sync != null && (set.startEpoch() <= sync.epoch() || (map.hasVersion4Rules() && !set.isCurrent()));
    }

    Space getSpace(int nodeId) {
        return spaceByNodeId.getOrDefault(nodeId, new Space(0, 0));
    }

    boolean isDeficient(int nodeId, int partition) {
        return containsPartition(deficientPartitions, nodeId, partition);
    }
}
