package io.epochstore.acceptance.grpc;

import static io.epochstore.acceptance.grpc.CacheClient.computeDigest;
import static io.epochstore.acceptance.grpc.CacheClient.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.common.Polling;
import io.epochstore.grpc.CacheMethods;
import io.epochstore.reapi.proto.ActionResult;
import io.epochstore.reapi.proto.GetActionResultRequest;
import io.epochstore.reapi.proto.SizedDigest;
import io.epochstore.reapi.proto.UpdateActionResultRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UnreadResultTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void survivesUnreadActionResultsOfTwiceItsHeap() throws InterruptedException {
        fixture.startCluster(ClusterFixture.createOptions().setLedgerCount(1).setHeapSize("192m"));
        var client = new CacheClient(fixture, "node-1");
        SizedDigest actionDigest = computeDigest(createContent(16));
        ActionResult result =
                ActionResult.newBuilder().setStdoutRaw(createContent(3_500_000)).build();
        client.sendRequest(
                        CacheMethods.UPDATE_ACTION_RESULT,
                        UpdateActionResultRequest.newBuilder()
                                .setActionDigest(actionDigest)
                                .setActionResult(result)
                                .build())
                .awaitResponse();
        var request = GetActionResultRequest.newBuilder()
                .setActionDigest(actionDigest)
                .build();

        List<TestCall<?, ?>> calls = new ArrayList<>();
        for (int index = 0; index < 120; index++) {
            calls.add(client.sendUnreadRequest(CacheMethods.GET_ACTION_RESULT, request));
            // Concurrent lookups would be misses.
            Thread.sleep(40);
        }
        calls.forEach(TestCall::requestResponses);
        calls.forEach(TestCall::awaitStatus);

        assertThat(fixture.getCluster().findProcess("node-1")).isPresent();
        Polling.waitUntil(
                "a hit",
                ClusterFixture.TIMEOUT,
                () -> client.sendRequest(CacheMethods.GET_ACTION_RESULT, request)
                        .awaitStatus()
                        .isOk());
    }
}
