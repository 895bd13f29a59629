package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.membership.LocalView;
import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairThrottleTest {
    private static final int BUDGET_MEBIBYTES = 500;
    private static final int TRANSFER_BYTES = 64 << 10;

    private final Scheduler scheduler = new Scheduler(1);
    private final EventLoop loop = scheduler.createLoop();
    private final RepairThrottle throttle = new RepairThrottle(loop, new LocalView(loop));

    @Test
    void usesTheBudgetWithoutClients() {
        assertThat(measureRate(2, () -> {}, false)).isBetween(0.98 * BUDGET_MEBIBYTES, 1.02 * BUDGET_MEBIBYTES);
    }

    @Test
    void startsSlowlyAndReachesTheBudgetWhileClientsAreFast() {
        measureRate(1, this::recordFastRequest, false);
        assertThat(measureRate(1, this::recordFastRequest, false)).isLessThan(20);
        assertThat(measureRate(8, this::recordFastRequest, false)).isGreaterThan(0.9 * BUDGET_MEBIBYTES);
    }

    @Test
    void yieldsToSlowClientsAndYetSpeedsUpWhileTheBacklogLasts() {
        assertThat(measureRate(3, this::recordSlowRequest, false)).isBetween(3.0, 15.0);
        assertThat(measureRate(60, this::recordSlowRequest, false)).isBetween(90.0, 100.0);
    }

    @Test
    void yieldsToALateEventLoop() {
        Runnable lateLoop = () -> {
            recordFastRequest();
            throttle.recordLoopDelay(Duration.ofMillis(5).toNanos());
        };
        assertThat(measureRate(10, lateLoop, false)).isLessThan(30);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 30", "0.25, 450, 510"})
    void toleratesMoreSlowRequestsAndALaterLoopOnANodeWithFewReads(double readShare, double minRate, double maxRate) {
        throttle.setReadShare(readShare);
        var requestCount = new AtomicInteger();
        Runnable client = () -> {
            throttle.recordClientLatency(requestCount.incrementAndGet() % 100 == 0 ? 1_000_000_000 : 0);
            throttle.recordLoopDelay(Duration.ofMillis(3).toNanos());
        };

        assertThat(measureRate(9, client, false)).isBetween(minRate, maxRate);
    }

    @Test
    void takesNoOccasionalSlowRoundTripsForAFullNetwork() {
        var sampleCount = new AtomicInteger();
        Runnable client = () -> {
            recordFastRequest();
            if (throttle.startNetworkSample()) {
                throttle.recordRoundTrip(1, sampleCount.getAndIncrement() % 3 == 0 ? 100_000 : 20_000_000);
            }
        };

        assertThat(measureRate(9, client, false)).isGreaterThan(0.9 * BUDGET_MEBIBYTES);
    }

    @Test
    void suspendedFloorYieldsOnlyToSlowClients() {
        throttle.suspendFloorWhile(() -> true);

        assertThat(measureRate(60, this::recordSlowRequest, false)).isBetween(2.5, 3.5);
        assertThat(measureRate(9, this::recordFastRequest, false)).isGreaterThan(0.9 * BUDGET_MEBIBYTES);
    }

    @Test
    void takesNoLateEventLoopsForAFullNetwork() {
        throttle.recordRoundTrip(1, 100_000);
        Runnable client = () -> {
            recordFastRequest();
            throttle.recordLoopDelay(Duration.ofMillis(4).toNanos());
            if (throttle.startNetworkSample()) {
                throttle.recordRoundTrip(1, Duration.ofMillis(8).toNanos());
            }
        };

        assertThat(measureRate(45, client, false)).isBetween(90.0, 100.0);
    }

    @Test
    void keepsMostOfTheFloorWhileBusyCpusDelayWritesAndPings() {
        measureRate(60, () -> recordWrite(20), false);
        throttle.recordRoundTrip(1, 100_000);
        Runnable client = () -> {
            recordWrite(200);
            throttle.recordLoopDelay(Duration.ofMillis(2).toNanos());
            if (throttle.startNetworkSample()) {
                throttle.recordRoundTrip(1, Duration.ofMillis(50).toNanos());
            }
        };

        assertThat(measureRate(3, client, false)).isBetween(70.0, 75.0);
    }

    @Test
    void neverDelaysASecondCopyForClients() {
        assertThat(measureRate(2, this::recordSlowRequest, true)).isGreaterThan(0.98 * BUDGET_MEBIBYTES);
    }

    @Test
    void lowersTheFloorWhileWritesQueueForTheDisk() {
        assertThat(measureRate(60, () -> recordWrite(20), false)).isGreaterThan(90);
        assertThat(measureRate(2, () -> recordWrite(200), false)).isBetween(10.0, 15.0);
        assertThat(measureRate(6, () -> recordWrite(20), false)).isGreaterThan(90);
    }

    @Test
    void restoresTheFloorIfWritesStaySlowWithoutRepair() {
        measureRate(60, () -> recordWrite(20), false);
        assertThat(measureRate(12, () -> recordWrite(200), false)).isGreaterThan(90);
    }

    private void recordWrite(int latencyMillis) {
        long latencyNanos = Duration.ofMillis(latencyMillis).toNanos();
        throttle.recordClientLatency(latencyNanos);
        throttle.recordWriteLatency(latencyNanos);
    }

    private void recordFastRequest() {
        throttle.recordClientLatency(0);
    }

    private void recordSlowRequest() {
        throttle.recordClientLatency(Duration.ofSeconds(1).toNanos());
    }

    /** Fetches as fast as permitted for {@code seconds}, and returns the MiB of the last second. */
    private double measureRate(int seconds, Runnable client, boolean isUrgent) {
        throttle.setBudget((long) BUDGET_MEBIBYTES << 20);
        long byteCount = 0;
        for (int remainingMillis = seconds * 1000; remainingMillis > 0; remainingMillis--) {
            scheduler.runFor(Duration.ofMillis(1));
            client.run();
            while (throttle.tryAcquire(TRANSFER_BYTES, isUrgent) == 0) {
                byteCount += remainingMillis <= 1000 ? TRANSFER_BYTES : 0;
            }
        }
        return (double) byteCount / (1 << 20);
    }
}
