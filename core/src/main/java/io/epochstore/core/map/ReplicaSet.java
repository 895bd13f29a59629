package io.epochstore.core.map;

import java.util.List;

/**
 * The three nodes that take a partition's writes in the epochs {@code [startEpoch, endEpoch)}.
 *
 * <p>A set contains each member in the incarnation that it had at {@code startEpoch}.
 *
 * @param endEpoch 0 while the set is current
 * @param markBits one bit for each {@link Mark} and member, above bit 0, which only version 1 sets
 */
public record ReplicaSet(int nodeId0, int nodeId1, int nodeId2, long startEpoch, long endEpoch, int markBits) {
    public static final int SIZE = 3;

    /** The number of acknowledgments that save a blob. */
    public static final int WRITE_QUORUM = 2;

    /** What a set records about one member, for P5. Encoded by ordinal. */
    public enum Mark {
        /** It was not live in any epoch of the set, and so has acknowledged nothing. */
        NEVER_LIVE,
        /** It has registered since with a store that lacks durable records of the partition. */
        MISSING_RECORDS,
        /** An operator has accepted the loss of its data directory, or of the missing records. */
        LOSS_DECLARED
    }

    /** Creates the set of the first three of {@code nodeIds}, without marks. */
    public static ReplicaSet create(List<Integer> nodeIds, long startEpoch, long endEpoch) {
        return new ReplicaSet(nodeIds.get(0), nodeIds.get(1), nodeIds.get(2), startEpoch, endEpoch, 0);
    }

    public int getNodeId(int index) {
        return switch (index) {
            case 0 -> nodeId0;
            case 1 -> nodeId1;
            case 2 -> nodeId2;
            default -> throw new IndexOutOfBoundsException(index);
        };
    }

    public List<Integer> listNodeIds() {
        return List.of(nodeId0, nodeId1, nodeId2);
    }

    public boolean contains(int nodeId) {
        return nodeId == nodeId0 || nodeId == nodeId1 || nodeId == nodeId2;
    }

    public boolean isCurrent() {
        return endEpoch == 0;
    }

    public boolean hasMark(int nodeId, Mark mark) {
        return (markBits & getMarkBit(nodeId, mark)) != 0;
    }

    /** Sets or clears a mark. Has no effect if the node is not a member. */
    public ReplicaSet withMark(int nodeId, Mark mark, boolean isMarked) {
        int bit = getMarkBit(nodeId, mark);
        return withMarkBits(isMarked ? markBits | bit : markBits & ~bit);
    }

    public ReplicaSet withMarkBits(int newMarkBits) {
        return new ReplicaSet(nodeId0, nodeId1, nodeId2, startEpoch, endEpoch, newMarkBits);
    }

    public ReplicaSet withEndEpoch(long newEndEpoch) {
        return new ReplicaSet(nodeId0, nodeId1, nodeId2, startEpoch, newEndEpoch, markBits);
    }

    @SuppressWarnings("EnumOrdinal")
    private int getMarkBit(int nodeId, Mark mark) {
        int memberBit = nodeId == nodeId0 ? 0b10 : nodeId == nodeId1 ? 0b100 : nodeId == nodeId2 ? 0b1000 : 0;
        return memberBit << (SIZE * mark.ordinal());
    }
}
