package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Cutoffs;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** R8 beside compactions, damage and full disks. */
final class PurgeTest {
    private static final int SEGMENT_BYTES = 256 << 10;

    private final StoreFixture fixture =
            new StoreFixture(1, StoreOptions.createDefault(StoreFixture.TINY.clusterId(), "node-1"));

    @Test
    void deletesEachCompactedSegmentBeforeItCopiesTheNext() {
        fixture.options = StoreFixture.deriveOptions(fixture.options, SEGMENT_BYTES, fixture.options.reclaimPolicy());
        fixture.restart();
        fixture.enableClaims();
        List<TestBlob> blobs = fixture.storeBlobs(200, 10_000);
        long maxBytes = fixture.disk.getAllocatedBytes() + 2 * SEGMENT_BYTES;
        List<TestBlob> secrets =
                IntStream.range(0, 10).mapToObj(index -> blobs.get(20 * index)).toList();

        purgeDigests(secrets.stream().map(TestBlob::digest).toList());

        assertThat(fixture.scheduler.runUntil(
                        () -> fixture.disk.getAllocatedBytes() > maxBytes, Duration.ofSeconds(60)))
                .isFalse();
        assertThat(secrets).allMatch(secret -> fixture.listFilesWithBlob(secret).isEmpty());
    }

    @Test
    void erasesABlobWhoseRelocationIsQueued() {
        Queue<Runnable> heldCommits = new ArrayDeque<>();
        fixture.options = StoreFixture.deriveOptions(fixture.options, SEGMENT_BYTES, fixture.options.reclaimPolicy());
        boolean[] isStalled = {false};
        fixture.executorFactory = executor -> new StoreExecutors(
                task -> {
                    if (isStalled[0]) {
                        heldCommits.add(task);
                    } else {
                        executor.execute(task);
                    }
                },
                executor,
                executor,
                executor,
                executor,
                executor);
        fixture.restart();
        fixture.enableClaims();
        List<TestBlob> secrets = fixture.storeBlobs(2, 300);
        List<TestBlob> others = new ArrayList<>(fixture.storeBlobs(20, 10_000));
        fixture.restart();
        isStalled[0] = true;
        TestBlob.createRandom(fixture.random, SEGMENT_BYTES).submitTo(fixture.store, _ -> {});
        purgeDigests(List.of(others.removeFirst().digest()));
        fixture.runForSeconds(5);
        // The relocations wait behind the stalled write. That fills its segment, so they go to a new one.
        purgeDigests(secrets.stream().map(TestBlob::digest).toList());
        fixture.runForSeconds(5);
        isStalled[0] = false;
        heldCommits.forEach(Runnable::run);

        fixture.runForSeconds(60);

        assertThat(secrets).allMatch(secret -> fixture.listFilesWithBlob(secret).isEmpty());
        assertThat(others).allMatch(fixture::isReadable);
    }

    @Test
    void erasesTheContentAfterACorruptHeader() {
        fixture.enableClaims();
        TestBlob secret = fixture.storeBlob(300);
        List<TestBlob> others = fixture.storeBlobs(20, 10_000);
        fixture.corruptBlob(secret, SimulatedDisk.RecordPart.HEADER);
        fixture.restart();
        fixture.runForSeconds(5);
        fixture.restart();
        assertThat(hasContent(secret)).isTrue();

        purgeDigests(List.of(secret.digest()));
        fixture.runForSeconds(60);

        assertThat(hasContent(secret)).isFalse();
        assertThat(others).allMatch(fixture::isReadable);
    }

    @Test
    void erasesABlobBesideACopyThatIsNeverRepaired() {
        fixture.enableClaims();
        List<TestBlob> blobs = fixture.storeBlobs(3, 300);
        fixture.corruptBlob(blobs.get(1), SimulatedDisk.RecordPart.CONTENT);

        purgeDigests(List.of(blobs.getFirst().digest()));
        fixture.runForSeconds(60);

        assertThat(hasContent(blobs.getFirst())).isFalse();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.getCopyState(blobs.get(1))).isEqualTo(CopyState.DAMAGED);
        assertThat(fixture.isReadable(blobs.getLast())).isTrue();
    }

    @Test
    void erasesABlobOnAFullDisk() {
        fixture.enableClaims();
        List<TestBlob> blobs = fixture.storeBlobs(20, 300);
        fixture.restart();
        fixture.disk.setCapacityBytes(0);

        purgeDigests(List.of(blobs.get(5).digest()));
        fixture.runForSeconds(60);

        assertThat(hasContent(blobs.get(5))).isFalse();
        assertThat(blobs).filteredOn(fixture::isReadable).hasSize(19);
    }

    @Test
    void erasesTheBlobsAfterAnUnreadablePage() {
        fixture.enableClaims();
        List<TestBlob> blobs = fixture.storeBlobs(60, 300);
        fixture.restart();
        fixture.runForSeconds(5);
        assertThat(fixture.listFiles(".summary")).isNotEmpty();
        // It stays, and keeps a hole from its page.
        fixture.corruptBlob(blobs.get(51), SimulatedDisk.RecordPart.CONTENT);
        fixture.disk.failReadsAt(fixture.listFilesWithBlob(blobs.get(1)).getFirst(), 600);

        purgeDigests(List.of(blobs.get(1).digest(), blobs.get(50).digest()));
        fixture.runForSeconds(60);

        assertThat(hasContent(blobs.get(50))).isFalse();
        assertThat(blobs.subList(20, 50)).allMatch(fixture::isReadable);
    }

    @Test
    void fullDiskSavesAllPossiblePurges() {
        fixture.enableClaims();
        fixture.storeBlob(300);
        fixture.disk.setCapacityBytes(0);

        assertThat(purgeDigests(LongStream.range(0, NamespaceTable.MAX_PURGED_DIGESTS)
                        .mapToObj(index -> new Digest(index, 1, 1, 1))
                        .toList()))
                .isEqualTo(WriteResult.OK);
    }

    private WriteResult purgeDigests(List<Digest> digests) {
        var cutoffsByDigest = new TreeMap<Digest, Long>();
        digests.forEach(digest -> cutoffsByDigest.put(digest, 1_000_000L));
        return fixture.raiseCutoffs(new Cutoffs(new TreeMap<>(), cutoffsByDigest));
    }

    /** Unlike {@link StoreFixture#listFilesWithBlob}, this needs no header. */
    private boolean hasContent(TestBlob blob) {
        ByteBuffer content = ByteBuffer.wrap(blob.content());
        return fixture.listFiles(".segment").stream()
                .map(fixture.disk::viewDurableBytes)
                .anyMatch(bytes -> IntStream.rangeClosed(0, bytes.limit() - content.limit())
                        .anyMatch(offset -> bytes.slice(offset, content.limit()).equals(content)));
    }
}
