package io.epochstore.node.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.store.StoreActivity;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StoreMeterTest {
    private final StoreMeter meter = new StoreMeter(0);

    @Test
    void growthIncludesHeadersAndExcludesMovedBlobs() {
        assertThat(measureGrowth(0, 1_000_000, 0)).isZero();
        assertThat(measureGrowth(10, 1_010_000, 0)).isEqualTo(2000);
        assertThat(measureGrowth(20, 9_020_000, 8_000_000)).isEqualTo(2000);
        assertThat(measureGrowth(615, 9_020_000, 8_000_000)).isZero();
    }

    @Test
    void scrubIsStalledAfterAMinuteWithContentAndWithoutProgress() {
        assertThat(isStalled(100, 0, 0)).isFalse();
        assertThat(isStalled(102, 0, 500)).isFalse();
        assertThat(isStalled(104, 500, 500)).isFalse();
        assertThat(isStalled(160, 500, 500)).isFalse();
        assertThat(isStalled(164, 500, 500)).isTrue();
    }

    private long measureGrowth(int seconds, long addedBytes, long movedBytes) {
        var activity = new StoreActivity(addedBytes, 2 * addedBytes, new StoreActivity.Scrub(0, 0, 0));
        return meter.measureGrowth(activity, movedBytes, TimeUnit.SECONDS.toNanos(seconds));
    }

    private boolean isStalled(int seconds, long verifiedBytes, long totalBytes) {
        return meter.measureScrub(
                        new StoreActivity.Scrub(verifiedBytes, 0, totalBytes), TimeUnit.SECONDS.toNanos(seconds))
                .isStalled();
    }
}
