package io.epochstore.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UploadPacerTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final UploadPacer pacer = new UploadPacer(scheduler.createLoop());

    @BeforeEach
    void startPacer() {
        pacer.start();
    }

    @Test
    void slowsUploadsToItsFloorOnlyWhileSmallWritesAreSlow() {
        runWithWriteLatency(2, 5);
        assertThat(countChunksAnsweredInOneSecond()).isEqualTo(100);

        runWithWriteLatency(400, 5);
        assertThat(countChunksAnsweredInOneSecond()).isBetween(50, 51);

        scheduler.runFor(Duration.ofSeconds(10));
        assertThat(countChunksAnsweredInOneSecond()).isEqualTo(100);
    }

    @Test
    void doesNotSlowUploadsToADiskThatIsAlwaysSlow() {
        runWithWriteLatency(60, 30);

        assertThat(countChunksAnsweredInOneSecond()).isEqualTo(100);
    }

    private void runWithWriteLatency(int latencyMillis, int seconds) {
        for (int count = 0; count < 20 * seconds; count++) {
            pacer.recordWriteLatency(TimeUnit.MILLISECONDS.toNanos(latencyMillis));
            scheduler.runFor(Duration.ofMillis(50));
        }
    }

    private int countChunksAnsweredInOneSecond() {
        AtomicInteger answeredCount = new AtomicInteger();
        IntStream.range(0, 100).forEach(_ -> pacer.paceChunk(answeredCount::incrementAndGet));
        scheduler.runFor(Duration.ofSeconds(1));
        return answeredCount.get();
    }
}
