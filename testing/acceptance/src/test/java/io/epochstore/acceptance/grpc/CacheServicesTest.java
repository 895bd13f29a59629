package io.epochstore.acceptance.grpc;

import static io.epochstore.acceptance.grpc.CacheClient.computeDigest;
import static io.epochstore.acceptance.grpc.CacheClient.createContent;
import static io.epochstore.acceptance.grpc.CacheClient.createWriteName;
import static io.epochstore.acceptance.grpc.CacheClient.formatReadName;
import static io.epochstore.acceptance.grpc.CacheClient.selectZstd;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.ByteString;
import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.Diagnostics;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.common.Json;
import io.epochstore.common.Polling;
import io.epochstore.common.Tokens;
import io.epochstore.core.map.OperationType;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.credentials.NamedTokens;
import io.epochstore.grpc.CacheMethods;
import io.epochstore.launcher.ClusterManifest;
import io.epochstore.net.security.NamedToken;
import io.epochstore.net.security.Role;
import io.epochstore.reapi.SizedDigests;
import io.epochstore.reapi.proto.ActionResult;
import io.epochstore.reapi.proto.BatchReadBlobsResponse;
import io.epochstore.reapi.proto.BatchUpdateBlobsResponse;
import io.epochstore.reapi.proto.CacheCapabilities;
import io.epochstore.reapi.proto.Compressor;
import io.epochstore.reapi.proto.DigestFunction;
import io.epochstore.reapi.proto.Directory;
import io.epochstore.reapi.proto.FindMissingBlobsRequest;
import io.epochstore.reapi.proto.GetActionResultRequest;
import io.epochstore.reapi.proto.GetCapabilitiesRequest;
import io.epochstore.reapi.proto.GetTreeRequest;
import io.epochstore.reapi.proto.GetTreeResponse;
import io.epochstore.reapi.proto.OutputFile;
import io.epochstore.reapi.proto.QueryWriteStatusResponse;
import io.epochstore.reapi.proto.SizedDigest;
import io.epochstore.reapi.proto.UpdateActionResultRequest;
import io.epochstore.reapi.proto.WriteRequest;
import io.epochstore.reapi.proto.WriteResponse;
import io.grpc.Status;
import io.grpc.Status.Code;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Remote Execution API's cache services on a healthy cluster with TLS. */
class CacheServicesTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private final CacheClient client = new CacheClient(FIXTURE, "node-1");

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createC1Options().setTlsEnabled(true));
    }

    @Test
    void diagnosticsNameTheClientAndItsHotBlob() {
        SizedDigest digest = client.saveBlob(CacheClient.createContent(1 << 20));

        Polling.waitUntil("the blob and the client are listed", ClusterFixture.TIMEOUT, () -> {
            client.readBlob(digest);
            Diagnostics diagnostics =
                    FIXTURE.getAdminClient().sendRequest(AdminRoute.DIAGNOSTICS).value();
            return diagnostics.hotBlobs().stream()
                            .anyMatch(blob -> blob.digest().toString().equals(digest.getHash()))
                    && diagnostics.heavyClients().stream()
                            .anyMatch(entry -> entry.protocol().equals("grpc")
                                    && entry.name().startsWith("grpc-java"));
        });
    }

    @Test
    void publishesAddressAndCountsCalls() throws Exception {
        CacheCapabilities capabilities = client.sendRequest(
                        CacheMethods.GET_CAPABILITIES, GetCapabilitiesRequest.getDefaultInstance())
                .awaitResponse()
                .getCacheCapabilities();

        assertThat(capabilities.getDigestFunctionsList()).containsExactly(DigestFunction.SHA256);
        assertThat(capabilities.getSupportedCompressorsList()).containsExactly(Compressor.ZSTD);
        HttpResponse<byte[]> metrics = FIXTURE.sendRequest(FIXTURE.createRequest("node-1", "/metrics"));
        assertThat(new String(metrics.body(), StandardCharsets.UTF_8))
                .contains(
                        "epochstore_node_grpc_calls_total{method=\"GetCapabilities\",node=\"node-1\",status=\"OK\"} 1");
        assertThat(Json.MAPPER
                        .readTree(FIXTURE.getClusterDirectory().resolve("cluster.json"))
                        .at("/nodes/0/grpc_address")
                        .asString())
                .isEqualTo(metrics.uri().getAuthority());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 65_536, 65_537, 1_048_577, 20_000_000})
    void streamsBlobsThatOtherProtocolsSee(int size) {
        ByteString content = createContent(size);
        SizedDigest digest = computeDigest(content);
        String name = "team/main/" + createWriteName(digest) + "/frame.exr";

        assertThat(client.writeData(name, 0, content, true).awaitResponse().getCommittedSize())
                .isEqualTo(size);

        assertThat(client.queryWrite(name).getComplete()).isTrue();
        assertThat(FIXTURE.getClient().get(SizedDigests.parseDigest(digest))).isEqualTo(content.toByteArray());
        assertThat(new CacheClient(FIXTURE, "node-2").readData("team/main/" + formatReadName(digest), 0, 0))
                .isEqualTo(content);
        assertThat(client.readData(formatReadName(digest), size / 2, 1000))
                .isEqualTo(content.substring(size / 2, Math.min(size, size / 2 + 1000)));
        assertThat(client.readData(formatReadName(digest), size, 0)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"200, 3", "5000000, 3", "12000000, 19"})
    void compressesBothWays(int size, int level) throws IOException {
        ByteString content = createContent(size / 2).concat(ByteString.copyFrom(new byte[size / 2]));
        SizedDigest digest = computeDigest(content);
        ByteString data = ByteString.copyFrom(Zstd.compress(content.toByteArray(), level));

        WriteResponse response = client.writeData(selectZstd(createWriteName(digest)), 0, data, true)
                .awaitResponse();

        assertThat(response.getCommittedSize()).isEqualTo(data.size());
        assertThat(client.readBlob(digest)).isEqualTo(content);
        ByteString compressed = client.readData(selectZstd(formatReadName(digest)), 10, 0);
        assertThat(compressed.size()).isLessThan(size * 3 / 4);
        try (var input = new ZstdInputStream(compressed.newInput())) {
            assertThat(ByteString.readFrom(input)).isEqualTo(content.substring(10));
        }
    }

    @Test
    void acceptsALaterZstdFrameWithALargerWindow() {
        ByteString half = createContent(1000).concat(ByteString.copyFrom(new byte[5_000_000]));
        // These levels have windows of 2 MiB and 4 MiB.
        ByteString data = ByteString.copyFrom(Zstd.compress(half.toByteArray(), 3))
                .concat(ByteString.copyFrom(Zstd.compress(half.toByteArray(), 12)));
        SizedDigest digest = computeDigest(half.concat(half));

        client.writeData(selectZstd(createWriteName(digest)), 0, data, true).awaitResponse();

        assertThat(client.readBlob(digest)).isEqualTo(half.concat(half));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesOnOtherConnectionsAfterDisconnects(boolean isCompressed) {
        ByteString content = createContent(12_000_000);
        SizedDigest digest = computeDigest(content);
        String name = isCompressed ? selectZstd(createWriteName(digest)) : createWriteName(digest);
        assertThat(client.queryWrite(name)).isEqualTo(QueryWriteStatusResponse.getDefaultInstance());

        int offset = 0;
        // The connections stay open until all are made, so that they are on different loops.
        List<CacheClient> writers = Stream.generate(() -> new CacheClient(FIXTURE, "node-1"))
                .limit(3)
                .toList();
        writers.forEach(writer -> writer.queryWrite(name));
        for (CacheClient writer : writers) {
            ByteString data = encodeData(content.substring(offset), isCompressed);
            writer.writeData(name, offset, data.substring(0, 3_000_000), false);
            long minOffset = offset + 2_000_000L;
            Polling.waitUntil(
                    "the node has " + minOffset + " bytes",
                    ClusterFixture.TIMEOUT,
                    () -> client.queryWrite(name).getCommittedSize() >= minOffset);
            offset = (int) client.queryWrite(name).getCommittedSize();
            writer.close();
        }
        assertThat(client.findMissing(List.of(digest))).containsExactly(digest);
        client.writeData(name, offset, encodeData(content.substring(offset), isCompressed), true)
                .awaitResponse();

        assertThat(client.readBlob(digest)).isEqualTo(content);
    }

    @Test
    void neverReportsFullSizeBeforeFinishWrite() {
        ByteString content = createContent(300_000);
        SizedDigest digest = computeDigest(content);
        String name = createWriteName(digest);

        long offset = client.writeData(name, 0, content, false)
                .endInput()
                .awaitResponse()
                .getCommittedSize();

        assertThat(offset).isEqualTo(content.size() - 1);
        assertThat(client.queryWrite(name).getCommittedSize()).isEqualTo(offset);
        assertThat(client.findMissing(List.of(digest))).containsExactly(digest);
        client.writeData(name, offset, content.substring((int) offset), true).awaitResponse();
        assertThat(client.findMissing(List.of(digest))).isEmpty();
    }

    @Test
    void endsWriteOfSavedBlobEarly() {
        ByteString content = createContent(3_000_000);
        SizedDigest digest = client.saveBlob(content);
        ByteString compressedStart = encodeData(content, true).substring(0, 1000);

        assertThat(client.writeData(createWriteName(digest), 0, content.substring(0, 1000), false)
                        .awaitResponse()
                        .getCommittedSize())
                .isEqualTo(content.size());
        assertThat(client.writeData(selectZstd(createWriteName(digest)), 0, compressedStart, false)
                        .awaitResponse()
                        .getCommittedSize())
                .isEqualTo(-1);
    }

    @Test
    void resumedWriteOfASavedBlobSucceeds() {
        ByteString content = createContent(1000);
        client.saveBlob(content);

        assertThat(client.writeData(createWriteName(computeDigest(content)), 1, content.substring(1), true)
                        .awaitResponses())
                .singleElement()
                .satisfies(response -> assertThat(response.getCommittedSize()).isEqualTo(content.size()));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 5_000_000})
    void storesNothingOfInvalidWrite(int size) {
        ByteString content = createContent(size);
        SizedDigest digest = computeDigest(content);
        ByteString zstdBomb = encodeData(ByteString.copyFrom(new byte[50_000_000]), true);

        client.writeData(createWriteName(digest), 0, createContent(size), true)
                .assertFailure(Code.INVALID_ARGUMENT, "DIGEST_MISMATCH");
        client.writeData(createWriteName(digest), 0, content.substring(1), true)
                .assertFailure(Code.INVALID_ARGUMENT, "size=" + (size - 1));
        client.writeData(createWriteName(digest), 1, content.substring(1), true)
                .assertFailure(Code.ABORTED, "committed_size=0");
        client.writeData(createWriteName(digest), -1, content, true)
                .assertFailure(Code.INVALID_ARGUMENT, "write_offset=-1");
        client.writeData(selectZstd(createWriteName(digest)), 0, content, true)
                .assertFailure(Code.INVALID_ARGUMENT, "invalid zstd data");
        client.writeData(selectZstd(createWriteName(digest)), 0, zstdBomb, true)
                .assertFailure(Code.INVALID_ARGUMENT, "expected " + size);
        client.writeData(formatReadName(digest), 0, content, true)
                .assertFailure(Code.INVALID_ARGUMENT, "invalid resource_name");
        client.writeData(
                        createWriteName(
                                digest.toBuilder().setSizeBytes(1L << 40).build()),
                        0,
                        content,
                        false)
                .assertFailure(Code.INVALID_ARGUMENT, "TOO_LARGE");
        client.writeData(createWriteName(digest), 0, content.substring(0, 10), false)
                .sendMessage(WriteRequest.newBuilder().setWriteOffset(11).build())
                .assertFailure(Code.INVALID_ARGUMENT, "write_offset=11, expected 10");
        client.startCall(CacheMethods.WRITE).endInput().assertFailure(Code.INVALID_ARGUMENT, "no request message");

        client.startRead(formatReadName(digest), 0, 0).assertFailure(Code.NOT_FOUND, digest.getHash());
    }

    @Test
    void refusesInvalidRead() {
        SizedDigest digest = client.saveBlob(createContent(100));
        String name = formatReadName(digest);

        client.startRead(name, 101, 0).assertFailure(Code.OUT_OF_RANGE, "read_offset=101");
        client.startRead(name, 0, -1).assertFailure(Code.INVALID_ARGUMENT, "read_limit=-1");
        client.startRead(selectZstd(name), 0, 5).assertFailure(Code.INVALID_ARGUMENT, "read_limit=5");
        client.startRead(name + "0", 0, 0).assertFailure(Code.INVALID_ARGUMENT, "has size=100");
        client.startRead(name.replace("/100", "/99"), 0, 0).assertFailure(Code.INVALID_ARGUMENT, "size");
        client.startRead(name.replace("blobs/", "blobs/blake3/"), 0, 0)
                .assertFailure(Code.INVALID_ARGUMENT, "invalid resource_name");
    }

    @Test
    void transfersBatchesInOrder() {
        List<ByteString> contents = IntStream.range(0, 600)
                .mapToObj(index -> createContent(index == 7 ? 1_500_000 : 16 + 4 * index))
                .toList();
        List<SizedDigest> digests =
                contents.stream().map(CacheClient::computeDigest).toList();
        assertThat(client.findMissing(digests)).isEqualTo(digests);

        assertThat(client.updateBatch(digests, contents).awaitResponse().getResponsesList())
                .allMatch(response -> response.getStatus().getCode() == Code.OK.value())
                .extracting(BatchUpdateBlobsResponse.Response::getDigest)
                .isEqualTo(digests);

        assertThat(client.findMissing(digests)).isEmpty();
        assertThat(client.readBatch(digests).awaitResponse().getResponsesList())
                .extracting(BatchReadBlobsResponse.Response::getData)
                .isEqualTo(contents);
    }

    @Test
    void givesEachBlobOfBatchItsOwnStatus() {
        ByteString content = createContent(100);
        SizedDigest digest = computeDigest(content);
        List<SizedDigest> digests = List.of(
                digest,
                computeDigest(createContent(100)),
                digest.toBuilder().setSizeBytes(99).build(),
                digest.toBuilder().setHash("abc").build());

        assertThat(client.updateBatch(digests, Collections.nCopies(4, content))
                        .awaitResponse()
                        .getResponsesList())
                .extracting(response ->
                        Status.fromCodeValue(response.getStatus().getCode()).getCode())
                .containsExactly(Code.OK, Code.INVALID_ARGUMENT, Code.INVALID_ARGUMENT, Code.INVALID_ARGUMENT);
        assertThat(client.readBatch(digests).awaitResponse().getResponsesList())
                .allMatch(response ->
                        response.getData().isEmpty() || response.getData().equals(content))
                .extracting(response ->
                        Status.fromCodeValue(response.getStatus().getCode()).getCode())
                .containsExactly(Code.OK, Code.NOT_FOUND, Code.INVALID_ARGUMENT, Code.INVALID_ARGUMENT);
    }

    @Test
    void refusesRequestsBeyondLimits() {
        ByteString content = createContent(2_000_000);
        List<SizedDigest> digests = Collections.nCopies(3, computeDigest(content));

        client.readBatch(digests).assertFailure(Code.INVALID_ARGUMENT, "expected at most 3145728");
        client.updateBatch(digests.subList(0, 2), List.of(content, content))
                .assertFailure(Code.INVALID_ARGUMENT, "4000000 bytes");
        client.updateBatch(digests, Collections.nCopies(3, content)).assertFailure(Code.RESOURCE_EXHAUSTED, "4194304");
        client.sendRequest(
                        CacheMethods.FIND_MISSING_BLOBS,
                        FindMissingBlobsRequest.newBuilder()
                                .setDigestFunctionValue(9)
                                .build())
                .assertFailure(Code.INVALID_ARGUMENT, "digest_function=9");
        assertThat(client.findMissing(List.of())).isEmpty();
        assertThat(client.readBatch(List.of()).awaitResponse().getResponsesList())
                .isEmpty();
    }

    @Test
    void reportsSavedHashWithAnotherSizeAsMissing() {
        SizedDigest saved = client.saveBlob(createContent(2000));
        SizedDigest shorter = saved.toBuilder().setSizeBytes(1999).build();
        SizedDigest longerEmpty =
                computeDigest(ByteString.EMPTY).toBuilder().setSizeBytes(1).build();

        assertThat(client.findMissing(List.of(shorter, saved, longerEmpty))).containsExactly(shorter, longerEmpty);
    }

    @Test
    void hasEmptyBlobWithoutUpload() {
        SizedDigest digest = computeDigest(ByteString.EMPTY);

        assertThat(client.findMissing(List.of(digest))).isEmpty();
        assertThat(client.readBlob(digest)).isEmpty();
        assertThat(client.readBatch(List.of(digest))
                        .awaitResponse()
                        .getResponses(0)
                        .getStatus()
                        .getCode())
                .isZero();
    }

    @Test
    void listsEachDirectoryOnceAndResumesFromPageToken() {
        Directory leaf = createDirectory();
        Directory absent = createDirectory();
        Directory left = createDirectory(absent, leaf);
        Directory right = createDirectory(leaf, Directory.getDefaultInstance());
        Directory root = createDirectory(left, right);
        Stream.of(leaf, left, right, root).forEach(directory -> client.saveBlob(directory.toByteString()));

        List<GetTreeResponse> pages = getTree(root, 1, "").awaitResponses();

        assertThat(pages).allMatch(page -> page.getDirectoriesCount() <= 1);
        assertThat(pages)
                .flatExtracting(GetTreeResponse::getDirectoriesList)
                .containsExactly(root, left, right, leaf, Directory.getDefaultInstance());
        assertThat(pages.getLast().getNextPageToken()).isEmpty();
        assertThat(getTree(root, 0, pages.get(1).getNextPageToken()).awaitResponses())
                .flatExtracting(GetTreeResponse::getDirectoriesList)
                .containsExactly(right, leaf, Directory.getDefaultInstance());
        getTree(absent, 0, "").assertFailure(Code.NOT_FOUND, "no blob");
        getTree(root, 0, "next").assertFailure(Code.INVALID_ARGUMENT, "page_token");

        client.saveBlob(absent.toByteString());
        getTree(root, 0, pages.get(pages.size() - 2).getNextPageToken()).assertFailure(Code.ABORTED, "page_token");
    }

    @Test
    void returnsActionResultOnlyOnceItsOutputsAreSaved() throws Exception {
        ByteString output = createContent(100);
        SizedDigest action = computeDigest(createContent(100));
        ActionResult result = ActionResult.newBuilder()
                .addOutputFiles(OutputFile.newBuilder().setPath("frame.exr").setDigest(computeDigest(output)))
                .setStdoutDigest(computeDigest(ByteString.EMPTY))
                .build();
        var update = UpdateActionResultRequest.newBuilder()
                .setActionDigest(action)
                .setActionResult(result)
                .build();
        var query = GetActionResultRequest.newBuilder().setActionDigest(action).build();
        var otherClient = new CacheClient(FIXTURE, "node-2");

        assertThat(client.sendRequest(CacheMethods.UPDATE_ACTION_RESULT, update).awaitResponse())
                .isEqualTo(result);
        otherClient.sendRequest(CacheMethods.GET_ACTION_RESULT, query).assertFailure(Code.NOT_FOUND, action.getHash());
        client.saveBlob(output);

        assertThat(otherClient
                        .sendRequest(CacheMethods.GET_ACTION_RESULT, query)
                        .awaitResponse())
                .isEqualTo(result);
        assertThat(FIXTURE.sendRequest(FIXTURE.createRequest("node-3", "/ac/" + action.getHash()))
                        .body())
                .isEqualTo(result.toByteArray());
        client.sendRequest(
                        CacheMethods.GET_ACTION_RESULT,
                        query.toBuilder().setInstanceName("other").build())
                .assertFailure(Code.NOT_FOUND, action.getHash());
        new CacheClient(FIXTURE, "node-1", FIXTURE.getCluster().getCredentials().readToken(Role.READ))
                .sendRequest(CacheMethods.UPDATE_ACTION_RESULT, update)
                .assertFailure(Code.PERMISSION_DENIED, "role write");
    }

    @Test
    void advertisesOnlyWhatTheCallerCanDo() {
        var reader = new CacheClient(
                FIXTURE, "node-2", FIXTURE.getCluster().getCredentials().readToken(Role.READ));
        var writer = new CacheClient(FIXTURE, "node-2");
        assertThat(reader.getCapabilities("").getActionCacheUpdateCapabilities().getUpdateEnabled())
                .isFalse();
        assertThat(writer.getCapabilities("").getActionCacheUpdateCapabilities().getUpdateEnabled())
                .isTrue();

        List<ByteString> contents = Stream.generate(() -> createContent(200))
                .limit(writer.getCapabilities("").getMaxBatchTotalSizeBytes() / 200)
                .toList();
        List<SizedDigest> digests =
                contents.stream().map(CacheClient::computeDigest).toList();
        assertThat(writer.updateBatch(digests, contents).awaitResponse().getResponsesList())
                .allMatch(response -> response.getStatus().getCode() == 0);
        assertThat(reader.readBatch(digests).awaitResponse().getResponsesList())
                .extracting(response -> response.getData())
                .isEqualTo(contents);
    }

    @Test
    void instanceNameSelectsTheNamespaceOfWritesAndChecks() {
        FIXTURE.getAdminClient()
                .runOperation(
                        OperationRequest.ofNamespace(OperationType.CREATE_NAMESPACE, "own"), ClusterFixture.TIMEOUT);
        Path tokenFile = new NamedTokens(FIXTURE.getCluster().getCredentials())
                .createToken(new NamedToken("ci", List.of("own")));
        var limited = new CacheClient(FIXTURE, "node-3", Tokens.readFile(tokenFile));
        Polling.waitUntil(
                "the node to load the token",
                ClusterFixture.TIMEOUT,
                () -> limited.sendRequest(CacheMethods.GET_CAPABILITIES, GetCapabilitiesRequest.getDefaultInstance())
                        .awaitStatus()
                        .isOk());
        assertThat(limited.getCapabilities("ns/own/x")
                        .getActionCacheUpdateCapabilities()
                        .getUpdateEnabled())
                .isTrue();
        assertThat(limited.getCapabilities("")
                        .getActionCacheUpdateCapabilities()
                        .getUpdateEnabled())
                .isFalse();

        for (int size : List.of(100, 3_000_000)) {
            ByteString content = createContent(size);
            SizedDigest digest = client.saveBlob(content);
            String name = createWriteName(digest);
            var check = FindMissingBlobsRequest.newBuilder().addBlobDigests(digest);
            limited.sendRequest(CacheMethods.FIND_MISSING_BLOBS, check.build())
                    .assertFailure(Code.PERMISSION_DENIED, "limited");
            limited.writeData(name, 0, content, true).assertFailure(Code.PERMISSION_DENIED, "limited");
            limited.updateBatch(List.of(digest), List.of(content)).assertFailure(Code.PERMISSION_DENIED, "limited");
            limited.sendRequest(
                            CacheMethods.GET_ACTION_RESULT,
                            GetActionResultRequest.newBuilder()
                                    .setActionDigest(digest)
                                    .build())
                    .assertFailure(Code.PERMISSION_DENIED, "limited");
            client.writeData("ns/absent/" + name, 0, content, true)
                    .assertFailure(Code.INVALID_ARGUMENT, "UNKNOWN_NAMESPACE");
            assertThat(limited.readBlob(digest)).isEqualTo(content);

            check.setInstanceName("ns/own");
            assertThat(limited.sendRequest(CacheMethods.FIND_MISSING_BLOBS, check.build())
                            .awaitResponse()
                            .getMissingBlobDigestsList())
                    .containsExactly(digest);
            assertThat(limited.queryWrite("ns/own/" + name).getComplete()).isFalse();
            limited.writeData("ns/own/" + name, 0, content, true).awaitResponse();
            assertThat(limited.sendRequest(CacheMethods.FIND_MISSING_BLOBS, check.build())
                            .awaitResponse()
                            .getMissingBlobDigestsList())
                    .isEmpty();
        }
        limited.sendRequest(
                        CacheMethods.GET_CAPABILITIES,
                        GetCapabilitiesRequest.newBuilder()
                                .setInstanceName("ns/absent")
                                .build())
                .assertFailure(Code.INVALID_ARGUMENT, "UNKNOWN_NAMESPACE");
    }

    @Test
    void refusesActionResultWithInvalidOutputDigest() {
        for (OutputFile.Builder output : List.of(
                OutputFile.newBuilder().setPath("a"),
                OutputFile.newBuilder()
                        .setPath("a")
                        .setDigest(SizedDigest.newBuilder().setHash("zz").setSizeBytes(1)))) {
            var update = UpdateActionResultRequest.newBuilder()
                    .setActionDigest(computeDigest(createContent(100)))
                    .setActionResult(ActionResult.newBuilder().addOutputFiles(output))
                    .build();

            client.sendRequest(CacheMethods.UPDATE_ACTION_RESULT, update)
                    .assertFailure(Code.INVALID_ARGUMENT, "invalid output digest");
        }
    }

    @Test
    void checksTokenAndRole() {
        CredentialsDirectory credentials = FIXTURE.getCluster().getCredentials();
        var reader = new CacheClient(FIXTURE, "node-1", credentials.readToken(Role.READ));
        ByteString content = createContent(100);
        SizedDigest digest = computeDigest(content);

        reader.writeBlob(content).assertFailure(Code.PERMISSION_DENIED, "role write");
        reader.updateBatch(List.of(digest), List.of(content)).assertFailure(Code.PERMISSION_DENIED, "role write");
        new CacheClient(FIXTURE, "node-1", credentials.readToken(Role.WRITE)).saveBlob(content);
        assertThat(reader.readBlob(digest)).isEqualTo(content);
        new CacheClient(FIXTURE, "node-1", null)
                .readBatch(List.of(digest))
                .assertFailure(Code.UNAUTHENTICATED, "Bearer TOKEN");
        new CacheClient(FIXTURE, "node-1", "0".repeat(64))
                .readBatch(List.of(digest))
                .assertFailure(Code.UNAUTHENTICATED, "not valid");
        new CacheClient(FIXTURE, "node-1", credentials.readToken(Role.ADMIN_READ))
                .readBatch(List.of(digest))
                .assertFailure(Code.PERMISSION_DENIED, "role read");
    }

    @Test
    void servesHttp1ToClientThatAlsoOffersHttp2() {
        ClusterManifest manifest = FIXTURE.getCluster().getManifest();

        CommandResult result = Commands.runProcess(Commands.createProgram(
                "curl",
                "--http2",
                "--fail",
                "--cacert",
                manifest.caFile(),
                "--write-out",
                "%{http_version}",
                manifest.nodes().getFirst().httpUrl().resolve("/healthz")));

        assertThat(result.assertSuccess().stdout()).isEqualTo("1.1");
    }

    private TestCall<GetTreeRequest, GetTreeResponse> getTree(Directory root, int pageSize, String pageToken) {
        return client.sendRequest(
                CacheMethods.GET_TREE,
                GetTreeRequest.newBuilder()
                        .setRootDigest(computeDigest(root.toByteString()))
                        .setPageSize(pageSize)
                        .setPageToken(pageToken)
                        .build());
    }

    /** Returns a directory that differs from every other one. */
    private static Directory createDirectory(Directory... children) {
        var directory = Directory.newBuilder();
        directory.addFilesBuilder().setName("file").setDigest(computeDigest(createContent(16)));
        for (int index = 0; index < children.length; index++) {
            directory
                    .addDirectoriesBuilder()
                    .setName("child-" + index)
                    .setDigest(computeDigest(children[index].toByteString()));
        }
        return directory.build();
    }

    private static ByteString encodeData(ByteString content, boolean isCompressed) {
        return isCompressed ? ByteString.copyFrom(Zstd.compress(content.toByteArray())) : content;
    }
}
