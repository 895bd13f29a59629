package io.epochstore.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.bench.Fixtures;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.driver.HttpDriver;
import io.epochstore.bench.workload.Phase;
import io.epochstore.net.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A backlog in the generator fails the excess operations, and not all of them. */
class GeneratorLagTest {
    private static final Phase.ReadChoice ABSENT_READS = new Phase.ReadChoice(1, 0, 0, 0, 0, 0);
    private static final Phase READS = new Phase(1, 0, 0, 1, 1, 0, ABSENT_READS);

    private final NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace);
    private final InMemoryStore store = new InMemoryStore();
    private final ProblemLog problems = new ProblemLog();
    private final LoadRecorder recorder = new LoadRecorder(0, 1, problems);

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void shedsAnExpiredBacklogDownToHalfASecondAndCountsItAsFailed() {
        startBacklog(60);

        assertThat(problems.getCounts()).isEqualTo(Map.of("get SHED", 55L));
        assertThat(recorder.getFailedCount()).isEqualTo(55);
        assertThat(getLatencyMicros().getTotalCount()).isEqualTo(5);
        assertThat(getLatencyMicros().getMaxValue()).isGreaterThanOrEqualTo(500_000);
    }

    @Test
    void shedsNothingOfABacklogThatMeetsItsDeadlines() {
        startBacklog(15);

        assertThat(problems.getCounts()).isEmpty();
        assertThat(getLatencyMicros().getTotalCount()).isEqualTo(15);
        assertThat(getLatencyMicros().getMaxValue()).isGreaterThanOrEqualTo(1_500_000);
    }

    /** No gateway is available, so the first 512 calls hold all of the driver's slots for most of their 5 s. */
    @Test
    void shedsTheBacklogOfTheHttpDriverAndCountsItAsFailed() {
        RunClock clock = RunClock.createStartingIn(0);
        OperationRunner runner = new OperationRunner(
                createContext(new HttpDriver(loop, List::of, null, null, Duration.ZERO)), 0, clock, recorder);

        ClosedLoop.waitForAll(List.of(ClosedLoop.startTasks(
                loop,
                IntStream.range(0, 20_000).iterator(),
                20_000,
                (_, onDone) -> runner.startOperation(READS, 0, 0, onDone))));
        recorder.classifyFailures(_ -> true);

        assertThat(problems.getCounts()).containsOnlyKeys("get SHED");
        assertThat(recorder.getFailedCount()).isGreaterThan(10_000);
        assertThat(recorder.getFailedCount() + recorder.getPermittedCount()).isEqualTo(20_000);
    }

    /** Starts operations that were due at intervals of 100 ms, the last of them 100 ms ago. Permits every explicit error. */
    private void startBacklog(int operationCount) {
        LoadContext context = createContext(store);
        long intervalNanos = RunClock.toNanos(0.1);
        long nowNanos = operationCount * intervalNanos;
        OperationRunner runner =
                new OperationRunner(context, 0, RunClock.createStartingIn(-RunClock.toSeconds(nowNanos)), recorder);
        CompletableFuture.runAsync(
                        () -> IntStream.range(0, operationCount)
                                .forEach(index ->
                                        runner.startOperation(READS, index * intervalNanos, nowNanos, () -> {})),
                        loop)
                .join();
        recorder.classifyFailures(_ -> true);
    }

    private LoadContext createContext(BlobDriver driver) {
        return LoadContext.create(
                Fixtures.createWorkload(""), 0, List.of(new ClientInstance(0, loop, driver, store)), Share.WHOLE);
    }

    private Histogram getLatencyMicros() {
        return LoadRecorder.mergeSeries(List.of(recorder)).getFirst().getLatencies(OperationKind.GET);
    }
}
