package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.RandomAccess;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AdmissionCostTest {
    private static final int PARTITION_BITS = 12;
    private static final int PARTITION_COUNT = 1 << PARTITION_BITS;

    /** Lists every partition, and counts the reads of its elements. */
    private static final class AllPartitions extends AbstractList<Integer> implements RandomAccess {
        long readCount;

        @Override
        public Integer get(int index) {
            readCount++;
            return index;
        }

        @Override
        public int size() {
            return PARTITION_COUNT;
        }
    }

    @Test
    void checkDoesNotScanTheLaggingPartitionsForEachPartition() {
        var fixture = new LedgerFixture(PARTITION_BITS, 1);
        fixture.addNodes(fixture.registerNodes(3, 3));
        NavigableMap<Integer, Long> responders = new TreeMap<>();
        fixture.getMap().nodes().forEach(node -> responders.put(node.id(), node.incarnation()));
        var laggingPartitions = new AllPartitions();
        var evidence = new AdmissionEvidence(
                responders,
                new TreeMap<>(),
                List.of(),
                new TreeMap<>(Map.of(fixture.getNode("node-3").id(), laggingPartitions)),
                null);

        Outcome outcome = fixture.applyCommand(new Command.SubmitOperation(
                0, LedgerFixture.createRequest(OperationType.MAINTENANCE, "node-1"), evidence));

        assertThat(((Outcome.Decided) outcome).operation().blockers().getFirst().partitionCount())
                .isEqualTo(PARTITION_COUNT);
        assertThat(laggingPartitions.readCount).isLessThan(10L * PARTITION_BITS * PARTITION_COUNT);
    }
}
