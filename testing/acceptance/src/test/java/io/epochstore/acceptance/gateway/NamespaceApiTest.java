package io.epochstore.acceptance.gateway;

import static io.epochstore.acceptance.gateway.GatewayClient.assertError;
import static io.epochstore.acceptance.gateway.GatewayClient.createContent;
import static io.epochstore.acceptance.gateway.GatewayClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.common.Polling;
import io.epochstore.common.Tokens;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.OperationType;
import io.epochstore.reapi.SizedDigests;
import io.epochstore.reapi.proto.ActionResult;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** {@code /ns/NAME} and named tokens, on a cluster with TLS. */
class NamespaceApiTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private final GatewayClient gateway = new GatewayClient(FIXTURE, "node-1");
    private final CacheClient cache = new CacheClient(gateway);

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createC1Options().setLedgerCount(1).setTlsEnabled(true));
        List.of("a", "b", "listed")
                .forEach(name -> runOperation(OperationRequest.ofNamespace(OperationType.CREATE_NAMESPACE, name)));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200_000, 5_000_000})
    void reportsABlobAsSavedOnlyInTheNamespacesThatWroteIt(int size) {
        byte[] content = createContent(size);
        Digest digest = Digest.compute(content);
        HttpResponse<byte[]> created =
                gateway.sendRequest(gateway.createRequest("/ns/a/cas").POST(BodyPublishers.ofByteArray(content)));
        assertThat(created.headers().firstValue("Location")).hasValue("/ns/a/cas/" + digest);

        assertThat(gateway.getPath("/ns/b/cas/" + digest).body()).isEqualTo(content);
        assertThat(List.of("/ns/a", "/ns/b", ""))
                .map(prefix -> isSaved(prefix, digest))
                .containsExactly(true, false, false);
        assertThat(planLfsUpload("/ns/a", content).has("actions")).isFalse();
        assertThat(planLfsUpload("/ns/b", content).at("/actions/upload/href").asString())
                .endsWith("/ns/b/cas/" + digest);

        assertThat(gateway.sendRequest(createPut("/ns/b", content).expectContinue(true))
                        .statusCode())
                .isBetween(200, 201);
        assertThat(isSaved("/ns/b", digest)).isTrue();
    }

    @Test
    void redirectKeepsTheNamespace() {
        List<String> locations = IntStream.range(0, 100)
                .mapToObj(
                        _ -> gateway.getPath("/ns/a/cas/%s?redirect=true".formatted(Digest.compute(createContent(8)))))
                .flatMap(response -> response.headers().firstValue("Location").stream())
                .toList();

        assertThat(locations).isNotEmpty().allMatch(location -> location.contains("/ns/a/cas/"));
    }

    @Test
    void actionResultHitsOnlyInItsNamespaceAndWithItsOutputsThere() {
        byte[] output = createContent(100);
        byte[] result = ActionResult.newBuilder()
                .setStdoutDigest(SizedDigests.createMessage(Digest.compute(output), output.length))
                .build()
                .toByteArray();
        String path = "/ac/" + Digest.compute(result);
        cache.putValue("/ns/a" + path, result);
        gateway.sendRequest(createPut("/ns/a", output));
        gateway.putBlob(output);
        cache.assertHit("/ns/a" + path, result);
        cache.assertMiss(path);

        cache.putValue("/ns/b" + path, result);
        cache.assertMiss("/ns/b" + path);

        gateway.sendRequest(createPut("/ns/b", output));
        cache.assertHit("/ns/b" + path, result);
    }

    @Test
    void listsEveryBlobOnceInPages() {
        List<String> expectedBlobs = new ArrayList<>();
        for (int size = 10; size < 40; size++) {
            byte[] content = createContent(size);
            gateway.sendRequest(createPut("/ns/listed", content));
            expectedBlobs.add(Digest.compute(content) + " " + size);
        }

        List<String> blobs = new ArrayList<>();
        String query = "";
        while (query != null) {
            JsonNode page = parseJson(gateway.getPath("/ns/listed/v1/blobs?limit=7" + query));
            assertThat(page.get("blobs").size()).isLessThanOrEqualTo(7);
            page.get("blobs").forEach(blob -> blobs.add(blob.get("digest").asString() + " " + blob.get("size")));
            query = page.get("next_after").isNull()
                    ? null
                    : "&after=" + page.get("next_after").asString();
        }

        assertThat(blobs).isEqualTo(expectedBlobs.stream().sorted().toList());
        assertError(gateway.getPath("/ns/listed/v1/blobs?limit=0"), 400, "INVALID_REQUEST");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/ns/absent", "/ns/A", "/ns/"})
    void refusesAnUnknownNamespace(String prefix) {
        for (HttpRequest.Builder request : listNamespaceRequests(prefix)) {
            assertError(gateway.sendRequest(request), 400, "UNKNOWN_NAMESPACE");
        }
    }

    @Test
    void refusesWritesOverTheQuota() {
        runOperation(OperationRequest.ofNamespace(OperationType.CREATE_NAMESPACE, "small", null, null, "1MiB"));

        Polling.waitUntil(
                "a refused write",
                ClusterFixture.TIMEOUT,
                () -> gateway.sendRequest(createPut("/ns/small", createContent(100_000)))
                                .statusCode()
                        != 201);

        assertError(gateway.sendRequest(createPut("/ns/small", createContent(100))), 507, "QUOTA_EXCEEDED");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 2_000_000})
    void neitherServesNorAcceptsAPurgedBlob(int size) {
        byte[] content = createContent(size);
        Digest digest = gateway.putBlob(content);
        IntStream.range(0, 20).forEach(_ -> gateway.getBlob(digest));

        CompletableFuture<Void> purge =
                CompletableFuture.runAsync(() -> runOperation(OperationRequest.ofPurge(List.of(digest))));
        // Small blobs expire within seconds, so only continued reads keep this one in the cache.
        while (!purge.isDone() && size <= Limits.MAX_INLINE_BYTES) {
            gateway.getBlob(digest);
        }
        purge.join();

        assertError(gateway.getBlob(digest), 404, "NOT_FOUND");
        assertError(gateway.sendRequest(createPut("/ns/a", content)), 410, "PURGED");
    }

    @Test
    void namedTokenUsesOnlyItsNamespacesUntilItIsRevoked() {
        String token = createToken("team-a", "--namespace=a");
        String otherToken = createToken("team-b");
        Digest foreignDigest = gateway.putBlob(createContent(100));
        runCredentials("rotate", "cluster/credentials", "write");
        runCredentials("revoke-old", "cluster/credentials", "write");
        assertThat(runCredentials("token", "list", "cluster/credentials"))
                .containsPattern("team-a +a\\s+team-b +\\(all\\)");

        for (HttpRequest.Builder request : listNamespaceRequests("/ns/a")) {
            assertThat(sendWithToken(request, token).statusCode()).isIn(200, 201, 404);
        }
        for (String prefix : List.of("", "/ns/b")) {
            listNamespaceRequests(prefix)
                    .forEach(request -> assertError(sendWithToken(request, token), 403, "FORBIDDEN"));
        }
        assertError(
                sendWithToken(gateway.createRequest("/cache/key").PUT(BodyPublishers.ofString("x")), token),
                403,
                "FORBIDDEN");
        assertThat(sendWithToken(gateway.createRequest("/cas/" + foreignDigest), token)
                        .statusCode())
                .isEqualTo(200);

        Path caFile = FIXTURE.getCluster().getCredentials().getCaFile();
        EpochstoreClient client = FIXTURE.createClient(
                builder -> builder.credentials(caFile, token).timeout(ClusterFixture.TIMEOUT));
        assertThat(client.get(foreignDigest)).hasSize(100);
        // The client reports a refusal at its timeout, since a node may yet load a new token.
        EpochstoreClient refusedClient = FIXTURE.createClient(builder -> builder.credentials(caFile, token));
        for (int size : List.of(100, 3_000_000)) {
            assertThat(isSaved(
                            "/ns/a",
                            client.withNamespace("a").put(createContent(size)).digest()))
                    .isTrue();
            assertThatThrownBy(() -> refusedClient.withNamespace("b").put(createContent(size)))
                    .hasMessageContaining("limited to the namespaces [a]");
        }
        assertThatThrownBy(() -> refusedClient.findMissing(List.of(foreignDigest)))
                .hasMessageContaining("limited to the namespaces [a]");

        runCredentials("token", "revoke", "cluster/credentials", "team-a");
        waitForStatus(token, 401);
        assertThat(sendWithToken(createPut("/ns/b", createContent(100)), otherToken)
                        .statusCode())
                .isEqualTo(201);
    }

    private String createToken(String name, String... options) {
        List<String> arguments = new ArrayList<>(List.of("token", "create", "cluster/credentials", name));
        arguments.addAll(List.of(options));
        runCredentials(arguments.toArray(String[]::new));
        String token =
                Tokens.readFile(FIXTURE.getCluster().getCredentials().getPath().resolve("tokens/" + name + ".token"));
        waitForStatus(token, 200);
        return token;
    }

    private void waitForStatus(String token, int expectedStatus) {
        FIXTURE.getCluster()
                .getManifest()
                .nodes()
                .forEach(node -> Polling.waitUntil(
                        "status=%d on %s".formatted(expectedStatus, node.name()),
                        ClusterFixture.TIMEOUT,
                        () -> sendWithToken(FIXTURE.createRequest(node.name(), "/v1/node"), token)
                                        .statusCode()
                                == expectedStatus));
    }

    /** Returns one request of each kind that uses a namespace. */
    private List<HttpRequest.Builder> listNamespaceRequests(String prefix) {
        Digest digest = Digest.compute(createContent(8));
        return List.of(
                createPut(prefix, createContent(100)),
                createPut(prefix, createContent(200_000)),
                gateway.createRequest(prefix + "/cas").POST(BodyPublishers.ofString("text")),
                gateway.createRequest(prefix + "/v1/find-missing")
                        .POST(BodyPublishers.ofString("{\"digests\": [\"%s\"]}".formatted(digest))),
                gateway.createRequest(prefix + "/lfs/objects/batch")
                        .POST(BodyPublishers.ofString(formatLfsUpload(digest, 8))),
                gateway.createRequest(prefix + "/ac/" + digest),
                gateway.createRequest(prefix + "/ac/" + digest).PUT(BodyPublishers.ofString("text")),
                gateway.createRequest(prefix + "/v1/blobs"));
    }

    private HttpRequest.Builder createPut(String prefix, byte[] content) {
        return gateway.createRequest(prefix + "/cas/" + Digest.compute(content))
                .PUT(BodyPublishers.ofByteArray(content));
    }

    private HttpResponse<byte[]> sendWithToken(HttpRequest.Builder request, String token) {
        return gateway.sendRequest(request.setHeader("Authorization", "Bearer " + token));
    }

    private boolean isSaved(String prefix, Digest digest) {
        return parseJson(gateway.postJson(prefix + "/v1/find-missing", Map.of("digests", List.of(digest.toString()))))
                .get("missing")
                .isEmpty();
    }

    private static String formatLfsUpload(Digest digest, int size) {
        return "{\"operation\": \"upload\", \"objects\": [{\"oid\": \"%s\", \"size\": %d}]}".formatted(digest, size);
    }

    private JsonNode planLfsUpload(String prefix, byte[] content) {
        return parseJson(gateway.postText(
                        prefix + "/lfs/objects/batch", formatLfsUpload(Digest.compute(content), content.length)))
                .at("/objects/0");
    }

    private static String runCredentials(String... arguments) {
        return FIXTURE.runCli(Stream.concat(Stream.of("credentials"), Stream.of(arguments))
                        .toArray())
                .assertSuccess()
                .stdout();
    }

    private static void runOperation(OperationRequest request) {
        FIXTURE.getAdminClient().runOperation(request, ClusterFixture.TIMEOUT);
    }
}
