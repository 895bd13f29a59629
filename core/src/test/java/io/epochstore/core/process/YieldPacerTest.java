package io.epochstore.core.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class YieldPacerTest {
    private final YieldPacer pacer = new YieldPacer(0);

    @Test
    void repeatsABriefYieldAfterOneInterval() {
        long endNanos = YieldPacer.MAX_BRIEF_YIELD_NANOS;
        pacer.recordYield(0, endNanos);

        assertThat(pacer.isDue(endNanos + YieldPacer.INTERVAL_NANOS - 1)).isFalse();
        assertThat(pacer.isDue(endNanos + YieldPacer.INTERVAL_NANOS)).isTrue();
    }

    @Test
    void spendsATenthOfTheTimeInLongYields() {
        long yieldNanos = 2 * YieldPacer.MAX_BRIEF_YIELD_NANOS;
        pacer.recordYield(0, yieldNanos);

        assertThat(pacer.isDue(10 * yieldNanos - 1)).isFalse();
        assertThat(pacer.isDue(10 * yieldNanos)).isTrue();
    }
}
