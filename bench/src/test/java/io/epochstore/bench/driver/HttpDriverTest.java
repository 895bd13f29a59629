package io.epochstore.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.core.Digest;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server answers the first request with 503, cuts the second response short, and then behaves. */
class HttpDriverTest {
    private static final BlobContent CONTENT = new BlobContent(1, 2_500_001);

    private final Digest digest = CONTENT.computeDigest();
    private final Map<String, byte[]> blobs = new ConcurrentHashMap<>();
    private final AtomicInteger requestCount = new AtomicInteger();
    private final NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace);
    private HttpServer server;
    private HttpDriver driver;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handleExchange);
        server.start();
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        driver = new HttpDriver(loop, () -> List.of(url), null, null, Duration.ZERO);
    }

    @AfterEach
    void stopServer() {
        loop.close();
        server.stop(0);
    }

    @Test
    void retriesStreamedUpload() {
        assertThat(waitForReply(handler -> driver.putStream(digest, CONTENT, handler)))
                .isEqualTo(Reply.DONE);

        assertThat(Digest.compute(blobs.get("/cas/" + digest))).isEqualTo(digest);
        assertThat(requestCount.get()).isGreaterThanOrEqualTo(3);
    }

    @Test
    void restartsTruncatedDownload() {
        blobs.put("/cas/" + digest, CONTENT.generateBytes(0, (int) CONTENT.size()));
        ContentVerifier verifier = new ContentVerifier(CONTENT);

        assertThat(waitForReply(handler -> driver.getBlob(digest, verifier, handler)))
                .isEqualTo(Reply.DONE);
        assertThat(verifier.isIntact()).isTrue();
    }

    @Test
    void reportsNotFoundOnlyFor404() {
        assertThat(waitForReply(handler -> driver.getBlob(digest, new ContentVerifier(CONTENT), handler)))
                .isEqualTo(Reply.NOT_FOUND);
        assertThat(requestCount.get()).isGreaterThanOrEqualTo(3);
    }

    private Reply waitForReply(Consumer<Consumer<Reply>> operation) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop.execute(() -> operation.accept(reply::complete));
        return reply.orTimeout(1, TimeUnit.MINUTES).join();
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            byte[] stored = blobs.get(exchange.getRequestURI().getPath());
            int requestNumber = requestCount.incrementAndGet();
            if (requestNumber == 1) {
                exchange.sendResponseHeaders(503, -1);
            } else if (requestNumber == 2) {
                exchange.sendResponseHeaders(200, CONTENT.size());
                exchange.getResponseBody().write(CONTENT.generateBytes(0, 100_000));
                throw new IOException("closes the connection in the middle of the response");
            } else if (exchange.getRequestMethod().equals("PUT")) {
                blobs.put(exchange.getRequestURI().getPath(), body);
                exchange.sendResponseHeaders(201, -1);
            } else if (stored == null) {
                exchange.sendResponseHeaders(404, -1);
            } else {
                exchange.sendResponseHeaders(200, stored.length);
                exchange.getResponseBody().write(stored);
            }
        }
    }
}
