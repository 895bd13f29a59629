package io.epochstore.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.runtime.BatchPacer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tests a class of {@code core}, which cannot depend on the simulated clock. */
class BatchPacerTest {
    private final Scheduler scheduler = new Scheduler(1);
    private int startCount;
    private final BatchPacer pacer = new BatchPacer(scheduler.createLoop(), () -> startCount++);

    @Test
    void neverDelaysASequentialCaller() {
        pacer.recordBatch(1);
        assertThat(pacer.isDue(1)).isTrue();
    }

    @Test
    void startsOnceAfterTheIntervalOfALargerBatch() {
        pacer.recordBatch(1000);
        pacer.requestBatch(1);
        pacer.requestBatch(2);
        scheduler.runFor(Duration.ofMillis(3));
        assertThat(startCount).isZero();
        scheduler.runFor(Duration.ofMillis(2));
        assertThat(startCount).isOne();
    }

    @Test
    void startsAFullBatchAtOnce() {
        pacer.recordBatch(1000);
        pacer.requestBatch(1);
        pacer.requestBatch(1000);
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(startCount).isOne();
    }
}
