package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

class SnapshotTest {
    @Test
    void snapshotRestoresAStateInTheMiddleOfOperations() {
        LedgerFixture fixture = LedgerFixture.createCluster(8, 4);
        fixture.submitOperation(OperationType.DRAIN, "node-1");
        fixture.submitOperation(OperationType.MAINTENANCE, "node-2", "node-3");
        fixture.setHealth(NodeHealth.DOWN, "node-4");
        fixture.applyPlan();

        assertThat(LedgerFormat.decodeSnapshot(LedgerFormat.encodeSnapshot(fixture.getState())))
                .isEqualTo(fixture.getState());
    }

    @Test
    void refusesAnotherFormatVersion() {
        byte[] bytes = LedgerFormat.encodeCommand(new Command.Barrier(), 0);
        bytes[0] = 99;

        assertThatThrownBy(() -> LedgerFormat.decodeCommand(bytes))
                .isInstanceOf(DecodeException.class)
                .hasMessageContaining("version=99");
    }

    @Test
    void snapshotStopsGrowingOverAYearOfChurn() {
        LedgerFixture fixture = new LedgerFixture(5, 1);
        Deque<String> names = new ArrayDeque<>(fixture.registerNodes(12, 4));
        fixture.addNodes(List.copyOf(names));
        int[] snapshotSizes = new int[52];
        long[] valueCounts = new long[snapshotSizes.length];

        for (int week = 0; week < snapshotSizes.length; week++) {
            for (int patch = 0; patch < 7 * 12; patch++) {
                String name = names.remove();
                fixture.runOperation(OperationType.MAINTENANCE, name);
                fixture.restartNode(name);
                fixture.runOperation(OperationType.RESUME, name);
                names.add(name);
            }
            for (int loss = 0; loss < 2; loss++) {
                String name = names.remove();
                fixture.setHealth(NodeHealth.DOWN, name);
                fixture.runOperation(OperationType.RETIRE, name);
                names.addAll(fixture.registerNodes(1, 4));
                fixture.addNodes(List.of(names.getLast()));
            }
            snapshotSizes[week] = LedgerFormat.encodeSnapshot(fixture.getState()).length;
            valueCounts[week] = countValues(fixture.getState());
        }

        assertThat(fixture.getState().getEpoch()).isGreaterThan(8L * Draft.MAX_HISTORY_ENTRIES);
        assertThat(fixture.getState().recentHistory()).hasSize(Draft.MAX_HISTORY_ENTRIES);
        assertThat(fixture.getState().operations()).hasSize(Draft.MAX_FINISHED_OPERATIONS);
        assertThat(fixture.getMap().nodes()).hasSize(12 + Draft.MAX_RETIRED_NODES);
        // Only the lists of retired nodes are still filling. The bytes grow more, since names and numbers gain digits.
        assertThat(valueCounts[51]).isLessThan(valueCounts[25] * 102 / 100);
        assertThat(snapshotSizes[51]).isLessThan(snapshotSizes[25] * 105 / 100);
    }

    /** Counts the numbers, strings and other leaves of {@code value}. */
    private static long countValues(Object value) {
        return switch (value) {
            case Collection<?> elements ->
                elements.stream().mapToLong(SnapshotTest::countValues).sum();
            case Map<?, ?> map -> countValues(map.keySet()) + countValues(map.values());
            case Record record ->
                Arrays.stream(record.getClass().getRecordComponents())
                        .mapToLong(component ->
                                countValues(ReflectionSupport.invokeMethod(component.getAccessor(), record)))
                        .sum();
            case null, default -> 1;
        };
    }
}
