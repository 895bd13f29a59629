package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.map.LostDigest;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The records in pages that a start could not read return without a restart, unless they were removed meanwhile. */
final class RescanTest {
    private static final Claim FIRST = new Claim(10, 10);
    private static final Claim OTHER = new Claim(20, 20);

    private final StoreFixture fixture =
            new StoreFixture(2, StoreOptions.createDefault(StoreFixture.TINY.clusterId(), "node-1"));
    private final TestBlob blob = TestBlob.createRandom(fixture.random, 300);

    @BeforeEach
    void writeBlobToFirstPage() {
        fixture.enableClaims();
        fixture.writeBlob(blob, FIRST);
        // Later records are outside the unreadable page.
        fixture.storeBlob(8192);
    }

    @Test
    void restoresContentOfClaimRecord() {
        restartWithMissingCopy();
        fixture.runForSeconds(60);
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DAMAGED);

        clearFaultsAndAwaitRescan();

        assertRestored(FIRST, OTHER);
        fixture.restartAfterPowerLoss();
        assertRestored(FIRST, OTHER);
    }

    @Test
    void firstReadAfterTheErrorsSucceeds() {
        restartWithMissingCopy();
        assertThat(fixture.readBlob(blob)).isEqualTo(ReadResult.Miss.DAMAGED);

        fixture.disk.clearReadFaults();

        assertThat(fixture.isReadable(blob)).isTrue();
    }

    @Test
    void readSucceedsBeforeActivationAndClaimIsWrittenAfterIt() throws IOException {
        fixture.appendClaim(blob, OTHER);
        fixture.disk.failReadsOfBlob(blob.digest(), blob.content());
        fixture.reopen();
        fixture.disk.clearReadFaults();

        assertThat(fixture.isReadable(blob)).isTrue();
        assertRestored(OTHER);

        fixture.activateStore();
        fixture.runForSeconds(6);
        assertRestored(FIRST, OTHER);
    }

    @Test
    void restoresContentOnFullDiskAndClaimOnceThereIsSpace() {
        restartWithMissingCopy();
        fixture.disk.setCapacityBytes(0);

        clearFaultsAndAwaitRescan();
        assertRestored(OTHER);

        fixture.disk.setCapacityBytes(Long.MAX_VALUE);
        fixture.runForSeconds(10);
        assertRestored(FIRST, OTHER);
    }

    @Test
    void restoresBlobWithoutClaimRecordAtTheEndOfTheLog() {
        restartWithUnreadablePage(blob);
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.ABSENT);
        LogPosition cursor = fixture.store.getLogEnd(blob.getPartition());

        clearFaultsAndAwaitRescan();

        assertRestored(FIRST);
        assertThat(fixture.listLog(blob.getPartition(), cursor)).contains(blob.digest());
        fixture.runForSeconds(2);
        fixture.restartAfterPowerLoss();
        assertRestored(FIRST);
    }

    @Test
    void restoresUnreadClaimRecord() {
        fixture.appendClaim(blob, OTHER);
        restartWithUnreadablePage(fixture.storeBlob(10));
        assertThat(fixture.store.listClaims(blob.digest())).containsExactly(FIRST);

        clearFaultsAndAwaitRescan();

        assertRestored(FIRST, OTHER);
    }

    /** The second repair cannot see the first, and so relies on the claim record that the first has superseded. */
    @Test
    void keepsClaimWhoseUnreadRepairWasReplaced() {
        Claim renewed = new Claim(FIRST.namespaceId(), FIRST.generation() + 1);
        fixture.appendClaim(blob, renewed);
        fixture.appendClaim(blob, OTHER);
        fixture.restart();
        fixture.corruptBlob(blob, SimulatedDisk.RecordPart.CONTENT);
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DAMAGED);
        fixture.writeBlob(blob, OTHER);
        restartWithUnreadablePage(blob);
        fixture.writeBlob(blob, renewed);
        assertThat(fixture.store.listClaims(blob.digest())).containsExactlyInAnyOrder(renewed, OTHER);

        fixture.disk.clearReadFaults();
        fixture.restart();

        assertRestored(renewed, OTHER);
        fixture.runForSeconds(60);
        fixture.restartAfterPowerLoss();
        assertRestored(renewed, OTHER);
    }

    @Test
    void restoresUnreadClaimWhoseContentIsInAnotherSegment() {
        TestBlob ended = TestBlob.createRandom(fixture.random, 100_000);
        fixture.writeBlob(ended, FIRST);
        restartWithUnreadOnlyClaim(blob);
        clearFaultsAndAwaitRescan();
        assertRestored(OTHER);
        fixture.runForSeconds(60);
        assertThat(fixture.listFilesWithBlob(ended)).isEmpty();
        fixture.restartAfterPowerLoss();
        assertRestored(OTHER);
    }

    @Test
    void keepsFileOfUnreadClaimForTheNextStart() {
        TestBlob large = TestBlob.createRandom(fixture.random, Limits.CHUNK_BYTES + 1);
        fixture.writeBlob(large, FIRST);
        restartWithUnreadOnlyClaim(large);
        clearFaultsAndAwaitRescan();
        fixture.restart();
        assertThat(fixture.isReadable(large)).isTrue();
        assertThat(fixture.store.listClaims(large.digest())).containsExactly(OTHER);
    }

    @Test
    void purgeRemovesContentThatWasKeptForUnreadClaim() {
        restartWithUnreadOnlyClaim(blob);
        fixture.raiseCutoffs(StoreFixture.createPurge(blob.digest(), 100));
        fixture.runForSeconds(2);
        fixture.restart();
        fixture.runForSeconds(60);
        assertThat(fixture.listFilesWithBlob(blob)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"300, false", "300, true", "1048577, false"})
    void purgeKeepsOtherContentWhoseClaimIsUnread(int size, boolean isRestarted) {
        TestBlob kept = TestBlob.createRandom(fixture.random, size);
        TestBlob secret = Stream.generate(() -> TestBlob.createRandom(fixture.random, size))
                .filter(candidate -> candidate.getPartition() == kept.getPartition())
                .findFirst()
                .orElseThrow();
        fixture.writeBlob(kept, FIRST);
        fixture.writeBlob(secret, FIRST);
        // Its claim has ended without being reclaimed, as that of the kept blob has.
        restartWithUnreadOnlyClaim(kept);
        assertThat(fixture.listFilesWithBlob(secret)).isNotEmpty();

        fixture.raiseCutoffs(StoreFixture.createPurge(secret.digest(), 100));
        if (isRestarted) {
            fixture.restart();
        }
        fixture.runForSeconds(10);

        assertThat(fixture.listFilesWithBlob(secret)).isEmpty();
        clearFaultsAndAwaitRescan();
        fixture.restart();
        assertThat(fixture.isReadable(kept)).isTrue();
    }

    @Test
    void nearlyFullDiskKeepsContentWhoseClaimIsUnreadForMinutes() {
        restartWithUnreadOnlyClaim(blob);
        fixture.disk.setCapacityBytes(fixture.disk.getAllocatedBytes() + (1 << 20));

        fixture.runForSeconds(300);
        assertThat(fixture.listFilesWithBlob(blob)).isNotEmpty();

        fixture.runForSeconds(300);
        assertThat(fixture.listFilesWithBlob(blob)).isEmpty();
    }

    /** The power loss has kept the summary of a compacted segment, and the deletion of the segment itself. */
    @Test
    void readFindsTheUnreadRelocationOfADeletedSegment() throws IOException {
        TestBlob secret = fixture.storeBlob(10);
        fixture.restart();
        String summaryName = FileNames.formatSummary(1);
        ByteBuffer view = fixture.disk.viewDurableBytes(summaryName);
        byte[] summary = new byte[view.remaining()];
        view.get(summary);
        fixture.raiseCutoffs(StoreFixture.createPurge(secret.digest(), 100));
        fixture.runForSeconds(10);
        assertThat(fixture.listFilesWithBlob(blob)).containsExactly(FileNames.formatSegment(2));
        try (DiskFile file = fixture.disk.openOrCreateFile(summaryName)) {
            file.write(0, summary);
        }
        fixture.disk.failReadsOfBlob(blob.digest(), blob.content());
        fixture.reopen();
        fixture.disk.clearReadFaults();

        assertThat(fixture.isReadable(blob)).isTrue();
    }

    @Test
    void replacesCopyThatIsDamagedElsewhere() {
        restartAndDamageNewCopy();

        clearFaultsAndAwaitRescan();

        assertRestored(FIRST);
    }

    @Test
    void keepsDeclaredCopyWhileItsReplacementIsReadableButLacksSpace() {
        restartAndDamageNewCopy();
        declareLoss();
        fixture.runForSeconds(2);
        fixture.disk.setCapacityBytes(0);
        clearFaultsAndAwaitRescan();

        assertThat(discardCopy()).isFalse();

        fixture.disk.failReads(FileNames.formatSegment(1)::equals);
        assertThat(discardCopy()).isTrue();
    }

    @Test
    void discardRereadsThePagesFirst() {
        restartWithMissingCopy();
        declareLoss();
        fixture.disk.clearReadFaults();

        assertThat(discardCopy()).isFalse();

        assertRestored(FIRST, OTHER);
    }

    @Test
    void doesNotRestoreDiscardedCopy() {
        restartWithMissingCopy();
        declareLoss();
        assertThat(discardCopy()).isTrue();

        clearFaultsAndAwaitRescan();

        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.ABSENT);
    }

    @Test
    void doesNotRestoreReleasedCopy() {
        restartWithMissingCopy();
        fixture.store.releasePartition(blob.getPartition());

        clearFaultsAndAwaitRescan();

        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.ABSENT);
    }

    @Test
    void doesNotRestoreEndedClaim() {
        restartWithMissingCopy();
        fixture.raiseCutoffs(StoreFixture.createCutoff(FIRST.namespaceId(), FIRST.generation() + 1));

        clearFaultsAndAwaitRescan();

        assertRestored(OTHER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotRestorePurgedBlob(boolean hasReadableClaim) {
        if (hasReadableClaim) {
            restartWithMissingCopy();
        } else {
            restartWithUnreadablePage(blob);
        }
        fixture.raiseCutoffs(StoreFixture.createPurge(blob.digest(), 100));

        clearFaultsAndAwaitRescan();

        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.ABSENT);
        assertThat(fixture.isReadable(blob)).isFalse();
        fixture.restart();
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.ABSENT);
        fixture.runForSeconds(60);
        assertThat(fixture.listFilesWithBlob(blob)).isEmpty();
    }

    @Test
    void doesNotRestoreCorruptContent() {
        restartWithMissingCopy();
        fixture.corruptBlob(blob, SimulatedDisk.RecordPart.CONTENT);

        clearFaultsAndAwaitRescan();

        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DAMAGED);
        declareLoss();
        assertThat(discardCopy()).isTrue();
    }

    private void restartWithMissingCopy() {
        fixture.appendClaim(blob, OTHER);
        restartWithUnreadablePage(blob);
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DAMAGED);
    }

    /** Ends the first claim of {@code claimed}, and makes the page with its second claim unreadable for a minute. */
    private void restartWithUnreadOnlyClaim(TestBlob claimed) {
        fixture.restart();
        fixture.appendClaim(claimed, OTHER);
        TestBlob neighbor = fixture.storeBlob(10);
        fixture.storeBlob(8192);
        fixture.raiseCutoffs(StoreFixture.createCutoff(FIRST.namespaceId(), FIRST.generation() + 1));
        restartWithUnreadablePage(neighbor);
        fixture.runForSeconds(60);
        assertThat(fixture.getCopyState(claimed)).isEqualTo(CopyState.ABSENT);
    }

    private void restartAndDamageNewCopy() {
        restartWithUnreadablePage(blob);
        fixture.writeBlob(blob, FIRST);
        fixture.disk.flipBit(FileNames.formatSegment(2), 200);
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DAMAGED);
    }

    private void restartWithUnreadablePage(TestBlob unreadable) {
        fixture.disk.failReadsOfBlob(unreadable.digest(), unreadable.content());
        fixture.restart();
        fixture.runForSeconds(2);
    }

    private void clearFaultsAndAwaitRescan() {
        fixture.disk.clearReadFaults();
        fixture.runForSeconds(6);
    }

    private void declareLoss() {
        fixture.store.applyLossDeclarations(List.of(new LostDigest(blob.digest(), 100)));
        assertThat(fixture.store.isDeclaredLost(blob.digest())).isTrue();
    }

    private boolean discardCopy() {
        return fixture.<Boolean>awaitResult(callback -> fixture.store.discardDamagedCopy(blob.digest(), callback));
    }

    private void assertRestored(Claim... claims) {
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DURABLE);
        assertThat(fixture.isReadable(blob)).isTrue();
        assertThat(fixture.store.listClaims(blob.digest())).containsExactlyInAnyOrder(claims);
    }
}
