package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.LostDigest;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Stored;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P3: a write with a partition epoch is accepted in every map that has the same. */
class PartitionEpochTest extends NodeTestBase {
    @Test
    void acceptsAnOlderEpochOnlyWithItsPartitionEpoch() {
        long epoch = publishUnrelatedEpoch();
        awaitAdoption();

        assertFailure(call(0, new Put(firstEpoch, DIGEST, CONTENT)), ErrorCode.STALE_EPOCH);
        assertThat(call(0, createPut(firstEpoch, firstEpoch))).isEqualTo(new Stored(epoch, false));
        assertThat(call(0, new Commit(firstEpoch, Claim.DEFAULT_NAMESPACE_ID, DIGEST, 0, 0, true, firstEpoch)))
                .isEqualTo(new Stored(epoch, true));
    }

    @Test
    void acceptsANewerEpochWithoutItsMap() {
        blockMaps();
        long epoch = publishUnrelatedEpoch();

        assertThat(call(0, createPut(epoch, firstEpoch))).isEqualTo(new Stored(firstEpoch, false));
    }

    @Test
    void refusesANewerPartitionEpochWithoutItsMap() {
        blockMaps();
        long epoch = replaceNode0WithNode3(List.of());

        assertFailure(call(1, createPut(epoch, epoch)), ErrorCode.UNAVAILABLE);
        assertThat(holds(1, DIGEST)).isFalse();
    }

    @Test
    void refusesTheEpochOfAnEndedSet() {
        replaceNode0WithNode3(List.of());

        assertFailure(call(1, createPut(firstEpoch, firstEpoch)), ErrorCode.STALE_EPOCH);
    }

    /** A peer that acknowledged before the declaration discards its copy. */
    @Test
    void refusesAnEpochBeforeADeclaredDigest() {
        long epoch = ledger.getEpoch() + 1;
        ledger.publishDelta(
                new MapDelta(epoch, List.of(), List.of(), List.of(), null, List.of(new LostDigest(DIGEST, epoch)), 0));
        awaitAdoption();

        assertFailure(call(0, createPut(firstEpoch, firstEpoch)), ErrorCode.STALE_EPOCH);
        assertThat(call(0, createPut(epoch, epoch))).isEqualTo(new Stored(epoch, false));
    }

    @Test
    void refusesAnEpochBeforeAPurge() {
        ledger.publishPurge(Digest.compute(new byte[1]));
        awaitAdoption();

        assertFailure(call(0, createPut(firstEpoch, firstEpoch)), ErrorCode.STALE_EPOCH);
    }

    @Test
    void awaitsTheSendersMapBeforeItRefuses() {
        ledger.publishNode(ledger.getMap().getNode(0).withHealth(NodeHealth.DOWN));
        awaitAdoption();
        long epoch = ledger.getEpoch() + 1;

        List<Response> responses = sendRequest(0, createPut(epoch, firstEpoch));
        scheduler.runFor(Duration.ofMillis(100));
        ledger.publishNode(ledger.getMap().getNode(0).withHealth(NodeHealth.UP));

        assertThat(awaitResponse(responses)).isEqualTo(new Stored(epoch, false));
    }

    private static Put createPut(long epoch, long partitionEpoch) {
        return new Put(epoch, Claim.DEFAULT_NAMESPACE_ID, DIGEST, partitionEpoch, new Payload(CONTENT));
    }

    private long publishUnrelatedEpoch() {
        ledger.publishNode(ledger.getMap().getNode(3).withFull(true));
        return ledger.getEpoch();
    }

    private void awaitAdoption() {
        waitUntil(() -> nodes.getFirst().getReportedEpoch() == ledger.getEpoch());
    }

    private void blockMaps() {
        network.setMessageFilter((_, _, message) -> message instanceof Request.GetMap);
    }
}
