package io.epochstore.client.routing;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that may hold blobs of one partition, according to one map. Indexes 0 to 2 are the current members. The members
 * of previous sets follow, and then the former holders.
 */
public final class Route {
    private static final int LIKELY_HOLDER_RANK = 0;
    private static final int CURRENT_MEMBER_RANK = 1;
    private static final int NOT_CURRENT_RANK = 2;
    private static final int NOT_LIVE_RANK = 3;

    private final ClusterMap map;
    private final Assignment assignment;
    private final Peer[] peers;
    private final int[] ranks;
    private final int memberCount;
    private final int partition;
    private final long partitionEpoch;
    private long minAnswerEpoch;
    private int localIndex = -1;

    Route(ClusterMap map, int partition, @Nullable String localNodeName, Function<NodeInfo, Peer> peerLookup) {
        this.map = map;
        this.partition = partition;
        assignment = map.getAssignment(partition);
        partitionEpoch = map.getPartitionEpoch(partition);
        minAnswerEpoch = partitionEpoch;
        List<Integer> nodeIds = new ArrayList<>(assignment.listAssignedNodeIds());
        memberCount = nodeIds.size();
        nodeIds.addAll(assignment.formerHolderIds());
        peers = new Peer[nodeIds.size()];
        ranks = new int[nodeIds.size()];
        for (int index = 0; index < peers.length; index++) {
            NodeInfo node = map.getNode(nodeIds.get(index));
            peers[index] = peerLookup.apply(node);
            minAnswerEpoch =
                    Math.max(minAnswerEpoch, node.state() == NodeState.RETIRED ? map.epoch() : node.incarnation());
            if (index < ReplicaSet.SIZE && node.name().equals(localNodeName)) {
                localIndex = index;
            }
            if (!node.isLive()) {
                ranks[index] = NOT_LIVE_RANK;
            } else if (index >= ReplicaSet.SIZE) {
                ranks[index] = NOT_CURRENT_RANK;
            } else {
                ranks[index] = assignment.isFullHolder(node.id()) ? LIKELY_HOLDER_RANK : CURRENT_MEMBER_RANK;
            }
        }
    }

    public ClusterMap getMap() {
        return map;
    }

    public Assignment getAssignment() {
        return assignment;
    }

    public long getEpoch() {
        return map.epoch();
    }

    /** See {@link ClusterMap#getPartitionEpoch}. */
    public long getPartitionEpoch() {
        return partitionEpoch;
    }

    /**
     * P6: returns the lowest epoch at which a node's answer counts. Adopting this route's map would not change that answer, since the node
     * has the same current set, generations and incarnation.
     */
    public long getMinAnswerEpoch() {
        return minAnswerEpoch;
    }

    /** P6: whether {@code laterMap} agrees with this route's map on everything that a lookup in the partition reads. */
    public boolean isUnchangedIn(ClusterMap laterMap) {
        return laterMap.getPartitionEpoch(partition) == partitionEpoch
                && laterMap.getAssignment(partition).equals(assignment)
                && Arrays.stream(peers)
                        .map(Peer::getNodeId)
                        .allMatch(nodeId -> map.getNode(nodeId).equals(laterMap.findNode(nodeId)));
    }

    /** Returns the index of the current member at which all clients read {@code digest}, so that one node caches it. */
    public static int getPrimaryIndex(Digest digest) {
        return Math.floorMod(digest.word1(), ReplicaSet.SIZE);
    }

    /** Returns the index of the current member that runs in the client's own process, or -1. */
    public int getLocalIndex() {
        return localIndex;
    }

    public int getPeerCount() {
        return peers.length;
    }

    /** Returns the number of nodes in all sets, which is the index of the first former holder. */
    public int getMemberCount() {
        return memberCount;
    }

    public NodeInfo getNode(int index) {
        return map.getNode(peers[index].getNodeId());
    }

    public Peer getPeer(int index) {
        return peers[index];
    }

    public boolean contains(Peer peer) {
        return Arrays.stream(peers).anyMatch(own -> own.getNodeId() == peer.getNodeId());
    }

    /** Returns a number that is lower for a node that is more likely to hold a blob. */
    public int getRank(int index) {
        return ranks[index];
    }

    public boolean isLive(int index) {
        return ranks[index] != NOT_LIVE_RANK;
    }

    /** Whether a prompt answer from the node is unlikely. */
    public boolean isAvoided(int index) {
        return !isLive(index) || peers[index].isAvoided();
    }

    /** Whether {@code peer} is a live member of the current set, and so accepts writes. */
    public boolean isWritable(Peer peer) {
        for (int index = 0; index < ReplicaSet.SIZE; index++) {
            if (peers[index].getNodeId() == peer.getNodeId()) {
                return isLive(index);
            }
        }
        return false;
    }
}
