package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class CounterexampleTest {
    @TestFactory
    Stream<DynamicTest> keepsEveryInvariant() {
        return ScriptedSchedule.loadCounterexamples().entrySet().stream()
                .map(schedule -> DynamicTest.dynamicTest(
                        schedule.getKey(),
                        () -> assertThat(ScriptedSchedule.runSchedule(schedule.getValue(), null)
                                        .violation())
                                .as(schedule.getKey())
                                .isNull()));
    }
}
