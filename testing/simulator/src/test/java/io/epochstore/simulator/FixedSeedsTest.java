package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds that have shown bugs. See {@code journal/simulator-findings.md}. */
class FixedSeedsTest {
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {24004972, 24024793})
    void seedViolatesNoInvariant(long seed) {
        assertThat(RunResult.runSeed(seed, null).violation()).isNull();
    }
}
