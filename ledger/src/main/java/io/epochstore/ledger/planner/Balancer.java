package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Spreads partitions over more racks and hosts where that has become possible, and then moves slots from nodes above
 * their target to nodes below it. No node both gives and receives, so the movement is minimal.
 */
final class Balancer {
    /** Takes the moves, for a plan or for a forecast. */
    interface MoveCollector {
        boolean isMovable(int partition, int slot);

        /** Whether no partition has a move or waits for one. */
        boolean isEmpty();

        boolean isFull();

        void moveSlot(int partition, int slot, int nodeId);
    }

    /** Selects the pairs of nodes between which a slot may move. */
    private interface PairFilter {
        boolean permitsMove(int donorId, int receiverId);
    }

    private final Layout layout;
    private final NodeSelector selector;
    private final MoveCollector moves;
    private final RandomGenerator random;
    private final int[] receiverIds;
    private final int[] donorIds;

    Balancer(Layout layout, NodeSelector selector, MoveCollector moves, RandomGenerator random) {
        this.layout = layout;
        this.selector = selector;
        this.moves = moves;
        this.random = random;
        receiverIds = selector.getCandidateIds();
        donorIds = layout.listPossibleHomeIds();
    }

    void planMoves() {
        int partitionCount = layout.getState().map().assignments().size();
        boolean isSpreading = false;
        for (int partition = 0; partition < partitionCount; partition++) {
            isSpreading |= spreadPartition(partition);
        }
        if (isSpreading || Arrays.stream(receiverIds).allMatch(layout::isBalanced)) {
            return;
        }
        balanceLoads(partitionCount, this::movesTowardBothTargets);
        // Racks can rule out every such move. With nothing in progress, the tolerance of other nodes is used instead.
        if (moves.isEmpty() && IntStream.range(0, partitionCount).allMatch(this::isMovable)) {
            balanceLoads(partitionCount, this::staysWithinTolerances);
        }
    }

    private boolean movesTowardBothTargets(int donorId, int receiverId) {
        return layout.getSurplus(donorId) > 0 && layout.getSurplus(receiverId) < 0;
    }

    private boolean staysWithinTolerances(int donorId, int receiverId) {
        return layout.getSurplus(donorId) - 1 >= -layout.getTolerance(donorId)
                && layout.getSurplus(receiverId) + 1 <= layout.getTolerance(receiverId);
    }

    private boolean isMovable(int partition) {
        return moves.isMovable(partition, 0) && moves.isMovable(partition, 1) && moves.isMovable(partition, 2);
    }

    /** Moves the copy that lowers the penalty most, and among equals the one on the more loaded node. */
    private boolean spreadPartition(int partition) {
        boolean canSpreadWider = layout.getTopology()
                .canSpreadWider(
                        layout.getHomeId(partition, 0), layout.getHomeId(partition, 1), layout.getHomeId(partition, 2));
        if (!canSpreadWider || !isMovable(partition)) {
            return false;
        }
        List<Integer> homeIds = layout.listHomeIds(partition);
        int slot = IntStream.range(0, ReplicaSet.SIZE)
                .boxed()
                .max(Comparator.<Integer>comparingInt(
                                index -> layout.computeHomePenalty(partition, index, homeIds.get(index)))
                        .thenComparingDouble(index -> layout.getSurplus(homeIds.get(index))))
                .orElseThrow();
        int nodeId = selector.selectHome(partition, slot);
        if (nodeId == NO_NODE || !acceptsPartitions(nodeId) || computePenaltyChange(partition, slot, nodeId) >= 0) {
            return false;
        }
        moves.moveSlot(partition, slot, nodeId);
        return true;
    }

    /** Receivers take one slot each in turn, so that the first does not use up the donors that suit the others. */
    private void balanceLoads(int partitionCount, PairFilter filter) {
        Map<Integer, List<Integer>> partitionsByDonor = new HashMap<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                if (moves.isMovable(partition, slot)) {
                    partitionsByDonor
                            .computeIfAbsent(layout.getHomeId(partition, slot), _ -> new ArrayList<>())
                            .add(partition);
                }
            }
        }
        Queue<Receiver> receivers =
                new PriorityQueue<>(Comparator.comparingDouble(receiver -> getRelativeSurplus(receiver.nodeId)));
        Arrays.stream(receiverIds).filter(this::acceptsPartitions).forEach(id -> receivers.add(new Receiver(id)));
        while (!receivers.isEmpty() && !moves.isFull()) {
            Receiver receiver = receivers.remove();
            int donorId = selectDonor(receiver, filter);
            if (donorId != NO_NODE) {
                if (!takeSlot(receiver.nodeId, donorId, partitionsByDonor.getOrDefault(donorId, List.of()))) {
                    receiver.unsuitableDonorIds.set(donorId);
                }
                receivers.add(receiver);
            }
        }
    }

    /** Returns the most overloaded node whose slot would bring it or the receiver closer to the tolerance. */
    private int selectDonor(Receiver receiver, PairFilter filter) {
        boolean isReceiverBalanced = layout.isBalanced(receiver.nodeId);
        int bestId = NO_NODE;
        for (int nodeId : donorIds) {
            if (filter.permitsMove(nodeId, receiver.nodeId)
                    && !(isReceiverBalanced && layout.isBalanced(nodeId))
                    && !receiver.unsuitableDonorIds.get(nodeId)
                    && (bestId == NO_NODE || getRelativeSurplus(nodeId) > getRelativeSurplus(bestId))) {
                bestId = nodeId;
            }
        }
        return bestId;
    }

    /** Returns whether one of the donor's partitions suits the receiver. */
    private boolean takeSlot(int receiverId, int donorId, List<Integer> partitions) {
        double spareBytes = layout.getSpareBytes(receiverId);
        int offset = partitions.isEmpty() ? 0 : random.nextInt(partitions.size());
        for (int index = 0; index < partitions.size(); index++) {
            int partition = partitions.get((offset + index) % partitions.size());
            int slot = layout.findHomeSlot(partition, donorId);
            if (slot < 0
                    || !moves.isMovable(partition, slot)
                    || !layout.canTakeSlot(partition, slot, receiverId)
                    || layout.getPartitionBytes(partition) >= spareBytes) {
                continue;
            }
            if (computePenaltyChange(partition, slot, receiverId) <= 0) {
                moves.moveSlot(partition, slot, receiverId);
                return true;
            }
        }
        return false;
    }

    private int computePenaltyChange(int partition, int slot, int nodeId) {
        return layout.computeHomePenalty(partition, slot, nodeId)
                - layout.computeHomePenalty(partition, slot, layout.getHomeId(partition, slot));
    }

    private double getRelativeSurplus(int nodeId) {
        return layout.getSurplus(nodeId) / layout.getTargetLoad(nodeId);
    }

    private boolean acceptsPartitions(int nodeId) {
        return !layout.getState().getNodeRecord(nodeId).isFillCancelled() && layout.getSpareBytes(nodeId) > 0;
    }

    /** A node that may be below its target, and the donors that have no partition for it. */
    private static final class Receiver {
        final int nodeId;
        final BitSet unsuitableDonorIds = new BitSet();

        Receiver(int nodeId) {
            this.nodeId = nodeId;
        }
    }
}
