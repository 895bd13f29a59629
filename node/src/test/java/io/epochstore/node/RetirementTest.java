package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.message.Response.Holdings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that was retired in its absence may have the last copy of a blob. */
class RetirementTest extends NodeTestBase {
    private static final Digest ABSENT_DIGEST = Digest.compute(new byte[1]);

    @ParameterizedTest(name = "isRestarted={0}")
    @ValueSource(booleans = {true, false})
    void servesItsBlobsUntilAllMembersHaveThemAndThenExits(boolean isRestarted) throws IOException {
        network.partition(List.of(getEndpoint(0)), List.of(getEndpoint(1), getEndpoint(2), getEndpoint(3)));
        call(0, new Put(firstEpoch, DIGEST, CONTENT));
        retireNode0();
        if (isRestarted) {
            restartNode(0);
        }
        scheduler.runFor(TIMEOUT);

        assertThat(exitMessages).isEmpty();
        assertThat(call(0, new ReadInline(firstEpoch, DIGEST))).isInstanceOf(Content.class);
        assertNode0DoesNotAnswerAbsent();

        network.healPartitions();
        scheduler.runFor(Duration.ofMinutes(1));
        assertThat(List.of(1, 2, 3)).allMatch(nodeId -> holds(nodeId, DIGEST));
        assertThat(exitMessages).singleElement().asString().contains("retired", "handed all its blobs over");
    }

    @Test
    void emptyNodeRunsOnAndExitsAtItsNextStart() throws IOException {
        retireNode0();
        scheduler.runFor(TIMEOUT);
        assertThat(exitMessages).isEmpty();
        assertNode0DoesNotAnswerAbsent();

        restartNode(0);
        waitUntil(() -> !exitMessages.isEmpty());
    }

    private void retireNode0() {
        long epoch = ledger.getEpoch() + 1;
        ledger.publishAssignment(
                new Assignment(new ReplicaSet(3, 1, 2, epoch, 0, 0), List.of(), listSynced(1, 2, 3), List.of(), epoch));
        ledger.publishNode(ledger.getMap().getNode(0).withState(NodeState.RETIRED, 0));
        ledger.retiredStoreIds.add(stores.getFirst().getStoreId());
    }

    private void assertNode0DoesNotAnswerAbsent() {
        assertFailure(call(0, new ReadInline(firstEpoch, ABSENT_DIGEST)), ErrorCode.UNAVAILABLE);
        var answer = (Holdings) call(0, new CheckDigests(firstEpoch, List.of(ABSENT_DIGEST), false));
        assertThat(answer.holdings()).containsExactly(Holding.UNKNOWN);
    }
}
