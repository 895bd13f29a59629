package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.MassFailure;
import io.epochstore.ledger.state.NodeFilter;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A working copy of the homes and of each node's load, which the planner changes as it chooses moves. Slots are numbered
 * as in {@link PartitionRecord}. Confined to one thread.
 */
public final class Layout {
    /** The imbalance that is left alone. It is below the promised 5%, and large enough to keep data from drifting. */
    private static final double BALANCE_TOLERANCE = 0.03;

    /** A node receives only while this fraction of its usable space stays free, twice that at which it is nearly full. */
    private static final double RESERVE_FRACTION = 0.1;

    /** The least that a store needs for each blob besides its content. Nodes report content, but free space in bytes on disk. */
    private static final int RECORD_HEADER_BYTES = 64;

    private final LedgerState state;
    private final ClusterObservation observation;
    private final Topology topology;
    private final WaveSize waveSize;

    // Three for each partition.
    private final int[] homeIds;

    // Indexed by node ID.
    private final int[] homeCounts;
    private final int[] substituteCounts;
    private final int[] incomingCounts;
    private final int[] originCounts;
    private final long[] freeBytes;

    /** By node ID, the bytes that were subtracted from {@link #freeBytes} for incoming blobs that no live node holds. */
    private final long[] unfetchableBytes;

    private final long[] releasableBytes;
    private final BitSet liveIds = new BitSet();
    private final BitSet silentIds = new BitSet();
    private final BitSet possibleHomeIds = new BitSet();
    private final BitSet availableIds = new BitSet();
    private final BitSet fullIds = new BitSet();
    private final BitSet spacelessIds = new BitSet();

    /** The nodes that would exceed their tolerance if all slots whose origin they are returned to them. */
    private final BitSet oversubscribedIds = new BitSet();

    public Layout(LedgerState state, ClusterObservation observation) {
        this.state = state;
        this.observation = observation;
        topology = new Topology(state, observation);
        ClusterMap map = state.map();
        waveSize = new WaveSize(map.settings(), observation);
        // Correct for the regular partitions. countPartition corrects the others.
        homeIds = state.partitionIndex().copyMemberIds(map.getPartitionCount());
        homeCounts = state.partitionIndex().countMemberships(state.lastNodeId());
        int size = state.lastNodeId() + 1;

        substituteCounts = new int[size];
        incomingCounts = new int[size];
        originCounts = new int[size];
        freeBytes = new long[size];
        unfetchableBytes = new long[size];
        releasableBytes = new long[size];
        for (NodeInfo node : map.nodes()) {
            NodeObservation observed = observation.getNode(node.id());
            freeBytes[node.id()] = observed.getStatistics().freeBytes();
            liveIds.set(node.id(), node.isLive());
            silentIds.set(node.id(), observed.isSilent());
            possibleHomeIds.set(node.id(), state.canBeHome(node));
            availableIds.set(node.id(), node.canJoinSet() && observed.isResponsive());
            fullIds.set(node.id(), node.isFull());
            spacelessIds.set(node.id(), node.isFull() || observed.isFull());
        }
        if (MassFailure.isMassSilence(
                map, nodeId -> isLive(nodeId) && observation.getNode(nodeId).isOverdue())) {
            silentIds.clear();
        }
        state.partitionIndex().streamIrregular().forEach(this::countPartition);
        for (NodeInfo node : map.nodes()) {
            oversubscribedIds.set(node.id(), getSurplus(node.id()) + originCounts[node.id()] > getTolerance(node.id()));
        }
    }

    private void countPartition(int partition) {
        Assignment assignment = getAssignment(partition);
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            int homeId = state.partitionRecords().get(partition).homeIds().get(slot);
            int memberId = assignment.current().getNodeId(slot);
            setHome(partition, slot, homeId);
            originCounts[state.partitionRecords().get(partition).originIds().get(slot)]++;
            if (memberId != homeId) {
                addSubstitute(memberId);
            }
            if (isIncoming(assignment, memberId)) {
                addIncoming(partition, memberId);
            }
        }
        for (int holderId : assignment.formerHolderIds()) {
            releasableBytes[holderId] += getReleasableBytes(partition, holderId);
        }
    }

    /** Whether the member is copying a partition that it did not have before. */
    public static boolean isIncoming(Assignment assignment, int memberId) {
        return !assignment.isSettled()
                && !assignment.isFullHolder(memberId)
                && !assignment.isDeferred(memberId)
                && !assignment.previous().getFirst().contains(memberId);
    }

    /** Returns the number of partitions that the node should be the home of. */
    public double getTargetLoad(int nodeId) {
        return topology.getTargetLoad(nodeId);
    }

    /** Returns the partitions by which the node is above its target; negative if it is below. */
    public double getSurplus(int nodeId) {
        return homeCounts[nodeId] - getTargetLoad(nodeId);
    }

    /** A full node has no tolerance above its target, since its partitions need substitutes. */
    public boolean isBalanced(int nodeId) {
        double surplus = getSurplus(nodeId);
        return Math.abs(surplus) <= getTolerance(nodeId) && !(surplus > 0 && lacksSpace(nodeId));
    }

    double getTolerance(int nodeId) {
        return Math.max(1, BALANCE_TOLERANCE * getTargetLoad(nodeId));
    }

    /** Returns the slot's origin if it is back in service, has room and fits next to the other homes, else {@code NO_NODE}. */
    public int findRestorableOrigin(int partition, int slot) {
        int originId = findReturnedOrigin(partition, slot);
        if (originId == NO_NODE || !canTakeBack(partition, originId)) {
            return NO_NODE;
        }
        int peerId0 = getHomeAfterRestore(partition, getOtherSlot(slot, 0));
        int peerId1 = getHomeAfterRestore(partition, getOtherSlot(slot, 1));
        boolean fits = topology.computePenalty(originId, peerId0, peerId1)
                <= topology.computePenalty(getHomeId(partition, slot), peerId0, peerId1);
        return fits ? originId : NO_NODE;
    }

    /** An origin that must copy blobs is limited as in rebalancing: its disk may be smaller, or the data may have grown. */
    private boolean canTakeBack(int partition, int originId) {
        Assignment assignment = getAssignment(partition);
        boolean isFormerHolder = assignment.formerHolderIds().contains(originId);
        long missingBytes = isFormerHolder ? getMissingBytes(partition, originId) : getPartitionBytes(partition);
        if (assignment.isFullHolder(originId)
                || (isFormerHolder && missingBytes <= 0)
                || !observation.isResponsive(originId)) {
            return true;
        }
        return isBelowRestoreTarget(originId)
                && (missingBytes < getSpareBytes(originId)
                        || (fitsAfterRelease(partition, originId) && hasHeadroom(partition, originId, missingBytes)));
    }

    /** Returns the slot's origin if it has room for the slot only once it has released partitions, else {@code NO_NODE}. */
    public int findReleasingOrigin(int partition, int slot) {
        int originId = findReturnedOrigin(partition, slot);
        boolean isAwaitingRelease = originId != NO_NODE
                && !canTakeBack(partition, originId)
                && isBelowRestoreTarget(originId)
                && fitsAfterRelease(partition, originId);
        return isAwaitingRelease ? originId : NO_NODE;
    }

    private boolean isBelowRestoreTarget(int originId) {
        return !oversubscribedIds.get(originId) || getSurplus(originId) <= -1;
    }

    private boolean fitsAfterRelease(int partition, int nodeId) {
        return getPartitionBytes(partition) < getSpareBytes(nodeId) + releasableBytes[nodeId];
    }

    /**
     * Whether the node lacks a smaller fraction of the partition than is free of its space. All such restores together leave about
     * half of that space free, even if the node releases nothing.
     */
    private boolean hasHeadroom(int partition, int nodeId, long missingBytes) {
        return missingBytes * observation.getNode(nodeId).getStatistics().getUsableBytes()
                < (double) getPartitionBytes(partition) * freeBytes[nodeId];
    }

    /** Returns the bytes of the partition that the node deletes as a former holder, or 0 if P10 may keep it waiting. */
    private long getReleasableBytes(int partition, int nodeId) {
        Assignment assignment = getAssignment(partition);
        NodeContents contents = observation.getNode(nodeId).contents();
        boolean isReleasing = assignment.formerHolderIds().contains(nodeId)
                && assignment.isSettled()
                && !contents.damagedPartitions().contains(partition)
                && assignment.current().listNodeIds().stream()
                        .allMatch(id -> isLive(id) && observation.isSoundHolder(id, partition) && !lacksSpace(id));
        return isReleasing ? getHeldBytes(partition, nodeId) : 0;
    }

    /** Returns the bytes that the node can receive before less than {@link #RESERVE_FRACTION} of its space is free. */
    double getSpareBytes(int nodeId) {
        return freeBytes[nodeId]
                - RESERVE_FRACTION * observation.getNode(nodeId).getStatistics().getUsableBytes();
    }

    /** Whether some available node that the partition does not use has space for it. */
    public boolean hasSpareNode(int partition) {
        return availableIds.stream().anyMatch(id -> canReceive(partition, id));
    }

    /** Whether the node has space for the blobs of the partition that it lacks. */
    public boolean canBackfill(int partition, int nodeId) {
        return hasSpace(nodeId, getMissingBytes(partition, nodeId));
    }

    /** Returns the responsive substitutes that cannot copy the partition's older blobs, if no other node has space for them either. */
    public List<Integer> listSubstitutesWithoutSpace(int partition) {
        List<Integer> nodeIds = getAssignment(partition).deferredNodeIds().stream()
                .filter(id -> observation.isResponsive(id) && !canBackfill(partition, id))
                .toList();
        return nodeIds.isEmpty() || hasSpareNode(partition) ? List.of() : nodeIds;
    }

    /** As {@link #canBackfill}, but may use the space that is reserved for incoming blobs that no live node holds. */
    boolean canBackfillSecondCopy(int partition, int nodeId) {
        return hasSpace(nodeId, getMissingBytes(partition, nodeId) - unfetchableBytes[nodeId]);
    }

    private long getMissingBytes(int partition, int nodeId) {
        return getPartitionBytes(partition) - getHeldBytes(partition, nodeId);
    }

    /** Returns the partition's largest size on a live node, or its estimated size while one of them has not reported. */
    private long getLiveBytes(int partition) {
        long liveBytes = 0;
        for (int nodeId : getAssignment(partition).listAssignedNodeIds()) {
            if (isLive(nodeId)) {
                boolean hasReported =
                        observation.getNode(nodeId).contents().latestUsage().getEpoch() > 0;
                liveBytes = Math.max(
                        liveBytes, hasReported ? getHeldBytes(partition, nodeId) : getPartitionBytes(partition));
            }
        }
        return liveBytes;
    }

    private long getHeldBytes(int partition, int nodeId) {
        UsageReport usage = observation.getNode(nodeId).contents().latestUsage();
        return usage.getByteCount(partition) + RECORD_HEADER_BYTES * usage.getBlobCount(partition);
    }

    boolean canReceive(int partition, int nodeId) {
        return hasSpace(nodeId, getPartitionBytes(partition)) && !isUsed(partition, nodeId);
    }

    /** Whether the node has more than {@code byteCount} free, after the copies that it has been ordered to make. */
    boolean hasSpace(int nodeId, long byteCount) {
        return freeBytes[nodeId] > byteCount && !lacksSpace(nodeId);
    }

    /** Whether the map says that the node is full. */
    boolean isFull(int nodeId) {
        return fullIds.get(nodeId);
    }

    /** Whether the map or the node's last heartbeat says that it is full. */
    public boolean lacksSpace(int nodeId) {
        return spacelessIds.get(nodeId);
    }

    private int getHomeAfterRestore(int partition, int slot) {
        int originId = findReturnedOrigin(partition, slot);
        return originId != NO_NODE && canTakeBack(partition, originId) ? originId : getHomeId(partition, slot);
    }

    private int findReturnedOrigin(int partition, int slot) {
        int originId = state.partitionRecords().get(partition).originIds().get(slot);
        if (originId == NO_NODE || !isLive(originId) || !canBeHome(originId)) {
            return NO_NODE;
        }
        boolean isUsedElsewhere = isUsed(partition, originId) && getMemberId(partition, slot) != originId;
        return isUsedElsewhere || state.getNodeRecord(originId).isRestoreCancelled() ? NO_NODE : originId;
    }

    /** Returns the slot after {@code slot} for {@code index} 0, and the one after that for 1. */
    static int getOtherSlot(int slot, int index) {
        return (slot + 1 + index) % ReplicaSet.SIZE;
    }

    /** Returns the penalty of making the node the slot's home. */
    int computeHomePenalty(int partition, int slot, int nodeId) {
        return topology.computePenalty(
                nodeId,
                getFutureHomeId(partition, getOtherSlot(slot, 0)),
                getFutureHomeId(partition, getOtherSlot(slot, 1)));
    }

    /** Returns the slot's home, or if that is leaving, the substitute that will probably succeed it. */
    int getFutureHomeId(int partition, int slot) {
        if (canBeHome(getHomeId(partition, slot))) {
            return getHomeId(partition, slot);
        }
        return canBeHome(getMemberId(partition, slot)) ? getMemberId(partition, slot) : NO_NODE;
    }

    /** Whether the node is a home or a current member of the partition. */
    boolean isUsed(int partition, int nodeId) {
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            if (getHomeId(partition, slot) == nodeId || getMemberId(partition, slot) == nodeId) {
                return true;
            }
        }
        return false;
    }

    /** Whether the node has no other role in the partition than, at most, that of the slot's substitute. */
    boolean canTakeSlot(int partition, int slot, int nodeId) {
        return !isUsed(partition, nodeId)
                || (getMemberId(partition, slot) == nodeId && findHomeSlot(partition, nodeId) < 0);
    }

    /** Returns the slot whose home the node is, or -1. */
    int findHomeSlot(int partition, int nodeId) {
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            if (getHomeId(partition, slot) == nodeId) {
                return slot;
            }
        }
        return -1;
    }

    List<Integer> listHomeIds(int partition) {
        return List.of(getHomeId(partition, 0), getHomeId(partition, 1), getHomeId(partition, 2));
    }

    int getHomeId(int partition, int slot) {
        return homeIds[partition * ReplicaSet.SIZE + slot];
    }

    int getMemberId(int partition, int slot) {
        return state.partitionIndex().getMemberId(partition, slot);
    }

    void setHome(int partition, int slot, int nodeId) {
        homeCounts[getHomeId(partition, slot)]--;
        homeCounts[nodeId]++;
        homeIds[partition * ReplicaSet.SIZE + slot] = nodeId;
    }

    /** As {@link #setHome}, and counts the partition as copied by the node and released by its old home. */
    void transferSlot(int partition, int slot, int nodeId) {
        freeBytes[getHomeId(partition, slot)] += getPartitionBytes(partition);
        freeBytes[nodeId] -= getPartitionBytes(partition);
        setHome(partition, slot, nodeId);
    }

    /** Returns the used fraction of the node's space after its ordered copies and releases, or 0 if it has not reported any. */
    double computeFill(int nodeId) {
        double usableBytes = observation.getNode(nodeId).getStatistics().getUsableBytes();
        return usableBytes <= 0 ? 0 : Math.clamp(1 - (freeBytes[nodeId] + releasableBytes[nodeId]) / usableBytes, 0, 1);
    }

    void addSubstitute(int nodeId) {
        substituteCounts[nodeId]++;
    }

    void addIncoming(int partition, int nodeId) {
        incomingCounts[nodeId]++;
        long missingBytes = Math.max(0, getMissingBytes(partition, nodeId));
        freeBytes[nodeId] -= missingBytes;
        unfetchableBytes[nodeId] +=
                missingBytes - Math.clamp(getLiveBytes(partition) - getHeldBytes(partition, nodeId), 0, missingBytes);
        releasableBytes[nodeId] -= getReleasableBytes(partition, nodeId);
    }

    int getHomeCount(int nodeId) {
        return homeCounts[nodeId];
    }

    int getSubstituteCount(int nodeId) {
        return substituteCounts[nodeId];
    }

    int getIncomingCount(int nodeId) {
        return incomingCounts[nodeId];
    }

    boolean hasWaveCapacity(int nodeId) {
        return incomingCounts[nodeId] < waveSize.countPartitions(observation.getNode(nodeId));
    }

    /** Returns the space that one copy of the partition needs. */
    long getPartitionBytes(int partition) {
        PartitionUsage usage = observation.estimateUsage(state.map(), partition);
        return usage.byteCount() + RECORD_HEADER_BYTES * usage.blobCount();
    }

    boolean isLive(int nodeId) {
        return liveIds.get(nodeId);
    }

    boolean isSilent(int nodeId) {
        return silentIds.get(nodeId);
    }

    boolean canBeHome(int nodeId) {
        return possibleHomeIds.get(nodeId);
    }

    /** Whether the node is active, live and responsive, as a node must be to join a set. */
    boolean isAvailable(int nodeId) {
        return availableIds.get(nodeId);
    }

    public int[] listAvailableIds() {
        return availableIds.stream().toArray();
    }

    int[] listPossibleHomeIds() {
        return possibleHomeIds.stream().toArray();
    }

    /** Returns the irregular partitions, and those that have a member whose ID meets {@code condition}. */
    int[] listCandidates(IntPredicate condition) {
        return state.partitionIndex()
                .listCandidates(NodeFilter.selectNodes(state.map(), node -> condition.test(node.id())));
    }

    Assignment getAssignment(int partition) {
        return state.map().getAssignment(partition);
    }

    LedgerState getState() {
        return state;
    }

    ClusterObservation getObservation() {
        return observation;
    }

    Topology getTopology() {
        return topology;
    }
}
