package io.epochstore.bench.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.check.Verdict;
import io.epochstore.bench.run.Protocol;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioRecorderTest {
    private final ScenarioRecorder recorder = new ScenarioRecorder();

    @ParameterizedTest
    @CsvSource({"OK, true", "FAILED, true", "WRONG, false"})
    void failsTheRunOnlyForAWrongAnswer(Verdict.Status status, boolean expectedPass) {
        recorder.recordVerdict(OperationKind.LARGE_GET, new Verdict(status, "reason", "", List.of()));

        assertThat(createResult().passed()).isEqualTo(expectedPass);
    }

    @Test
    void failsTheRunForALostBlob() {
        recorder.addLostCount(1);

        assertThat(createResult().formatText())
                .contains("uploads over http: FAILED")
                .containsPattern("lost_blobs +1  MISSED, target <= 0");
    }

    private ScenarioResult createResult() {
        return recorder.createResult(Scenario.UPLOADS, Protocol.HTTP);
    }
}
