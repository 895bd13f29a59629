package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Command;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader's own decisions leave time to deliver each epoch, 0.5 ms for each node, and to retry the writes that it refuses. */
class EpochSpacingTest {
    private static final int NODE_COUNT = 600;
    private static final long SPACING_MILLIS = NODE_COUNT / 2;

    private CoordinatorFixture fixture = new CoordinatorFixture(NODE_COUNT, 10);

    @Test
    void spacesHealthChanges() {
        for (int number = 1; number <= 10; number++) {
            fixture.nodes.get("node-" + number).isDiskHealthy = false;
            fixture.runSeconds(0.15);
        }
        fixture.runSeconds(12);

        assertSpacing(Command.ChangeHealth.class, Command.ChangeHealth::timeMillis);
    }

    @Test
    void spacesMoves() {
        fixture.appendedCommands.clear();
        for (int partition = 0; partition < 8; partition++) {
            int nodeId =
                    fixture.getState().map().getAssignment(partition).current().nodeId0();
            fixture.submitOperation(
                    OperationType.DRAIN,
                    false,
                    fixture.getState().map().getNode(nodeId).name());
            fixture.runSeconds(0.1);
        }
        fixture.runSeconds(2);

        assertSpacing(Command.ApplyMoves.class, Command.ApplyMoves::timeMillis);
    }

    @ParameterizedTest
    @CsvSource({"40, 0, 500", "40, 600, 1200", "40, 4000, 3000", "250, 0, 1500", "600, 0, 3000"})
    void spacesReportsByTheNodeCountAndTheSlowestRetryOfAWrite(int nodeCount, long retryMillis, long expectedMillis) {
        fixture = new CoordinatorFixture(nodeCount, 10);
        fixture.nodes.get("node-1").writeRetryMicros = TimeUnit.MILLISECONDS.toMicros(retryMillis);
        fixture.runSeconds(1);

        assertReportSpacing(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"2000, 500", "50000, 1500"})
    void spacesReportsByTheRequestRate(long readsPerSecond, long expectedMillis) {
        fixture = new CoordinatorFixture(40, 10);
        fixture.nodes.values().forEach(node -> node.readsPerSecond = readsPerSecond);
        fixture.runSeconds(30);

        assertReportSpacing(expectedMillis);
    }

    @Test
    void spacesReportsByThePartitionsOfANode() {
        fixture = new CoordinatorFixture(4, 4, LedgerFixture.CLUSTER_VERSION, 14);
        fixture.runSeconds(1);

        assertReportSpacing(983); // 12,288 partitions, at 80 microseconds each.
    }

    private void assertReportSpacing(long expectedMillis) {
        fixture.appendedCommands.clear();
        for (int index = 1; index < 40; index++) {
            fixture.restartNode("node-" + (1 + index % fixture.nodes.size()));
            fixture.runSeconds(0.25);
        }

        assertThat(listIntervalsMillis(Command.ApplyReports.class, Command.ApplyReports::timeMillis))
                .hasSizeGreaterThan(1)
                .allMatch(millis -> millis >= expectedMillis)
                .anyMatch(millis -> millis < expectedMillis + 100);
    }

    private <T extends Command> void assertSpacing(Class<T> type, ToLongFunction<T> getTimeMillis) {
        assertThat(listIntervalsMillis(type, getTimeMillis))
                .hasSizeGreaterThan(1)
                .allMatch(millis -> millis >= SPACING_MILLIS);
    }

    private <T extends Command> List<Long> listIntervalsMillis(Class<T> type, ToLongFunction<T> getTimeMillis) {
        long[] timesMillis = fixture.appendedCommands.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .mapToLong(getTimeMillis)
                .toArray();
        return IntStream.range(1, timesMillis.length)
                .mapToObj(index -> timesMillis[index] - timesMillis[index - 1])
                .toList();
    }
}
