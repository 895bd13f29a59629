package io.epochstore.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StalledCacheUploadTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void refusesAnUploadWithoutMemoryInsteadOfQueueingIt() throws IOException {
        fixture.startCluster(ClusterFixture.createOptions().setLedgerCount(1).setHeapSize("192m"));
        var gateway = new GatewayClient(fixture, "node-1");
        String status = "HTTP/1.1 100";

        for (int index = 0; index < 500 && status.endsWith("100"); index++) {
            Socket socket = fixture.addResource(
                    gateway.openSocket("PUT /cache/key HTTP/1.1\nContent-Length: 1000000\nExpect: 100-continue"));
            // Below the 60 s after which the node would time out the earlier uploads.
            socket.setSoTimeout(45_000);
            status = new String(socket.getInputStream().readNBytes(status.length()), StandardCharsets.US_ASCII);
        }

        assertThat(status).isEqualTo("HTTP/1.1 503");
    }
}
