package io.epochstore.admin.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorHeaderTest {
    @ParameterizedTest
    @ValueSource(strings = {"José", "李 a+b 100%", "a\r\nb", "UTF-8''a"})
    void encodesAnyNameAsPrintableAscii(String operator) {
        String value = OperatorHeader.formatValue(operator);

        assertThat(value).matches("[!-~]+");
        assertThat(OperatorHeader.parseValue(value)).isEqualTo(operator);
    }

    @Test
    void readsUnencodedValueAsUtf8() {
        assertThat(OperatorHeader.parseValue("Jos\u00c3\u00a9 100%")).isEqualTo("José 100%");
    }

    @Test
    void keepsPlusSignAndRefusesMalformedEscape() {
        assertThat(OperatorHeader.parseValue("utf-8''a+b")).isEqualTo("a+b");
        assertThatIllegalArgumentException().isThrownBy(() -> OperatorHeader.parseValue("UTF-8''100%"));
    }
}
