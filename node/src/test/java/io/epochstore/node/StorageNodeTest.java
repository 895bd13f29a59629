package io.epochstore.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Forward;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest.SyncReport;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Absent;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.message.Response.FreshEpoch;
import io.epochstore.core.message.Response.Stored;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Lane;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's answers to clients and peers, and the copies that it fetches and releases. */
class StorageNodeTest extends NodeTestBase {
    @Test
    void refusesWritesWithStaleEpochWrongDigestOrOutsideTheSet() {
        assertFailure(call(0, new Put(firstEpoch - 1, DIGEST, CONTENT)), ErrorCode.STALE_EPOCH);
        assertFailure(call(0, new Put(firstEpoch, DIGEST, new byte[1])), ErrorCode.DIGEST_MISMATCH);
        assertFailure(call(3, new Put(firstEpoch, DIGEST, CONTENT)), ErrorCode.NOT_REPLICA);
        assertThat(stores).allMatch(store -> store.getCopyState(DIGEST) == CopyState.ABSENT);
    }

    @Test
    void reportsTheRetryTimeOfAWriteThatIsStaleTwiceAmongManyRefusals() {
        StorageNode node = nodes.get(1);
        call(1, new Put(firstEpoch - 1, DIGEST, CONTENT));
        call(1, new Put(firstEpoch - 1, DIGEST, CONTENT));
        for (int index = 0; index < 2000; index++) {
            client.sendRequest(
                    getEndpoint(1),
                    Lane.INTERACTIVE,
                    new Commit(firstEpoch - 1, new Digest(index, 0, 0, 0), 0),
                    TIMEOUT.toNanos(),
                    _ -> {});
        }
        replaceNode0WithNode3(List.of());
        assertThat(node.getStatistics().writeRetryMicros()).isZero();

        assertFailure(call(1, new Put(firstEpoch, DIGEST, CONTENT)), ErrorCode.STALE_EPOCH);
        assertThat(node.getStatistics().writeRetryMicros()).isBetween(1_000_000L, 1_100_000L);

        scheduler.runFor(Duration.ofSeconds(5));
        assertThat(node.getStatistics().writeRetryMicros()).isZero();
    }

    /** An exception on the loop would stop the node. */
    @ParameterizedTest
    @ValueSource(ints = {Integer.MIN_VALUE, -1, 77, Integer.MAX_VALUE})
    void answersPeerRequestsWithOutOfRangeValues(int value) {
        call(0, new Put(firstEpoch, DIGEST, CONTENT));
        int partition = nodes.getFirst().findMap().getPartition(DIGEST);
        long longValue = (long) value << 32;
        var position = new LogPosition(longValue, longValue);
        var absentEntry = new LogPage.Entry(new Digest(DIGEST.word0(), 0, 0, 0), Limits.MAX_BLOB_BYTES);

        assertFailure(
                call(
                        0,
                        new SyncRequest.PullLogs(
                                firstEpoch, 1, List.of(new SyncRequest.Cursor(value, position, false)))),
                ErrorCode.INVALID_REQUEST);
        assertThat(call(
                        0,
                        new SyncRequest.PullLogs(
                                firstEpoch, value, List.of(new SyncRequest.Cursor(partition, position, true)))))
                .isInstanceOf(Response.LogPages.class);
        assertThat(call(0, new SyncRequest.AnnounceLogs(value, List.of(value, partition))))
                .isEqualTo(Response.DONE);
        assertThat(call(0, new Request.GetMap(longValue, value))).isInstanceOf(Response.MapUpdate.class);
        assertFailure(
                call(0, new SyncRequest.ConfirmHeld(firstEpoch, 1, value, List.of(), false, null)),
                ErrorCode.NOT_REPLICA);
        assertFailure(
                call(0, new SyncRequest.ConfirmHeld(firstEpoch, value, partition, List.of(absentEntry), false, null)),
                ErrorCode.UNAVAILABLE);
    }

    @Test
    void refusesToConfirmEntriesOfAnotherPartitionOrWithAnInvalidSize() {
        int partition = nodes.getFirst().findMap().getPartition(DIGEST);
        List<LogPage.Entry> entries = List.of(new LogPage.Entry(DIGEST, CONTENT.length));

        assertFailure(
                call(0, new SyncRequest.ConfirmHeld(firstEpoch, 1, partition ^ 1, entries, false, null)),
                ErrorCode.INVALID_REQUEST);
        assertFailure(
                call(
                        0,
                        new SyncRequest.ConfirmHeld(
                                firstEpoch, 1, partition, List.of(new LogPage.Entry(DIGEST, -1)), false, null)),
                ErrorCode.INVALID_REQUEST);
    }

    @Test
    void forwardedWriteIsSavedOnlyByTwoAcknowledgments() {
        Forward forward = new Forward(500, new Put(firstEpoch, DIGEST, CONTENT));
        assertFailure(call(0, new Forward(500, new Put(firstEpoch - 1, DIGEST, CONTENT))), ErrorCode.STALE_EPOCH);

        network.isolate(getEndpoint(1));
        network.isolate(getEndpoint(2));
        assertFailure(call(0, forward), ErrorCode.UNAVAILABLE);

        network.reconnect(getEndpoint(1));
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(call(0, forward))
                .isInstanceOfSatisfying(
                        Response.Saved.class, saved -> assertThat(saved.epoch()).isEqualTo(firstEpoch));
        assertThat(List.of(0, 1)).allMatch(nodeId -> holds(nodeId, DIGEST));
    }

    @Test
    void forwardedWriteOmitsABackloggedMember() {
        Forward forward = new Forward(500, new Put(firstEpoch, DIGEST, CONTENT));
        network.setMessageFilter((_, target, message) -> {
            assertThat(message instanceof Put && target.equals(getEndpoint(2)))
                    .as("sent to node 2")
                    .isFalse();
            return false;
        });

        transports.get(getEndpoint(0)).setBackloggedTargets(Set.of(getEndpoint(2)));
        assertThat(call(0, forward)).isInstanceOf(Response.Saved.class);
        waitUntil(() -> holds(2, DIGEST));
    }

    @Test
    void forwardedWriteAwaitsAllMembersIfTwoAreBacklogged() {
        transports.get(getEndpoint(0)).setBackloggedTargets(Set.of(getEndpoint(1), getEndpoint(2)));
        loops.get(2).pause();

        List<Response> responses = sendRequest(0, new Forward(5000, new Put(firstEpoch, DIGEST, CONTENT)));
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(List.of(0, 1)).allMatch(nodeId -> holds(nodeId, DIGEST));
        assertThat(responses).isEmpty();
        loops.get(2).resume();
        assertThat(awaitResponse(responses)).isInstanceOf(Response.Saved.class);
    }

    @Test
    void acknowledgesOnlyWithTheLedgersMajority() {
        network.isolate(ScriptedLedger.MEMBERS.get(0));
        assertThat(call(0, new Put(firstEpoch, DIGEST, CONTENT))).isEqualTo(new Stored(firstEpoch, false));

        network.isolate(ScriptedLedger.MEMBERS.get(1));
        assertFailure(call(0, new Put(firstEpoch, DIGEST, CONTENT)), ErrorCode.NO_QUORUM);
        assertThat(call(0, new ReadInline(firstEpoch, DIGEST))).isInstanceOf(Content.class);

        network.reconnect(ScriptedLedger.MEMBERS.get(1));
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(call(0, new Put(firstEpoch, DIGEST, CONTENT))).isEqualTo(new Stored(firstEpoch, true));
    }

    @Test
    void probesABareMajorityAndTheOtherMemberOnlyAfterTheSpacing() {
        ledger.probeSpacingMicros = 50_000;
        call(0, new GetFreshEpoch());
        scheduler.runFor(Duration.ofSeconds(1));
        ledger.probeCount = 0;
        scheduler.runFor(Duration.ofSeconds(1));
        int renewalProbeCount = ledger.probeCount;
        assertThat(renewalProbeCount)
                .as("2 renewals with 2 probes for each node")
                .isEqualTo(4 * nodes.size());

        ledger.probeCount = 0;
        assertThat(call(0, new Put(firstEpoch, DIGEST, CONTENT))).isInstanceOf(Stored.class);
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(ledger.probeCount).isEqualTo(renewalProbeCount + 2);

        // The rotation includes the silent member in two of three checks.
        network.isolate(ScriptedLedger.MEMBERS.getLast());
        for (int index = 0; index < 3; index++) {
            assertThat(call(0, new Put(firstEpoch, DIGEST, CONTENT))).isInstanceOf(Stored.class);
        }
    }

    @Test
    void answersAMapRequestOnceItHasTheEpochThatItHasReported() {
        ledger.publishNode(ledger.getMap().getNode(3));
        assertThat(call(0, new GetFreshEpoch())).isEqualTo(new FreshEpoch(firstEpoch + 1));
        assertThat(nodes.getFirst().getReportedEpoch()).isEqualTo(firstEpoch);

        Response response = call(0, new Request.GetMap(firstEpoch, 0));

        assertThat(((Response.MapUpdate) response).epoch()).isEqualTo(firstEpoch + 1);
    }

    @Test
    void countsNoLedgerMemberThatHasNotCaughtUp() {
        ledger.isStarting = true;
        assertFailure(call(0, new Put(firstEpoch, DIGEST, CONTENT)), ErrorCode.NO_QUORUM);

        ledger.isStarting = false;
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(call(0, new Put(firstEpoch, DIGEST, CONTENT))).isInstanceOf(Stored.class);
    }

    @Test
    void givesNoFreshEpochWhileTheLedgerHasUnappliedEntries() {
        assertThat(call(0, new GetFreshEpoch())).isEqualTo(new FreshEpoch(firstEpoch));
        ledger.unappliedEntryCount = 1;
        assertFailure(call(0, new GetFreshEpoch()), ErrorCode.NO_QUORUM);
    }

    @Test
    void answersAbsentOnlyOnceRegistered() throws IOException {
        network.isolate(ScriptedLedger.MEMBERS.getFirst());
        startNode(4);
        assertFailure(call(4, new ReadInline(0, DIGEST)), ErrorCode.UNAVAILABLE);
        assertThat(call(3, new ReadInline(firstEpoch, DIGEST))).isEqualTo(new Absent(firstEpoch, false));
        assertThat(((Response.Inventory) call(3, new Request.GetInventory())).hasEpochLease())
                .isTrue();
    }

    @Test
    void fetchesABlobThatAClientWasAskedForOnlyAfterADelay() {
        byte[] content = new byte[Limits.MAX_INLINE_BYTES + 1];
        Digest digest = Digest.compute(content);
        assertFailure(call(1, new Commit(firstEpoch, digest, 0)), ErrorCode.CONTENT_NEEDED);
        assertThat(call(0, new Put(firstEpoch, digest, content))).isInstanceOf(Stored.class);

        scheduler.runFor(Duration.ofMillis(1900));
        assertThat(holds(2, digest)).isTrue();
        assertThat(holds(1, digest)).isFalse();

        waitUntil(() -> holds(1, digest));
    }

    @Test
    void completesMissingCopiesOfALargeBlobWhoseChunksCameOutOfOrder() {
        byte[] content = new byte[Limits.CHUNK_BYTES + 100];
        new SplittableRandom(1).nextBytes(content);
        Digest digest = Digest.compute(content);
        var lastChunk = new StageChunk(
                7,
                digest,
                content.length,
                Limits.CHUNK_BYTES,
                Arrays.copyOfRange(content, Limits.CHUNK_BYTES, content.length));
        client.sendRequest(getEndpoint(0), Lane.BULK, lastChunk, TIMEOUT.toNanos(), response -> {});
        scheduler.runFor(Duration.ofMillis(10));
        assertThat(call(0, new StageChunk(7, digest, content.length, 0, Arrays.copyOf(content, Limits.CHUNK_BYTES))))
                .isInstanceOf(Response.UploadWindow.class);
        assertThat(call(0, lastChunk)).isInstanceOf(Response.UploadWindow.class);

        assertFailure(call(0, new Commit(firstEpoch - 1, digest, 7)), ErrorCode.STALE_EPOCH);
        assertThat(call(0, new Commit(firstEpoch, digest, 7))).isEqualTo(new Stored(firstEpoch, false));

        waitUntil(() -> holds(1, digest) && holds(2, digest));
        assertThat(nodes.get(1).getStatistics().movedBytes()).isZero();
    }

    /** The server counts an unanswered request against its memory, and refuses every request once that is used up. */
    @Test
    void answersChunksWhosePredecessorNeverArrivesAndHoldsOneWindowAtMost() {
        List<Response> responses = new ArrayList<>();
        byte[] content = new byte[Limits.CHUNK_BYTES];
        int chunkCount = 300;
        for (int uploadId = 1; uploadId <= chunkCount; uploadId++) {
            var secondChunk = new StageChunk(uploadId, DIGEST, 2L * content.length, content.length, content);
            client.sendRequest(getEndpoint(0), Lane.BULK, secondChunk, TIMEOUT.toNanos(), responses::add);
        }

        scheduler.runFor(Duration.ofMillis(100));
        assertThat(responses).hasSize(chunkCount - Limits.UPLOAD_WINDOW_CHUNKS);
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(responses).hasSize(chunkCount).allSatisfy(response -> assertFailure(response, ErrorCode.OVERLOADED));
        assertThat(call(0, new StageChunk(chunkCount + 1, DIGEST, 2L * content.length, 0, content)))
                .isInstanceOf(Response.UploadWindow.class);
    }

    @Test
    void reportsOnlyAfterPullingACoverOfThePreviousSet() {
        network.isolate(getEndpoint(1));
        network.isolate(getEndpoint(2));
        call(0, new Put(firstEpoch, DIGEST, CONTENT));
        long swapEpoch = replaceNode0WithNode3(List.of());

        waitUntil(() -> holds(3, DIGEST));
        scheduler.runFor(Duration.ofSeconds(5));
        assertThat(ledger.lastHeartbeats.get(3).reports()).isEmpty();

        network.reconnect(getEndpoint(1));
        waitUntil(() -> ledger.lastHeartbeats.get(3).reports().size() == 2);
        assertThat(ledger.lastHeartbeats.get(3).reports())
                .containsExactly(new SyncReport(0, swapEpoch), new SyncReport(1, swapEpoch));
        assertThat(nodes.get(3).getStatistics().movedBytes()).isEqualTo(CONTENT.length);
    }

    @Test
    void substituteCopiesNewWritesOnlyAndNeverReports() {
        call(1, new Put(firstEpoch, DIGEST, CONTENT));
        waitUntil(() -> holds(0, DIGEST) && holds(2, DIGEST));
        // A tail omits the blob only once a peer's next pull has shown that it holds it.
        scheduler.runFor(Duration.ofSeconds(5));
        long swapEpoch = replaceNode0WithNode3(List.of(3));
        byte[] newContent = "frame-0002".getBytes(UTF_8);
        call(1, new Put(swapEpoch, Digest.compute(newContent), newContent));

        waitUntil(() -> holds(3, Digest.compute(newContent)));
        scheduler.runFor(TIMEOUT);

        assertThat(holds(3, DIGEST)).isFalse();
        assertThat(ledger.lastHeartbeats.get(3).reports()).isEmpty();
    }

    @Test
    void releasesOnlyAfterAllThreeMembersHoldEveryBlob() {
        network.isolate(getEndpoint(2));
        call(0, new Put(firstEpoch, DIGEST, CONTENT));
        long epoch = ledger.getEpoch() + 1;
        ledger.publishAssignment(
                new Assignment(new ReplicaSet(3, 1, 2, epoch, 0, 0), List.of(), listSynced(1, 2, 3), List.of(), epoch));

        scheduler.runFor(TIMEOUT);
        assertThat(holds(0, DIGEST)).isTrue();

        network.reconnect(getEndpoint(2));
        waitUntil(() -> !holds(0, DIGEST));
        assertThat(List.of(1, 2, 3)).allMatch(nodeId -> holds(nodeId, DIGEST));
    }
}
