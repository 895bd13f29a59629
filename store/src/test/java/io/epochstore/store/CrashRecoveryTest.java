package io.epochstore.store;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeded runs of {@link CrashModel}. {@code -Dstore.seedCount=N} runs more. */
final class CrashRecoveryTest {
    private static final int SEED_COUNT = Integer.getInteger("store.seedCount", 500);
    private static final int STEP_COUNT = 400;

    @ParameterizedTest(name = "isDamageAllowed={0}, releasesPrefixes={1}")
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void agreesWithModelThroughFaults(boolean isDamageAllowed, boolean releasesPrefixes) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            try {
                new CrashModel(seed, isDamageAllowed, releasesPrefixes).runSteps(STEP_COUNT);
            } catch (IOException | RuntimeException | AssertionError e) {
                throw new AssertionError("seed=" + seed + ": " + e, e);
            }
        }
    }
}
