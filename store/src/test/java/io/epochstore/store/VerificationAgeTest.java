package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.message.LogPage;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a store knows of the age of its verifications, and what a scan therefore reads. */
final class VerificationAgeTest {
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(100).toNanos();

    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);
    private final List<Integer> completedPartitions = new ArrayList<>();

    @BeforeEach
    void prepareStore() {
        fixture.enableClaims();
        setReferenceTime();
    }

    @Test
    void writeCountsUntilTheAgeHasPassedAndAlsoAfterARestart() {
        TestBlob blob = fixture.storeBlob(100);
        assertThat(isVerified(blob)).isTrue();
        assertThat(fixture.store.isVerifiedWithin(blob.digest(), 0)).isFalse();
        fixture.runForSeconds(90);

        fixture.restartAfterPowerLoss();
        assertThat(isVerified(blob)).as("without a reference time").isFalse();
        setReferenceTime();
        assertThat(isVerified(blob)).isTrue();

        fixture.runForSeconds(11);
        assertThat(isVerified(blob)).isFalse();
    }

    @Test
    void damagedCopyIsNotVerified() {
        TestBlob blob = fixture.storeBlob(100);
        fixture.corruptBlob(blob, SimulatedDisk.RecordPart.CONTENT);
        fixture.verifyBlob(blob);

        assertThat(isVerified(blob)).isFalse();
    }

    @Test
    void verificationWhileTheOwnClockIsAheadDoesNotLookRecentLater() {
        fixture.loop.shiftWallClock(Duration.ofSeconds(500).toMillis());
        fixture.runForSeconds(2);
        TestBlob blob = fixture.storeBlob(100);
        fixture.runForSeconds(520);

        // The new process has the correct time.
        fixture.restart();
        setReferenceTime();

        assertThat(isVerified(blob)).isFalse();
    }

    @Test
    void scrubRaisesItsRateToStayWithinTheAgeAcrossRestarts() {
        List<TestBlob> blobs = fixture.storeBlobs(400, 100);
        fixture.runForSeconds(200);
        assertThat(blobs).noneMatch(this::isVerified);

        // A run is shorter than the scrub of one partition.
        for (int startCount = 0; startCount < 30; startCount++) {
            fixture.awaitResult(callback -> fixture.store.close(() -> callback.accept(true)));
            fixture.restart();
            setReferenceTime();
            fixture.store.setScrubMaxAge(MAX_AGE_NANOS, 1 << 30);
            fixture.store.setScrubRate(1);
            fixture.runForSeconds(7);
            assertThat(startCount < 10 || blobs.stream().allMatch(this::isVerified))
                    .isTrue();
        }
    }

    @Test
    void scrubRecordsNoPassWhileItCannotOpenAFile() {
        TestBlob blob = fixture.storeBlob(100);
        fixture.runForSeconds(200);
        fixture.disk.failOpens(name -> name.endsWith(".segment"));

        fixture.store.setScrubRate(1 << 20);
        fixture.runForSeconds(20);

        assertThat(isVerified(blob)).isFalse();
    }

    @Test
    void scanListsOldCopiesInTheOrderOfTheirWritesAndOmitsRecentOnes() {
        List<TestBlob> oldBlobs = fixture.storeBlobs(50, 100);
        fixture.runForSeconds(200);
        fixture.storeBlobs(50, 100);

        assertThat(completeBatches(beginScan(MAX_AGE_NANOS), Integer.MAX_VALUE))
                .isEqualTo(oldBlobs.stream().map(TestBlob::digest).toList());
        assertThat(completedPartitions).hasSize(StoreFixture.PARTITION_COUNT);
        assertThat(oldBlobs).allMatch(this::isVerified);
        assertThat(completeBatches(beginScan(0), Integer.MAX_VALUE)).hasSize(100);
    }

    @Test
    void scanContinuesAnInterruptedPassOnlyWithinTheAge() {
        fixture.storeBlobs(50, 100);
        fixture.runForSeconds(200);
        int verifiedCount = completeBatches(beginScan(0), 20).size();
        fixture.awaitResult(callback -> fixture.store.close(() -> callback.accept(true)));
        fixture.restart();
        setReferenceTime();

        assertThat(completeBatches(beginScan(MAX_AGE_NANOS), Integer.MAX_VALUE)).hasSize(50 - verifiedCount);
        fixture.runForSeconds(101);
        assertThat(completeBatches(beginScan(MAX_AGE_NANOS), Integer.MAX_VALUE)).hasSize(50);
    }

    @Test
    void scanRecordsNoProgressPastAnOpenBatch() {
        List<TestBlob> blobs = fixture.storeBlobs(50, 100);
        fixture.runForSeconds(200);
        VerificationScan scan = beginScan(0);

        scan.takeBatch(1);
        completeBatches(scan, Integer.MAX_VALUE);

        assertThat(completedPartitions).isEmpty();
        assertThat(blobs).noneMatch(this::isVerified);
    }

    @Test
    void scanFollowsACopyThatARenewalHasMovedToTheEndOfTheLog() {
        TestBlob blob = TestBlob.createRandom(fixture.random, 100);
        fixture.writeBlob(blob, new Claim(5, 5));
        VerificationScan scan = beginScan(0);

        fixture.appendClaim(blob, new Claim(5, 6));

        assertThat(completeBatches(scan, Integer.MAX_VALUE)).containsExactly(blob.digest());
    }

    @Test
    void sharedReadBlamesOnlyTheDamagedAndUnreadableCopies() {
        var largeSegments =
                new StoreFixture(1, StoreFixture.deriveOptions(StoreFixture.TINY, 1 << 20, ReclaimPolicy.DEFAULT));
        List<TestBlob> blobs = largeSegments.storeBlobs(20, 10_000);
        largeSegments.corruptBlob(blobs.get(3), SimulatedDisk.RecordPart.CONTENT);
        largeSegments.disk.failReadsOfBlob(blobs.get(12).digest(), blobs.get(12).content());
        Map<Digest, CopyState> states = new HashMap<>();

        largeSegments.store.verifyBlobs(
                blobs.reversed().stream().map(TestBlob::digest).toList(), states::put);
        largeSegments.runForSeconds(1);

        // The unreadable page may also hold the end of the previous record.
        assertThat(IntStream.range(0, blobs.size())
                        .filter(index -> states.get(blobs.get(index).digest()) != CopyState.DURABLE))
                .contains(3, 12)
                .isSubsetOf(3, 11, 12);
    }

    private VerificationScan beginScan(long maxAgeNanos) {
        VerificationScan scan = fixture.store.createVerificationScan(completedPartitions::add);
        IntStream.range(0, StoreFixture.PARTITION_COUNT)
                .forEach(partition -> scan.addPartition(partition, maxAgeNanos));
        return scan;
    }

    /** Completes up to {@code maxCount} batches of one copy each, and returns their digests. */
    private static List<Digest> completeBatches(VerificationScan scan, int maxCount) {
        List<Digest> digests = new ArrayList<>();
        VerificationScan.Batch batch;
        for (int count = 0; count < maxCount && (batch = scan.takeBatch(1)) != null; count++) {
            batch.listEntries().stream().map(LogPage.Entry::digest).forEach(digests::add);
            scan.completeBatch(batch);
        }
        return digests;
    }

    private boolean isVerified(TestBlob blob) {
        return fixture.store.isVerifiedWithin(blob.digest(), MAX_AGE_NANOS);
    }

    private void setReferenceTime() {
        fixture.store.setReferenceTime(fixture.loop.readWallClockMillis());
    }
}
