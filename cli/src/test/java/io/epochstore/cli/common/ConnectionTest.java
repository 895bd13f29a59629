package io.epochstore.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    /** Each file is replaced after its first read, as a pipe would be empty then. */
    @Test
    void readsTheTokenAndACaThatIsNoRegularFileOnce(@TempDir Path directory) throws IOException {
        connection.urls = List.of("https://ledger.invalid:7400");
        connection.tokenFile = Files.writeString(directory.resolve("token"), "first-token");
        connection.caFile = Files.createSymbolicLink(directory.resolve("ca"), Path.of("/dev/null"));
        Connection.Target firstTarget = connection.resolveTarget();

        Files.writeString(connection.tokenFile, "");
        Files.delete(connection.caFile);

        assertThat(connection.resolveTarget()).isEqualTo(firstTarget);
        assertThat(firstTarget.caFile()).isRegularFile();
    }
}
