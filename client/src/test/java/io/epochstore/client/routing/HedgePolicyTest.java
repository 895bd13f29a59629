package io.epochstore.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HedgePolicyTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final HedgePolicy policy = new HedgePolicy(scheduler.createLoop());

    @ParameterizedTest(name = "readCount={0}")
    @CsvSource({"0, 5", "40, 9", "5000, 50"})
    void limitsHedgesByTheReadRateWhileNoReadIsAnswered(int readCount, long expectedHedgeCount) {
        acquireAllHedges();
        for (int index = 0; index < readCount; index++) {
            policy.recordReadStart();
        }
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(acquireAllHedges()).isEqualTo(expectedHedgeCount);
    }

    @Test
    void adaptsToASlowNetworkWithinAFewReads() {
        long latencyNanos = Duration.ofMillis(10).toNanos();
        for (int index = 0; index < 3; index++) {
            policy.recordLatency(latencyNanos);
        }

        assertThat(policy.getDelayNanos()).isGreaterThan(latencyNanos);
    }

    private long acquireAllHedges() {
        return Stream.generate(policy::tryAcquireHedge)
                .takeWhile(isAcquired -> isAcquired)
                .count();
    }
}
