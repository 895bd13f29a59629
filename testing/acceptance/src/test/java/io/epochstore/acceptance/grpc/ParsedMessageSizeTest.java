package io.epochstore.acceptance.grpc;

import static io.epochstore.acceptance.grpc.CacheClient.computeDigest;
import static io.epochstore.acceptance.grpc.CacheClient.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.grpc.CacheMethods;
import io.epochstore.reapi.proto.ActionResult;
import io.epochstore.reapi.proto.FindMissingBlobsRequest;
import io.epochstore.reapi.proto.GetActionResultRequest;
import io.epochstore.reapi.proto.GetTreeRequest;
import io.epochstore.reapi.proto.OutputDirectory;
import io.epochstore.reapi.proto.SizedDigest;
import io.epochstore.reapi.proto.UpdateActionResultRequest;
import io.grpc.Status.Code;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A message of nearly empty fields takes up to 50 times its encoded size once it is parsed. That must not exhaust a node's heap. */
class ParsedMessageSizeTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private CacheClient client;

    @BeforeEach
    void startCluster() {
        fixture.startCluster(ClusterFixture.createOptions().setLedgerCount(1));
        client = new CacheClient(fixture, "node-1");
    }

    @AfterEach
    void checkThatTheNodeAcceptsALargeRequest() {
        List<SizedDigest> digests = IntStream.range(0, 55_000)
                .mapToObj(index -> computeDigest(ByteString.copyFromUtf8("absent-" + index)))
                .toList();
        assertThat(client.findMissing(digests)).hasSameSizeAs(digests);
    }

    @Test
    void refusesRequestsOfEmptyFields() throws IOException {
        var encoded = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(encoded);
        for (int fieldNumber = 100; fieldNumber < 850_000; fieldNumber++) {
            output.writeByteArray(fieldNumber, new byte[0]);
        }
        output.flush();
        var request = FindMissingBlobsRequest.parseFrom(encoded.toByteString());

        var calls = Stream.generate(() -> new CacheClient(fixture, "node-1"))
                .limit(4)
                .map(otherClient -> otherClient.sendRequest(CacheMethods.FIND_MISSING_BLOBS, request))
                .toList();

        calls.forEach(call -> call.assertFailure(Code.INVALID_ARGUMENT, "too many fields"));
    }

    @Test
    void refusesADirectoryOfEmptyFields() {
        // Each of these links has one unknown field.
        ByteString link = ByteString.fromHex("1a027800");
        SizedDigest directory = client.saveBlob(ByteString.copyFrom(Collections.nCopies(750_000, link)));
        SizedDigest actionDigest = computeDigest(createContent(16));
        client.sendRequest(
                        CacheMethods.UPDATE_ACTION_RESULT,
                        UpdateActionResultRequest.newBuilder()
                                .setActionDigest(actionDigest)
                                .setActionResult(ActionResult.newBuilder()
                                        .addOutputDirectories(
                                                OutputDirectory.newBuilder().setRootDirectoryDigest(directory)))
                                .build())
                .awaitResponse();

        client.sendRequest(
                        CacheMethods.GET_ACTION_RESULT,
                        GetActionResultRequest.newBuilder()
                                .setActionDigest(actionDigest)
                                .build())
                .assertFailure(Code.NOT_FOUND, "no usable result");
        client.sendRequest(
                        CacheMethods.GET_TREE,
                        GetTreeRequest.newBuilder().setRootDigest(directory).build())
                .assertFailure(Code.INVALID_ARGUMENT, "too many fields");
    }
}
