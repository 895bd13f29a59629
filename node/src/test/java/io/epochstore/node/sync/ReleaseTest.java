package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.store.BlobStore;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** P10 with damaged copies: node 0 gives its blobs up to nodes 3, 1 and 2. */
class ReleaseTest extends SyncTestBase {
    @Test
    void membersReplaceCopiesThatAreIntactOnlyInThePageCache() {
        saveBlob();
        drainNode0();
        disks.subList(1, 4).forEach(disk -> disk.corruptBlobOnDevice(DIGEST, CONTENT));

        changeNode(0, node -> node.withRetiring(true));
        waitUntil(() -> getCopyState(0) == CopyState.ABSENT);

        disks.forEach(SimulatedDisk::losePower);
        assertThat(List.of(1, 2, 3)).allMatch(this::hasIntactCopy);
    }

    @Test
    void releaseProgressesAlthoughNoReplicaSetLastsForAllOfIt() {
        setRepairRate(1 << 20);
        List<Digest> digests = startRelease(64);

        for (int setCount = 0; setCount < 6; setCount++) {
            runSeconds(8);
            settleWithoutNode0(List.of(0));
        }

        assertThat(digests).noneMatch(digest -> holds(0, digest));
    }

    @Test
    void releasedPrefixEndsBeforeAPageThatOneMemberFailsToConfirm() {
        drainNode0();
        List<Digest> earlierDigests = appendBlobs(16, 256 << 10, 0, 1, 2, 3);
        stores.forEach(store -> store.appendBlob(DIGEST, new Payload(CONTENT), _ -> {}));
        List<Digest> laterDigests = appendBlobs(48, 256 << 10, 0, 1, 2, 3);
        runSeconds(3);
        dropConfirmationsOfNode3(DIGEST::equals);

        changeNode(0, node -> node.withRetiring(true));
        runSeconds(30);

        assertThat(earlierDigests).noneMatch(digest -> holds(0, digest));
        assertThat(hasIntactCopy(0)).isTrue();
        assertThat(laterDigests).allMatch(digest -> holds(0, digest));
    }

    @Test
    void blockedCheckReleasesNoPrefixOnOldConfirmations() {
        saveBlob();
        Digest lastDigest = appendBlobs(64, 256 << 10, 0, 1, 2).getLast();
        drainNode0();
        dropConfirmationsOfNode3(_ -> true);
        changeNode(0, node -> node.withRetiring(true));
        runSeconds(120);

        corruptCopies(1, 2);
        dropConfirmationsOfNode3(lastDigest::equals);
        runSeconds(120);

        assertThat(List.of(0, 3)).allMatch(this::hasIntactCopy);
    }

    @Test
    void releaseSpeedsUpAlthoughClientRequestsAreSlow() {
        diskLatency = Duration.ofMillis(20);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            int memberId = nodeId;
            loops.get(memberId)
                    .scheduleRepeating(Duration.ofMillis(50).toNanos(), () -> sendRequest(memberId, createUniquePut()));
        }
        List<Digest> digests = startRelease(240);

        runSeconds(13);

        assertThat(digests).noneMatch(digest -> holds(0, digest));
    }

    @Test
    void irreparableLargeBlobDoesNotDelayTheReleaseOfOthers() {
        byte[] content = new byte[16 * Limits.CHUNK_BYTES];
        Digest irreparable = Digest.compute(content);
        List<Digest> digests = appendBlobs(8, 256 << 10, 0, 1, 2, 3);
        drainNode0();
        network.setMessageFilter((_, _, message) -> message instanceof SyncRequest.PullLogs);
        BlobStore.Upload upload = stores.get(1).beginUpload(irreparable, content.length);
        for (int offset = 0; offset < content.length; offset += Limits.CHUNK_BYTES) {
            upload.writeChunk(new Payload(new byte[Limits.CHUNK_BYTES]), _ -> {});
        }
        setRepairRate(1 << 20);
        upload.commit(_ -> stores.get(1).verifyBlob(irreparable, _ -> {}));
        disks.get(1).failReads(name -> name.endsWith(".blob"));
        runSeconds(2);
        assertThat(stores.get(1).getCopyState(irreparable)).isEqualTo(CopyState.DAMAGED);

        changeNode(0, node -> node.withRetiring(true));

        waitUntil(() -> digests.stream().noneMatch(digest -> holds(0, digest)));
    }

    @Test
    void membersReplaceUndetectedCorruptCopiesBeforeTheLastIntactOneIsReleased() {
        saveBlob();
        drainNode0();
        corruptCopies(1, 2, 3);

        changeNode(0, node -> node.withState(NodeState.ACTIVE, 0));

        waitUntil(() -> getCopyState(0) == CopyState.ABSENT);
        assertThat(List.of(1, 2, 3)).allMatch(this::hasIntactCopy);
    }

    @Test
    void memberThatCannotReadItsDiskConfirmsNothing() {
        saveBlob();
        drainNode0();
        disks.get(3).failReads(_ -> true);

        changeNode(0, node -> node.withRetiring(true));
        runSeconds(30);
        assertThat(hasIntactCopy(0)).isTrue();

        disks.get(3).clearReadFaults();
        waitUntil(() -> getCopyState(0) == CopyState.ABSENT);
    }

    @Test
    void blockedReleaseHasEveryCopyVerifiedAgain() {
        saveBlob();
        drainNode0();
        network.isolate(getEndpoint(3));
        changeNode(0, node -> node.withRetiring(true));
        runSeconds(120);

        corruptCopies(1, 2);
        network.reconnect(getEndpoint(3));

        waitUntil(() -> getCopyState(0) == CopyState.ABSENT);
        assertThat(List.of(1, 2, 3)).allMatch(this::hasIntactCopy);
    }

    @Test
    void ownDamagedCopyIsReleasedIfTheMembersHaveIntactOnes() {
        saveBlob();
        drainNode0();
        corruptAndReadCopies(0);

        changeNode(0, node -> node.withRetiring(true));

        waitUntil(() -> getCopyState(0) == CopyState.ABSENT);
    }

    @Test
    void damagedOnlyCopyIsReportedAndKeptUntilItsLossIsDeclared() {
        drainNode0();
        stores.getFirst().appendBlob(DIGEST, new Payload(CONTENT), _ -> {});
        List<Digest> laterDigests = appendBlobs(1100, 16, 0);
        runSeconds(1);
        corruptCopies(0);

        changeNode(0, node -> node.withRetiring(true));
        runSeconds(90);

        assertThat(getCopyState(0)).isEqualTo(CopyState.DAMAGED);
        assertThat(getHeartbeat(0).damagedPartitions()).containsExactly(PARTITION);
        assertThat(getHeartbeat(1).unavailableDigests()).containsExactly(DIGEST);
        assertThat(laterDigests).allMatch(digest -> holds(1, digest) && holds(2, digest) && holds(3, digest));

        declareLoss();
        waitUntil(() -> stores.getFirst().getStatus().blobCount() == 0);
    }

    @Test
    void pacedVerificationOutlastsTheRequestTimeout() {
        List<Digest> digests = appendBlobs(10, 256 << 10, 0, 1, 2);
        drainNode0();
        waitUntil(() -> digests.stream().allMatch(digest -> holds(3, digest)));
        setRepairRate(64 << 10);

        changeNode(0, node -> node.withRetiring(true));
        runSeconds(30);

        assertThat(digests).allMatch(digest -> holds(0, digest));
        waitUntil(() -> stores.getFirst().getStatus().blobCount() == 0);
    }

    /** A repair of a drained node's copy can commit just after its retire has begun the release. */
    @Test
    void blobThatIsAppendedDuringACheckIsConfirmedToo() {
        drainNode0();
        Digest firstDigest = appendBlobs(40, 256 << 10, 0, 1, 2, 3).getFirst();
        runSeconds(3);
        dropConfirmationsOfNode3(firstDigest::equals);
        changeNode(0, node -> node.withRetiring(true));
        runSeconds(15);
        stores.getFirst().appendBlob(DIGEST, new Payload(CONTENT), _ -> {});
        dropConfirmationsOfNode3(_ -> false);

        waitUntil(() -> !holds(0, firstDigest) && getCopyState(0) == CopyState.ABSENT);

        assertThat(List.of(1, 2, 3)).allMatch(this::hasIntactCopy);
    }

    /** A reader could otherwise get "absent" from the members before the handover, and from node 0 after it. */
    @Test
    void retiringHolderKeepsItsBlobsWhileItIsPartOfTheCoverOfADeclaredLoss() throws IOException {
        saveBlob();
        drainNode0();
        startNode(4);
        waitUntil(() -> nodes.get(4).getReportedEpoch() > 0);
        stopNode(4);
        ReplicaSet lostSet = ReplicaSet.create(List.of(4, 1, 2), firstEpoch, ledger.getEpoch() + 2);
        changeNode(4, node -> node.withHealth(NodeHealth.FAILED).withLoss(ledger.getEpoch() + 1, true));
        publish(new Assignment(
                ReplicaSet.create(List.of(3, 1, 2), lostSet.endEpoch(), 0),
                List.of(lostSet),
                listSynced(1, 2),
                List.of(),
                firstEpoch,
                List.of(),
                List.of(0)));

        changeNode(0, node -> node.withRetiring(true));
        runSeconds(30);
        assertThat(holds(0, DIGEST)).isTrue();

        settleWithoutNode0(List.of(0));
        waitUntil(() -> getCopyState(0) == CopyState.ABSENT);
    }

    private void dropConfirmationsOfNode3(Predicate<Digest> isAffected) {
        network.setMessageFilter((_, destination, message) -> destination.equals(getEndpoint(3))
                && message instanceof SyncRequest.ConfirmHeld confirm
                && confirm.entries().stream().anyMatch(entry -> isAffected.test(entry.digest())));
    }

    /** Gives node 0 surplus copies, for whose release nobody waits. */
    private List<Digest> startRelease(int blobCount) {
        List<Digest> digests = appendBlobs(blobCount, 256 << 10, 0, 1, 2, 3);
        waitUntil(() -> holds(3, digests.getLast()));
        settleWithoutNode0(List.of(0));
        return digests;
    }

    private BlobRequest.Put createUniquePut() {
        byte[] content = Long.toString(loops.getFirst().readNanos()).getBytes(StandardCharsets.UTF_8);
        return new BlobRequest.Put(ledger.getEpoch(), Digest.compute(content), content);
    }
}
