package io.epochstore.core.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SmallRequestTrackerTest {
    private final SmallRequestTracker tracker = new SmallRequestTracker();

    @Test
    void reportsARequestForALimitedTime() {
        assertThat(tracker.hasRecentRequest(0)).isFalse();

        tracker.recordRequest();
        assertThat(tracker.hasRecentRequest(10)).isTrue();
        assertThat(tracker.hasRecentRequest(SmallRequestTracker.RECENT_NANOS + 9))
                .isTrue();
        assertThat(tracker.hasRecentRequest(SmallRequestTracker.RECENT_NANOS + 10))
                .isFalse();

        tracker.recordRequest();
        assertThat(tracker.hasRecentRequest(SmallRequestTracker.RECENT_NANOS + 11))
                .isTrue();
    }
}
