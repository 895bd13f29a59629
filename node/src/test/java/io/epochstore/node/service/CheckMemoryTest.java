package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CheckMemoryTest {
    @Test
    void startsACheckOnlyWithMemoryAndRefusesItAfterTheTimeout() {
        var scheduler = new Scheduler(1);
        var memory = new CheckMemory(scheduler.createLoop(), 1 << 20);
        List<Consumer<ExistenceResult>> startedChecks = new ArrayList<>();
        List<ExistenceResult> results = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            memory.runCheck(100_000, startedChecks::add, results::add);
        }
        assertThat(startedChecks).hasSize(1);

        startedChecks.getFirst().accept(new Failed(ErrorCode.UNAVAILABLE, "first"));
        scheduler.runFor(Duration.ofSeconds(11));

        assertThat(startedChecks).hasSize(2);
        assertThat(results)
                .map(result -> ((Failed) result).code())
                .containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);
    }
}
