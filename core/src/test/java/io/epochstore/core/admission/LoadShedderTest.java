package io.epochstore.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadShedderTest {
    private final LoadShedder shedder = new LoadShedder(100, 500);

    @Test
    void shedsNothingOfTheBacklogOfOnePause() {
        assertThat(shedder.shouldShed(20_000, 30_000)).isFalse();
        assertThat(shedder.shouldShed(20_000, 30_400)).isFalse();
        assertThat(shedder.shouldShed(20_000, 90_000)).isFalse();
    }

    @Test
    void shedsOnlyLateWorkOfAStandingQueueUntilItEnds() {
        assertThat(shedder.shouldShed(150, 1000)).isFalse();
        assertThat(shedder.shouldShed(150, 1499)).isFalse();
        assertThat(shedder.shouldShed(150, 1500)).isTrue();
        assertThat(shedder.shouldShed(100, 1600)).isFalse();
        assertThat(shedder.shouldShed(150, 1700)).isTrue();
        assertThat(shedder.shouldShed(150, 2400)).isFalse();
    }

    @Test
    void promptWorkRestartsTheInterval() {
        shedder.shouldShed(150, 1000);
        shedder.shouldShed(0, 1400);

        assertThat(shedder.shouldShed(150, 1600)).isFalse();
    }
}
