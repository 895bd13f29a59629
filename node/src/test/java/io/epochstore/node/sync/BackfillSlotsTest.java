package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackfillSlotsTest extends SyncTestBase {
    private static final int SLOT_COUNT = 8;

    private final BackfillSlots slots = new BackfillSlots();

    @Test
    void assignsSlotsByLiveCopiesAndThenByArrival() {
        List<PartitionSync> partitions = addCandidates(SLOT_COUNT + 2);
        assertThat(slots.assignSlots()).containsExactlyElementsOf(partitions.subList(0, SLOT_COUNT));
        assertThat(slots.isWaiting(partitions.getLast())).isTrue();

        removeLiveCopy(partitions.getLast(), 1);

        assertThat(slots.assignSlots()).hasSize(SLOT_COUNT).startsWith(partitions.getLast(), partitions.getFirst());
        assertThat(slots.isWaiting(partitions.getLast())).isFalse();
    }

    @Test
    void assignsNoOtherSlotWhileAPartitionHasOneLiveCopy() {
        List<PartitionSync> partitions = addCandidates(3);

        removeLiveCopy(partitions.getLast(), 1);
        removeLiveCopy(partitions.getLast(), 2);

        assertThat(slots.assignSlots()).containsExactly(partitions.getLast());
        slots.removeCandidate(partitions.getLast());
        assertThat(slots.assignSlots()).containsExactlyElementsOf(partitions.subList(0, 2));
    }

    @Test
    void addsSlotsForSmallPartitionsUntilOneHasBulkData() {
        List<PartitionSync> partitions = addCandidates(100);

        slots.assignSlots().forEach(slots::removeCandidate);
        assertThat(slots.assignSlots()).hasSize(2 * SLOT_COUNT);

        slots.addBulkCandidate(partitions.get(SLOT_COUNT), 1);
        assertThat(slots.assignSlots()).hasSize(SLOT_COUNT);
        slots.removeCandidate(partitions.get(SLOT_COUNT));
        assertThat(slots.assignSlots()).hasSize(SLOT_COUNT);
    }

    @Test
    void partitionsWithPartialPagesShareASlot() {
        List<PartitionSync> partitions = addCandidates(100);

        slots.addBulkCandidate(partitions.getFirst(), 0.25);
        assertThat(slots.assignSlots()).hasSize(4 * SLOT_COUNT);

        slots.addBulkCandidate(partitions.get(1), 1);
        slots.addBulkCandidate(partitions.get(1), 0.25);
        assertThat(slots.assignSlots()).hasSize(SLOT_COUNT);
    }

    @Test
    @Timeout(30)
    void passesOverManyCandidatesInLessThanQuadraticTime() {
        for (PartitionSync partition : addCandidates(1 << 17)) {
            assertThat(slots.assignSlots().iterator().next()).isSameAs(partition);
            slots.removeCandidate(partition);
        }
        assertThat(slots.assignSlots()).isEmpty();
    }

    private List<PartitionSync> addCandidates(int count) {
        List<PartitionSync> partitions = Stream.generate(
                        () -> new PartitionSync(PARTITION, 0, ledger.getMap().getAssignment(PARTITION)))
                .limit(count)
                .toList();
        partitions.forEach(partition -> partition.update(ledger.getMap(), 0));
        partitions.forEach(slots::addCandidate);
        return partitions;
    }

    /** Only {@code partition} adopts the map in which {@code nodeId} is {@code DOWN}. */
    private void removeLiveCopy(PartitionSync partition, int nodeId) {
        changeNode(nodeId, node -> node.withHealth(NodeHealth.DOWN));
        partition.update(ledger.getMap(), 0);
        slots.refreshPriority(partition);
    }
}
