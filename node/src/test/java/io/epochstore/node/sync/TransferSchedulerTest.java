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

class TransferSchedulerTest {
    @Test
    void queuedTransferGoesFirstOnceItsPartitionIsDownToOneCopy() {
        Scheduler simulation = new Scheduler(1);
        EventLoop loop = simulation.createLoop();
        RepairThrottle throttle = new RepairThrottle(loop, new LocalView(loop));
        int[] liveCopies = {3, 2, 3, 3};
        TransferScheduler scheduler = new TransferScheduler(loop, throttle, partition -> liveCopies[partition]);
        List<Integer> startedPartitions = new ArrayList<>();
        throttle.setBudget(0);
        IntStream.range(0, liveCopies.length)
                .forEach(partition -> scheduler.submit(partition, 1024, completion -> {
                    startedPartitions.add(partition);
                    completion.run();
                }));
        simulation.runFor(Duration.ofSeconds(1));

        liveCopies[3] = 1;
        scheduler.refreshPriorities();
        throttle.setBudget(1024);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(startedPartitions).containsExactly(3, 1, 0, 2);
    }
}
