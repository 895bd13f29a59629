package io.epochstore.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.Fixtures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
    @ParameterizedTest
    @CsvSource({
        "churn, 12, 3",
        "fleet, 14, 20",
        "large, 3, 2",
        "misses, 0, 0",
        "expiry, 4, 0",
        "duplicates-small, 0, 0",
        "duplicates-large, 0, 0"
    })
    void parsesShippedWorkloads(String name, int eventCount, int spareCount) {
        Workload workload = WorkloadParser.parseFile(Path.of("../workloads", name + ".json"));

        assertThat(workload.events()).hasSize(eventCount);
        assertThat(workload.getSpareNodeCount()).isEqualTo(spareCount);
        assertThat(workload.warmupSeconds()).isEqualTo(10);
    }

    @Test
    void acceptsByteOrderMarkAndCrlf() {
        String json = Fixtures.createWorkloadJson("");

        assertThat(Fixtures.parseWorkload("\uFEFF" + json.replace("\n", "\r\n")))
                .isEqualTo(Fixtures.parseWorkload(json));
    }

    @Test
    void ordersEventsByTimeBeforeResolvingLabels() {
        List<Event> events = Fixtures.createWorkload(
                        "{'at_s': 2, 'action': 'restart', 'select': 'dead'}, {'at_s': 1, 'action': 'KILL', 'label': 'dead'}")
                .events();

        assertThat(events).extracting(Event::action).containsExactly(Action.KILL, Action.RESTART);
        assertThat(events.get(1).dependsOn(events.get(0))).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'at_s': 1, 'action': 'reboot'} | events[0].action is "reboot", expected one of
            {'action': 'kill'} | events[0].at_s is missing
            {'at_s': 1, 'action': 'pause'} | events[0].duration_s is missing
            {'at_s': 1, 'action': 'kill', 'cuont': 2} | unknown field events[0].cuont
            {'at_s': 1, 'action': 'kill', 'count': 1.5} | events[0].count is 1.5, expected an integer
            {'at_s': 1, 'action': 'retire', 'select': 'dead'} | a label of an earlier event
            {'at_s': 1, 'action': 'drain', 'select': 'ledger_leader'} | expected storage nodes
            {'at_s': 1, 'action': 'kill', 'expect': 'refused'} | kill is not an admin request
            {'at_s': 100, 'action': 'kill'} | ends after the phases
            {'at_s': 1, 'at_s': 2, 'action': 'kill'} | malformed JSON at line 6
            """)
    void rejectsInvalidEvent(String event, String expectedMessage) {
        assertThatThrownBy(() -> Fixtures.createWorkload(event))
                .isInstanceOf(BenchException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"put, phases[0].mix.put is null", "recent_fraction, phases[0].recent_fraction is null"})
    void rejectsNullInsteadOfUsingTheDefault(String key, String expectedMessage) {
        String json = Fixtures.createWorkloadJson("").replaceFirst("(\"%s\": )[\\d.]+".formatted(key), "$1null");

        assertThatThrownBy(() -> Fixtures.parseWorkload(json)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "retention_s, 19, retention_s is 19",
        "preload_blobs, 0, needs preload_blobs",
        "put, 0, needs PUTs in every phase"
    })
    void rejectsExpiryOfBlobsThatReadsMayChoose(String key, int value, String expectedMessage) throws IOException {
        String json = Files.readString(Path.of("../workloads/expiry.json"))
                .replaceFirst("(\"%s\": )[\\d.]+".formatted(key), "$1" + value);

        assertThatThrownBy(() -> Fixtures.parseWorkload(json)).hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsReadFractionsAboveOne() {
        String json = Fixtures.createWorkloadJson("").replace("\"recent_fraction\": 0.2", "\"recent_fraction\": 0.9");

        assertThatThrownBy(() -> Fixtures.parseWorkload(json)).hasMessageContaining("add up to 1.1500");
    }
}
