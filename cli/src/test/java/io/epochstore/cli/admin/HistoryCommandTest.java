package io.epochstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCommandTest {
    @ParameterizedTest
    @CsvSource({"1, 100004", "2, 100003", "3, 3", "5, 1", "100, 0"})
    void startsThePageOfTheNewestEntriesBeforeTheGapOfARecovery(int limit, long expectedEpoch) {
        List<Long> epochs = List.of(1L, 2L, 3L, 4L, 100_004L, 100_005L);

        long startEpoch = HistoryCommand.findStartEpoch(
                epochs.getLast() - limit,
                afterEpoch ->
                        epochs.stream().filter(epoch -> epoch > afterEpoch).count() >= limit);

        assertThat(startEpoch).isEqualTo(expectedEpoch);
    }
}
