package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.Cutoffs;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store's side of deletion (R5) and of a purge (R8). */
final class CutoffTest {
    private static final Claim OLD = new Claim(10, 10);
    private static final Claim NEW = new Claim(10, 15);
    private static final Claim OTHER = new Claim(20, 20);
    private static final Cutoffs END_OLD = StoreFixture.createCutoff(10, 15);

    private final StoreFixture fixture = new StoreFixture(
            1, StoreFixture.deriveOptions(StoreFixture.TINY, 64 << 10, new ReclaimPolicy(4096, 0.3, 64 << 20)));
    private final TestBlob blob = TestBlob.createRandom(fixture.random, 300);

    @BeforeEach
    void commitVersion4() {
        fixture.enableClaims();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyWithoutLiveClaimIsAbsentAtOnce(boolean isDamaged) {
        // More than the pass removes in its first step.
        List<TestBlob> blobs = storeBlobs(5000, 20, OLD);
        if (isDamaged) {
            fixture.corruptBlob(blobs.getLast(), SimulatedDisk.RecordPart.CONTENT);
            assertThat(fixture.verifyBlob(blobs.getLast())).isEqualTo(CopyState.DAMAGED);
        }
        long removalCount = fixture.store.getRemovalCount();

        fixture.store.raiseCutoffs(END_OLD, _ -> {});

        assertThat(fixture.store.getStatus().blobCount()).isPositive();
        assertThat(blobs).allMatch(next -> fixture.getCopyState(next) == CopyState.ABSENT);
        assertThat(fixture.listLog(3, LogPosition.START)).isEmpty();
        assertThat(fixture.store.listDamagedPartitions()).isEmpty();
        assertThat(fixture.store.listClaimUsage()).isEmpty();
        assertThat(fixture.store.getRemovalCount()).isGreaterThan(removalCount);
    }

    @Test
    void cutoffSurvivesRestartAndNeverFalls() {
        fixture.raiseCutoffs(END_OLD);
        fixture.restartAfterPowerLoss();

        fixture.raiseCutoffs(StoreFixture.createCutoff(10, 5));

        assertThat(fixture.store.getCutoffs()).isEqualTo(END_OLD);
        assertThat(fixture.writeBlob(blob, OLD)).isEqualTo(WriteResult.ENDED);
        assertThat(fixture.writeBlob(blob, NEW)).isEqualTo(WriteResult.OK);
    }

    @Test
    void claimThatEndsWhileItIsWrittenIsNotAcknowledged() {
        WriteResult result = fixture.awaitResult(callback -> {
            blob.submitTo(fixture.store, OLD, callback);
            fixture.store.raiseCutoffs(END_OLD, _ -> {});
        });

        assertThat(result).isEqualTo(WriteResult.ENDED);
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.ABSENT);
    }

    @Test
    void pendingRenewalKeepsTheCopyWhoseClaimEnds() {
        fixture.writeBlob(blob, OLD);

        fixture.store.appendClaim(blob.digest(), NEW, _ -> {});
        fixture.store.raiseCutoffs(END_OLD, _ -> {});
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.PENDING);
        fixture.runForSeconds(30);
        fixture.restartAfterPowerLoss();

        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DURABLE);
    }

    @Test
    void freesTheSpaceAndIndexMemoryOfANamespaceButNotItsSharedBlobs() {
        List<TestBlob> blobs = storeBlobs(8000, 100, OLD);
        List<TestBlob> shared =
                IntStream.range(0, 400).mapToObj(index -> blobs.get(20 * index)).toList();
        LogPosition cursor = fixture.store.getLogEnd(0);
        shared.forEach(next -> fixture.appendClaim(next, OTHER));
        StoreStatus before = fixture.store.getStatus();

        fixture.raiseCutoffs(END_OLD);
        fixture.runForSeconds(60);

        StoreStatus after = fixture.store.getStatus();
        assertThat(after.blobCount()).isEqualTo(shared.size());
        assertThat(after.allocatedBytes()).isLessThan(before.allocatedBytes() / 10);
        assertThat(after.indexBytes()).isLessThan(before.indexBytes() / 8);
        assertThat(fixture.store.readLog(0, cursor, 0).lastPosition()).isEqualTo(cursor);
        fixture.restartAfterPowerLoss();
        assertThat(shared).allMatch(fixture::isReadable);
    }

    @Test
    void purgeRemovesTheBytesFromEveryFileAndKeepsTheOtherBlobs() {
        List<TestBlob> neighbors = new ArrayList<>(storeBlobs(50, 300, OLD));
        fixture.writeBlob(blob, OLD);
        fixture.appendClaim(blob, OTHER);
        neighbors.addAll(storeBlobs(50, 300, OLD));

        fixture.store.raiseCutoffs(StoreFixture.createPurge(blob.digest(), 30), _ -> {});
        assertThat(fixture.readBlob(blob)).isEqualTo(ReadResult.Miss.ABSENT);
        fixture.runForSeconds(5);

        assertThat(fixture.listFilesWithBlob(blob)).isEmpty();
        assertThat(neighbors).allMatch(fixture::isReadable);
        assertThat(fixture.writeBlob(blob, OTHER)).isEqualTo(WriteResult.ENDED);
        assertThat(fixture.writeBlob(blob, new Claim(20, 30))).isEqualTo(WriteResult.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartCompletesAPurge(boolean wasDiskFull) {
        List<TestBlob> neighbors = storeBlobs(50, 300, OLD);
        fixture.writeBlob(blob, OLD);
        String segmentName = fixture.listFilesWithBlob(blob).getFirst();
        fixture.raiseCutoffs(StoreFixture.createPurge(blob.digest(), 30));
        if (wasDiskFull) {
            fixture.disk.setCapacityBytes(fixture.disk.getAllocatedBytes() + 5000);
            fixture.runForSeconds(10);
            fixture.disk.setCapacityBytes(Long.MAX_VALUE);
        }
        // A full disk erases the content in place, and leaves the compaction to the restart.
        assertThat(fixture.listFilesWithBlob(blob)).hasSize(wasDiskFull ? 0 : 1);
        assertThat(fixture.disk.listFiles()).contains(segmentName);

        fixture.restartAfterPowerLoss();
        fixture.runForSeconds(10);

        assertThat(fixture.disk.listFiles()).doesNotContain(segmentName);
        assertThat(fixture.listFilesWithBlob(blob)).isEmpty();
        assertThat(neighbors).allMatch(fixture::isReadable);
    }

    @Test
    void cutoffsThatRiseFasterThanACheckpointIsSavedStopNoWrite() {
        fixture.executorFactory = executor -> new StoreExecutors(
                executor,
                executor,
                executor,
                executor,
                executor,
                task -> fixture.loop.schedule(Duration.ofMillis(300).toNanos(), task));
        fixture.restart();
        fixture.enableClaims();
        var cutoff = new AtomicLong(1000);
        fixture.loop.scheduleRepeating(
                Duration.ofMillis(100).toNanos(),
                () -> fixture.store.raiseCutoffs(StoreFixture.createCutoff(999, cutoff.incrementAndGet()), _ -> {}));
        fixture.runForSeconds(1);

        assertThat(fixture.writeBlob(blob, OTHER)).isEqualTo(WriteResult.OK);
    }

    @Test
    void logWithFewRemovedEntriesIsRebuiltOnceRemovalsHaveStopped() {
        List<TestBlob> kept = storeBlobs(9000, 20, OTHER);
        storeBlobs(1000, 20, OLD);
        fixture.raiseCutoffs(END_OLD);
        fixture.runForSeconds(5);
        long indexBytes = fixture.store.getStatus().indexBytes();

        fixture.runForSeconds(10);

        assertThat(fixture.store.getStatus().indexBytes()).isLessThan(indexBytes - 1000 * 30);
        assertThat(kept).allMatch(fixture::isReadable);
    }

    /** The blob is too small for a hole, and too little garbage for a compaction. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void purgeRemovesTheBytesOfABlobThatHadEndedBefore(boolean isSealed, boolean isRestarted) {
        List<TestBlob> neighbors = new ArrayList<>(storeBlobs(50, 300, OTHER));
        fixture.writeBlob(blob, OLD);
        neighbors.addAll(storeBlobs(isSealed ? 500 : 50, 300, OTHER));
        fixture.raiseCutoffs(END_OLD);
        fixture.runForSeconds(60);
        assertThat(fixture.listFilesWithBlob(blob)).isNotEmpty();
        List<String> segments = fixture.listFiles(".segment");
        fixture.raiseCutoffs(StoreFixture.createPurge(Digest.compute(new byte[0]), 29));
        fixture.runForSeconds(isSealed ? 10 : 0);
        assertThat(fixture.listFiles(".segment"))
                .as("after the purge of another blob")
                .isEqualTo(segments);

        fixture.raiseCutoffs(StoreFixture.createPurge(blob.digest(), 30));
        if (isRestarted) {
            fixture.restartAfterPowerLoss();
        }
        fixture.runForSeconds(10);

        assertThat(fixture.listFilesWithBlob(blob)).isEmpty();
        assertThat(fixture.listFiles(".removed")).isEmpty();
        assertThat(neighbors).allMatch(fixture::isReadable);
    }

    /** At this pace, each of the backlog's files takes a second. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgePrecedesTheDeletionOfEndedBlobs(boolean isRestarted) {
        fixture.options = StoreFixture.deriveOptions(fixture.options, 64 << 10, new ReclaimPolicy(4096, 0.3, 64 << 10));
        fixture.restart();
        fixture.enableClaims();
        List<TestBlob> backlog = storeBlobs(100, Limits.CHUNK_BYTES + 1, OLD);
        List<TestBlob> neighbors = storeBlobs(20, 300, OTHER);
        storeBlobs(20, 300, OLD);
        fixture.writeBlob(blob, OTHER);
        fixture.raiseCutoffs(END_OLD);
        fixture.runForSeconds(2);
        List<String> files = fixture.listFiles(".blob");
        TestBlob endedBlob =
                backlog.stream().max(Comparator.comparing(TestBlob::digest)).orElseThrow();
        assertThat(files).anyMatch(name -> name.contains(endedBlob.digest().toString()));

        fixture.raiseCutoffs(
                StoreFixture.createPurge(blob.digest(), 30).merge(StoreFixture.createPurge(endedBlob.digest(), 30)));
        if (isRestarted) {
            fixture.restartAfterPowerLoss();
        }
        fixture.runForSeconds(25);

        assertThat(fixture.listFilesWithBlob(blob)).isEmpty();
        assertThat(fixture.listFiles(".blob"))
                .hasSizeGreaterThan(50)
                .noneMatch(name -> name.contains(endedBlob.digest().toString()));
        fixture.runForSeconds(200);
        assertThat(fixture.listFiles(".blob")).isEmpty();
        assertThat(fixture.store.getStatus().reclaimableBytes()).isZero();
        assertThat(neighbors).allMatch(fixture::isReadable);
    }

    private List<TestBlob> storeBlobs(int count, int size, Claim claim) {
        List<TestBlob> blobs = Stream.generate(() -> TestBlob.createRandom(fixture.random, size))
                .limit(count)
                .toList();
        List<WriteResult> results = new ArrayList<>();
        blobs.forEach(next -> next.submitTo(fixture.store, claim, results::add));
        fixture.scheduler.runUntil(() -> results.size() == count, Duration.ofSeconds(10));
        assertThat(results).hasSize(count).containsOnly(WriteResult.OK);
        return blobs;
    }
}
