package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StartupDelayMeterTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedLoop loop = scheduler.createLoop();
    private Duration delay = Duration.ZERO;
    private final StartupDelayMeter meter = new StartupDelayMeter(loop, nanos -> delay = delay.plusNanos(nanos));

    @Test
    void countsOnlyTheTimeInWhichTheThreadIsBusy() {
        meter.startMeasurement();
        scheduler.runFor(Duration.ofSeconds(4));
        assertThat(delay).isZero();

        blockLoop(Duration.ofSeconds(3));

        assertThat(delay).isBetween(Duration.ofMillis(2990), Duration.ofMillis(3010));
    }

    @Test
    void countsNothingAfterTheFirstResult() {
        meter.startMeasurement();
        meter.stopMeasurement();
        scheduler.runFor(Duration.ofMillis(10));

        blockLoop(Duration.ofSeconds(3));

        assertThat(delay).isZero();
    }

    private void blockLoop(Duration duration) {
        loop.pause();
        scheduler.runFor(duration);
        loop.resume();
        scheduler.runFor(Duration.ofMillis(10));
    }
}
