package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestValidationTest {
    @Test
    void refusesASettingThatIsNamedInTwoLetterCases() {
        assertThat(RequestValidation.findSettingsError(Map.of("down_timeout", "5s", "DOWN_TIMEOUT", "9s"), "", ""))
                .contains("name a setting twice");
        assertThat(RequestValidation.findSettingsError(Map.of("DOWN_TIMEOUT", "5s", "repair_delay", "9s"), "", ""))
                .isNull();
    }
}
