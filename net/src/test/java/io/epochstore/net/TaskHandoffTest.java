package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class TaskHandoffTest {
    private final List<String> events = new ArrayList<>();

    @Test
    void discardsATaskThatIsEnqueuedAsTheExecutorEnds() {
        List<Runnable> queue = new ArrayList<>();

        submitTask(createEndingExecutor(queue::add));
        queue.forEach(Runnable::run);

        assertThat(events).containsExactly("discarded");
    }

    @Test
    void doesNotDiscardATaskThatRanBeforeTheExecutorEnded() {
        submitTask(createEndingExecutor(Runnable::run));

        assertThat(events).containsExactly("executed");
    }

    @Test
    void discardsARejectedTask() {
        submitTask(createEndingExecutor(_ -> {
            throw new RejectedExecutionException();
        }));

        assertThat(events).containsExactly("discarded");
    }

    private void submitTask(ExecutorService executor) {
        TaskHandoff.submitTask(executor, () -> events.add("executed"), () -> events.add("discarded"));
    }

    /** Creates an executor that shuts down during the submission of its first task. */
    private static ExecutorService createEndingExecutor(Executor delegate) {
        return new ForkJoinPool(1) {
            @Override
            public void execute(Runnable task) {
                delegate.execute(task);
                shutdown();
            }
        };
    }
}
