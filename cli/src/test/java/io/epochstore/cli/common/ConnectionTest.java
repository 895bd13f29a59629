package io.epochstore.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resolving a target opens no connection and looks up no name. */
class ConnectionTest {
    private final Connection connection = new Connection();

    @ParameterizedTest
    @ValueSource(strings = {"http://ledger.invalid:7400", "http://127.0.0.1.invalid:7400"})
    void plainHttpBeyondLoopbackNeedsTheOption(String url) {
        connection.urls = List.of("https://ledger.invalid:7400", url);
        assertThatThrownBy(connection::resolveTarget).hasMessageContaining("unencrypted to " + url);

        connection.isHttpAllowed = true;
        assertThat(connection.resolveTarget().adminUrls()).contains(URI.create(url));
    }

    @ParameterizedTest
    @ValueSource(strings = {"http://127.0.0.1:7400", "http://LocalHost:7400", "http://[::1]:7400"})
    void plainHttpOnLoopbackIsRefusedOnlyWithACaFile(String url) {
        connection.urls = List.of(url);
        assertThat(connection.resolveTarget().adminUrls()).containsExactly(URI.create(url));

        connection.caFile = Path.of("ca.pem");
        assertThatThrownBy(connection::resolveTarget).hasMessageContaining("unencrypted");
    }
}
