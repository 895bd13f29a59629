package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.Cutoffs;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.MirroredFile;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Crashes in windows that are too narrow for the random steps of {@link ClaimCrashModel}. */
final class ClaimRecoveryTest {
    private static final Claim OLD = new Claim(10, 10);
    private static final Claim NEW = new Claim(10, 15);
    private static final Claim OTHER = new Claim(20, 20);
    private static final Cutoffs END_OLD = StoreFixture.createCutoff(10, 15);

    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);
    private final TestBlob blob = TestBlob.createRandom(fixture.random, 300);

    /** The background tasks that have not run, once {@link #restartWithHeldTasks} was called. */
    private final List<Runnable> heldTasks = new ArrayList<>();

    @Test
    void freesNoSpaceUntilACheckpointHasTheCutoff() {
        fixture.enableClaims();
        uploadBlob(OLD);
        restartWithHeldTasks();

        fixture.store.raiseCutoffs(END_OLD, _ -> {});
        Runnable checkpointSave = heldTasks.removeLast();
        runTasks(Duration.ofSeconds(30));
        assertThat(fixture.listFilesWithBlob(blob)).hasSize(1);

        checkpointSave.run();
        runTasks(Duration.ofSeconds(30));
        assertThat(fixture.listFilesWithBlob(blob)).isEmpty();
    }

    @Test
    void recordThatEndsOnArrivalStaysUntilACheckpointIsAsNew() throws IOException {
        fixture.enableClaims();
        restartWithHeldTasks();
        blob.uploadTo(fixture.store, OLD, _ -> {});
        fixture.scheduler.runUntil(() -> fixture.getCopyState(blob) == CopyState.PENDING, Duration.ofMillis(100));
        fixture.store.raiseCutoffs(END_OLD, _ -> {});
        runTasks(Duration.ofMillis(100));

        stallNextCheckpoint();
        fixture.reopen();

        assertThat(fixture.store.listLostPartitions()).isEmpty();
    }

    @Test
    void supersededClaimRecordStaysUntilACheckpointLacksIt() throws IOException {
        fixture.enableClaims();
        fixture.writeBlob(TestBlob.createRandom(fixture.random, 300), OTHER);
        fixture.writeBlob(blob);
        fixture.appendClaim(blob, OLD);
        restartWithHeldTasks();
        // The segment's cleanup begins 3 s after this removal.
        fixture.store.raiseCutoffs(StoreFixture.createCutoff(20, 21), _ -> {});
        runTasks(Duration.ofMillis(1500));

        assertThat(fixture.appendClaim(blob, NEW)).isEqualTo(WriteResult.OK);
        stallNextCheckpoint();
        fixture.reopen();

        assertThat(fixture.store.listLostPartitions()).isEmpty();
    }

    @Test
    void claimInAReplacedFileIsNotRevivedByTheLossOfItsRenewal() throws IOException {
        fixture.enableClaims();
        uploadBlob(OLD);
        fixture.appendClaim(blob, NEW);
        uploadBlob(OTHER);

        fixture.disk.deleteFile(FileNames.formatSegment(1));
        fixture.reopen();

        assertThat(fixture.store.listLostPartitions()).contains(blob.getPartition());
        assertThat(fixture.store.listClaims(blob.digest())).containsExactly(OTHER);
    }

    @Test
    void tornReplacementDoesNotBecomeTheCopyAfterARelease() throws IOException {
        fixture.enableClaims();
        uploadBlob(OLD);
        fixture.runForSeconds(2);
        String fileName = fixture.listFiles(".blob").getFirst();
        long contentBit = (long) RecordFormat.HEADER_BYTES * Byte.SIZE;
        fixture.disk.flipBit(fileName, contentBit);
        assertThat(fixture.writeBlob(blob, OLD)).isEqualTo(WriteResult.OK);
        // Leaves the first copy intact and the second torn.
        fixture.corruptBlob(blob, SimulatedDisk.RecordPart.CONTENT);
        fixture.disk.flipBit(fileName, contentBit);
        fixture.disk.deleteFile(FileNames.COMMIT_RANGE);
        fixture.restart();
        fixture.appendClaim(blob, OTHER);

        fixture.store.releaseLogPrefix(blob.getPartition(), 2);
        fixture.scheduler.runFor(Duration.ofMillis(100));
        fixture.restart();

        assertThat(fixture.store.listClaims(blob.digest())).containsExactly(OTHER);
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DURABLE);
    }

    @Test
    void cutoffsSurviveAnIdentityThatLacksVersion4() throws IOException {
        byte[] oldIdentity = new MirroredFile(fixture.disk, FileNames.IDENTITY).load();
        fixture.raiseCutoffs(END_OLD);
        fixture.runForSeconds(1);
        var identityFile = new MirroredFile(fixture.disk, FileNames.IDENTITY);
        identityFile.load();
        identityFile.save(oldIdentity);

        fixture.restart();
        fixture.runForSeconds(2);
        fixture.restart();

        assertThat(fixture.store.getCutoffs()).isEqualTo(END_OLD);
    }

    private void uploadBlob(Claim claim) {
        WriteResult result = fixture.awaitResult(callback -> blob.uploadTo(fixture.store, claim, callback));
        assertThat(result).isEqualTo(WriteResult.OK);
    }

    /** Ends 0.1 s after the store's periodic work. */
    private void restartWithHeldTasks() {
        fixture.executorFactory =
                executor -> new StoreExecutors(executor, executor, executor, executor, executor, heldTasks::add);
        fixture.restart();
        runTasks(Duration.ofMillis(2100));
    }

    /** Drops the save of a changed checkpoint, which is the first task of the periodic work, and runs the others for 30 s. */
    private void stallNextCheckpoint() {
        fixture.scheduler.runUntil(() -> !heldTasks.isEmpty(), Duration.ofSeconds(2));
        heldTasks.removeFirst();
        runTasks(Duration.ofSeconds(30));
    }

    private void runTasks(Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis += 10) {
            fixture.scheduler.runFor(Duration.ofMillis(10));
            while (!heldTasks.isEmpty()) {
                heldTasks.removeFirst().run();
            }
        }
    }
}
