package io.epochstore.launcher;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.epochstore.common.WaitTimeoutException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ReadinessProbeTest {
    private static final String MEMBER_NAME = "ledger-1";

    @Test
    @Timeout(60)
    void timesOutIfAProcessFallsSilentInTheBodyOfItsResponse(@TempDir Path directory) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/readyz", exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });
        server.start();
        // The probe requires a running process with the member's marker. This one blocks on its input.
        Process process = new ProcessBuilder(
                        "sh", "-c", "read line", "-Depochstore.process=" + directory.resolve(MEMBER_NAME))
                .start();
        try {
            writeManifest(directory, process.pid(), server.getAddress().getPort());
            try (LocalCluster cluster = LocalCluster.openCluster(directory);
                    var probe = new ReadinessProbe(cluster, new ProcessControl(directory))) {
                assertThatThrownBy(() -> probe.waitUntilReady(List.of(MEMBER_NAME), Duration.ZERO))
                        .isInstanceOf(WaitTimeoutException.class);
            }
        } finally {
            process.destroyForcibly();
            server.stop(0);
        }
    }

    private static void writeManifest(Path directory, long pid, int adminPort) {
        var member = new ProcessEntry.Ledger(
                MEMBER_NAME,
                pid,
                URI.create("http://127.0.0.1:" + adminPort),
                "127.0.0.1:1",
                "127.0.0.1:2",
                directory.resolve(MEMBER_NAME).toString());
        var options = new ProcessOptions(null, null, List.of(), null, 1, null, true);
        new ClusterManifest(
                        ClusterManifest.FORMAT_VERSION,
                        new UUID(0, 1),
                        "token",
                        null,
                        1,
                        0,
                        options,
                        List.of(member),
                        List.of())
                .writeTo(directory);
    }
}
