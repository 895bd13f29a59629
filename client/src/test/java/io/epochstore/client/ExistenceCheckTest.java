package io.epochstore.client;

import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExistenceCheckTest {
    private static final Digest ABSENT = new Digest(1, 2, 3, 4);
    private static final ExistenceResult ALL_SAVED = new ExistenceResult.Checked(List.of(), List.of());

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void checksTheLargestBatchInOrderWithoutWriting() {
        List<Digest> digests = new ArrayList<>();
        List<Digest> expectedMissing = new ArrayList<>();
        for (int index = 0; index < Limits.MAX_BATCH_DIGESTS; index++) {
            byte[] content = createContent(index, 8);
            digests.add(index % 3 == 0 ? Digest.compute(content) : cluster.storeBlob(content, 1, 2 + index % 2));
            if (index % 3 == 0) {
                expectedMissing.add(digests.getLast());
            }
        }

        assertThat(cluster.findMissing(digests)).isEqualTo(new ExistenceResult.Checked(expectedMissing, List.of()));
        long ledgerReadCount = cluster.countRequests(GetFreshEpoch.class);
        assertThat(ledgerReadCount).as("one for each slice").isEqualTo(Math.ceilDiv(Limits.MAX_BATCH_DIGESTS, 2048));
        assertThat(cluster.countRequests(Request.class))
                .isEqualTo(cluster.countRequests(CheckDigests.class) + ledgerReadCount);

        digests.add(ABSENT);
        ScriptedCluster.assertFailed(cluster.findMissing(digests), ErrorCode.TOO_LARGE);
        assertThat(cluster.findMissing(List.of())).isEqualTo(ALL_SAVED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000, 3 * Limits.CHUNK_BYTES})
    void completesAWriteFromItsOnlyHolder(int size) {
        Digest digest = cluster.storeBlob(createContent(1, size), 2);
        cluster.getLoop(3).kill();

        assertThat(cluster.findMissing(List.of(digest))).isEqualTo(ALL_SAVED);
        assertThat(cluster.listHolders(digest)).containsExactly(1, 2);
    }

    @Test
    void copiesOutsideTheCurrentSetDoNotCountAsSaved() {
        Digest digest = cluster.storeBlob(createContent(1, 10), 1, 2);
        cluster.commitEpoch(3, 4, 5, false);
        cluster.publishMap(1, 2, 3, 4, 5);
        cluster.failRequests(Put.class, ErrorCode.NO_SPACE, 3, 4, 5);
        assertThat(cluster.findMissing(List.of(digest)))
                .isEqualTo(new ExistenceResult.Checked(List.of(digest), List.of(digest)));

        // The check's write outlives it, and must not have only some of its requests refused.
        cluster.waitUntilIdle();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(cluster.listHolders(digest)).containsExactly(1, 2);

        cluster.replicas.forEach(replica -> replica.override = _ -> null);
        assertThat(cluster.findMissing(List.of(digest))).isEqualTo(ALL_SAVED);
        cluster.waitUntilIdle();
        assertThat(cluster.listHolders(digest)).containsExactly(1, 2, 3, 4, 5);
    }

    /** This is why an existence check during an outage can put an old blob on a substitute. */
    @Test
    void copiesToTheThirdMemberIfOneOfTwoHoldersIsSilent() {
        Digest digest = cluster.storeBlob(createContent(1, 10), 1, 2);
        assertThat(cluster.findMissing(List.of(digest))).isEqualTo(ALL_SAVED);
        assertThat(cluster.listHolders(digest)).containsExactly(1, 2);

        cluster.getLoop(1).pause();

        assertThat(cluster.findMissing(List.of(digest))).isEqualTo(ALL_SAVED);
        assertThat(cluster.listHolders(digest)).containsExactly(1, 2, 3);
    }

    @Test
    void decidesPromptlyWithAPausedMember() {
        Digest digest = cluster.storeBlob(createContent(1, 10), 1, 2, 3);
        cluster.getLoop(1).pause();

        assertThat(cluster.findMissing(List.of(digest, ABSENT)))
                .isEqualTo(new ExistenceResult.Checked(List.of(ABSENT), List.of()));
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(5));
    }

    @Test
    void asksAvoidedMembersInsteadOfWritingToThem() {
        Digest digest = cluster.storeBlob(createContent(1, 10), 1, 2, 3);
        cluster.suspectedNodeIds.addAll(List.of(1, 2));

        assertThat(cluster.findMissing(List.of(digest))).isEqualTo(ALL_SAVED);

        assertThat(cluster.countRequests(BlobRequest.Write.class)).isZero();
    }

    @Test
    void asksOverloadedMembersAgainInsteadOfWritingToThem() {
        Digest digest = cluster.storeBlob(createContent(1, 10), 1, 2, 3);
        cluster.failRequests(BlobRequest.CheckDigests.class, ErrorCode.OVERLOADED, 1, 2);
        cluster.scheduler.schedule(Duration.ofSeconds(1).toNanos(), () -> cluster.getReplica(2).override = _ -> null);

        assertThat(cluster.findMissing(List.of(digest))).isEqualTo(ALL_SAVED);

        assertThat(cluster.countRequests(BlobRequest.Write.class)).isZero();
    }

    @Test
    void countsAnswersThatTakeTwoSeconds() {
        List.of(1, 2, 3)
                .forEach(nodeId -> cluster.delayResponses(
                        nodeId, request -> Duration.ofSeconds(request instanceof BlobRequest.CheckDigests ? 2 : 0)));

        assertThat(cluster.findMissing(List.of(ABSENT)))
                .isEqualTo(new ExistenceResult.Checked(List.of(ABSENT), List.of()));
    }

    @Test
    void provesSeveralDigestsAbsentInOneRoundTrip() {
        List.of(1, 2, 3).forEach(nodeId -> cluster.delayResponses(nodeId, _ -> Duration.ofMillis(20)));
        List<Digest> digests = IntStream.range(0, 4)
                .mapToObj(index -> new Digest(index, 0, 0, 0))
                .toList();

        assertThat(cluster.findMissing(digests)).isEqualTo(new ExistenceResult.Checked(digests, List.of()));

        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(30));
    }

    @Test
    void leavesADigestUndecidedWithoutACover() {
        cluster.getLoop(1).kill();
        cluster.getLoop(2).pause();

        assertThat(cluster.findMissing(List.of(ABSENT)))
                .isEqualTo(new ExistenceResult.Checked(List.of(ABSENT), List.of(ABSENT)));
    }

    @Test
    void startsAgainInANewEpochWithoutWriting() {
        Digest digest = cluster.storeBlob(createContent(1, 10), 1, 2, 3);
        cluster.commitEpoch(1, 2, 3, true);
        cluster.publishMap(2, 3);

        assertThat(cluster.findMissing(List.of(digest))).isEqualTo(ALL_SAVED);
        assertThat(cluster.client.getEpoch()).isEqualTo(2);
        assertThat(cluster.countRequests(Put.class)).isZero();
    }
}
