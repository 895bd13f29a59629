package io.epochstore.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadDelayDetectorTest {
    private final ReadDelayDetector detector = new ReadDelayDetector();

    @Test
    void measuresTheDelayFromTheFastestRead() {
        assertThat(recordRead(100, 0)).isFalse();
        assertThat(recordRead(140, 100)).isFalse();
        assertThat(recordRead(80, 200)).isFalse();
        assertThat(recordRead(140, 300)).isTrue();
    }

    @Test
    void acceptsALinkThatStaysSlower() {
        assertThat(recordRead(1, 0)).isFalse();
        assertThat(recordRead(100, 1900)).isTrue();
        assertThat(recordRead(100, 2000)).isFalse();
        assertThat(recordRead(100, 2100)).isFalse();
    }

    private boolean recordRead(long latencyMillis, long nowMillis) {
        return detector.recordRead(MILLISECONDS.toNanos(latencyMillis), MILLISECONDS.toNanos(nowMillis));
    }
}
