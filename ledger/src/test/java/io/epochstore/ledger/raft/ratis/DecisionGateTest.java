package io.epochstore.ledger.raft.ratis;

import static io.epochstore.ledger.raft.ratis.InMemoryGroup.FIRST_NAME;
import static io.epochstore.ledger.raft.ratis.InMemoryGroup.TIMEOUT;
import static org.apache.ratis.protocol.RaftClientRequest.writeRequestType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstore.ledger.raft.quorum.Decision;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.protocol.RaftClientReply;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ratis itself neither commits nor elects before a decision counts. */
@Execution(ExecutionMode.CONCURRENT)
class DecisionGateTest {
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(1);

    private final BlockingQueue<Decision> decisions = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> confirmation = new CompletableFuture<>();

    @TempDir
    Path directory;

    @AfterEach
    void releaseConfirmer() {
        confirmation.complete(null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsOnlyWithAConfirmationOrTheThirdMember(boolean isConfirmed) throws Exception {
        try (InMemoryGroup group = startGroup()) {
            group.setFilter((sender, target, _) -> sender.equals(FIRST_NAME) && target.equals("b"));
            CompletableFuture<RaftClientReply> write = group.submitRequest(0, writeRequestType());

            await().atMost(TIMEOUT)
                    .until(() -> decisions.stream()
                            .anyMatch(decision -> decision.mark().entryIndex() == 1));
            assertThat(group.getLog(0).getFlushIndex()).isEqualTo(1);
            assertThat(group.getLog(1).getFlushIndex()).isEqualTo(1);
            assertThat(write.copy()).failsWithin(OBSERVATION_TIME).withThrowableOfType(TimeoutException.class);
            assertThat(group.getLog(0).getLastCommittedIndex()).isZero();
            assertThat(group.getLog(1).getLastCommittedIndex()).isZero();

            if (isConfirmed) {
                confirmation.complete(null);
            } else {
                group.setFilter((sender, _, _) -> sender.equals(FIRST_NAME));
            }
            assertThat(write).succeedsWithin(TIMEOUT).matches(RaftClientReply::isSuccess);
        }
    }

    @Test
    void resendsAnUncommittedEntryToARestartedFollower() throws Exception {
        try (InMemoryGroup group = startGroup()) {
            group.setFilter((sender, target, _) -> sender.equals(FIRST_NAME) && target.equals("b"));
            CompletableFuture<RaftClientReply> write = group.submitRequest(0, writeRequestType());
            await().atMost(TIMEOUT)
                    .until(() -> decisions.stream()
                            .anyMatch(decision -> decision.mark().entryIndex() == 1));

            RatisTypes.replaceField(group.getRpc(1), "startId", UUID.randomUUID());
            assertThat(write.copy()).failsWithin(OBSERVATION_TIME).withThrowableOfType(TimeoutException.class);
            group.setFilter((sender, _, _) -> sender.equals(FIRST_NAME));

            assertThat(write).succeedsWithin(TIMEOUT).matches(RaftClientReply::isSuccess);
        }
    }

    /** The three that answer are a supermajority of the new four voters, but only a bare majority of the old three. */
    @Test
    void commitsAJointChangeOnlyIfItCountsAmongTheOldVoters() throws Exception {
        try (InMemoryGroup group = startGroup()) {
            group.setFilter((sender, target, _) -> sender.equals(FIRST_NAME) && !target.equals("c"));
            CompletableFuture<RaftClientReply> change = group.addVoter("d");

            await().atMost(TIMEOUT).until(() -> group.getLog(3).getFlushIndex() >= 1);
            assertThat(change.copy()).failsWithin(OBSERVATION_TIME).withThrowableOfType(TimeoutException.class);
            assertThat(group.getLog(0).getLastCommittedIndex()).isZero();

            confirmation.complete(null);
            assertThat(change).succeedsWithin(TIMEOUT).matches(RaftClientReply::isSuccess);
        }
    }

    @Test
    void electsByABareMajorityOnlyWithAConfirmation() throws Exception {
        try (InMemoryGroup group = startGroup()) {
            isolateLeader(group);

            await().atMost(TIMEOUT)
                    .until(() -> decisions.stream()
                            .anyMatch(decision -> decision.mark().entryTerm() == 0));
            await("no new leader's first entry")
                    .during(OBSERVATION_TIME)
                    .atMost(TIMEOUT)
                    .until(() -> group.getLog(1).getNextIndex() == 1
                            && group.getLog(2).getNextIndex() == 1);

            confirmation.complete(null);
            await().atMost(TIMEOUT).until(() -> group.isLeader(1) || group.isLeader(2));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1500})
    void electsALeaderAlthoughAVoteOutlastsTheElectionTimeout(int voteMillis) throws Exception {
        try (InMemoryGroup group = startGroup()) {
            confirmation.complete(null);
            group.delayVotes(Duration.ofMillis(voteMillis));
            isolateLeader(group);

            await().atMost(TIMEOUT).until(() -> group.isLeader(1) || group.isLeader(2));
        }
    }

    private InMemoryGroup startGroup() throws IOException {
        InMemoryGroup group = new InMemoryGroup(directory);
        await().atMost(TIMEOUT)
                .until(() -> group.getLog(1).getLastCommittedIndex() == 0
                        && group.getLog(2).getLastCommittedIndex() == 0);
        group.setConfirmer(decision -> {
            decisions.add(decision);
            confirmation.join();
        });
        return group;
    }

    private static void isolateLeader(InMemoryGroup group) {
        group.setFilter((sender, target, _) -> !sender.equals(FIRST_NAME) && !target.equals(FIRST_NAME));
    }
}
