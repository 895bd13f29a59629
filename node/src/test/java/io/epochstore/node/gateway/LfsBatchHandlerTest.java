package io.epochstore.node.gateway;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.ClientConfig;
import io.epochstore.core.Digest;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.BlobRequest.Write;
import io.epochstore.http.AccessPolicy;
import io.epochstore.http.Json;
import io.epochstore.http.Router;
import io.epochstore.node.ScriptedLedger;
import io.epochstore.node.service.UploadRequest;
import io.epochstore.testkit.SimulatedLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LfsBatchHandlerTest extends HttpTestBase {
    private static final String BATCH_PATH = "/lfs/objects/batch";

    private int batchRequestCount;

    @Override
    protected ClientConfig createClientConfig() {
        return new ClientConfig(List.of(getEndpoint(1)), Duration.ofHours(1), 16, false);
    }

    @Test
    void asksAProxiedClientToRetryWhileItsObjectIsBeingSaved() throws Exception {
        startServer();
        saveBlob(new byte[1]);
        sentRequests.clear();
        loops.forEach(SimulatedLoop::pause);
        var upload = sendRequest(createRequest("/cas").PUT(BodyPublishers.ofByteArray(CONTENT)));
        runUntil(
                Duration.ofNanos(100_000),
                () -> upload.isDone() || sentRequests.stream().anyMatch(Write.class::isInstance));
        assertThat(upload).isNotDone();
        runUntil(Duration.ofMillis(6500), () -> true);

        var refusal = sendBatchRequest();
        runUntil(Duration.ZERO, () -> batchRequestCount > 0);
        httpLoop.execute(() -> loops.forEach(SimulatedLoop::resume));
        runUntil(Duration.ofMillis(10), () -> upload.isDone() && refusal.isDone());

        assertThat(refusal.join().statusCode()).isEqualTo(429);
        assertThat(refusal.join().headers().firstValue("Retry-After")).hasValue("6");
        assertThat(refusal.join().body()).contains("IN_PROGRESS");
        var answer = sendBatchRequest();
        runUntil(Duration.ofMillis(1), answer::isDone);
        assertThat(answer.join().statusCode()).isEqualTo(200);
    }

    @Test
    void refusesNewObjectsUnderARetentionButConfirmsStoredOnes() throws Exception {
        var namespace = Namespace.createPermanent(ledger.getEpoch() + 1, "builds")
                .withRetention(Duration.ofDays(1).toNanos());
        ledger.publishNamespace(namespace);
        namespaces = ledger.getMap().namespaces();
        service = service.withNamespace("builds");
        saveBlob(CONTENT);
        startNamespaceServer();
        String body =
                "{\"operation\": \"upload\", \"objects\": [{\"oid\": \"%s\", \"size\": %d}, {\"oid\": \"%s\", \"size\": 1}]}"
                        .formatted(DIGEST, CONTENT.length, "1".repeat(64));

        var response = getResponse(
                HttpRequest.newBuilder(createUri("/ns/builds" + BATCH_PATH)).POST(BodyPublishers.ofString(body)));

        var objects = Json.MAPPER.readTree(response.body()).path("objects");
        assertThat(objects).hasSize(2).noneMatch(object -> object.has("actions"));
        assertThat(objects.get(0).has("error")).isFalse();
        assertThat(objects.get(1).path("error").toString()).contains("403", "has a retention");
    }

    @Test
    void downloadActionNeedsAClaimOfTheNamespace() throws Exception {
        ledger.publishNamespace(Namespace.createPermanent(ledger.getEpoch() + 1, "assets"));
        saveBlob(CONTENT);
        startNamespaceServer();

        assertThat(requestDownload("default", DIGEST).body()).contains("\"download\"");
        assertThat(requestDownload("assets", DIGEST).body()).contains("404").doesNotContain("actions");
    }

    @Test
    void withoutTheLedgerOnlyAStoredObjectGetsADownloadAction() throws Exception {
        ledger.publishNamespace(Namespace.createPermanent(ledger.getEpoch() + 1, "assets"));
        service = service.withNamespace("assets");
        saveBlob(CONTENT);
        network.partition(
                IntStream.range(0, nodes.size())
                        .mapToObj(nodeId -> getEndpoint(nodeId))
                        .toList(),
                ScriptedLedger.MEMBERS);
        scheduler.runFor(Duration.ofSeconds(10));
        startNamespaceServer();

        assertThat(requestDownload("assets", DIGEST).body()).contains("\"download\"");
        var response = sendRequest(createDownloadRequest("assets", new Digest(1, 2, 3, 4)));
        runUntil(Duration.ofSeconds(1), response::isDone);
        assertThat(response.join().statusCode()).isEqualTo(429);
    }

    private HttpResponse<String> requestDownload(String namespaceName, Digest digest) throws Exception {
        return getResponse(createDownloadRequest(namespaceName, digest));
    }

    private HttpRequest.Builder createDownloadRequest(String namespaceName, Digest digest) {
        String body = "{\"operation\": \"download\", \"objects\": [{\"oid\": \"%s\", \"size\": %d}]}"
                .formatted(digest, CONTENT.length);
        return HttpRequest.newBuilder(createUri("/ns/" + namespaceName + BATCH_PATH))
                .POST(BodyPublishers.ofString(body));
    }

    private void startNamespaceServer() {
        startServer(new Router()
                .addRoute(
                        POST,
                        "/ns/{namespace}" + BATCH_PATH,
                        AccessPolicy.PUBLIC,
                        LfsBatchHandler.MAX_BODY_BYTES,
                        new LfsBatchHandler(service, AccessPolicy.PUBLIC, "http", null)));
    }

    private void startServer() {
        var request = new UploadRequest(DIGEST, CONTENT.length, null);
        Router router = new Router()
                .addStreamingRoute(
                        PUT,
                        "/cas",
                        AccessPolicy.PUBLIC,
                        exchange -> new UploadReceiver(
                                        service, exchange, request, _ -> exchange.sendEmpty(HttpResponseStatus.OK))
                                .start())
                .addRoute(POST, BATCH_PATH, AccessPolicy.PUBLIC, LfsBatchHandler.MAX_BODY_BYTES, exchange -> {
                    batchRequestCount++;
                    new LfsBatchHandler(service, AccessPolicy.PUBLIC, "http", null).handleExchange(exchange);
                });
        startServer(router);
    }

    private CompletableFuture<HttpResponse<String>> sendBatchRequest() {
        String body = "{\"operation\": \"upload\", \"objects\": [{\"oid\": \"%s\", \"size\": %d}]}"
                .formatted(DIGEST, CONTENT.length);
        return sendRequest(createRequest(BATCH_PATH).POST(BodyPublishers.ofString(body)));
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(createUri(path))
                .header("User-Agent", "git-lfs/3.3.0")
                .header("X-Forwarded-For", "127.0.0.1");
    }
}
