package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that hang are a stall; reads that only wait for their turn are not. The test runs the tasks of the read pools. */
final class ReadStallTest {
    private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);
    private final Queue<Runnable> readTasks = new ArrayDeque<>();
    private final Queue<Runnable> bulkReadTasks = new ArrayDeque<>();

    @ParameterizedTest
    @ValueSource(ints = {100, Limits.CHUNK_BYTES})
    void hangingReadIsAStallUntilItEnds(int size) {
        submitReads(size, 1);

        fixture.runForSeconds(3);
        assertThat(isDiskHealthy()).isTrue();
        fixture.runForSeconds(4);
        assertThat(isDiskHealthy()).isFalse();

        runTasks(readTasks);
        runTasks(bulkReadTasks);
        fixture.runForSeconds(1);
        assertThat(isDiskHealthy()).isTrue();
    }

    @Test
    void oneCompletedReadDoesNotEndAStall() {
        submitReads(100, 2);
        fixture.runForSeconds(7);

        readTasks.remove().run();
        fixture.runForSeconds(1);

        assertThat(isDiskHealthy()).isFalse();
    }

    @Test
    void deepQueueIsNoStall() {
        submitReads(100, 10);

        for (int index = 0; index < 10; index++) {
            fixture.runForSeconds(3);
            assertThat(isDiskHealthy()).isTrue();
            readTasks.remove().run();
        }
    }

    @Test
    void bulkReadWithoutCpuTimeIsNoStall() {
        submitReads(Limits.CHUNK_BYTES, 1);

        for (int second = 0; second < 20; second++) {
            fixture.runForSeconds(1);
            assertThat(isDiskHealthy()).isTrue();
            runTasks(readTasks);
        }
        assertThat(bulkReadTasks).hasSize(1);
    }

    @Test
    void pauseIsNoStall() {
        submitReads(100, 1);
        fixture.runForSeconds(2);

        fixture.loop.pause();
        fixture.runForSeconds(30);
        fixture.loop.resume();
        fixture.runForSeconds(1);

        assertThat(isDiskHealthy()).isTrue();
    }

    @Test
    void hangingVerificationIsAStallWithoutAnyClientRead() {
        TestBlob blob = fixture.storeBlob(100);
        fixture.executorFactory =
                executor -> new StoreExecutors(executor, readTasks::add, executor, executor, executor, executor);
        fixture.restart();

        fixture.store.verifyBlob(blob.digest(), _ -> {});
        fixture.runForSeconds(10);

        assertThat(isDiskHealthy()).isFalse();
    }

    /** The restart closes the segment, so no read is served on the loop. */
    private void submitReads(int size, int readCount) {
        TestBlob blob = fixture.storeBlob(size);
        fixture.executorFactory = executor ->
                new StoreExecutors(executor, readTasks::add, executor, bulkReadTasks::add, executor, executor);
        fixture.restart();
        for (int index = 0; index < readCount; index++) {
            fixture.store.readBlob(blob.digest(), 0, size, _ -> {});
        }
    }

    private boolean isDiskHealthy() {
        return fixture.store.isDiskHealthy(MAX_STALL_NANOS);
    }

    private static void runTasks(Queue<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
