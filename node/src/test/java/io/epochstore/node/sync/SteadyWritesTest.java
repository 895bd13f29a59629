package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest.SyncPartitions;
import io.epochstore.node.ScriptedLedger;
import io.epochstore.store.ReclaimPolicy;
import io.epochstore.store.StoreOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Sync of 4,096 partitions on slow disks, while nodes 0 and 1 take 1,000 writes a second that reach no other node. */
class SteadyWritesTest extends SyncTestBase {
    private static final int PARTITION_BITS = 12;
    private static final int WRITES_PER_SECOND = 1000;

    private final SplittableRandom contentRandom = new SplittableRandom(2);
    private final List<Digest> writtenDigests = new ArrayList<>();

    @Override
    protected int getPartitionBits() {
        return PARTITION_BITS;
    }

    @Override
    protected StoreOptions createStoreOptions(String nodeName) {
        return new StoreOptions(
                ScriptedLedger.CLUSTER_ID,
                nodeName,
                Long.MAX_VALUE,
                16 << 20,
                64 << 20,
                4,
                new ReclaimPolicy(64, 0.3, 64 << 20));
    }

    @Test
    void thirdCopiesArriveWithinSecondsAndTheProbeConfirmsEveryPartition() {
        startWrites(0, 1);
        runSeconds(15);

        assertThat(writtenDigests.subList(0, 10 * WRITES_PER_SECOND)).allMatch(digest -> holds(2, digest));
        List<Digest> savedDigests = List.copyOf(writtenDigests.subList(0, 14 * WRITES_PER_SECOND));
        List<Integer> partitions =
                IntStream.range(0, 1 << PARTITION_BITS).boxed().toList();
        Response response = call(2, new SyncPartitions(ledger.getEpoch(), partitions));
        assertThat(((Response.Inventory) response).partitions()).hasSize(partitions.size());
        assertThat(savedDigests).allMatch(digest -> holds(2, digest));
    }

    @Test
    void joiningNodeSyncsEveryPartition() {
        startWrites(1, 2);
        runSeconds(5);

        replaceNode0WithNode3(List.of());

        waitUntil(() -> getHeartbeat(3).reports().size() == 1 << PARTITION_BITS);
    }

    /** Node 3 repairs all partitions but the last, in which it misses more writes than are fetched without a slot. */
    @Test
    void backlogOfThirdCopiesDoesNotWaitForARepair() {
        setFetchRate(500_000);
        for (int count = 0; count < 400; count++) {
            appendBlob(createContent(100_000), 0, 1, 2);
        }
        runSeconds(3);
        stopNode(0);
        changeNode(0, node -> node.withHealth(NodeHealth.FAILED));
        replaceNode0WithNode3(List.of());
        int lastPartition = (1 << PARTITION_BITS) - 1;
        long epoch = ledger.getEpoch() + 1;
        var settled = new Assignment(
                ReplicaSet.create(List.of(3, 1, 2), epoch, 0), List.of(), listSynced(1, 2, 3), List.of(), firstEpoch);
        ledger.publishDelta(new MapDelta(
                epoch, List.of(), List.of(), List.of(new MapDelta.Change(lastPartition, settled)), null, null, 0));
        runSeconds(5);

        List<Digest> digests = Stream.generate(() -> createContent(16))
                .filter(content -> Digest.compute(content).getPartition(PARTITION_BITS) == lastPartition)
                .limit(100)
                .map(content -> appendBlob(content, 1, 2))
                .toList();
        runSeconds(5);

        assertThat(digests).allMatch(digest -> holds(3, digest));
        assertThat(stores.get(3).getStatus().blobCount()).isLessThan(300);
    }

    private void startWrites(int... nodeIds) {
        diskLatency = Duration.ofMillis(100);
        scheduler.createLoop().scheduleRepeating(Duration.ofMillis(10).toNanos(), () -> {
            for (int count = 0; count < WRITES_PER_SECOND / 100; count++) {
                writtenDigests.add(appendBlob(createContent(16), nodeIds));
            }
        });
    }

    private byte[] createContent(int size) {
        byte[] content = new byte[size];
        contentRandom.nextBytes(content);
        return content;
    }

    private Digest appendBlob(byte[] content, int... nodeIds) {
        Digest digest = Digest.compute(content);
        for (int nodeId : nodeIds) {
            stores.get(nodeId).appendBlob(digest, new Payload(content), _ -> {});
        }
        return digest;
    }
}
