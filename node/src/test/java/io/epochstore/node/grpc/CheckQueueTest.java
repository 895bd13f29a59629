package io.epochstore.node.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckQueueTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final CheckQueue queue = new CheckQueue(scheduler.createLoop());
    private final List<Runnable> endActions = new ArrayList<>();

    @Test
    void startsALargeCheckWhenAnotherEndsAndASmallOneAtOnce() {
        addLargeChecks(CheckQueue.SLOT_COUNT + 2);
        assertThat(endActions).hasSize(CheckQueue.SLOT_COUNT);

        endActions.getFirst().run();
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(endActions).hasSize(CheckQueue.SLOT_COUNT + 1);

        queue.addCheck(CheckQueue.MAX_UNQUEUED_DIGESTS, endActions::add);
        assertThat(endActions).hasSize(CheckQueue.SLOT_COUNT + 2);
    }

    @Test
    void longCheckGivesUpItsSlotOnce() {
        addLargeChecks(3 * CheckQueue.SLOT_COUNT);

        scheduler.runFor(Duration.ofNanos(CheckQueue.SLOT_NANOS).plusMillis(1));
        endActions.getFirst().run();
        scheduler.runFor(Duration.ofMillis(1));

        assertThat(endActions).hasSize(2 * CheckQueue.SLOT_COUNT);
    }

    private void addLargeChecks(int checkCount) {
        for (int index = 0; index < checkCount; index++) {
            queue.addCheck(CheckQueue.MAX_UNQUEUED_DIGESTS + 1, endActions::add);
        }
    }
}
