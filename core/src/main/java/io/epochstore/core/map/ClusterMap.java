package io.epochstore.core.map;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.NestedCodec;
import io.epochstore.core.codec.Since;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.core.settings.Unit;
import io.epochstore.core.version.ProcessVersion;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The immutable membership and placement of one epoch.
 *
 * @param nodes in ascending order of ID. A retired node is removed some time after no set contains it.
 * @param assignments indexed by partition; empty until the first three nodes are added
 * @param lostDigests blobs that an operator has declared to have no intact copy
 * @param clusterVersion the committed version, which decides the commands, settings and formats in use
 * @param namespaces the namespaces and the purged digests
 */
public record ClusterMap(
        UUID clusterId,
        long epoch,
        int partitionBits,
        Settings settings,
        List<NodeInfo> nodes,
        List<Assignment> assignments,
        List<LostDigest> lostDigests,
        @Since(2) int clusterVersion,
        @Since(4) NamespaceTable namespaces) {
    public static final NestedCodec<ClusterMap> CODEC = new NestedCodec<>(ClusterMap.class);

    public ClusterMap {
        // Version 1 does not store the field.
        clusterVersion = Math.max(1, clusterVersion);
        namespaces = Objects.requireNonNullElse(namespaces, NamespaceTable.INITIAL);
    }

    /** Creates a map of this build's newest version, with only the default namespace. */
    public ClusterMap(
            UUID clusterId,
            long epoch,
            int partitionBits,
            Settings settings,
            List<NodeInfo> nodes,
            List<Assignment> assignments,
            List<LostDigest> lostDigests) {
        this(
                clusterId,
                epoch,
                partitionBits,
                settings,
                nodes,
                assignments,
                lostDigests,
                ProcessVersion.CURRENT.maxVersion(),
                NamespaceTable.INITIAL);
    }

    public int getPartitionCount() {
        return 1 << partitionBits;
    }

    /** False only for the states of old logs and backups, since no cluster serves below version 4. */
    public boolean hasVersion3Rules() {
        return clusterVersion >= 3;
    }

    /** False only for old logs and backups, and for the map that a node has stored before a full-stop upgrade. */
    public boolean hasVersion4Rules() {
        return clusterVersion >= 4;
    }

    /** Whether the cluster has committed version 5. Until then, processes of release 0.4.0 may run, and apply the same log. */
    public boolean hasVersion5Rules() {
        return clusterVersion >= 5;
    }

    /** Whether full nodes leave fewer active ones with space than a write needs. */
    public boolean isFull() {
        return nodes.stream().anyMatch(NodeInfo::isFull)
                && nodes.stream()
                                .filter(node -> node.state() == NodeState.ACTIVE && !node.isFull())
                                .count()
                        < ReplicaSet.WRITE_QUORUM;
    }

    public boolean hasPlacement() {
        return !assignments.isEmpty();
    }

    public int getPartition(Digest digest) {
        return digest.getPartition(partitionBits);
    }

    public Assignment getAssignment(int partition) {
        return assignments.get(partition);
    }

    /**
     * P3: returns the last epoch that changed what a write to {@code partition} means: the current set, a generation, a purge or a
     * declared digest. Below version 4 that is every epoch, since a recovery changes none of these there.
     */
    public long getPartitionEpoch(int partition) {
        if (!hasVersion4Rules()) {
            return epoch;
        }
        long declarationEpoch =
                lostDigests.isEmpty() ? 0 : lostDigests.getLast().epoch();
        return Math.max(
                getAssignment(partition).current().startEpoch(),
                Math.max(namespaces.getFenceEpoch(), declarationEpoch));
    }

    public @Nullable NodeInfo findNode(int nodeId) {
        int low = 0;
        int high = nodes.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            NodeInfo node = nodes.get(middle);
            if (node.id() == nodeId) {
                return node;
            } else if (node.id() < nodeId) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return null;
    }

    /** Returns the newest node with this name. Scans all nodes. */
    public @Nullable NodeInfo findNode(String name) {
        return nodes.reversed().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns a node that is known to exist, such as one that a set contains. */
    public NodeInfo getNode(int nodeId) {
        NodeInfo node = findNode(nodeId);
        if (node == null) {
            throw new IllegalStateException("nodeId=%d is not in the map of epoch=%d".formatted(nodeId, epoch));
        }
        return node;
    }

    /** Returns the names of nodes that are known to exist, in the order of {@code nodeIds}. */
    public List<String> listNames(Collection<Integer> nodeIds) {
        return nodeIds.stream().map(id -> getNode(id).name()).toList();
    }

    /** Returns the endpoints of the nodes that are not retired. */
    public List<Endpoint> listEndpoints() {
        return nodes.stream()
                .filter(node -> node.state() != NodeState.RETIRED)
                .map(NodeInfo::endpoint)
                .toList();
    }

    /** Counts the copies on live nodes, taking each member with space to be up to date. Repair takes the lowest count first. */
    public int countLiveCopies(Assignment assignment) {
        return CopyRule.countCopies(
                this, assignment, id -> getNode(id).isLive(), id -> !getNode(id).isFull());
    }

    /** Returns this epoch's map as it would be if the nodes that meet {@code condition} were {@code FAILED}. */
    public ClusterMap withFailedNodes(Predicate<NodeInfo> condition) {
        List<NodeInfo> newNodes = nodes.stream()
                .map(node -> condition.test(node) ? node.withHealth(NodeHealth.FAILED) : node)
                .toList();
        return new ClusterMap(
                clusterId,
                epoch,
                partitionBits,
                settings,
                newNodes,
                assignments,
                lostDigests,
                clusterVersion,
                namespaces);
    }

    /** Returns this epoch's map with {@code table}. */
    public ClusterMap withNamespaces(NamespaceTable table) {
        return new ClusterMap(
                clusterId, epoch, partitionBits, settings, nodes, assignments, lostDigests, clusterVersion, table);
    }

    /** Whether {@code node} is safe to stop only once its peers have verified their copies (P8). */
    public boolean awaitsVerification(NodeInfo node) {
        return node.state().isMaintenance() && getVerificationMaxAgeNanos(node) != Unit.UNLIMITED;
    }

    /**
     * Whether {@code node}, as a former holder, is safe to stop only with 2 verified copies or 3 others, of which at most one is
     * faulty (P8).
     */
    public boolean needsIntactCopies(NodeInfo node) {
        return (node.state() == NodeState.DRAINING || node.state() == NodeState.DRAINED)
                && !node.isLossDeclared()
                && getVerificationMaxAgeNanos(node) != Unit.UNLIMITED;
    }

    /** Whether the partition's nodes verify their copies because a drained former holder has fewer than 3 others (P8). */
    public boolean isVerifiedForFormerHolder(Assignment assignment) {
        return assignment.formerHolderIds().stream().map(this::getNode).anyMatch(this::needsIntactCopies)
                && CopyRule.countCopiesOfSettledBlobs(
                                this, assignment, id -> getNode(id).isLive())
                        < ReplicaSet.SIZE;
    }

    /** Returns how much older than the request to stop {@code node} its peers' verifications may be (P8). */
    public long getVerificationMaxAgeNanos(NodeInfo node) {
        return Objects.requireNonNullElse(
                node.verificationMaxAgeNanos(), settings.getValue(Setting.VERIFICATION_MAX_AGE));
    }

    /** Returns how old a verification may be for a release (P10) or an existence check. Before version 4, they accept none. */
    public long getVerificationMaxAgeNanos() {
        return hasVersion4Rules() ? settings.getValue(Setting.VERIFICATION_MAX_AGE) : 0;
    }

    /** Whether an operator has declared a member of {@code set} lost. */
    public boolean hasDeclaredMember(ReplicaSet set) {
        return set.listNodeIds().stream().anyMatch(id -> getNode(id).isDeclaredLostTo(set));
    }

    @Override
    public String toString() {
        return "ClusterMap[epoch=%d, nodeCount=%d, partitionCount=%d]"
                .formatted(epoch, nodes.size(), assignments.size());
    }
}
