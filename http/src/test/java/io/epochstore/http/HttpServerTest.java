package io.epochstore.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.epochstore.core.Payload;
import io.epochstore.http.RawConnection.Reply;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.security.Authorizer;
import io.epochstore.net.security.Role;
import io.epochstore.net.security.TokenAuthorizer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
    record Greeting(String firstName) {}

    private static final String TOKEN = "0123456789abcdef0123456789abcdef";
    private static final String CHUNKED_JSON = "12\n{\"first_name\":\"a\"}\n0\n\n";
    private static final int MAX_BODY_BYTES = 100;
    private static final HttpLimits SHORT_TIMEOUT = new HttpLimits(10, Duration.ofMillis(500));

    private final NettyEventLoop loop = new NettyEventLoop("http-test", Throwable::printStackTrace);
    private final BlockingQueue<HttpExchange> heldExchanges = new LinkedBlockingQueue<>();
    private final List<RawConnection> connections = new ArrayList<>();
    private HttpServer server;

    @AfterEach
    void stopServer() throws IOException {
        for (RawConnection connection : connections) {
            connection.close();
        }
        server.close();
        loop.close();
    }

    @Test
    void decodesPathAndQueryParameters() throws IOException {
        assertThat(connect()
                        .sendText("GET /echo/a%20b+c?suffix=%21 HTTP/1.1\n\n")
                        .readReply()
                        .body())
                .isEqualTo("{\"first_name\":\"a b+c!\"}");
        assertThat(connect().sendText("GET /echo/%zz HTTP/1.1\n\n").readReply().status())
                .isEqualTo(400);
    }

    @Test
    void refusesUnknownPathAndMethod() throws IOException {
        RawConnection connection = connect();
        assertThat(connection.sendText("GET /other HTTP/1.1\n\n").readReply().body())
                .contains("UNKNOWN_PATH");
        Reply reply = connection
                .sendText("DELETE /echo/a HTTP/1.1\nContent-Length: 2\n\nab")
                .readReply();
        assertThat(reply.status()).isEqualTo(405);
        assertThat(reply.headers()).containsEntry("allow", "GET, HEAD");
        assertThat(connection.sendText("GET /echo/a HTTP/1.1\n\n").readReply().status())
                .isEqualTo(200);
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        RawConnection connection =
                connect().sendText("GET /hold HTTP/1.1\n\nHEAD /echo/b HTTP/1.1\n\nGET /echo/c HTTP/1.1\n\n");
        heldExchanges.take().sendJson(OK, "a");
        assertThat(connection.readReply().body()).isEqualTo("\"a\"");
        assertThat(connection.readHead().headers()).containsEntry("content-length", "18");
        assertThat(connection.readReply().body()).contains("\"c\"");
    }

    @Test
    void sendsOneProcessingResponseLineByLineUntilTheFinalResponse() throws Exception {
        RawConnection connection = connect().sendText("GET /hold HTTP/1.1\n\n");
        HttpExchange exchange = heldExchanges.take();
        loop.execute(() -> exchange.startProcessingResponse(Duration.ofMillis(5)));

        assertThat(connection.readLine()).isEqualTo("HTTP/1.1 102 Processing");
        assertThat(connection.readLine()).isEqualTo("Epochstore-Processing: true");
        exchange.sendJson(OK, "a");
        for (String line = connection.readLine(); !line.isEmpty(); line = connection.readLine()) {
            assertThat(line).isEqualTo("Epochstore-Processing: true");
        }

        assertThat(connection.readReply().body()).isEqualTo("\"a\"");
        assertThat(connection.sendText("GET /echo/a HTTP/1.1\n\n").readReply().status())
                .isEqualTo(200);
    }

    @Test
    void aggregatesChunkedBodyAfterContinue() throws IOException {
        RawConnection connection =
                connect().sendText("POST /json HTTP/1.1\nTransfer-Encoding: chunked\nExpect: 100-continue\n\n");
        assertThat(connection.readHead().status()).isEqualTo(100);
        assertThat(connection
                        .sendText("d\n{\"first_name\"\n5\n:\"a\"}\n0\n\n")
                        .readReply()
                        .body())
                .isEqualTo("{\"first_name\":\"a\"}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "{", "{\"firstname\":\"a\"}", "{} {}"})
    void refusesInvalidJson(String body) throws IOException {
        Reply reply = connect()
                .sendText("POST /json HTTP/1.1\nContent-Length: " + body.length() + "\n\n" + body)
                .readReply();
        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.body()).contains("invalid JSON body");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Transfer-Encoding: gzip, chunked",
                "Transfer-Encoding: gzip\nTransfer-Encoding: chunked",
                "Transfer-Encoding: chunked\ntransfer-encoding: Deflate",
                "Transfer-Encoding: chunked, chunked",
                "Transfer-Encoding: gzip",
                "Transfer-Encoding: identity",
                "Transfer-Encoding: chunked;q=1",
                "Transfer-Encoding:",
                "Content-Encoding: GZip\nTransfer-Encoding: chunked",
                "Content-Encoding: identity, br\nTransfer-Encoding: chunked",
                "Content-Encoding: identity\nCONTENT-ENCODING: zstd\nTransfer-Encoding: chunked",
                "Content-Range: bytes 0-17/100\nTransfer-Encoding: chunked\nExpect: 100-continue"
            })
    void refusesEncodedOrPartialBodyAndCloses(String headers) throws IOException {
        RawConnection connection = connect().sendText("POST /json HTTP/1.1\n" + headers + "\n\n" + CHUNKED_JSON);
        Reply reply = connection.readReply();
        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.body()).containsPattern("(?i)transfer.(en)?coding|Content-(Encoding|Range)");
        assertThat(reply.headers()).containsEntry("connection", "close");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HTTP/1.0\nTransfer-Encoding: chunked\n\n" + CHUNKED_JSON,
                "HTTP/1.1\nTransfer-Encoding: gzip\nContent-Length: 2\n\n{}",
                "HTTP/1.1\nContent-Length: 2\nContent-Length: 3\n\n{} ",
                "HTTP/1.0\nContent-Length: 2\nContent-Length: 3\n\n{} "
            })
    void refusesAmbiguousFraming(String message) throws IOException {
        assertThat(connect().sendText("POST /json " + message).readReply().status())
                .isEqualTo(400);
    }

    @Test
    void acceptsChunkedAndIdentityInAnyLetterCase() throws IOException {
        String head = "POST /json HTTP/1.1\ntransfer-ENCODING: Chunked\nContent-Encoding: Identity, identity\n\n";
        assertThat(connect().sendText(head + CHUNKED_JSON).readReply().body()).isEqualTo("{\"first_name\":\"a\"}");
    }

    @Test
    void refusesOversizedRequests() throws IOException {
        assertThat(connect()
                        .sendText("POST /json HTTP/1.1\nContent-Length: 99999999999\n\n")
                        .readReply()
                        .status())
                .isEqualTo(413);
        assertThat(connect()
                        .sendText("POST /json HTTP/1.1\nTransfer-Encoding: chunked\n\n100\n" + "x".repeat(256))
                        .readReply()
                        .status())
                .isEqualTo(413);
        assertThat(connect()
                        .sendText("GET /echo/a HTTP/1.1\nPadding: " + "x".repeat(10_000) + "\n\n")
                        .readReply()
                        .status())
                .isEqualTo(431);
        assertThat(connect()
                        .sendText("GET /" + "x".repeat(5000) + " HTTP/1.1\n\n")
                        .readReply()
                        .status())
                .isEqualTo(414);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "not a request\n\n",
                "GET /echo/a HTTP/1.1\nHost: a\nHost: b\n\n",
                "GET /echo/a HTTP/1.1\nHost: a/b\n\n",
                "GET echo/a HTTP/1.1\n\n",
                "GET http://user@store.test/echo/a HTTP/1.1\n\n",
                "CONNECT store.test:80 HTTP/1.1\n\n",
                "GET /echo/a HTTP/1.1\nName : value\n\n",
                "POST /json HTTP/1.1\nContent-Length: 2\nTransfer-Encoding: chunked\n\n" + CHUNKED_JSON,
                "POST /json HTTP/1.1\nContent-Length: -5\n\n",
                "POST /json HTTP/1.1\nContent-Length: 1\nContent-Length: 2\n\n",
                "POST /json HTTP/1.1\nTransfer-Encoding: chunked\n\nzz\n",
                "POST /json HTTP/1.1\nContent-Length: 10\n\n{}",
                "POST /json HTTP/1.1\nTransfer-Encoding: chunked\n\n2\n{}\n"
            })
    void refusesMalformedOrTruncatedRequestAndCloses(String request) throws IOException {
        RawConnection connection = connect().sendText(request).shutDownOutput();
        assertThat(connection.readReply().status()).isEqualTo(400);
        assertThat(connection.readUntilClosed()).isEmpty();
    }

    @Test
    void refusesThePrefaceOfHttp2AndCloses() throws IOException {
        RawConnection connection =
                connect().sendText("PRI * HTTP/2.0\n\nSM\n\n").shutDownOutput();
        assertThat(connection.readReply().status()).isEqualTo(505);
        assertThat(connection.readUntilClosed()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"store.test", "store_1.test:7410", "[::1]:7410", ""})
    void acceptsEachFormOfHost(String host) throws IOException {
        assertThat(connect()
                        .sendText("GET /echo/a HTTP/1.1\nHost: " + host + "\n\n")
                        .readReply()
                        .status())
                .isEqualTo(200);
    }

    @Test
    void forbidsCachingByDefaultAndOmitsTheLengthOf204() throws Exception {
        RawConnection connection = connect().sendText("GET /hold HTTP/1.1\n\n");
        heldExchanges.take().sendEmpty(NO_CONTENT);
        assertThat(connection.readHead().headers())
                .containsEntry("cache-control", "no-store")
                .doesNotContainKey("content-length");
    }

    @Test
    void checksTokenAndRole() throws IOException {
        String basic = Base64.getEncoder().encodeToString(("user:" + TOKEN).getBytes(StandardCharsets.UTF_8));
        assertThat(getStatus("/read", "bearer " + TOKEN)).isEqualTo(200);
        assertThat(getStatus("/read", "Basic " + basic)).isEqualTo(200);
        assertThat(getStatus("/read", "Basic !")).isEqualTo(401);
        assertThat(getStatus("/read", "Bearer x" + TOKEN)).isEqualTo(401);
        assertThat(getStatus("/read", TOKEN)).isEqualTo(401);
        assertThat(getStatus("/write", "Bearer " + TOKEN)).isEqualTo(403);
    }

    @Test
    void closesSlowConnectionsButWaitsForSlowHandler() throws Exception {
        startServer(SHORT_TIMEOUT);
        RawConnection waiting = connect().sendText("GET /hold HTTP/1.1\n\n");
        HttpExchange exchange = heldExchanges.take();
        RawConnection slowBody = connect().sendText("POST /json HTTP/1.1\nContent-Length: 10\n\n{");
        assertThat(connect().sendText("GET /echo/a HT").readUntilClosed()).isEmpty();
        assertThat(slowBody.readReply().status()).isEqualTo(408);
        exchange.sendEmpty(OK);
        assertThat(waiting.readReply().status()).isEqualTo(200);
    }

    /** A small pending chunk leaves the channel below its high water mark, and so writable. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 20, 16 << 10})
    void stopsWritingToClientThatDoesNotRead(int chunkBytes) throws Exception {
        startServer(SHORT_TIMEOUT);
        connect().sendText("GET /hold HTTP/1.1\n\n");
        HttpExchange exchange = heldExchanges.take();
        AtomicLong chunkCount = new AtomicLong();
        CompletableFuture<Void> completion = new CompletableFuture<>();
        loop.execute(() -> {
            exchange.addCompletionListener(() -> completion.complete(null));
            exchange.beginResponse(OK, Long.MAX_VALUE);
            writeChunks(exchange, new byte[chunkBytes], chunkCount);
        });
        completion.get();
        assertThat(chunkCount.get() * chunkBytes).isLessThan(64 << 20);
    }

    @Test
    void leavesFailedStreamShorterThanItsLength() throws Exception {
        RawConnection connection = connect().sendText("GET /hold HTTP/1.1\n\n");
        HttpExchange exchange = heldExchanges.take();
        loop.execute(() -> {
            exchange.beginResponse(OK, 10);
            exchange.writeContent(
                    new Payload(new byte[4]), () -> exchange.sendError(SERVICE_UNAVAILABLE, "UNAVAILABLE", "failed"));
        });
        assertThat(connection.readHead().headers()).containsEntry("content-length", "10");
        assertThat(connection.readUntilClosed()).hasSize(4);
    }

    @Test
    void servesAbsoluteFormTargetAndSendsDate() throws IOException {
        Reply reply = connect()
                .sendText("GET HTTP://store.test:80/echo/a?suffix=b HTTP/1.1\n\n")
                .readReply();
        assertThat(reply.body()).isEqualTo("{\"first_name\":\"ab\"}");
        assertThat(reply.headers().get("date")).matches("\\w{3}, \\d\\d \\w{3} \\d{4} \\d\\d:\\d\\d:\\d\\d GMT");
    }

    @Test
    void refusesHeaderValueThatWouldSplitTheResponse() throws Exception {
        connect().sendText("GET /hold HTTP/1.1\n\n");
        HttpExchange exchange = heldExchanges.take();
        assertThatIllegalArgumentException().isThrownBy(() -> exchange.setHeader("location", "/a\r\nset-cookie: b"));
        exchange.sendEmpty(OK);
    }

    /** Many clients read the response only after they have sent the whole body. */
    @Test
    void deliversEarlyResponseToClientThatSendsItsBodyForSeconds() throws Exception {
        int pieceCount = 30;
        byte[] piece = new byte[100_000];
        RawConnection connection =
                connect().sendText("POST /json HTTP/1.1\nContent-Length: " + pieceCount * piece.length + "\n\n");
        for (int index = 0; index < pieceCount; index++) {
            Thread.sleep(100);
            connection.sendBytes(piece);
        }
        assertThat(connection.readReply().status()).isEqualTo(413);
        assertThat(connection.readUntilClosed()).isEmpty();
    }

    @Test
    void finishesExchangeInProgressOnClose() throws Exception {
        RawConnection idle = connect();
        assertThat(idle.sendText("GET /echo/a HTTP/1.1\n\n").readReply().status())
                .isEqualTo(200);
        RawConnection busy = connect().sendText("GET /hold HTTP/1.1\n\n");
        HttpExchange exchange = heldExchanges.take();
        CompletableFuture<Void> closing = CompletableFuture.runAsync(server::close);
        assertThat(idle.readUntilClosed()).isEmpty();
        exchange.sendEmpty(OK);
        assertThat(busy.readReply().status()).isEqualTo(200);
        closing.get();
    }

    private void writeChunks(HttpExchange exchange, byte[] chunk, AtomicLong chunkCount) {
        chunkCount.incrementAndGet();
        exchange.writeContent(new Payload(chunk), () -> loop.execute(() -> writeChunks(exchange, chunk, chunkCount)));
    }

    private int getStatus(String path, String authorization) throws IOException {
        return connect()
                .sendText("GET " + path + " HTTP/1.1\nAuthorization: " + authorization + "\n\n")
                .readReply()
                .status();
    }

    private RawConnection connect() throws IOException {
        if (server == null) {
            startServer(HttpLimits.DEFAULTS);
        }
        connections.add(new RawConnection(server.getPort()));
        return connections.getLast();
    }

    private void startServer(HttpLimits limits) {
        Authorizer authorizer = TokenAuthorizer.createForTokens(Map.of(Role.READ, TOKEN));
        Router router = new Router()
                .addRoute(
                        GET,
                        "/echo/{name}",
                        AccessPolicy.PUBLIC,
                        exchange -> exchange.sendJson(
                                OK,
                                new Greeting(exchange.getPathParameter("name")
                                        + Objects.requireNonNullElse(exchange.findQueryParameter("suffix"), ""))))
                .addRoute(
                        POST,
                        "/json",
                        AccessPolicy.PUBLIC,
                        MAX_BODY_BYTES,
                        exchange -> exchange.sendJson(OK, exchange.parseJsonBody(Greeting.class)))
                .addRoute(GET, "/hold", AccessPolicy.PUBLIC, heldExchanges::add)
                .addRoute(POST, "/hold", AccessPolicy.PUBLIC, heldExchanges::add)
                .addRoute(
                        GET,
                        "/read",
                        AccessPolicy.requireRole(authorizer, Role.READ),
                        exchange -> exchange.sendEmpty(OK))
                .addRoute(
                        GET,
                        "/write",
                        AccessPolicy.requireRole(authorizer, Role.WRITE),
                        exchange -> exchange.sendEmpty(OK));
        server = new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                limits,
                List.of(new HttpServer.Worker(loop.getNettyLoop(), router)));
    }
}
