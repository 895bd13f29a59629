package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.store.BlobStore;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The repair of damaged copies, their effect on sync reports, and declarations of their loss. */
class DamagedCopyTest extends SyncTestBase {
    @Test
    void copyThatWasUnreadableRecoversWithoutAFetch() {
        saveBlob();
        disks.getFirst().failReads(_ -> true);
        assertFailure(readBlob(0), ErrorCode.DAMAGED_COPY);

        disks.getFirst().clearReadFaults();

        waitUntil(() -> holds(0, DIGEST));
        runSeconds(1);
        assertThat(nodes.getFirst().getStatistics().movedBytes()).isZero();
    }

    @Test
    void drainedNodeReplacesItsDamagedCopy() {
        saveBlob();
        drainNode0();

        corruptAndReadCopies(0);

        waitUntil(() -> hasIntactCopy(0) && getHeartbeat(0).damagedPartitions().isEmpty());
    }

    @ParameterizedTest(name = "size={0}")
    @ValueSource(ints = {Limits.CHUNK_BYTES, 4 * Limits.CHUNK_BYTES})
    void retriesOfAnIrreparableBlobDoNotDelayOtherFetches(int size) {
        byte[] content = new byte[size];
        Digest digest = Digest.compute(content);
        network.setMessageFilter((_, _, message) -> message instanceof SyncRequest.PullLogs);
        BlobStore.Upload upload = stores.getFirst().beginUpload(digest, size);
        for (int offset = 0; offset < size; offset += Limits.CHUNK_BYTES) {
            upload.writeChunk(new Payload(new byte[Limits.CHUNK_BYTES]), _ -> {});
        }
        ledger.repairBytesPerSecond = 64 << 10;
        runSeconds(1);
        upload.commit(_ -> {});
        disks.getFirst().failReads(name -> name.endsWith(".blob"));
        runSeconds(1);
        network.setMessageFilter((_, _, _) -> false);
        runSeconds(5);

        List<Digest> digests = appendBlobs(4, 1024, 2);
        runSeconds(5);

        assertThat(getHeartbeat(1).unavailableDigests()).containsExactly(digest);
        assertThat(digests).allMatch(other -> holds(1, other));
    }

    @Test
    void memberWithADamagedCopyClaimsNoSyncedEpoch() {
        saveBlob();
        network.isolate(getEndpoint(0));
        corruptAndReadCopies(1, 2);

        replaceNode0WithNode3(List.of());
        runSeconds(20);
        assertThat(List.of(1, 2, 3)).noneMatch(this::hasSyncReport);

        network.reconnect(getEndpoint(0));
        waitUntil(() -> hasSyncReport(1) && hasSyncReport(2) && hasSyncReport(3));
        assertThat(List.of(1, 2, 3)).allMatch(this::hasIntactCopy);
    }

    @Test
    void declaredLossUnblocksSyncAndReads() {
        saveBlob();
        corruptCopies(0, 1, 2);
        replaceNode0WithNode3(List.of());
        runSeconds(60);
        assertThat(getHeartbeat(3).unavailableDigests()).containsExactly(DIGEST);

        declareLoss();

        waitUntil(() -> hasSyncReport(1) && hasSyncReport(2) && hasSyncReport(3));
        for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
            assertThat(readBlob(nodeId)).isInstanceOf(Response.Absent.class);
            assertThat(getHeartbeat(nodeId).unavailableDigests()).isEmpty();
        }
    }

    @Test
    void declarationDoesNotApplyToCopiesWrittenAfterIt() throws IOException {
        saveBlob();
        corruptAndReadCopies(0, 1, 2);
        declareLoss();
        waitUntil(this::isAbsentEverywhere);
        saveBlob();

        corruptAndReadCopies(0, 1, 2);
        runSeconds(5);
        restartNode(0);
        runSeconds(60);

        assertThat(List.of(0, 1, 2)).allMatch(nodeId -> getCopyState(nodeId) == CopyState.DAMAGED);
        assertThat(getHeartbeat(0).unavailableDigests()).containsExactly(DIGEST);

        declareLoss();
        waitUntil(this::isAbsentEverywhere);
    }

    @ParameterizedTest
    @ValueSource(ints = {1100, 17_000})
    void irreparableCopiesDoNotDelayTheRepairOfOthers(int irreparableCount) {
        network.setMessageFilter((_, _, message) -> message instanceof SyncRequest.PullLogs);
        List<Digest> digests = appendBlobs(irreparableCount, 16, 0);
        saveBlob();
        List<String> fileNames = disks.getFirst().listFiles();
        // Fills the active segment, so that the repaired copy goes to a readable file.
        appendBlobs(1, 4096, 0);
        runSeconds(1);
        disks.getFirst().failReads(fileNames::contains);
        digests.forEach(digest -> stores.getFirst().verifyBlob(digest, _ -> {}));
        waitUntil(() -> stores.getFirst().getStatus().damagedBlobCount() >= irreparableCount);

        assertFailure(readBlob(0), ErrorCode.DAMAGED_COPY);

        waitUntil(() -> holds(0, DIGEST));
    }

    private boolean isAbsentEverywhere() {
        return stores.stream().allMatch(store -> store.getCopyState(DIGEST) == CopyState.ABSENT);
    }
}
