package io.epochstore.acceptance.gateway;

import static io.epochstore.acceptance.gateway.GatewayClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.reapi.SizedDigests;
import io.epochstore.reapi.proto.ActionResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Each way to skip the upload of a duplicate, while its stored copies are corrupt and no node has noticed. */
class CorruptDuplicateTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private final GatewayClient gateway = new GatewayClient(FIXTURE, "node-1");

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(
                ClusterFixture.createOptions().setNodeCount(3).setRackCount(3).putSetting("scrub_rate", "0"));
        FIXTURE.getAdminClient().waitUntilSettled(ClusterFixture.TIMEOUT);
    }

    @ParameterizedTest
    @CsvSource({
        "1000, 2, true",
        "1000, 3, true",
        "3000000, 2, true",
        "3000000, 3, true",
        "200000, 3, false",
        "3000000, 3, false"
    })
    void acknowledgedPutLeavesTwoIntactCopies(int size, int corruptCount, boolean expectsContinue) throws IOException {
        SavedBlob blob = saveAndCorruptBlob(size, corruptCount);

        int status = gateway.sendRequest(gateway.createPut(blob.generateBytes()).expectContinue(expectsContinue))
                .statusCode();

        assertThat(status).isIn(200, 201);
        assertThat(countIntactCopies(blob)).isGreaterThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 3_000_000})
    void verifiedExistenceCheckReportsOnlyTheCorruptBlob(int size) throws IOException {
        String intactDigest = saveAndCorruptBlob(size, 0).digest().toString();
        String corruptDigest = saveAndCorruptBlob(size, 3).digest().toString();

        JsonNode result = parseJson(gateway.postJson(
                "/v1/find-missing", Map.of("digests", List.of(intactDigest, corruptDigest), "verify", true)));

        assertThat(result.path("missing").valueStream().map(JsonNode::asString)).containsExactly(corruptDigest);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 3_000_000})
    void existenceChecksVerifyByDefault(int size) throws IOException {
        String httpDigest = saveAndCorruptBlob(size, 3).digest().toString();
        Digest javaDigest = saveAndCorruptBlob(size, 3).digest();

        JsonNode result = parseJson(gateway.postJson("/v1/find-missing", Map.of("digests", List.of(httpDigest))));

        assertThat(result.path("missing").valueStream().map(JsonNode::asString)).containsExactly(httpDigest);
        assertThat(FIXTURE.createClient(builder -> builder)
                        .findMissing(List.of(javaDigest))
                        .missing())
                .containsExactly(javaDigest);
    }

    @Test
    void actionResultWithACorruptOutputIsAMiss() throws IOException {
        Digest output = saveAndCorruptBlob(1000, 3).digest();
        var cache = new CacheClient(gateway);

        cache.putValue(
                "/ac/" + output,
                ActionResult.newBuilder()
                        .setStdoutDigest(SizedDigests.createMessage(output, 1000))
                        .build()
                        .toByteArray());

        cache.assertMiss("/ac/" + output);
    }

    @Test
    void lfsBatchAsksForTheUpload() throws IOException {
        Map<String, Object> pointer =
                Map.of("oid", saveAndCorruptBlob(1000, 3).digest().toString(), "size", 1000);

        JsonNode result = parseJson(
                gateway.postJson("/lfs/objects/batch", Map.of("operation", "upload", "objects", List.of(pointer))));

        assertThat(result.at("/objects/0/actions").has("upload")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--verify", "--tree", "--"})
    void putUploadsSmallFilesAgain(String option) throws IOException {
        List<SavedBlob> blobs = List.of(saveAndCorruptBlob(1000, 2), saveAndCorruptBlob(1000, 3));
        Path directory = Files.createDirectory(FIXTURE.getScratchDirectory().resolve("files" + option));
        for (SavedBlob blob : blobs) {
            Files.write(directory.resolve(blob.digest().toString()), blob.generateBytes());
        }

        FIXTURE.runCli("put", option, directory).assertSuccess();

        assertThat(blobs).allMatch(blob -> countIntactCopies(blob) >= 2);
    }

    private SavedBlob saveAndCorruptBlob(int size, int corruptCount) throws IOException {
        BlobContent content = new BlobContent(new SplittableRandom().nextLong(), size);
        SavedBlob blob = new SavedBlob(gateway.putBlob(content.generateBytes(0, size)), content, 0);
        Polling.waitUntil(
                "3 copies of " + blob.digest(),
                ClusterFixture.TIMEOUT,
                () -> FIXTURE.getAdminClient()
                                .locateBlob(blob.digest())
                                .holders()
                                .size()
                        == 3);
        for (DataDirectory directory : listDirectories().subList(0, corruptCount)) {
            directory.flipBit(blob);
        }
        return blob;
    }

    private static long countIntactCopies(SavedBlob blob) {
        return listDirectories().stream()
                .filter(directory -> directory.hasIntactBytes(blob))
                .count();
    }

    private static List<DataDirectory> listDirectories() {
        return FIXTURE.getCluster().getManifest().nodes().stream()
                .map(node -> new DataDirectory(FIXTURE, node.name()))
                .toList();
    }
}
