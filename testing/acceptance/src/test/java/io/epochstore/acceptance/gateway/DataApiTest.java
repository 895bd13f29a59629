package io.epochstore.acceptance.gateway;

import static io.epochstore.acceptance.gateway.GatewayClient.assertError;
import static io.epochstore.acceptance.gateway.GatewayClient.createContent;
import static io.epochstore.acceptance.gateway.GatewayClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The HTTP data API of a healthy cluster. Blobs are written through one node and read through another. */
class DataApiTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private static final String EPOCH_HEADER = "Epochstore-Epoch";

    private final GatewayClient writer = new GatewayClient(FIXTURE, "node-1");
    private final GatewayClient reader = new GatewayClient(FIXTURE, "node-2");

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createC1Options());
        FIXTURE.getAdminClient().waitUntilSettled(ClusterFixture.TIMEOUT);
    }

    /** The sizes surround the limits of an inline blob, a chunk and an upload in memory. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 65_536, 65_537, 1_048_576, 1_048_577, 4_194_304, 4_194_305, 20_000_000})
    void storesAndReturnsBlob(int size) {
        byte[] content = createContent(size);
        String path = "/cas/" + Digest.compute(content).toString().toUpperCase(Locale.ROOT);
        if (size == 0) {
            assertThat(reader.getPath(path).statusCode())
                    .as("the empty blob needs no upload")
                    .isEqualTo(200);
        } else {
            assertError(reader.getPath(path), 404, "NOT_FOUND");
        }

        assertThat(writer.sendRequest(writer.createPut(content)).statusCode()).isEqualTo(201);

        assertThat(reader.getPath(path).body()).isEqualTo(content);
        HttpResponse<byte[]> head =
                reader.sendRequest(reader.createRequest(path).HEAD());
        assertThat(head.statusCode()).isEqualTo(200);
        assertThat(head.headers().firstValueAsLong("Content-Length")).hasValue(size);
        Polling.waitUntil(
                "a repeated PUT answers 200",
                ClusterFixture.TIMEOUT,
                () -> reader.sendRequest(reader.createPut(content)).statusCode() == 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 786_432, 786_433, 9_000_000})
    void postsChunkedBody(int size) {
        byte[] content = createContent(size);
        HttpResponse<byte[]> response = writer.postChunked(content);

        assertThat(response.statusCode()).isEqualTo(201);
        assertThat(parseJson(response).get("digest").asString())
                .isEqualTo(Digest.compute(content).toString());
        assertThat(parseJson(response).get("size").asInt()).isEqualTo(size);
        assertThat(reader.getPath(response.headers().firstValue("Location").orElseThrow())
                        .body())
                .isEqualTo(content);
    }

    @ParameterizedTest
    @CsvSource({
        "100, 0-0, 0, 0",
        "100, 10-19, 10, 19",
        "100, 90-, 90, 99",
        "100, -5, 95, 99",
        "100, -500, 0, 99",
        "100, 50-99999999999999999999999, 50, 99",
        "3000000, 1048570-2097160, 1048570, 2097160",
        "3000000, -10, 2999990, 2999999",
        "3000000, 0-, 0, 2999999"
    })
    void returnsRange(int size, String range, int expectedFirst, int expectedLast) {
        byte[] content = createContent(size);
        HttpResponse<byte[]> response = getRange(writer.putBlob(content), range);

        assertThat(response.statusCode()).isEqualTo(206);
        assertThat(response.headers().firstValue("Content-Range"))
                .hasValue("bytes %d-%d/%d".formatted(expectedFirst, expectedLast, size));
        assertThat(response.body()).isEqualTo(Arrays.copyOfRange(content, expectedFirst, expectedLast + 1));
    }

    @Test
    void refusesUnsatisfiableRangeAndIgnoresMalformedRange() {
        byte[] content = createContent(100);
        Digest digest = writer.putBlob(content);
        for (String range : List.of("100-", "100-200", "-0", "99999999999999999999999-")) {
            HttpResponse<byte[]> response = getRange(digest, range);
            assertError(response, 416, "RANGE_NOT_SATISFIABLE");
            assertThat(response.headers().firstValue("Content-Range")).hasValue("bytes */100");
        }
        Digest emptyDigest = writer.putBlob(new byte[0]);
        assertError(getRange(emptyDigest, "0-"), 416, "RANGE_NOT_SATISFIABLE");
        assertThat(getRange(emptyDigest, "-5").statusCode()).isEqualTo(200);
        for (String range : List.of("5-1", "a-b", "0-1,5-6")) {
            assertThat(getRange(digest, range).body()).isEqualTo(content);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200_000, 5_000_000})
    void refusesWrongContentEvenForSavedDigest(int size) {
        byte[] content = createContent(size);
        byte[] wrongContent = createContent(size);
        HttpRequest.Builder wrongPut = writer.createPut(content).PUT(BodyPublishers.ofByteArray(wrongContent));

        assertError(writer.sendRequest(wrongPut), 400, "DIGEST_MISMATCH");
        assertError(reader.getBlob(Digest.compute(content)), 404, "NOT_FOUND");
        Digest digest = writer.putBlob(content);
        assertError(writer.sendRequest(wrongPut), 400, "DIGEST_MISMATCH");

        assertThat(reader.getBlob(digest).body()).isEqualTo(content);
        assertError(reader.getBlob(Digest.compute(wrongContent)), 404, "NOT_FOUND");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 5_000_000})
    void storesNothingOfTruncatedUpload(int size) throws IOException {
        byte[] content = createContent(size);
        for (String framing :
                List.of("Content-Length: " + (size + 1), "Transfer-Encoding: chunked\n\n%x".formatted(size + 3))) {
            assertThat(writer.sendRawRequest("POST /cas HTTP/1.1\n" + framing, content))
                    .startsWith("HTTP/1.1 400")
                    .contains("before the request body was complete");
        }
        assertError(reader.getBlob(Digest.compute(content)), 404, "NOT_FOUND");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Type: Multipart/Form-Data; boundary=a",
                "Content-Type: text/plain\nContent-Type: multipart/mixed; boundary=a",
                "Content-Encoding: gzip",
                "Content-Encoding: identity\ncontent-encoding: gzip"
            })
    void refusesPostOfEncodedBody(String header) throws IOException {
        byte[] content = createContent(100);

        assertThat(writer.sendRawRequest("POST /cas HTTP/1.1\nContent-Length: 100\n" + header, content))
                .startsWith("HTTP/1.1 400")
                .contains("expected the blob itself");
        assertError(reader.getBlob(Digest.compute(content)), 404, "NOT_FOUND");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Transfer-Encoding: gzip, chunked", "Transfer-Encoding: chunked\nContent-Range: bytes 0-63/128"})
    void storesNothingOfCompressedOrPartialUpload(String headers) throws IOException {
        String content = Digest.compute(createContent(16)).toString();
        Digest digest = Digest.compute(content.getBytes(StandardCharsets.US_ASCII));
        byte[] body =
                "%x\r\n%s\r\n0\r\n\r\n".formatted(content.length(), content).getBytes(StandardCharsets.US_ASCII);
        for (String target : List.of("POST /cas", "PUT /cas/" + digest)) {
            assertThat(writer.sendRawRequest(target + " HTTP/1.1\n" + headers, body))
                    .startsWith("HTTP/1.1 400")
                    .contains("is not supported");
        }
        assertError(reader.getBlob(digest), 404, "NOT_FOUND");
    }

    @Test
    void skipsUploadOfSavedBlob() throws IOException {
        byte[] content = createContent(2_000_000);
        String head = "PUT /cas/%s HTTP/1.1\nContent-Length: %d\nExpect: 100-continue"
                .formatted(Digest.compute(content), content.length);

        assertThat(writer.sendRawRequest(head, content))
                .startsWith("HTTP/1.1 100")
                .contains("HTTP/1.1 201");
        try (Socket socket = reader.openSocket(head)) {
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(StandardCharsets.US_ASCII)
                    .isEqualTo("HTTP/1.1 200");
        }
    }

    @Test
    void reportsAndEnforcesEpoch() {
        HttpResponse<byte[]> response = writer.getPath("/v1/node");
        long epoch = parseJson(response).get("epoch").asLong();
        assertThat(parseJson(response).get("name").asString()).isEqualTo("node-1");
        assertThat(response.headers().firstValueAsLong(EPOCH_HEADER)).hasValue(epoch);
        byte[] content = createContent(100);

        assertError(
                writer.sendRequest(writer.createPut(content).header(EPOCH_HEADER, Long.toString(epoch - 1))),
                409,
                "STALE_EPOCH");
        assertError(writer.sendRequest(writer.createPut(content).header(EPOCH_HEADER, "soon")), 400, "INVALID_REQUEST");
        assertError(reader.getBlob(Digest.compute(content)), 404, "NOT_FOUND");
        assertThat(writer.sendRequest(writer.createPut(content).header(EPOCH_HEADER, Long.toString(epoch)))
                        .statusCode())
                .isEqualTo(201);
    }

    @Test
    void findsMissingDigestsInFullBatch() {
        List<String> expectedMissing = Stream.generate(
                        () -> Digest.compute(createContent(16)).toString())
                .limit(Limits.MAX_BATCH_DIGESTS - 1)
                .toList();
        List<String> digests = new ArrayList<>(expectedMissing);
        digests.add(writer.putBlob(createContent(100)).toString());

        JsonNode result = parseJson(reader.postJson("/v1/find-missing", Map.of("digests", digests)));
        assertThat(result.get("missing").valueStream().map(JsonNode::asString).toList())
                .isEqualTo(expectedMissing);
        assertThat(result.get("undecided").isArray()).isTrue();

        digests.add(digests.getFirst());
        assertError(reader.postJson("/v1/find-missing", Map.of("digests", digests)), 413, "TOO_LARGE");
        assertThat(parseJson(reader.postText("/v1/find-missing", "\uFEFF{\"digests\": []}\r\n"))
                        .get("missing"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "[]",
                "{}",
                "{\"digests\": [null]}",
                "{\"digests\": [\"abc\"]}",
                "{\"digests\": [1]}",
                "{\"digests\": [], \"digests\": []}",
                "{\"digest\": []}"
            })
    void refusesMalformedBatch(String body) {
        assertError(reader.postText("/v1/find-missing", body), 400, "INVALID_REQUEST");
    }

    @Test
    void refusesMalformedDigestAndOversizedBlob() throws IOException {
        assertError(reader.getPath("/cas/abc"), 400, "INVALID_REQUEST");
        assertError(reader.getPath("/cas/" + "g".repeat(64)), 400, "INVALID_REQUEST");
        assertThat(writer.sendRawRequest(
                        "POST /cas HTTP/1.1\nContent-Length: " + (Limits.MAX_BLOB_BYTES + 1), new byte[0]))
                .startsWith("HTTP/1.1 413")
                .contains("TOO_LARGE");
    }

    /** Without the memory budgets, these transfers would need several times the node's heap. */
    @Test
    void servesSmallBlobsWhileManyLargeTransfersStall() throws IOException {
        Digest largeDigest = writer.putBlob(createContent(30_000_000));
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < 300; index++) {
                sockets.add(writer.openSocket("GET /cas/" + largeDigest + " HTTP/1.1"));
                sockets.add(writer.openSocket("POST /cas HTTP/1.1\nContent-Length: 4000000"));
            }
            for (int index = 0; index < 200; index++) {
                byte[] content = createContent(4096);
                assertThat(writer.getBlob(writer.putBlob(content)).body()).isEqualTo(content);
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
        byte[] content = createContent(3_000_000);
        assertThat(writer.getBlob(writer.putBlob(content)).body()).isEqualTo(content);
    }

    private HttpResponse<byte[]> getRange(Digest digest, String range) {
        return reader.sendRequest(reader.createRequest("/cas/" + digest).header("Range", "bytes=" + range));
    }
}
