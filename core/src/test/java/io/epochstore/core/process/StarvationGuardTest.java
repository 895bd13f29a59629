package io.epochstore.core.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StarvationGuardTest {
    private static final Map<String, SchedulerSample> EARLIER_SAMPLES =
            Map.of("loop", createSample(1000, 1000), "worker", createSample(0, 0));

    @Test
    void detectsAThreadThatGetsAFiftiethOfACpu() {
        assertThat(StarvationGuard.isStarved(EARLIER_SAMPLES, Map.of("loop", createSample(1005, 1245))))
                .isTrue();
    }

    @Test
    void addsTheWaitsOfAllThreads() {
        var samples = Map.of("loop", createSample(1001, 1070), "worker", createSample(1, 70));

        assertThat(StarvationGuard.isStarved(EARLIER_SAMPLES, samples)).isTrue();
    }

    @Test
    void ignoresTransfersThatShareACpuWithADozenOthers() {
        var samples = Map.of("loop", createSample(1017, 1233), "worker", createSample(17, 233));

        assertThat(StarvationGuard.isStarved(EARLIER_SAMPLES, samples)).isFalse();
    }

    @Test
    void ignoresTheBriefWaitsOfAnIdleThread() {
        assertThat(StarvationGuard.isStarved(EARLIER_SAMPLES, Map.of("loop", createSample(1000, 1020))))
                .isFalse();
    }

    @Test
    void ignoresTheWaitsOfAThreadBeforeItsFirstSample() {
        assertThat(StarvationGuard.isStarved(EARLIER_SAMPLES, Map.of("new", createSample(1, 5000))))
                .isFalse();
    }

    private static SchedulerSample createSample(long runMillis, long waitMillis) {
        return new SchedulerSample(
                0, TimeUnit.MILLISECONDS.toNanos(runMillis), TimeUnit.MILLISECONDS.toNanos(waitMillis), 0);
    }
}
