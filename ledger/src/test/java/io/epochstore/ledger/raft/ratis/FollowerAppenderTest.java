package io.epochstore.ledger.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.raft.rpc.Voter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class FollowerAppenderTest {
    @Test
    void sendsHeartbeatsWhileAnAppendIsUnanswered(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            AtomicInteger appendCount = new AtomicInteger();
            AtomicInteger heartbeatCount = new AtomicInteger();
            group.setFilter((sender, target, lane) -> {
                boolean isFromLeader = sender.equals(InMemoryGroup.FIRST_NAME);
                if (isFromLeader && target.equals("b")) {
                    if (lane == Lane.CONTROL) {
                        appendCount.incrementAndGet();
                    } else if (appendCount.get() == 1) {
                        heartbeatCount.incrementAndGet();
                    }
                }
                return isFromLeader && lane == Lane.INTERACTIVE;
            });

            CompletableFuture<RaftClientReply> write = group.submitRequest(0, RaftClientRequest.writeRequestType());

            await().atMost(InMemoryGroup.TIMEOUT).until(() -> heartbeatCount.get() >= 5);
            assertThat(write).as("a write that only heartbeats have followed").isNotDone();
        }
    }

    @Test
    void promotesANewMemberOnlyOnceItHasAppliedTheLog(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            CompletableFuture<Void> application = group.stallFollowerStateMachines();
            int lastIndex = 3 * Promotion.MAX_LAG_ENTRIES;
            for (int index = 1; index <= lastIndex; index++) {
                group.submitRequest(0, RaftClientRequest.writeRequestType()).get();
            }

            CompletableFuture<RaftClientReply> change = group.addVoter("d");
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(3).getFlushIndex() >= lastIndex);
            assertThat(change.copy()).failsWithin(Duration.ofSeconds(2)).withThrowableOfType(TimeoutException.class);

            application.complete(null);
            assertThat(change.get().isSuccess()).isTrue();
        }
    }

    /** A purge removes entries in the same way. Ratis would not restart the appender of a joining member. */
    @Test
    void survivesEntriesThatVanishWhileItReadsABatch(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(1).getLastCommittedIndex() == 0);
            Thread appender = group.getAppenderThread("b");
            group.setFilter((sender, target, lane) -> sender.equals(InMemoryGroup.FIRST_NAME) && target.equals("c"));
            int lastIndex = 12;
            for (int index = 1; index <= lastIndex; index++) {
                group.submitRequest(0, RaftClientRequest.writeRequestType(), "a segment of its own".repeat(5000))
                        .get();
            }
            Path segment;
            try (Stream<Path> files = Files.walk(directory.resolve(InMemoryGroup.FIRST_NAME))) {
                segment = files.filter(file -> file.endsWith("log_4-4"))
                        .findFirst()
                        .orElseThrow();
            }
            Path hiddenSegment = Files.move(segment, directory.resolve("hidden"));
            await().atMost(InMemoryGroup.TIMEOUT)
                    .untilAsserted(() -> assertThatIOException()
                            .isThrownBy(() -> group.getLog(0).get(4)));

            AtomicInteger requestCount = new AtomicInteger();
            group.setFilter((sender, target, lane) -> {
                requestCount.addAndGet(target.equals("b") ? 1 : 0);
                return sender.equals(InMemoryGroup.FIRST_NAME);
            });
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> requestCount.get() >= 10);
            Files.move(hiddenSegment, segment);

            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(1).getLastCommittedIndex() == lastIndex);
            assertThat(appender.isAlive()).isTrue();
        }
    }

    @Test
    void retriesAfterAnUnreadableSnapshotOfAJoiningMember(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            SnapshotInfo missingSnapshot =
                    new SingleFileSnapshotInfo(new FileInfo(directory.resolve("missing"), null), 1, 0);
            AtomicInteger lookupCount = new AtomicInteger();
            group.setAppenderSnapshot("d", () -> lookupCount.incrementAndGet() <= 3 ? missingSnapshot : null);

            CompletableFuture<RaftClientReply> change = group.addVoter("d");

            assertThat(change).succeedsWithin(InMemoryGroup.TIMEOUT).matches(RaftClientReply::isSuccess);
            assertThat(lookupCount).hasValueGreaterThan(3);
        }
    }

    @Test
    void retriesAfterAnExceptionInTheAppenderOfAJoiningMember(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            AtomicBoolean hasFailed = new AtomicBoolean();
            group.setAppenderSnapshot("d", () -> {
                if (!hasFailed.getAndSet(true)) {
                    throw new IllegalStateException("injected failure");
                }
                return null;
            });

            assertThat(group.addVoter("d"))
                    .succeedsWithin(InMemoryGroup.TIMEOUT)
                    .matches(RaftClientReply::isSuccess);
            assertThat(hasFailed).isTrue();
        }
    }

    @Test
    void sendsAnOutgoingMemberItsRemovalOnlyAfterAnotherFollower(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(2).getLastCommittedIndex() == 0);
            AtomicInteger callCount = new AtomicInteger();
            group.setFilter((sender, target, lane) ->
                    sender.equals(InMemoryGroup.FIRST_NAME) && target.equals("c") && callCount.incrementAndGet() > 0);

            CompletableFuture<RaftClientReply> change = group.removeVoter("c");
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(0).getNextIndex() == 2);
            callCount.set(0);
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> callCount.get() >= 5);
            assertThat(group.getLog(2).getNextIndex()).isEqualTo(1);

            group.setFilter((sender, target, lane) -> sender.equals(InMemoryGroup.FIRST_NAME));
            assertThat(change).succeedsWithin(InMemoryGroup.TIMEOUT).matches(RaftClientReply::isSuccess);
        }
    }

    /** Ratis would restart the appender as that of a joining member, for which every later addition waits. */
    @Test
    void addsAMemberWhileAVoterIsDownWhoseAppenderHasFailed(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(1).getLastCommittedIndex() == 0);
            AtomicBoolean hasFailed = new AtomicBoolean();
            group.setAppenderSnapshot("b", () -> {
                if (!hasFailed.getAndSet(true)) {
                    throw new IllegalStateException("injected failure");
                }
                return null;
            });
            await().atMost(InMemoryGroup.TIMEOUT).untilTrue(hasFailed);
            long index = group.submitRequest(0, RaftClientRequest.writeRequestType())
                    .get()
                    .getLogIndex();
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(1).getLastCommittedIndex() == index);
            group.setFilter((sender, target, lane) -> sender.equals(InMemoryGroup.FIRST_NAME) && !target.equals("b"));
            for (int count = 0; count <= Promotion.MAX_LAG_ENTRIES; count++) {
                group.submitRequest(0, RaftClientRequest.writeRequestType()).get();
            }

            assertThat(group.addVoter("d"))
                    .succeedsWithin(InMemoryGroup.TIMEOUT)
                    .matches(RaftClientReply::isSuccess);
        }
    }

    /** Ratis marks a member as caught up only after it has appended the joint configuration, and {@link Promotion} limits until then. */
    @Test
    void completesAnAdditionOnAnIdleLogAfterALimitedAcknowledgment(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            group.setFilter((sender, target, lane) -> sender.equals(InMemoryGroup.FIRST_NAME) && !target.equals("c"));
            CompletableFuture<Void> application = group.stallFollowerStateMachines();
            int jointIndex = Promotion.MAX_LAG_ENTRIES + 8;
            for (int index = 1; index < jointIndex; index++) {
                group.submitRequest(0, RaftClientRequest.writeRequestType()).get();
            }
            RaftLog leaderLog = group.getLog(0);
            // Ratis registers the peers of a configuration between those two steps.
            var votersById = new ConcurrentHashMap<RaftPeerId, Voter>() {
                @Override
                public Voter put(RaftPeerId id, Voter voter) {
                    if (leaderLog.getNextIndex() > jointIndex) {
                        await().atMost(InMemoryGroup.TIMEOUT)
                                .until(() -> group.getLog(3).getFlushIndex() >= jointIndex);
                    }
                    return super.put(id, voter);
                }
            };
            ((Map<?, ?>) RatisTypes.readField(group.getRpc(0), "votersById"))
                    .forEach((id, voter) -> votersById.put((RaftPeerId) id, (Voter) voter));
            RatisTypes.replaceField(group.getRpc(0), "votersById", votersById);

            CompletableFuture<RaftClientReply> change = group.addVoter("d");

            assertThat(change).succeedsWithin(InMemoryGroup.TIMEOUT).matches(RaftClientReply::isSuccess);
            application.complete(null);
        }
    }

    /** Ratis by itself answers an append whose first index is already being written with that earlier write's result. */
    @Test
    void storesAllOfALongerRetryOfAnAppendInProgress(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(1).getLastCommittedIndex() == 0);
            CompletableFuture<Void> flush = group.stallFollowerDisks();
            AtomicInteger appendCount = new AtomicInteger();
            AtomicBoolean isHeartbeatDropped = new AtomicBoolean();
            group.setFilter((sender, target, lane) -> sender.equals(InMemoryGroup.FIRST_NAME)
                    && target.equals("b")
                    && (lane == Lane.CONTROL
                            ? appendCount.incrementAndGet() <= 2
                            : !isHeartbeatDropped.getAndSet(false)));
            CompletableFuture<RaftClientReply> first = group.submitRequest(0, RaftClientRequest.writeRequestType());
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> group.getLog(1).getNextIndex() == 2);
            CompletableFuture<RaftClientReply> second = group.submitRequest(0, RaftClientRequest.writeRequestType());

            // A lost heartbeat makes the leader abandon its append, and send both entries.
            isHeartbeatDropped.set(true);
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> appendCount.get() == 2);
            assertThat(first).failsWithin(Duration.ofMillis(200));
            flush.complete(null);

            await("the follower to store both entries from the retry alone")
                    .atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> group.getLog(1).getFlushIndex() == 2);

            // A heartbeat that is late on a busy machine abandons the retry too. Only a third append can then commit.
            if (second.copy().completeOnTimeout(null, 10, TimeUnit.SECONDS).get() == null) {
                group.setFilter(
                        (sender, target, lane) -> sender.equals(InMemoryGroup.FIRST_NAME) && target.equals("b"));
            }
            long committedIndex = second.get().getLogIndex();
            assertThat(group.getLog(1).getFlushIndex()).isEqualTo(committedIndex);
        }
    }
}
