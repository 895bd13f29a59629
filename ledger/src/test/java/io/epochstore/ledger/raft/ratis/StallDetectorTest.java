package io.epochstore.ledger.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstore.ledger.raft.ratis.StallDetector.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.RaftClientRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a leader that commits nothing steps down, and the evidence that its own disk is the cause. */
class StallDetectorTest {
    private final StallDetector detector = new StallDetector();

    @Test
    void stepsDownEarlyIfOnlyItsOwnDiskIsStalled() {
        assertThat(measureTimeToStepDown(Progress.LAGGING)).isEqualTo(Duration.ofMillis(1500));
    }

    @Test
    void waitsLongerIfTheFollowersAreStalledToo() {
        assertThat(measureTimeToStepDown(Progress.STALLED)).isEqualTo(Duration.ofSeconds(5));
    }

    @Test
    void stepsDownIfItsDiskAdvancesOnlyEveryFifthPoll() {
        for (int index = 1; index <= 6; index++) {
            assertThat(detector.recordPoll(index == 5 ? Progress.NORMAL : Progress.LAGGING))
                    .isFalse();
        }

        assertThat(detector.recordPoll(Progress.LAGGING)).isTrue();
    }

    @Test
    void keepsLeadingWhileAllSlowDisksAdvance() {
        for (int index = 0; index < 100; index++) {
            assertThat(detector.recordPoll(index % 6 == 0 ? Progress.NORMAL : Progress.STALLED))
                    .isFalse();
        }
    }

    @Test
    void keepsLeadingWhileItsDiskAdvancesEverySecondPoll() {
        for (int index = 0; index < 100; index++) {
            assertThat(detector.recordPoll(index % 2 == 0 ? Progress.NORMAL : Progress.LAGGING))
                    .isFalse();
        }
    }

    @Test
    void countsTheLagOnlyFromWhenAMajorityHasTheEntry() {
        for (int index = 0; index < 8; index++) {
            assertThat(detector.recordPoll(Progress.STALLED)).isFalse();
        }

        assertThat(measureTimeToStepDown(Progress.LAGGING)).isEqualTo(Duration.ofMillis(1500));
    }

    @Test
    void findsTheMajorityOfAnEntryThatTheLeaderCannotStore(@TempDir Path directory) throws IOException {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            RatisRpc rpc = (RatisRpc) group.getRpc(0);
            long term = group.getLog(0).getLastEntryTermIndex().getTerm();
            long index = group.getLog(0).getNextIndex();
            group.stallLeaderDisk();
            CompletableFuture<Void> followerFlush = group.stallFollowerDisks();

            var reply = group.submitRequest(0, RaftClientRequest.writeRequestType());
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(1).getNextIndex() > index);
            assertThat(rpc.isStoredByMajority(term, index)).isFalse();

            followerFlush.complete(null);
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> rpc.isStoredByMajority(term, index));
            assertThat(rpc.isStoredByMajority(term + 1, index)).isFalse();
            assertThat(reply).isNotDone();
        }
    }

    private Duration measureTimeToStepDown(Progress progress) {
        int pollCount = 1;
        while (!detector.recordPoll(progress)) {
            pollCount++;
        }
        return StallDetector.POLL_INTERVAL.multipliedBy(pollCount);
    }
}
