package io.epochstore.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParsersTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            undo_period=1M        | minutes or months
            undo_period=14 days   | unknown unit 'days'
            undo_period=2w        | d, h, m, s
            repair_node_rate=10G  | GiB
            repair_node_rate=1PiB | unknown unit 'PiB'
            """)
    void refusalOfAQuantityNamesItsCause(String argument, String expectedCause) {
        assertThatThrownBy(() -> Parsers.parseSettings(List.of(argument))).hasMessageContaining(expectedCause);
    }

    @ParameterizedTest
    @ValueSource(strings = {",", " , ", ",,"})
    void listOfOnlyCommasIsNotEmpty(String text) {
        assertThat(text.split(Parsers.COMMA)).containsExactly(text);
        assertThat("a , b,c,".split(Parsers.COMMA)).containsExactly("a", "b", "c");
    }

    @Test
    void logOfAnEarlierReleaseKeepsItsMeaning() {
        assertThat(Settings.DEFAULTS.withLoggedValue("undo_period", "1M", 4).getValue(Setting.UNDO_PERIOD))
                .isEqualTo(Duration.ofMinutes(1).toNanos());
    }
}
