package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class QueueShedderTest {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);

    private final QueueShedder shedder = new QueueShedder(500 * MILLISECOND);

    @Test
    void boundsTheDelayAtThreeTimesTheDisksRateAndKeepsTheDiskBusy() {
        int length = 0;
        for (long nowNanos = 0; nowNanos < 30_000 * MILLISECOND; nowNanos += MILLISECOND) {
            for (int count = 0; count < 3; count++) {
                if (!shedder.shouldShed(nowNanos)) {
                    shedder.recordEntry(nowNanos);
                    length++;
                }
            }
            assertThat(length).isBetween(1, nowNanos < 10_000 * MILLISECOND ? 3000 : 1600);
            shedder.recordCompletion();
            length--;
        }
    }

    @Test
    void neverShedsAShortQueue() {
        for (int second = 0; second < 60; second++) {
            assertThat(shedder.shouldShed(TimeUnit.SECONDS.toNanos(second))).isFalse();
            shedder.recordEntry(TimeUnit.SECONDS.toNanos(second));
        }
    }
}
