package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The seeds of open bugs, which are expected to fail. See {@code journal/simulator-findings.md}. */
class OpenSeedsTest {
    @ParameterizedTest
    @CsvSource({"24004972, code=DAMAGED_COPY", "24024793, neither finishes nor has a blocker"})
    void seedStillViolatesItsInvariant(long seed, String expectedMessage) {
        assertThat(RunResult.runSeed(seed, null).violation())
                .as(
                        "seed=%d: remove it and its README row if the bug is fixed, and otherwise find a seed that shows it",
                        seed)
                .hasMessageContaining(expectedMessage);
    }
}
