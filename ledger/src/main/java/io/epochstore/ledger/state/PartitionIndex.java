package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions that concern some nodes without a visit to every assignment. Immutable, derived from the state, and
 * updated with the partitions that each command changes.
 *
 * <p>Nearly all partitions are <em>regular</em>: they are settled, their three members are their homes and their only full
 * holders, and they have no origin or former holder. The member IDs, which the index keeps in one array, say all there is about those.
 */
public final class PartitionIndex {
    private static final PartitionIndex EMPTY = new PartitionIndex(new int[0], new BitSet());

    /** Three for each partition, by slot. */
    private final int[] memberIds;

    private final BitSet irregularPartitions;

    private PartitionIndex(int[] memberIds, BitSet irregularPartitions) {
        this.memberIds = memberIds;
        this.irregularPartitions = irregularPartitions;
    }

    static PartitionIndex createIndex(ClusterMap map, List<PartitionRecord> records) {
        BitSet allPartitions = new BitSet();
        allPartitions.set(0, records.size());
        return EMPTY.withChanges(map, records, allPartitions);
    }

    /** Returns the index of {@code map} and {@code records}, which differ from this one's in {@code changedPartitions}. */
    PartitionIndex withChanges(ClusterMap map, List<PartitionRecord> records, BitSet changedPartitions) {
        if (changedPartitions.isEmpty()) {
            return this;
        }
        int[] newMemberIds = Arrays.copyOf(memberIds, records.size() * ReplicaSet.SIZE);
        BitSet newIrregularPartitions = (BitSet) irregularPartitions.clone();
        changedPartitions.stream().forEach(partition -> {
            Assignment assignment = map.getAssignment(partition);
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                newMemberIds[partition * ReplicaSet.SIZE + slot] =
                        assignment.current().getNodeId(slot);
            }
            newIrregularPartitions.set(partition, !isRegular(assignment, records.get(partition)));
        });
        return new PartitionIndex(newMemberIds, newIrregularPartitions);
    }

    private static boolean isRegular(Assignment assignment, PartitionRecord record) {
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            int memberId = assignment.current().getNodeId(slot);
            if (record.homeIds().get(slot) != memberId
                    || record.originIds().get(slot) != PartitionRecord.NO_NODE
                    || !assignment.isFullHolder(memberId)) {
                return false;
            }
        }
        return assignment.isSettled()
                && assignment.deferredNodeIds().isEmpty()
                && assignment.formerHolderIds().isEmpty()
                && assignment.syncedEpochs().size() == ReplicaSet.SIZE;
    }

    public int getMemberId(int partition, int slot) {
        return memberIds[partition * ReplicaSet.SIZE + slot];
    }

    /** Returns the members of all current sets, three for each of {@code partitionCount} partitions. */
    public int[] copyMemberIds(int partitionCount) {
        return Arrays.copyOf(memberIds, partitionCount * ReplicaSet.SIZE);
    }

    /** Returns the number of current sets that contain each node, indexed by node ID. */
    public int[] countMemberships(int lastNodeId) {
        int[] counts = new int[lastNodeId + 1];
        for (int memberId : memberIds) {
            counts[memberId]++;
        }
        return counts;
    }

    /** Returns the partitions that are not regular, in ascending order. */
    public IntStream streamIrregular() {
        return irregularPartitions.stream();
    }

    /** Returns, in ascending order, the irregular partitions and those that have a member in {@code filter}. */
    public int[] listCandidates(NodeFilter filter) {
        BitSet partitions = (BitSet) irregularPartitions.clone();
        int endIndex = filter.isEmpty() ? 0 : memberIds.length;
        for (int index = 0; index < endIndex; index++) {
            if (filter.containsNode(memberIds[index])) {
                partitions.set(index / ReplicaSet.SIZE);
            }
        }
        return partitions.stream().toArray();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PartitionIndex index
                && Arrays.equals(memberIds, index.memberIds)
                && irregularPartitions.equals(index.irregularPartitions);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(memberIds);
    }
}
