package io.epochstore.acceptance.gateway;

import static io.epochstore.acceptance.gateway.GatewayClient.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.core.Digest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Many large transfers through one node with TLS, whose heap is far smaller than their content. */
class GatewayOverloadTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private static final int BLOB_BYTES = 6 << 20;
    private static final Duration BURST_TIMEOUT = Duration.ofMinutes(3);

    private final GatewayClient gateway = new GatewayClient(FIXTURE, "node-1");
    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createOptions()
                .setNodeCount(3)
                .setRackCount(3)
                .setTlsEnabled(true)
                .setHeapSize("256m"));
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void servesEverySizeWhileTransfersAreStalledAndThenCompletesThem() throws IOException {
        byte[] content = createContent(BLOB_BYTES);
        Digest digest = gateway.putBlob(content);
        int sentBytes = 200_000;
        for (int index = 0; index < 100; index++) {
            assertThat(readStatus(openSocket("GET /cas/" + digest, 0))).isEqualTo(200);
            openSocket("POST /cas", BLOB_BYTES).getOutputStream().write(content, 0, sentBytes);
        }

        for (int size : List.of(5, 100_000, 20_000_000)) {
            byte[] otherContent = createContent(size);
            assertThat(gateway.getBlob(gateway.putBlob(otherContent)).body()).isEqualTo(otherContent);
            assertThat(gateway.postChunked(createContent(size)).statusCode()).isEqualTo(201);
        }

        sockets.getLast().getOutputStream().write(content, sentBytes, BLOB_BYTES - sentBytes);
        assertThat(readStatus(sockets.getLast())).isEqualTo(201);
        byte[] response = sockets.getFirst().getInputStream().readAllBytes();
        assertThat(Arrays.copyOfRange(response, response.length - BLOB_BYTES, response.length))
                .isEqualTo(content);
    }

    @Test
    void savesEveryUploadOfBurst() throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            byte[] suffix = createContent(BLOB_BYTES);
            Callable<String> upload = () -> new String(
                    gateway.sendRequest(gateway.createRequest("/cas")
                                    .timeout(BURST_TIMEOUT)
                                    .POST(BodyPublishers.ofInputStream(() -> new SequenceInputStream(
                                            new ByteArrayInputStream(createContent(16)),
                                            new ByteArrayInputStream(suffix)))))
                            .body(),
                    StandardCharsets.UTF_8);
            for (Future<String> response : executor.invokeAll(Collections.nCopies(200, upload))) {
                assertThat(response.get()).contains("\"size\":" + (BLOB_BYTES + 16));
            }
        }
    }

    @Test
    void forbidsSharedCachesToKeepBlobsThatNeedToken() {
        assertThat(gateway.getBlob(gateway.putBlob(createContent(100)))
                        .headers()
                        .firstValue("Cache-Control"))
                .hasValue("private, max-age=31536000, immutable");
    }

    private Socket openSocket(String methodAndPath, int contentLength) throws IOException {
        Socket socket = FIXTURE.getHttpClient()
                .sslContext()
                .getSocketFactory()
                .createSocket(gateway.getUrl().getHost(), gateway.getUrl().getPort());
        sockets.add(socket);
        socket.setSoTimeout((int) ClusterFixture.TIMEOUT.toMillis());
        String head = "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
                .formatted(methodAndPath, FIXTURE.getCluster().getManifest().adminToken(), contentLength);
        socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    private static int readStatus(Socket socket) throws IOException {
        return Integer.parseInt(
                new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII).substring(9));
    }
}
