package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.LostDigest;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk.RecordPart;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A declaration of loss applies only to copies that were written before it. */
final class LossDeclarationTest {
    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);
    private final TestBlob blob = fixture.storeBlob(100);

    @Test
    void retainsCopyThatWasWrittenAgainUntilTheDeclarationIsRenewed() {
        damageCopy();
        declareLoss(10);
        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);

        assertRetainedAfterPowerLoss();

        declareLoss(11);
        assertThat(discardCopy()).isTrue();
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.ABSENT);
    }

    @Test
    void retainsCopyThatWasAcknowledgedAgain() {
        declareLoss(10);
        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);

        assertRetainedAfterPowerLoss();
    }

    @Test
    void retainsCopyThatWasVerifiedSince() {
        fixture.disk.failReadsOfBlob(blob.digest(), blob.content());
        declareLoss(10);
        fixture.runForSeconds(2);
        fixture.disk.clearReadFaults();
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DURABLE);

        assertRetainedAfterPowerLoss();
    }

    @Test
    void retainsCopyOfUnknownAge() throws IOException {
        fixture.disk.deleteFile("checkpoint.0");
        fixture.disk.deleteFile("checkpoint.1");
        fixture.disk.syncDirectory();
        fixture.incarnation = 20;

        assertRetainedAfterPowerLoss();
    }

    @Test
    void retainsCopyWhoseReadErrorHasEnded() {
        fixture.disk.failReadsOfBlob(blob.digest(), blob.content());
        assertThat(fixture.readBlob(blob)).isEqualTo(ReadResult.Miss.DAMAGED);
        declareLoss(10);
        fixture.runForSeconds(2);
        fixture.disk.clearReadFaults();

        assertThat(discardCopy()).isFalse();
        assertThat(fixture.isReadable(blob)).isTrue();
    }

    @Test
    void discardsOlderCopyAlsoAfterRestart() {
        damageCopy();
        declareLoss(10);
        fixture.runForSeconds(2);
        fixture.restartAfterPowerLoss();

        assertThat(discardCopy()).isTrue();
    }

    private void assertRetainedAfterPowerLoss() {
        fixture.restartAfterPowerLoss();
        damageCopy();
        declareLoss(10);

        assertThat(discardCopy()).isFalse();
        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DAMAGED);
    }

    private void damageCopy() {
        fixture.corruptBlob(blob, RecordPart.CONTENT);
        assertThat(fixture.readBlob(blob)).isEqualTo(ReadResult.Miss.DAMAGED);
    }

    private void declareLoss(long epoch) {
        fixture.store.applyLossDeclarations(List.of(new LostDigest(blob.digest(), epoch)));
    }

    private boolean discardCopy() {
        return fixture.<Boolean>awaitResult(callback -> fixture.store.discardDamagedCopy(blob.digest(), callback));
    }
}
