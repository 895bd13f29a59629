package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.node.replica.WriteWaits;
import io.epochstore.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WriteWaitTest extends NodeTestBase {
    @Test
    void slowNetworkCountsAsAWaitForTheMajority() {
        Duration latency = Duration.ofMillis(50);
        network.setConditions(NetworkConditions.RELIABLE.withLatency(latency, latency));

        Response response = awaitResponse(sendRequest(0, new BlobRequest.Put(firstEpoch, DIGEST, CONTENT)));

        assertThat(response).isInstanceOf(Response.Stored.class);
        WriteWaits waits = nodes.getFirst().getWriteWaits();
        assertThat(waits.diskNanos()).isLessThan(latency.toNanos());
        assertThat(waits.majorityNanos()).isGreaterThanOrEqualTo(2 * latency.toNanos());
        assertThat(waits.totalNanos()).isEqualTo(waits.majorityNanos());
    }

    @Test
    void largeWritesThatWaitForTheDiskShareProbes() {
        diskLatency = Duration.ofMillis(40);
        int firstProbeCount = countProbesOfWrites(1, 100_000);

        assertThat(countProbesOfWrites(20, 100_000)).isBetween(2 * firstProbeCount, 6 * firstProbeCount);
    }

    @Test
    void refusesALargeWriteThatArrivesJustAfterTheMajorityIsLost() {
        assertThat(awaitResponse(sendPut(100_000))).isInstanceOf(Response.Stored.class);
        network.setMessageFilter((_, target, _) -> ScriptedLedger.MEMBERS.contains(target));

        assertFailure(awaitResponse(sendPut(100_001)), ErrorCode.NO_QUORUM);
    }

    /** Sends a write every 2 ms, and returns the number of node 0's messages to the ledger until all are acknowledged. */
    private int countProbesOfWrites(int writeCount, int size) {
        var messageCount = new AtomicInteger();
        network.setMessageFilter((source, target, _) -> {
            messageCount.addAndGet(source.equals(getEndpoint(0)) && ScriptedLedger.MEMBERS.contains(target) ? 1 : 0);
            return false;
        });
        List<List<Response>> responses = new ArrayList<>();
        for (int index = 0; index < writeCount; index++) {
            responses.add(sendPut(size));
            scheduler.runFor(Duration.ofMillis(2));
        }
        assertThat(responses.stream().map(this::awaitResponse)).hasOnlyElementsOfType(Response.Stored.class);
        return messageCount.get();
    }

    private List<Response> sendPut(int size) {
        byte[] content = new byte[size];
        scheduler.splitRandom().nextBytes(content);
        return sendRequest(0, new BlobRequest.Put(firstEpoch, Digest.compute(content), content));
    }
}
