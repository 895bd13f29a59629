package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.LostDigest;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest.Heartbeat;
import io.epochstore.core.message.Response;
import io.epochstore.node.NodeTestBase;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/** Scripts the disk faults and the maps that the tests of sync share. */
abstract class SyncTestBase extends NodeTestBase {
    static final int PARTITION = DIGEST.getPartition(1);

    private final SplittableRandom random = new SplittableRandom(1);

    /** Gives nodes 0, 1 and 2 a copy of {@link #CONTENT}, and lets their cursors pass it. */
    void saveBlob() {
        for (int nodeId = 0; nodeId < ReplicaSet.SIZE; nodeId++) {
            assertThat(call(nodeId, new Put(ledger.getEpoch(), DIGEST, CONTENT)))
                    .isInstanceOf(Response.Stored.class);
        }
        runSeconds(3);
    }

    /** Appends new blobs directly to the stores of {@code nodeIds}. */
    List<Digest> appendBlobs(int blobCount, int size, int... nodeIds) {
        List<Digest> digests = new ArrayList<>();
        while (digests.size() < blobCount) {
            byte[] content = new byte[size];
            random.nextBytes(content);
            Digest digest = Digest.compute(content);
            if (digest.getPartition(1) == PARTITION) {
                digests.add(digest);
                Arrays.stream(nodeIds).forEach(id -> stores.get(id).appendBlob(digest, new Payload(content), _ -> {}));
            }
        }
        return digests;
    }

    /** Corrupts the copies of {@link #CONTENT} without the nodes' knowledge. */
    void corruptCopies(int... nodeIds) {
        for (int nodeId : nodeIds) {
            assertThat(disks.get(nodeId).corruptBlob(DIGEST, CONTENT, SimulatedDisk.RecordPart.CONTENT))
                    .isTrue();
        }
    }

    /** Corrupts the copies of {@link #CONTENT}, and has a read detect it. */
    void corruptAndReadCopies(int... nodeIds) {
        corruptCopies(nodeIds);
        Arrays.stream(nodeIds).forEach(nodeId -> assertFailure(readBlob(nodeId), ErrorCode.DAMAGED_COPY));
    }

    Response readBlob(int nodeId) {
        return call(nodeId, new Read(ledger.getEpoch(), DIGEST, 0, CONTENT.length));
    }

    boolean hasIntactCopy(int nodeId) {
        return holds(nodeId, DIGEST)
                && !disks.get(nodeId).listFilesWithBlob(DIGEST, CONTENT).isEmpty();
    }

    CopyState getCopyState(int nodeId) {
        return stores.get(nodeId).getCopyState(DIGEST);
    }

    Heartbeat getHeartbeat(int nodeId) {
        return ledger.lastHeartbeats.get(nodeId);
    }

    boolean hasSyncReport(int nodeId) {
        return getHeartbeat(nodeId).reports().stream().anyMatch(report -> report.partition() == PARTITION);
    }

    /** Publishes nodes 3, 1 and 2 as a settled set, whatever they hold. */
    void settleWithoutNode0(List<Integer> formerHolderIds) {
        long epoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                ReplicaSet.create(List.of(3, 1, 2), epoch, 0),
                List.of(),
                listSynced(1, 2, 3),
                List.of(),
                epoch,
                List.of(),
                formerHolderIds));
    }

    void drainNode0() {
        changeNode(0, node -> node.withState(NodeState.DRAINED, 0));
        settleWithoutNode0(List.of(0));
        runSeconds(3);
    }

    void changeNode(int nodeId, UnaryOperator<NodeInfo> change) {
        ledger.publishNode(change.apply(ledger.getMap().getNode(nodeId)));
    }

    void setRepairRate(long bytesPerSecond) {
        var settings = ledger.getMap().settings().withValue("repair_node_rate", Long.toString(bytesPerSecond));
        ledger.publishDelta(new MapDelta(ledger.getEpoch() + 1, List.of(), List.of(), List.of(), settings, null, 0));
        runSeconds(1);
    }

    /** Sets the ledger's budget, which replaces {@code repair_node_rate} for fetches. */
    void setFetchRate(long bytesPerSecond) {
        ledger.repairBytesPerSecond = bytesPerSecond;
        runSeconds(2);
    }

    void declareLoss() {
        long epoch = ledger.getEpoch() + 1;
        ledger.publishDelta(
                new MapDelta(epoch, List.of(), List.of(), List.of(), null, List.of(new LostDigest(DIGEST, epoch)), 0));
    }

    void runSeconds(int seconds) {
        scheduler.runFor(Duration.ofSeconds(seconds));
    }
}
