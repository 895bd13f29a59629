package io.epochstore.node.gateway;

import io.epochstore.http.HttpLimits;
import io.epochstore.http.HttpServer;
import io.epochstore.http.Router;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.node.service.ServiceTestBase;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A real HTTP server, whose thread also runs the simulated nodes. Simulated time advances only when a test says so. */
@Timeout(60)
abstract class HttpTestBase extends ServiceTestBase {
    final NettyEventLoop httpLoop = new NettyEventLoop("http-test", Throwable::printStackTrace);
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private HttpServer server;

    @AfterEach
    void stopServer() {
        httpClient.shutdownNow();
        server.close();
        httpLoop.close();
    }

    void startServer(Router router) {
        server = new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                new HttpLimits(10, Duration.ofMinutes(1)),
                List.of(new HttpServer.Worker(httpLoop.getNettyLoop(), router)));
    }

    URI createUri(String path) {
        return URI.create("http://127.0.0.1:" + server.getPort() + path);
    }

    CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest.Builder request) {
        return httpClient.sendAsync(request.build(), BodyHandlers.ofString());
    }

    /** Advances simulated time by {@code step} on the server's thread, at least once and until {@code condition} holds there. */
    void runUntil(Duration step, BooleanSupplier condition) throws Exception {
        boolean isDone = false;
        while (!isDone) {
            isDone = CompletableFuture.supplyAsync(
                            () -> {
                                scheduler.runFor(step);
                                return condition.getAsBoolean();
                            },
                            httpLoop)
                    .get();
        }
    }

    /** Advances simulated time until the response has arrived. */
    HttpResponse<String> getResponse(HttpRequest.Builder request) throws Exception {
        runUntil(Duration.ZERO, () -> true);
        var response = sendRequest(request);
        runUntil(Duration.ofNanos(100_000), response::isDone);
        return response.join();
    }
}
