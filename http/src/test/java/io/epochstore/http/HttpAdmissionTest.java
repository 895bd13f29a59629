package io.epochstore.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.http.RawConnection.Reply;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What one client can make a server hold, and how large transfers are kept from the others. */
@Timeout(60)
class HttpAdmissionTest {
    private static final int MEMORY_BYTES = 320 << 10;

    private final NettyEventLoop requestLoop = new NettyEventLoop("request", Throwable::printStackTrace);
    private final NettyEventLoop bulkLoop = new NettyEventLoop("bulk", Throwable::printStackTrace);
    private MemoryBudget budget = new MemoryBudget(MEMORY_BYTES);
    private final BlockingQueue<HttpExchange> heldExchanges = new LinkedBlockingQueue<>();
    private final List<RawConnection> connections = new ArrayList<>();
    private HttpServer server;

    @AfterEach
    void stopServer() throws IOException {
        for (RawConnection connection : connections) {
            connection.close();
        }
        heldExchanges.forEach(exchange -> exchange.sendEmpty(OK));
        server.close();
        requestLoop.close();
        bulkLoop.close();
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void servesOnlyControlRoutesBeyondConnectionLimit() throws IOException {
        startServer(1);
        assertThat(getPath(connect(), "/small").status()).isEqualTo(200);

        Reply refusal = getPath(connect(), "/small");
        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal.headers()).containsEntry("connection", "close");
        assertThat(getPath(connect(), "/healthz").status()).isEqualTo(200);
        assertThat(connect().readUntilClosed()).isEmpty();
    }

    @Test
    void countsRetainedExchangeAndItsBodyAfterItsConnectionHasClosed() throws Exception {
        startServer(1);
        RawConnection first = connect().sendText("POST /hold HTTP/1.1\nConnection: close\nContent-Length: 2\n\nab");
        HttpExchange exchange = heldExchanges.take();
        Runnable release = CompletableFuture.supplyAsync(exchange::retainResources, requestLoop)
                .get();
        exchange.sendEmpty(OK);
        first.readUntilClosed();

        assertThat(getPath(connect(), "/small").status()).isEqualTo(503);
        assertThat(CompletableFuture.supplyAsync(budget::getUsedBytes, requestLoop)
                        .get())
                .isEqualTo(2);
        CompletableFuture.runAsync(release, requestLoop).get();
        assertThat(getPath(connect(), "/small").status()).isEqualTo(200);
    }

    @Test
    void shedsBodyBeyondItsShareAndKeepsTheConnectionOpen() throws Exception {
        startServer(10);
        String request = createPost("/hold", 60 << 10);
        connect().sendText(request);
        HttpExchange firstExchange = heldExchanges.take();
        RawConnection second = connect().sendText(request);
        HttpExchange secondExchange = heldExchanges.take();

        RawConnection third = connect();
        Reply refusal = third.sendText(request).readReply();
        assertThat(refusal.body()).contains("OVERLOADED");
        assertThat(refusal.headers()).containsEntry("retry-after", "1");
        assertThat(third.sendText(createPost("/length", 4096)).readReply().body())
                .isEqualTo("\"request 4096\"");

        firstExchange.sendEmpty(OK);
        secondExchange.sendEmpty(OK);
        second.readReply();
        assertThat(third.sendText(createPost("/length", 60 << 10)).readReply().status())
                .isEqualTo(200);
    }

    @Test
    void disconnectsClientWhoseUnreadResponseExhaustsTheBudget() throws Exception {
        startServer(10);
        int responseBytes = 32 << 20;
        RawConnection stalled = connect().sendText("GET /hold HTTP/1.1\n\n");
        heldExchanges.take().sendBytes(OK, "text/plain", new byte[responseBytes]);
        assertThat(CompletableFuture.supplyAsync(budget::getUsedBytes, requestLoop)
                        .get())
                .isGreaterThan(responseBytes);

        RawConnection other = connect();
        while (getPath(other, "/small").status() == 503) {
            assertThat(getPath(other, "/healthz").status()).isEqualTo(200);
            Thread.sleep(50);
        }
        assertThat(stalled.readUntilClosed().length).isLessThan(responseBytes);
    }

    @Test
    void closesConnectionsWhosePipelinedRequestsExceedTheirShare() throws Exception {
        budget = new MemoryBudget(4 << 20);
        startServer(100);
        List<HttpExchange> exchanges = new ArrayList<>();
        RawConnection other = connect();
        for (int index = 0; index < 20; index++) {
            RawConnection connection = connect().sendText("GET /hold HTTP/1.1\n\n");
            exchanges.add(heldExchanges.take());
            connection.sendText("GET / HTTP/1.1\n\n".repeat(250));
            assertThat(getPath(other, "/small").status()).isEqualTo(200);
        }

        exchanges.forEach(exchange -> exchange.sendEmpty(OK));
        RawConnection firstPipeline = connections.get(1);
        assertThat(firstPipeline.readReply().status()).isEqualTo(200);
        for (int index = 0; index < 250; index++) {
            assertThat(firstPipeline.readReply().status()).isEqualTo(404);
        }
    }

    @Test
    void servesSmallRequestsWhileTheBulkLoopIsBusy() throws Exception {
        startServer(10);
        RawConnection other = connect();
        assertThat(getPath(other, "/large").body()).isEqualTo("\"bulk\"");
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        bulkLoop.execute(unblocked::join);
        RawConnection transfer = connect().sendText("GET /large HTTP/1.1\n\n");

        assertThat(getPath(connect(), "/small").body()).isEqualTo("\"request\"");

        unblocked.complete(null);
        assertThat(transfer.readReply().body()).isEqualTo("\"bulk\"");
        assertThat(getPath(other, "/small").body()).isEqualTo("\"request\"");
    }

    @Test
    void continuesAMovedRequestWithItsHeadersInsteadOfRoutingItAgain() throws Exception {
        startServer(10);

        var reply = getPath(connect(), "/continued");

        assertThat(reply.body()).isEqualTo("\"request bulk\"");
        assertThat(reply.headers()).containsEntry("first-loop", "request");
    }

    @Test
    void keepsOrderAndBodiesOfPipelinedRequestsAcrossMoves() throws Exception {
        startServer(10);
        int cycleCount = 200;
        String cycle = "GET /large HTTP/1.1\n\n" + createPost("/length", 10)
                + "POST /length HTTP/1.1\nTransfer-Encoding: chunked\n\n3\nabc\n0\n\n";
        for (int index = 0; index < cycleCount; index++) {
            try (RawConnection connection = connect()
                    .sendText(cycle + createPost("/length", 100_000) + cycle)
                    .shutDownOutput()) {
                for (String expected :
                        List.of("bulk", "request 10", "bulk 3", "bulk 100000", "bulk", "request 10", "bulk 3")) {
                    assertThat(connection.readReply().body()).isEqualTo("\"" + expected + "\"");
                }
                assertThat(connection.readUntilClosed()).isEmpty();
            }
        }
    }

    @Test
    void returnsAConnectionWithMixedRequestsToItsRequestLoop() throws IOException {

        startServer(10);
        RawConnection connection = connect();
        getPath(connection, "/small");
        for (int index = 0; index < 20; index++) {
            assertThat(getPath(connection, "/large").body()).isEqualTo("\"bulk\"");
        }

        assertThat(getPath(connection, "/small").body()).isEqualTo("\"request\"");
    }

    @Test
    void keepsConnectionOnBulkLoopOnlyWhileItsTransfersAreLarge() throws IOException {
        startServer(10);
        RawConnection connection = connect();
        for (int index = 0; index < 10; index++) {
            getPath(connection, "/large");
        }
        assertThat(getPath(connection, "/small").body()).isEqualTo("\"bulk\"");
        assertThat(getPath(connection, "/small").body()).isEqualTo("\"request\"");
    }

    @Test
    void refusesMoreThan100HeaderOrTrailerLines() throws IOException {
        startServer(10);
        RawConnection connection = connect();
        for (int lineCount : List.of(100, 100, 101)) {
            assertThat(connection
                            .sendText("GET /small HTTP/1.1\n" + "a:\n".repeat(lineCount) + "\n")
                            .readReply()
                            .status())
                    .isEqualTo(lineCount == 100 ? 200 : 431);
        }
        assertThat(connect()
                        .sendText(
                                "POST /length HTTP/1.1\nTransfer-Encoding: chunked\n\n0\n" + "a:\n".repeat(101) + "\n")
                        .readReply()
                        .status())
                .isEqualTo(431);
    }

    @Test
    void closesTheOldestOfTooManyIncompleteHeads() throws IOException {
        budget = new MemoryBudget(4 << 20);
        startServer(2000);
        for (int index = 0; index < 1600; index++) {
            connect().sendText("GET /small HTTP/1.1\n" + ("a:" + "x".repeat(75) + "\n").repeat(99));
        }

        assertThat(connections.getFirst().readUntilClosed()).isEmpty();
        assertThat(connections.getLast().sendText("\n").readReply().status()).isEqualTo(200);
    }

    @Test
    void holdsNoBodyOfAGet() throws IOException {
        startServer(10);

        assertThat(connect()
                        .sendText("GET /small HTTP/1.1\nContent-Length: 1\n\nx")
                        .readReply()
                        .status())
                .isEqualTo(413);
    }

    @Test
    void refusesWaitingBodiesBeyondTheBudget() throws Exception {
        startServer(100);
        for (int index = 0; index < 40; index++) {
            connect().sendText("POST /unread HTTP/1.1\nContent-Length: 32768\n\n");
        }
        while (heldExchanges.size() < connections.size()) {
            Thread.sleep(10);
        }
        for (RawConnection connection : connections) {
            connection.sendText("x".repeat(32768)).shutDownOutput();
        }

        while (CompletableFuture.supplyAsync(
                                () -> heldExchanges.stream()
                                        .filter(HttpExchange::isComplete)
                                        .count(),
                                requestLoop)
                        .get()
                < 30) {
            Thread.sleep(10);
        }
        assertThat(CompletableFuture.supplyAsync(budget::getUsedBytes, requestLoop)
                        .get())
                .isLessThan(MEMORY_BYTES);
    }

    @Test
    void disconnectsStalledBodiesThatFillTheirPool() throws Exception {
        startServer(100);
        RawConnection stalled = connect();
        stalled.sendText("POST /length HTTP/1.1\nContent-Length: 4097\n\n" + "x".repeat(4096));
        assertThat(getPath(connect(), "/small").status()).isEqualTo(200);
        for (int index = 0; index < 45; index++) {
            connect().sendText("POST /length HTTP/1.1\nContent-Length: 4097\n\n" + "x".repeat(4096));
        }

        assertThat(stalled.readReply().status()).isEqualTo(408);
    }

    @Test
    void sendsALargeResponseAfterAHalfClose() throws Exception {
        budget = new MemoryBudget(256 << 20);
        startServer(10);
        RawConnection connection = connect().sendText("GET /hold HTTP/1.1\n\n").shutDownOutput();
        HttpExchange exchange = heldExchanges.take();
        assertThat(getPath(connect(), "/small").status()).isEqualTo(200);

        exchange.sendBytes(OK, "text/plain", new byte[32 << 20]);

        assertThat(getPath(connect(), "/small").status()).isEqualTo(200);
        assertThat(connection.readReply().body().length()).isEqualTo(32 << 20);
    }

    @Test
    void validatesRequestTimeout() throws IOException {
        startServer(10);
        RawConnection connection = connect();
        for (String timeout : List.of("0", "-1", "1s", "9".repeat(30))) {
            assertThat(connection
                            .sendText("GET /small HTTP/1.1\nEpochstore-Timeout-Ms: " + timeout + "\n\n")
                            .readReply()
                            .body())
                    .contains("expected a positive integer");
        }
        assertThat(connection
                        .sendText("GET /small HTTP/1.1\nEpochstore-Timeout-Ms: 5000\n\n")
                        .readReply()
                        .status())
                .isEqualTo(200);
    }

    private static Reply getPath(RawConnection connection, String path) throws IOException {
        return connection.sendText("GET " + path + " HTTP/1.1\n\n").readReply();
    }

    private static String createPost(String path, int bodyBytes) {
        return "POST %s HTTP/1.1\nContent-Length: %d\n\n%s".formatted(path, bodyBytes, "x".repeat(bodyBytes));
    }

    private RawConnection connect() throws IOException {
        connections.add(new RawConnection(server.getPort()));
        return connections.getLast();
    }

    private void startServer(int maxConnectionCount) {
        server = new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                new HttpLimits(maxConnectionCount, Duration.ofMinutes(2)),
                List.of(new HttpServer.Worker(requestLoop.getNettyLoop(), createRouter(), budget)),
                List.of(new HttpServer.Worker(bulkLoop.getNettyLoop(), createRouter())),
                null);
    }

    private Router createRouter() {
        return new Router()
                .addControlRoute("/healthz", AccessPolicy.PUBLIC, exchange -> exchange.sendEmpty(OK))
                .addRoute(GET, "/small", AccessPolicy.PUBLIC, exchange -> exchange.sendJson(OK, getLoopName()))
                .addRoute(GET, "/large", AccessPolicy.PUBLIC, exchange -> {
                    if (!exchange.moveToBulkLoop()) {
                        exchange.sendJson(OK, getLoopName());
                    }
                })
                .addRoute(
                        POST,
                        "/length",
                        AccessPolicy.PUBLIC,
                        exchange -> exchange.sendJson(OK, getLoopName() + " " + exchange.getBody().length))
                .addRoute(GET, "/continued", AccessPolicy.PUBLIC, exchange -> {
                    String firstLoopName = getLoopName();
                    exchange.setHeader("first-loop", firstLoopName)
                            .moveToBulkLoop(moved -> moved.sendJson(OK, firstLoopName + " " + getLoopName()));
                })
                .addRoute(GET, "/hold", AccessPolicy.PUBLIC, heldExchanges::add)
                .addRoute(POST, "/hold", AccessPolicy.PUBLIC, heldExchanges::add)
                .addStreamingRoute(POST, "/unread", AccessPolicy.PUBLIC, heldExchanges::add);
    }

    private String getLoopName() {
        return bulkLoop.isInLoop() ? "bulk" : "request";
    }
}
