package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.Move;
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
 * their target to nodes below it. No node both gives and receives, so the movement is minimal. Only settled partitions
 * whose homes all serve are moved.
 */
final class Balancer {
    /** Selects the pairs of nodes between which a slot may move. */
    private interface PairFilter {
        boolean permitsMove(int donorId, int receiverId);
    }

    private final Layout layout;
    private final NodeSelector selector;
    private final PlanBuilder plan;
    private final RandomGenerator random;
    private final int[] nodeIds;

    Balancer(Layout layout, NodeSelector selector, PlanBuilder plan, RandomGenerator random) {
        this.layout = layout;
        this.selector = selector;
        this.plan = plan;
        this.random = random;
        nodeIds = layout.listAvailableIds();
    }

    void planMoves() {
        int partitionCount = layout.getState().map().assignments().size();
        boolean isSpreading = false;
        for (int partition = 0; partition < partitionCount; partition++) {
            isSpreading |= spreadPartition(partition);
        }
        if (isSpreading || Arrays.stream(nodeIds).allMatch(layout::isBalanced)) {
            return;
        }
        balanceLoads(partitionCount, this::movesTowardBothTargets);
        // Racks can rule out every such move. With nothing in progress, the tolerance of other nodes is used instead.
        if (plan.isEmpty() && IntStream.range(0, partitionCount).allMatch(this::isMovable)) {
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
        if (plan.isDecided(partition) || !layout.getAssignment(partition).isSettled()) {
            return false;
        }
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            int homeId = layout.getHomeId(partition, slot);
            if (homeId != layout.getMemberId(partition, slot) || !layout.isAvailable(homeId)) {
                return false;
            }
        }
        return true;
    }

    /** Moves the copy that lowers the penalty most, and among equals the one on the more loaded node. */
    private boolean spreadPartition(int partition) {
        boolean canSpreadWider = layout.getTopology()
                .canSpreadWider(
                        layout.getHomeId(partition, 0), layout.getHomeId(partition, 1), layout.getHomeId(partition, 2));
        if (!canSpreadWider || !isMovable(partition)) {
            return false;
        }
        List<Integer> homeIds =
                layout.getState().partitionRecords().get(partition).homeIds();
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
        plan.addMoveInWave(Move.Kind.REBALANCE, partition, slot, nodeId);
        return true;
    }

    /** Receivers take one slot each in turn, so that the first does not use up the donors that suit the others. */
    private void balanceLoads(int partitionCount, PairFilter filter) {
        Map<Integer, List<Integer>> partitionsByDonor = new HashMap<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            if (!isMovable(partition)) {
                continue;
            }
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                partitionsByDonor
                        .computeIfAbsent(layout.getHomeId(partition, slot), _ -> new ArrayList<>())
                        .add(partition);
            }
        }
        Queue<Receiver> receivers =
                new PriorityQueue<>(Comparator.comparingDouble(receiver -> getRelativeSurplus(receiver.nodeId)));
        Arrays.stream(nodeIds).filter(this::acceptsPartitions).forEach(id -> receivers.add(new Receiver(id)));
        while (!receivers.isEmpty() && !plan.isFull()) {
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
        for (int nodeId : nodeIds) {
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
            if (plan.isDecided(partition)
                    || layout.isUsed(partition, receiverId)
                    || layout.getPartitionBytes(partition) >= spareBytes) {
                continue;
            }
            int slot = layout.getState()
                    .partitionRecords()
                    .get(partition)
                    .homeIds()
                    .indexOf(donorId);
            if (computePenaltyChange(partition, slot, receiverId) <= 0) {
                // Postponed moves count too. Otherwise nodes with a free wave would take a slow node's share.
                plan.addMoveInWave(Move.Kind.REBALANCE, partition, slot, receiverId);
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
