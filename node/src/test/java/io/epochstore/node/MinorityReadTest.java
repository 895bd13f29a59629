package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest.ListBlobs;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that is cut off from the ledger serves its blobs, whatever else clients with a newer map request. */
class MinorityReadTest extends NodeTestBase {
    private static final Digest MISSING_DIGEST = Digest.compute(new byte[1]);

    @BeforeEach
    void saveBlob() {
        assertThat(call(0, new Put(firstEpoch, DIGEST, new Payload(CONTENT)))).isInstanceOf(Response.Stored.class);
    }

    @Test
    void missesAtAnOverdueEpochLeaveMemoryForReads() {
        long epoch = cutOffNodesAndPublish();
        Request miss = new ReadInline(epoch, MISSING_DIGEST);
        assertFailure(call(0, miss), ErrorCode.UNAVAILABLE);

        for (int index = 0; index < 3000; index++) {
            sendRequest(0, miss);
            scheduler.runFor(Duration.ofNanos(100_000));
        }

        assertThat(call(0, new ReadInline(epoch, DIGEST))).isInstanceOf(Response.Content.class);
    }

    @Test
    void waitingListingThatTakesTheWholeBudgetLeavesMemoryForReads() throws IOException {
        network.setServerMemoryBytes(1 << 20);
        restartNode(0);
        waitUntil(() -> nodes.getFirst().getReportedEpoch() > firstEpoch);
        long epoch = cutOffNodesAndPublish();

        List<Response> listingResponses = sendRequest(0, new ListBlobs(epoch, 0, DIGEST, 1));
        scheduler.runFor(Duration.ofMillis(100));

        assertThat(call(0, new ReadInline(epoch, DIGEST))).isInstanceOf(Response.Content.class);
        assertThat(listingResponses).isEmpty();
    }

    @Test
    void requestsWaitAgainAfterAnAdoption() {
        long epoch = cutOffNodesAndPublish();
        assertFailure(call(0, new ReadInline(epoch, MISSING_DIGEST)), ErrorCode.UNAVAILABLE);
        ScriptedLedger.MEMBERS.forEach(network::reconnect);
        waitUntil(() -> nodes.getFirst().getReportedEpoch() == epoch);

        List<Response> responses = sendRequest(0, new ReadInline(epoch + 1, MISSING_DIGEST));
        scheduler.runFor(Duration.ofMillis(100));
        ledger.publishNode(ledger.getMap().getNode(3));

        assertThat(awaitResponse(responses)).isEqualTo(new Response.Absent(epoch + 1));
    }

    private long cutOffNodesAndPublish() {
        ScriptedLedger.MEMBERS.forEach(network::isolate);
        ledger.publishNode(ledger.getMap().getNode(3));
        return ledger.getEpoch();
    }
}
