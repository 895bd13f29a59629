package io.epochstore.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class ParsingTest {
    private static final String EMPTY_HEX = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

    @Test
    void parsesADigestInEitherCase() {
        Digest digest = Digest.compute(new byte[0]);

        assertThat(digest).hasToString(EMPTY_HEX).isEqualTo(Digest.parse(EMPTY_HEX.toUpperCase(Locale.ROOT)));
        assertThat(digest.getPartition(8)).isEqualTo(0xe3);
        assertThatThrownBy(() -> Digest.parse("abc")).hasMessageContaining("3 characters");
        assertThatThrownBy(() -> Digest.parse("g".repeat(64))).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void parsesEndpoints() {
        assertThat(Endpoint.parse(" node-1=host:7400\r")).isEqualTo(new Endpoint("node-1", "host", 7400));
        assertThat(Endpoint.parse("[::1]:1")).isEqualTo(new Endpoint(Endpoint.ANY_NAME, "::1", 1));
        assertThatThrownBy(() -> Endpoint.parse("host:70000")).hasMessageContaining("[NAME=]HOST:PORT");
    }

    @Test
    void parsesSettings() {
        assertThat(Settings.DEFAULTS.withValue("DOWN_TIMEOUT", "500ms").getValue(Setting.DOWN_TIMEOUT))
                .isEqualTo(500_000_000);
        assertThatThrownBy(() -> Settings.DEFAULTS.withValue("down_timeout", "soon"))
                .hasMessageContaining("down_timeout");
        assertThatThrownBy(() -> Settings.DEFAULTS.withValue("unknown", "1s")).hasMessageContaining("unknown setting");
    }

    @Test
    void refusesASettingThatWouldBeRoundedToZero() {
        assertThatThrownBy(() -> Setting.DELETION_PAUSED.checkValue("0.5")).hasMessageContaining("rounded to 0");
        Setting.DELETION_PAUSED.checkValue("0.0");
        Setting.SCRUB_RATE.checkValue("0.5MiB");
    }

    @Test
    void validatesHosts() {
        assertThat(List.of(
                        "node_1.example.",
                        "10.0.0.1",
                        "::1",
                        "[::1]",
                        "fe80::1%eth0",
                        "::ffff:10.0.0.1",
                        "1:2:3:4:5:6:7:8"))
                .allMatch(host -> Endpoint.findHostError("advertise", host) == null)
                .allMatch(host -> Endpoint.parse(host + ":7").port() == 7);
        assertThat(List.of("", "[::1]:7410", "10.0.0.1:7410", "a=b", "a b", "http://a", "a\n", "a".repeat(256)))
                .allSatisfy(host ->
                        assertThat(Endpoint.findHostError("advertise", host)).startsWith("invalid advertise"));
    }
}
