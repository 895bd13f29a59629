package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadSchedulerTest {
    private final Scheduler clock = new Scheduler(1);
    private final UploadScheduler scheduler = new UploadScheduler(clock.createLoop());
    /** The argument {@code isYielding} of each write that has started. */
    private final List<Boolean> startedWrites = new ArrayList<>();

    @Test
    void runsWritesInParallelWithoutRecentSmallWrites() {
        scheduler.recordAppend(100);
        clock.runFor(Duration.ofSeconds(2));
        scheduler.recordAppend(Limits.CHUNK_BYTES);

        scheduleWrites(2);

        assertThat(startedWrites).containsExactly(false, false);
    }

    @Test
    void runsOneWriteAtATimeAfterASmallWriteAndSkipsEndedUploads() {
        scheduler.recordAppend(100);
        scheduleWrites(1);
        scheduler.scheduleWrite(_ -> false);
        scheduleWrites(2);
        assertThat(startedWrites).containsExactly(true);

        scheduler.completeWrite();

        assertThat(startedWrites).containsExactly(true, true);
    }

    @Test
    void aWriteThatSchedulesItsSuccessorStillRunsAlone() {
        scheduler.recordAppend(100);

        scheduler.scheduleWrite(isYielding -> {
            scheduleWrites(1);
            return startedWrites.add(isYielding);
        });
        assertThat(startedWrites).containsExactly(true);

        scheduler.completeWrite();
        assertThat(startedWrites).containsExactly(true, true);
    }

    @Test
    void startsAllWritesThatHaveWaitedTooLong() {
        scheduler.recordAppend(100);
        scheduleWrites(3);
        clock.runFor(Duration.ofSeconds(2));
        scheduler.recordAppend(100);

        scheduler.completeWrite();

        assertThat(startedWrites).containsExactly(true, false, false);
    }

    private void scheduleWrites(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            scheduler.scheduleWrite(startedWrites::add);
        }
    }
}
