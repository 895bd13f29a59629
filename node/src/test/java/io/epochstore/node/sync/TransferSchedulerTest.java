package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.membership.LocalView;
import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferSchedulerTest {
    @Test
    void queuedTransferGoesFirstOnceItsPartitionIsDownToOneCopy() {
        Scheduler simulation = new Scheduler(1);
        EventLoop loop = simulation.createLoop();
        RepairThrottle throttle = new RepairThrottle(loop, new LocalView(loop));
        int[] liveCopies = {3, 2, 3, 3};
        TransferScheduler scheduler = new TransferScheduler(loop, throttle);
        List<Integer> startedPartitions = new ArrayList<>();
        throttle.setBudget(0);
        IntStream.range(0, liveCopies.length)
                .forEach(partition ->
                        scheduler.submit(TransferKind.BACKFILL, () -> liveCopies[partition], 1024, permit -> {
                            startedPartitions.add(partition);
                            permit.release();
                        }));
        simulation.runFor(Duration.ofSeconds(1));

        liveCopies[3] = 1;
        scheduler.refreshPriorities();
        throttle.setBudget(1024);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(startedPartitions).containsExactly(3, 1, 0, 2);
    }

    @ParameterizedTest
    @CsvSource({"1, 4", "4, 1"})
    void backfillAndThirdCopiesGetEqualBytesWhateverTheirRanks(int backfillRank, int thirdCopyRank) {
        Scheduler simulation = new Scheduler(1);
        EventLoop loop = simulation.createLoop();
        RepairThrottle throttle = new RepairThrottle(loop, new LocalView(loop));
        TransferScheduler scheduler = new TransferScheduler(loop, throttle);
        long[] startedBytes = new long[2];
        throttle.setBudget(1 << 20);
        for (int count = 0; count < 2000; count++) {
            scheduler.submit(TransferKind.BACKFILL, () -> backfillRank, 100_000, permit -> {
                startedBytes[0] += 100_000;
                permit.release();
            });
            scheduler.submit(TransferKind.THIRD_COPY, () -> thirdCopyRank, 10_000, permit -> {
                startedBytes[1] += 10_000;
                permit.release();
            });
        }

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(startedBytes[0]).isBetween(5_000_000L, 5_500_000L);
        assertThat(startedBytes[1]).isBetween(5_000_000L, 5_500_000L);
    }
}
