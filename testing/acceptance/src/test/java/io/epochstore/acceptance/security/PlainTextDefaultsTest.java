package io.epochstore.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What processes without credentials refuse. */
class PlainTextDefaultsTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @ValueSource(strings = {"server --rack=rack-1 --advertise=127.0.0.1", "ledger --admin-token-file=admin.token"})
    void processRefusesToListenBeyondLoopback(String command) throws IOException {
        Path directory = fixture.getScratchDirectory();
        Files.writeString(directory.resolve("admin.token"), UUID.randomUUID().toString());
        String options = " --name=a --cluster-id=%s --ledger=a=127.0.0.1:17990 --data-dir=data --listen=0.0.0.0"
                .formatted(UUID.randomUUID());

        for (String suffix : List.of("", " --check")) {
            fixture.runCli((Object[]) (command + options + suffix).split(" ", -1))
                    .assertFailure(2, "refusing to listen on host=0.0.0.0 without credentials");
        }
        assertThat(directory.resolve("data")).doesNotExist();
    }

    @Test
    void localClusterRefusesWebPagesAndAdminCallsWithoutAToken() throws Exception {
        fixture.startCluster(ClusterFixture.createOptions().setNodeCount(3).setLedgerCount(1));
        HttpRequest.Builder upload =
                fixture.createRequest("node-1", "/cas").POST(HttpRequest.BodyPublishers.ofString("frame"));

        assertThat(fixture.sendRequest(upload.copy().header("Origin", "null")).statusCode())
                .isEqualTo(403);
        assertThat(fixture.sendRequest(upload).statusCode()).isEqualTo(201);
        assertThat(fixture.sendRequest(
                                fixture.createRequest("ledger-1", "/v1/cluster").setHeader("Authorization", "Bearer"))
                        .statusCode())
                .isEqualTo(401);
    }
}
