package io.epochstore.ledger.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.Freshness;
import io.epochstore.admin.api.History;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.http.AccessPolicy;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.HttpLimits;
import io.epochstore.http.HttpServer;
import io.epochstore.http.Json;
import io.epochstore.http.Router;
import io.epochstore.net.NettyEventLoop;
import io.netty.handler.codec.http.HttpMethod;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class ReadResponderTest {
    private static final long LAST_EPOCH = 5000;

    @ParameterizedTest
    @CsvSource({"0, 100000, 5000", "7, 2048, 2055", "3976, 100000, 5000", "1, 1, 2", "5000, 10, 5000"})
    void sendsTheHistoryAPageAtATime(long afterEpoch, int limit, long expectedLastEpoch) throws Exception {
        var exchange = new CompletableFuture<HttpExchange>();
        Router router = new Router().addRoute(HttpMethod.GET, "/", AccessPolicy.PUBLIC, exchange::complete);
        try (var loop = new NettyEventLoop("admin", Throwable::printStackTrace);
                var server = new HttpServer(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        null,
                        HttpLimits.DEFAULTS,
                        List.of(new HttpServer.Worker(loop.getNettyLoop(), router)));
                var client = HttpClient.newHttpClient()) {
            var response = client.sendAsync(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + "/"))
                            .build(),
                    BodyHandlers.ofByteArray());

            new ReadResponder()
                    .sendHistory(
                            exchange.get(),
                            new ReadResponder.HistoryQuery(ReadResponderTest::readEntries, afterEpoch, limit),
                            new Freshness(true));

            JsonNode document = Json.MAPPER.readTree(response.get().body());
            assertThat(AdminJson.parseDocument(document, Freshness.class)).isEqualTo(new Freshness(true));
            assertThat(AdminJson.parseDocument(document, History.class).entries())
                    .isEqualTo(createEntries(afterEpoch, expectedLastEpoch));
        }
    }

    private static List<HistoryEntry> readEntries(long afterEpoch, int limit) {
        assertThat(limit).isLessThanOrEqualTo(ReadResponder.PAGE_ENTRY_COUNT);
        return createEntries(afterEpoch, Math.min(LAST_EPOCH, afterEpoch + limit));
    }

    private static List<HistoryEntry> createEntries(long afterEpoch, long lastEpoch) {
        return LongStream.rangeClosed(afterEpoch + 1, lastEpoch)
                .mapToObj(
                        epoch -> new HistoryEntry(epoch, "2027-01-01T00:00:00Z", "drain", List.of("node-1"), "é", "[]"))
                .toList();
    }
}
