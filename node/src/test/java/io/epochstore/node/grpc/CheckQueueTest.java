package io.epochstore.node.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckQueueTest {
    private static final long SHORT_DEADLINE_NANOS = CheckQueue.SLOT_NANOS / 2;

    private final Scheduler scheduler = new Scheduler(1);
    private long cpuWaitNanos;
    private final CheckQueue queue = new CheckQueue(scheduler.createLoop(), () -> cpuWaitNanos);
    private final List<Runnable> endActions = new ArrayList<>();

    @Test
    void startsALargeCheckWhenAnotherEndsAndASmallOneAtOnce() {
        addLargeChecks(CheckQueue.SLOT_COUNT + 2);
        assertThat(endActions).hasSize(CheckQueue.SLOT_COUNT);

        endActions.getFirst().run();
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(endActions).hasSize(CheckQueue.SLOT_COUNT + 1);

        queue.addCheck(CheckQueue.MAX_UNQUEUED_DIGESTS, () -> SHORT_DEADLINE_NANOS, endActions::add);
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

    @Test
    void overloadStartsTheNewestCheckAndReleasesCancelledOnes() {
        List<String> startedNames = new ArrayList<>();
        var isCancelled = new AtomicBoolean();
        int digestCount = CheckQueue.MAX_UNQUEUED_DIGESTS + 1;
        addLargeChecks(CheckQueue.SLOT_COUNT);
        queue.addCheck(
                digestCount, () -> isCancelled.get() ? 0 : SHORT_DEADLINE_NANOS, _ -> startedNames.add("cancelled"));
        queue.addCheck(digestCount, () -> SHORT_DEADLINE_NANOS, _ -> startedNames.add("old"));
        scheduler.runFor(Duration.ofNanos(CheckQueue.MAX_ORDERED_WAIT_NANOS).plusMillis(1));
        queue.addCheck(digestCount, () -> SHORT_DEADLINE_NANOS, _ -> startedNames.add("new"));
        isCancelled.set(true);

        endActions.getFirst().run();
        scheduler.runFor(Duration.ofMillis(1));

        assertThat(startedNames).containsExactly("cancelled", "new");
    }

    @Test
    void checkWithALongDeadlineNeitherStarvesNorHidesCancelledOnes() {
        List<String> startedNames = new ArrayList<>();
        var isCancelled = new AtomicBoolean();
        int digestCount = CheckQueue.MAX_UNQUEUED_DIGESTS + 1;
        addLargeChecks(CheckQueue.SLOT_COUNT);
        queue.addCheck(digestCount, () -> Long.MAX_VALUE, _ -> startedNames.add("long"));
        queue.addCheck(
                digestCount, () -> isCancelled.get() ? 0 : SHORT_DEADLINE_NANOS, _ -> startedNames.add("cancelled"));
        scheduler.runFor(Duration.ofNanos(CheckQueue.MAX_ORDERED_WAIT_NANOS).plusMillis(1));
        queue.addCheck(digestCount, () -> SHORT_DEADLINE_NANOS, _ -> startedNames.add("new"));
        isCancelled.set(true);

        endActions.getFirst().run();
        scheduler.runFor(Duration.ofMillis(1));

        assertThat(startedNames).containsExactly("cancelled", "long");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slotPausesAfterAWaitForCpusOnlyWhileChecksAreCancelled(boolean hasCancellation) {
        addLargeChecks(CheckQueue.SLOT_COUNT);
        queue.addCheck(CheckQueue.MAX_UNQUEUED_DIGESTS + 1, () -> hasCancellation ? 0 : SHORT_DEADLINE_NANOS, onEnd -> {
            if (!hasCancellation) {
                endActions.add(onEnd);
            }
        });
        addLargeChecks(1);
        Duration cpuWait = Duration.ofMillis(100);
        cpuWaitNanos += cpuWait.toNanos();

        endActions.getFirst().run();
        scheduler.runFor(cpuWait.multipliedBy(CheckQueue.PAUSE_FACTOR).minusMillis(10));
        assertThat(endActions).hasSize(CheckQueue.SLOT_COUNT + (hasCancellation ? 0 : 1));

        scheduler.runFor(Duration.ofMillis(20));
        assertThat(endActions).hasSize(CheckQueue.SLOT_COUNT + 1);
    }

    private void addLargeChecks(int checkCount) {
        for (int index = 0; index < checkCount; index++) {
            queue.addCheck(CheckQueue.MAX_UNQUEUED_DIGESTS + 1, () -> SHORT_DEADLINE_NANOS, endActions::add);
        }
    }
}
