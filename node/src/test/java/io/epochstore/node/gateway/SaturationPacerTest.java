package io.epochstore.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.process.SchedulerSample;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SaturationPacerTest {
    private static final long MILLI_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private SchedulerSample sample = new SchedulerSample(0, 0, 0, 0);
    private final SaturationPacer pacer = new SaturationPacer(sample);

    @Test
    void growsWhileTheLoopWaitsForACpuAndEndsWhenItDoesNot() {
        assertThat(recordSamples(1, 40, 40, 500)).isEqualTo(MILLI_NANOS);
        assertThat(recordSamples(10, 40, 40, 500)).isEqualTo(SaturationPacer.MAX_INTERVAL_NANOS);
        assertThat(recordSamples(10, 5, 5, 500)).isZero();
    }

    @Test
    void doesNotPaceFewOperations() {
        recordSamples(10, 40, 40, 500);

        assertThat(recordSamples(1, 40, 40, 50)).isZero();
    }

    @Test
    void staysInProportionToTheWaitOfOneWakeUp() {
        assertThat(recordSamples(10, 40, 150, 500)).isEqualTo(2 * MILLI_NANOS);
        assertThat(recordSamples(10, 40, 1000, 500)).isZero();
    }

    /** The loop runs for 20 ms in each sample. Returns the last interval. */
    private long recordSamples(int sampleCount, int waitMillis, int sliceCount, int operationCount) {
        long intervalNanos = -1;
        for (int index = 0; index < sampleCount; index++) {
            sample = new SchedulerSample(
                    sample.timeNanos() + SaturationPacer.SAMPLE_INTERVAL_NANOS,
                    sample.runNanos() + 20 * MILLI_NANOS,
                    sample.waitNanos() + waitMillis * MILLI_NANOS,
                    sample.sliceCount() + sliceCount);
            intervalNanos = pacer.recordSample(sample, operationCount);
        }
        return intervalNanos;
    }
}
