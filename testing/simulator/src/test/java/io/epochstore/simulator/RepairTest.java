package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RepairTest {
    static Set<String> listScheduleNames() {
        return RepairSchedule.SCHEDULES.keySet();
    }

    @ParameterizedTest
    @MethodSource("listScheduleNames")
    void restoresCopiesWhileFaultsLast(String name) {
        assertThat(RepairSchedule.runSchedule(name).violation()).as(name).isNull();
    }
}
