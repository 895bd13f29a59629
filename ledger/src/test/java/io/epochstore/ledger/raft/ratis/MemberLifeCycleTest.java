package io.epochstore.ledger.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.quorum.VotingGate;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MemberRequest.CallRatis;
import io.epochstore.ledger.raft.rpc.MemberRequest.RatisMethod;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.ledger.raft.storage.StateFile;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ConfigurationTracker;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One Ratis server as it joins and leaves. The test sends the leader's calls, so no result depends on timing. */
class MemberLifeCycleTest {
    private static final long TERM = 1;
    private static final byte[] SNAPSHOT = StateFile.encodeState(LedgerState.EMPTY);

    private final RaftGroupId groupId = RaftGroupId.randomId();
    private final Voter leader = Voter.createFounder(new MemberAddress("leader", "127.0.0.1", 1, 2, 3));
    private final Voter peer = Voter.createFounder(new MemberAddress("peer", "127.0.0.1", 7, 8, 9));
    private final MemberIdentity identity =
            MemberIdentity.createJoining(groupId.getUuid(), new MemberAddress("member", "127.0.0.1", 4, 5, 6));
    private final Voter member = identity.voter();
    private final NettyEventLoop loop = new NettyEventLoop("member-life-cycle", Throwable::printStackTrace);
    private final MemberClient client = new MemberClient(
            loop,
            (_, _, request, timeoutNanos, handler) -> answerCall((Request.MemberCall) request, timeoutNanos, handler));
    private final CompletableFuture<String> failure = new CompletableFuture<>();
    private final RatisRpc rpc = createRpc();

    /** The state machine waits for this after each entry and snapshot. */
    private volatile CompletableFuture<Void> application = CompletableFuture.completedFuture(null);

    /** Every call is answered with a vote once this completes, or dropped while it is null. */
    private volatile CompletableFuture<Void> voteGrant;

    /** If set, the answer to every request for a status. */
    private volatile MemberStatus leaderStatus;

    private final AtomicInteger statusCallCount = new AtomicInteger();
    private volatile TermIndexProto voterLastEntry = TermIndexProto.getDefaultInstance();
    private volatile Duration roundTrip = Duration.ZERO;

    @TempDir
    Path directory;

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    /** Ratis starts the timer on entering RUNNING. */
    @Test
    void startsTheElectionTimerOnlyOnceItsLogNamesIt() throws IOException {
        try (RaftServer server = RaftServer.newBuilder()
                .setServerId(RatisTypes.toPeer(member).getId())
                .setGroup(RaftGroup.valueOf(groupId))
                .setProperties(RatisSettings.createProperties(directory))
                .setParameters(RatisRpcType.createParameters(rpc))
                .setStateMachine(new BaseStateMachine())
                .build()) {
            ConfigurationTracker.installInto(server.getDivision(groupId));
            server.start();
            DivisionInfo info = server.getDivision(groupId).getInfo();

            sendAppend(server, 0, List.of(createConfigurationEntry(0, List.of(leader))));
            sendAppend(server, 1, List.of());
            assertThat(info.getLifeCycleState()).isEqualTo(LifeCycle.State.STARTING);

            sendAppend(server, 1, List.of(createConfigurationEntry(1, List.of(leader, member))));
            sendAppend(server, 2, List.of());
            assertThat(info.getLifeCycleState()).isEqualTo(LifeCycle.State.RUNNING);
        }
    }

    /** A removed leader serves status requests between the closing of its log and its exit. */
    @Test
    void reportsItsAppliedEntryAfterItsLogHasClosed() throws IOException {
        RatisReplica replica = createReplica();
        try (replica) {
            replica.start();
        }

        assertThat(replica.isAlive()).isFalse();
        assertThat(replica.getLastEntry()).isEqualTo(replica.getApplied().entry());
    }

    /** The operator repeats the addition, which needs the process. */
    @Test
    void keepsRunningIfItsAdditionIsOverwritten() throws Exception {
        try (RatisReplica replica = createReplica()) {
            replica.start();
            LogEntryProto joint = createJointEntry(List.of(leader), List.of(leader, member));
            LogEntryProto replacement = createConfigurationEntry(1, List.of(leader)).toBuilder()
                    .setTerm(TERM + 1)
                    .build();

            replica.handleCall(createAppend(TERM, 0, List.of(createConfigurationEntry(0, List.of(leader)))));
            replica.handleCall(createAppend(TERM, 1, List.of(joint)));
            replica.handleCall(createAppend(TERM, 1, List.of()));
            replica.handleCall(createAppend(TERM + 1, 1, List.of(replacement)));

            assertKeepsRunning(replica);
        }
    }

    @Test
    void adoptsTheVotersOfAnAppendThatTruncatesItsLog() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            replica.handleCall(createAppend(TERM, 1, List.of(createConfigurationEntry(1, List.of(leader, member)))));
            LogEntryProto replacement = createConfigurationEntry(1, List.of(leader, member, peer)).toBuilder()
                    .setTerm(TERM + 1)
                    .build();

            replica.handleCall(createAppend(TERM + 1, 1, List.of(replacement)));

            assertThat(getDivision(replica).getRaftConf().getCurrentPeers()).hasSize(3);
        }
    }

    @Test
    void dropsTheVotersOfATruncatedEntry() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            replica.handleCall(
                    createAppend(TERM, 1, List.of(createConfigurationEntry(1, List.of(leader, member, peer)))));
            LogEntryProto.Builder replacement =
                    LogEntryProto.newBuilder().setTerm(TERM + 1).setIndex(1);
            replacement.getMetadataEntryBuilder().setCommitIndex(0);

            replica.handleCall(createAppend(TERM + 1, 1, List.of(replacement.build())));

            assertThat(getDivision(replica).getRaftConf().getCurrentPeers()).hasSize(2);
        }
    }

    @Test
    void keepsTheVotersOfALaterEntryWhenAnAppendIsRepeated() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            LogEntryProto first = createConfigurationEntry(1, List.of(leader, member));
            LogEntryProto second = createConfigurationEntry(2, List.of(leader, member, peer));
            replica.handleCall(createAppend(TERM, 1, List.of(first, second)));

            replica.handleCall(createAppend(TERM, 1, List.of(first)));

            assertThat(replica.getLastEntry()).isEqualTo(new EntryId(TERM, 2));
            assertThat(getDivision(replica).getRaftConf().getCurrentPeers()).hasSize(3);
        }
    }

    /** Ratis appends on its executor, after it has checked the leader's term and released the server's lock. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsItsTermUntilAnAcceptedAppendIsInItsLog(boolean isVote) throws Exception {
        try (RatisReplica replica = startFollower(List.of(leader, peer, member));
                var executor = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>())) {
            CompletableFuture<Void> appendPermit = new CompletableFuture<>();
            executor.execute(appendPermit::join);
            RatisTypes.replaceField(getDivision(replica), "serverExecutor", executor);
            var append = new FutureTask<>(() -> replica.handleCall(
                    createAppend(TERM, 1, List.of(createConfigurationEntry(1, List.of(leader, peer, member))))));
            var laterCall = new FutureTask<Object>(() ->
                    isVote ? requestVote(replica, peer, 0) : replica.handleCall(createAppend(TERM + 1, 1, List.of())));
            try {
                Thread.ofPlatform().start(append);
                await().atMost(InMemoryGroup.TIMEOUT)
                        .until(() -> !executor.getQueue().isEmpty());
                Thread caller = Thread.ofPlatform().start(laterCall);
                await().atMost(InMemoryGroup.TIMEOUT)
                        .until(() -> replica.getTerm() > TERM || caller.getState() == Thread.State.BLOCKED);

                assertThat(replica.getTerm()).isEqualTo(TERM);
            } finally {
                appendPermit.complete(null);
            }
            append.get();
            assertThat(laterCall.get())
                    .as("a vote for a candidate without the entry")
                    .isNotEqualTo(true);
            assertThat(replica.getTerm()).isEqualTo(TERM + 1);
        }
    }

    @Test
    @SuppressWarnings("unchecked")
    void isNotElectedWhileItsVotersDifferFromItsLog() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            Object tracker =
                    RatisTypes.readField(RatisTypes.readField(getDivision(replica), "state"), "configurationManager");
            var configurations = (Map<Long, RaftConfiguration>) RatisTypes.readField(tracker, "logConfigurations");
            synchronized (tracker) {
                configurations.put(1L, LogProtoUtils.toRaftConfiguration(createConfigurationEntry(1, List.of(member))));
            }

            await().atMost(InMemoryGroup.TIMEOUT).during(Duration.ofSeconds(2)).until(() -> replica.getTerm() == TERM);

            synchronized (tracker) {
                configurations.remove(1L);
            }
            voteGrant = CompletableFuture.completedFuture(null);
            await().atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> replica.getLastEntry().term() > TERM);
        }
    }

    @Test
    void countsTheVoteOfAFounderThatHasReceivedNoEntry() throws IOException {
        voterLastEntry = TermIndexProto.newBuilder().setIndex(-1).build();
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            voteGrant = CompletableFuture.completedFuture(null);

            await().atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> replica.getLastEntry().term() > TERM);
        }
    }

    /** With the longest log it votes for no other member, and no call need reach it after its restart. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void isElectedWhileItsRemovalIsUncommitted(boolean isJoint) throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            LogEntryProto removal = isJoint
                    ? createJointEntry(List.of(leader, member), List.of(leader))
                    : createConfigurationEntry(1, List.of(leader));
            replica.handleCall(createAppend(TERM, 1, List.of(removal)));
        }
        voteGrant = CompletableFuture.completedFuture(null);
        try (RatisReplica replica = createReplica()) {
            replica.start();
            FutureTask<Void> supervision = startSupervisor(new RatisSupervisor(replica, client, () -> false));
            try {
                await().atMost(InMemoryGroup.TIMEOUT)
                        .until(() -> replica.getLastEntry().term() > TERM);
            } finally {
                supervision.cancel(true);
            }
        }
    }

    /** Ratis would accept the proposal, and then deadlock with it while it closes. */
    @Test
    void refusesAProposalAfterItHasRemovedItself() throws IOException {
        try (RatisReplica replica = startFollower(List.of(member))) {
            await().atMost(InMemoryGroup.TIMEOUT).until(replica::isLeader);
            RaftServer.Division division = getDivision(replica);
            Object tracker = RatisTypes.readField(RatisTypes.readField(division, "state"), "configurationManager");
            @SuppressWarnings("unchecked")
            var configurations = (Map<Long, RaftConfiguration>) RatisTypes.readField(tracker, "logConfigurations");

            // The lock that Ratis holds from the commit of the removal until it has closed.
            synchronized (division) {
                synchronized (tracker) {
                    configurations.put(
                            9L, LogProtoUtils.toRaftConfiguration(createConfigurationEntry(9, List.of(leader))));
                }

                assertThat(replica.proposeCommand(new Command.Barrier(), null, () -> null))
                        .failsWithin(InMemoryGroup.TIMEOUT)
                        .withThrowableThat()
                        .withCauseInstanceOf(RatisReplica.NotAppendedException.class);
            }
        }
    }

    @Test
    void exitsOnlyOnceTheLeaderHasAppliedItsRemoval() throws Exception {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            leaderStatus = createLeaderStatus(2, 1);
            var supervisor = new RatisSupervisor(replica, client, () -> false);
            FutureTask<Void> supervision = startSupervisor(supervisor);
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> statusCallCount.get() >= 3 || supervision.isDone());
            assertThat(supervision).isNotDone();

            leaderStatus = createLeaderStatus(2, 2);

            assertThat(supervision).succeedsWithin(InMemoryGroup.TIMEOUT);
            assertThat(supervisor.wasRemoved()).isTrue();
        }
    }

    /** A new leader ends an uncommitted joint configuration with its first entry, and the next one may overwrite both. */
    @Test
    void keepsRunningIfTheLastEntryOfItsAdditionIsOverwritten() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader))) {
            replica.handleCall(createAppend(TERM, 1, List.of(createConfigurationEntry(1, List.of(leader, member)))));
            replica.handleCall(createAppend(TERM, 1, List.of()));
            leaderStatus = createLeaderStatus(2, 2);

            assertKeepsRunning(replica);
        }
    }

    @Test
    void sendsItsAppliedVotersWithASnapshot() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            await().atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> replica.getApplied().entry().index() == 0);
            LogEntryProto joint = createJointEntry(List.of(leader, member), List.of(leader, member, peer));
            replica.handleCall(createAppend(TERM, 1, List.of(joint)));

            InstallSnapshotRequestProto request = SnapshotTransfer.attachAppliedConfiguration(
                    getDivision(replica),
                    InstallSnapshotRequestProto.newBuilder()
                            .setLastRaftConfigurationLogEntryProto(joint)
                            .build());

            assertThat(request.getLastRaftConfigurationLogEntryProto().getIndex())
                    .isZero();
        }
    }

    /** A leader of release 0.4.0 sends its newest configuration, which the next one may overwrite at any index. */
    @ParameterizedTest
    @ValueSource(longs = {101, 105})
    void prefersTheVotersOfItsLogToThoseOfASnapshotAfterARestart(long storedIndex) throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            installSnapshot(replica, createConfigurationEntry(storedIndex, List.of(leader, member, peer)));
            replica.handleCall(
                    createAppend(TERM, 101, List.of(createConfigurationEntry(101, List.of(leader, member)))));
        }

        try (RatisReplica replica = createReplica()) {
            replica.start();

            assertThat(replica.getVoterSet().voters()).containsExactlyInAnyOrder(leader, member);
        }
    }

    @Test
    void keepsTheVotersOfASnapshotWhileItAppendsTheEntriesBeforeThem() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            installSnapshot(replica, createConfigurationEntry(105, List.of(leader, member, peer)));

            replica.handleCall(createAppend(TERM, 101, List.of(createMetadataEntry(101))));

            assertThat(replica.getVoterSet().voters()).containsExactlyInAnyOrder(leader, member, peer);
        }
    }

    /** As a leader, it would send the overwritten entries before the snapshot's index to a lagging follower. */
    @Test
    void dropsALogThatConflictsWithASnapshotAndExtendsBeyondIt() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            replica.handleCall(createAppend(
                    TERM,
                    1,
                    LongStream.rangeClosed(1, 110)
                            .mapToObj(index -> createConfigurationEntry(index, List.of(leader, member, peer)))
                            .toList()));

            installSnapshot(replica, TERM + 1, createConfigurationEntry(0, List.of(leader, member)));

            assertThat(getDivision(replica).getRaftLog().getTermIndex(99)).isNull();
            assertThat(replica.getLastEntry()).isEqualTo(new EntryId(TERM + 1, 100));
            assertThat(replica.getVoterSet().voters()).containsExactlyInAnyOrder(leader, member);
        }
    }

    @Test
    void keepsVotingWhileItsRemovalIsIncomplete() throws Exception {
        try (RatisReplica replica = startFollower(List.of(leader, peer, member))) {
            replica.handleCall(createAppend(
                    TERM, 1, List.of(createJointEntry(List.of(leader, peer, member), List.of(leader, peer)))));

            assertKeepsRunning(replica);
            assertThat(requestVote(replica, peer, 1)).isTrue();
        }
    }

    @Test
    void votesBeforeItsLogNamesIt() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, peer))) {
            assertThat(requestVote(replica, peer, 1)).isTrue();
        }
    }

    @Test
    void votesOnceForAnUnknownCandidateWithANewerLog() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            assertThat(requestVote(replica, peer, 0)).isFalse();
            assertThat(requestVote(replica, peer, 1)).isTrue();
            assertThat(requestVote(replica, leader, 1)).isFalse();
            assertThat(requestVote(replica, Voter.createUnique(peer.address()), 1))
                    .isFalse();
        }
    }

    /** RATIS-2761. The handlers of other members' calls hold this lock while they end an election. */
    @Test
    void raisesItsTermOnlyUnderTheLockOfTheServer() throws IOException {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            voteGrant = new CompletableFuture<>();
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> voteGrant.getNumberOfDependents() > 0);
            synchronized (getDivision(replica)) {
                voteGrant.complete(null);
                await().during(Duration.ofSeconds(1)).until(() -> replica.getTerm() == TERM);
            }
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> replica.getTerm() > TERM);
        }
    }

    @Test
    void winsAnElectionAlthoughARoundTripExceedsTheElectionTimeout() throws IOException {
        roundTrip = RatisSettings.MAX_ELECTION_TIMEOUT.plusMillis(100);
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            voteGrant = CompletableFuture.completedFuture(null);
            await().atMost(InMemoryGroup.TIMEOUT).until(() -> {
                client.measureRoundTrip(List.of(leader.address()));
                return replica.getLastEntry().term() > TERM;
            });
            assertThat((long) getDivision(replica).properties().minRpcTimeoutMs())
                    .isGreaterThan(roundTrip.toMillis());
        }
    }

    @Test
    void stepsDownIfItCannotApplyTheFirstEntryOfItsTerm() throws Exception {
        application = new CompletableFuture<>();
        try (RatisReplica replica = startFollower(List.of(member))) {
            FutureTask<Void> supervision = startSupervisor(new RatisSupervisor(replica, client, () -> false));
            try {
                await().atMost(InMemoryGroup.TIMEOUT).until(() -> replica.getTerm() > TERM + 1);
            } finally {
                application.complete(null);
                supervision.cancel(true);
            }
        }
    }

    @Test
    void loadsASnapshotThatArrivesWhileItLoadsAnother() throws Exception {
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            await().atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> getDivision(replica).getInfo().getLastAppliedIndex() == 0);
            application = new CompletableFuture<>();
            try {
                replica.handleCall(createSnapshotCall(100, SNAPSHOT));
                await().atMost(InMemoryGroup.TIMEOUT)
                        .until(() -> replica.getApplied().entry().index() == 100);
                assertThatThrownBy(() -> replica.handleCall(createSnapshotCall(200, SNAPSHOT)))
                        .hasMessageContaining("still being loaded");
            } finally {
                application.complete(null);
            }
            await().atMost(InMemoryGroup.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> replica.handleCall(createSnapshotCall(200, SNAPSHOT)));
            await().atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> replica.getApplied().entry().index() == 200);
        }
    }

    @Test
    void refusesADamagedSnapshotAndKeepsAtMostOneDownload() throws IOException {
        byte[] damagedSnapshot = SNAPSHOT.clone();
        damagedSnapshot[SNAPSHOT.length / 2] ^= 1;
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            for (int attempt = 0; attempt < 3; attempt++) {
                assertThatThrownBy(() -> replica.handleCall(createSnapshotCall(100, damagedSnapshot)))
                        .hasMessageContaining("checksum mismatch");
            }
            assertThat(getGroupDirectory().resolve("tmp").toFile().list()).hasSize(1);

            replica.handleCall(createSnapshotCall(100, SNAPSHOT));
            await().atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> replica.getApplied().entry().index() == 100);
        }
    }

    /** A failure of the installation stands for a crash during it. */
    @Test
    void storesTheLeadersVotersBeforeItsSnapshot() throws IOException {
        byte[] damagedSnapshot = SNAPSHOT.clone();
        damagedSnapshot[SNAPSHOT.length / 2] ^= 1;
        LogEntryProto configuration = createConfigurationEntry(50, List.of(leader, member, peer));
        byte[] request =
                InstallSnapshotRequestProto.parseFrom(
                                createSnapshotCall(100, damagedSnapshot).message())
                        .toBuilder()
                        .setLastRaftConfigurationLogEntryProto(configuration)
                        .build()
                        .toByteArray();
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            await().atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> getDivision(replica).getInfo().getLastAppliedIndex() == 0);

            assertThatThrownBy(() ->
                            replica.handleCall(new CallRatis(member.raftId(), RatisMethod.INSTALL_SNAPSHOT, request)))
                    .hasMessageContaining("checksum mismatch");

            assertThat(getGroupDirectory().resolve("current/raft-meta.conf"))
                    .hasBinaryContent(configuration.toByteArray());
        }
    }

    /** The second case has also crashed between the two renames of a later installation. */
    @ParameterizedTest
    @ValueSource(strings = {"sm", "sm.tmp20270101"})
    void appendsAfterACrashThatLeftItsLogBehindItsSnapshot(String snapshotDirectoryName) throws IOException {
        startFollower(List.of(leader, member)).close();
        FileUtils.deleteFully(getGroupDirectory().resolve("sm"));
        RatisStateMachine.writeSnapshot(
                Files.createDirectory(getGroupDirectory().resolve(snapshotDirectoryName)),
                new RatisStateMachine.AppliedState(new EntryId(TERM, 100), LedgerState.EMPTY));

        try (RatisReplica replica = createReplica()) {
            replica.start();
            replica.handleCall(
                    createAppend(TERM, 101, List.of(createConfigurationEntry(101, List.of(leader, member)))));

            assertThat(replica.getLastEntry()).isEqualTo(new EntryId(TERM, 101));
        }
    }

    /** Every write to /dev/full fails as on a full disk. */
    @Test
    void keepsItsTermAndStopsIfItCannotStoreAVote() throws IOException {
        Path metadataFile = getGroupDirectory().resolve("current/raft-meta");
        try (RatisReplica replica = startFollower(List.of(leader, member))) {
            await().atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> replica.getApplied().entry().index() == 0);
            for (String temporaryName : List.of("raft-meta.tmp", "incomplete.tmp")) {
                Files.createSymbolicLink(metadataFile.resolveSibling(temporaryName), Path.of("/dev/full"));
            }

            assertThatThrownBy(() -> requestVote(replica, leader, 1)).isInstanceOf(IOException.class);

            assertThat(metadataFile).isRegularFile().content().contains("term=" + TERM);
            assertThat(failure).isDone();
        }
    }

    @Test
    void refusesToStartWithASnapshotButWithoutItsVoters() throws IOException {
        startFollower(List.of(leader, member)).close();
        RatisStateMachine.writeSnapshot(
                getGroupDirectory().resolve("sm"),
                new RatisStateMachine.AppliedState(new EntryId(TERM, 100), LedgerState.EMPTY));
        Files.delete(getGroupDirectory().resolve("current/raft-meta.conf"));

        try (RatisReplica replica = createReplica()) {
            assertThatThrownBy(replica::start).hasMessageContaining("raft-meta.conf");
        }
    }

    @Test
    void abandonsACloseThatWaitsForAnEntryToBeApplied() throws Exception {
        application = new CompletableFuture<>();
        RatisReplica replica = startFollower(List.of(leader, member));
        Thread updater = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().contains(groupId + "-StateMachineUpdater"))
                .findFirst()
                .orElseThrow();
        try {
            assertThatThrownBy(replica::close).hasMessageContaining("has not closed");
        } finally {
            application.complete(null);
            updater.join();
        }
    }

    @Test
    void closesWhileTheEvictionOfItsLogCacheNeedsTheLogsLock() throws IOException {
        RatisReplica replica = startFollower(List.of(leader, member));
        RaftLogBase log = (RaftLogBase) getDivision(replica).getRaftLog();
        ((AwaitToRun) RatisTypes.readField(log, "cacheEviction")).close();
        AtomicBoolean isEvicting = new AtomicBoolean();
        AwaitToRun eviction = new AwaitToRun("eviction", () -> {
            isEvicting.set(true);
            while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
            }
            log.writeLock().close();
        });
        RatisTypes.replaceField(log, "cacheEviction", eviction.start());
        await().atMost(InMemoryGroup.TIMEOUT).until(() -> {
            eviction.signal();
            return isEvicting.get();
        });

        replica.close();

        assertThat(replica.isAlive()).isFalse();
    }

    /** During an admission, the member would otherwise fail each summary of its log and wait for ever. */
    @Test
    void stopsAtAnEntryThatItCannotDecode() throws IOException {
        try (RatisReplica replica = createReplica()) {
            replica.start();
            LogEntryProto.Builder entry =
                    LogEntryProto.newBuilder().setTerm(TERM).setIndex(1);
            entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFrom(new byte[] {99}));
            replica.handleCall(
                    createAppend(TERM, 0, List.of(createConfigurationEntry(0, List.of(leader)), entry.build())));

            assertThatThrownBy(() -> replica.getTail().summarizeLog()).isInstanceOf(IllegalStateException.class);

            assertThat(failure.getNow(""))
                    .contains(ProcessVersion.CURRENT.toString(), "cannot apply log index=1", "99");
        }
    }

    /** After a restart, every member asks one of them for its summary, and asks again after a timeout. */
    @Test
    void replaysAnUnchangedLogForOnlyOneSummary() throws IOException {
        try (RatisReplica replica = createReplica()) {
            replica.start();
            LogEntryProto firstEntry = createConfigurationEntry(0, List.of(leader));
            replica.handleCall(createAppend(TERM, 0, List.of(firstEntry)));

            LogSummary summary = replica.getTail().summarizeLog();
            assertThat(replica.getTail().summarizeLog()).isSameAs(summary);

            replica.handleCall(createAppend(TERM, 1, List.of(createConfigurationEntry(1, List.of(leader)))));
            assertThat(replica.getTail().summarizeLog().lastEntry().index()).isEqualTo(1);
        }
    }

    private RatisReplica startFollower(List<Voter> voters) throws IOException {
        RatisReplica replica = createReplica();
        replica.start();
        replica.handleCall(createAppend(TERM, 0, List.of(createConfigurationEntry(0, voters))));
        replica.handleCall(createAppend(TERM, 1, List.of()));
        return replica;
    }

    private void installSnapshot(RatisReplica replica, LogEntryProto configuration) {
        installSnapshot(replica, TERM, configuration);
    }

    /** Installs a snapshot of index 100. As a leader does, sends a heartbeat before each attempt. */
    private void installSnapshot(RatisReplica replica, long term, LogEntryProto configuration) {
        await().atMost(InMemoryGroup.TIMEOUT)
                .until(() -> getDivision(replica).getInfo().getLastAppliedIndex() == 0);
        await().atMost(InMemoryGroup.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            replica.handleCall(createAppend(term, 1, List.of()));
            replica.handleCall(new CallRatis(
                    member.raftId(),
                    RatisMethod.INSTALL_SNAPSHOT,
                    createSnapshotRequest(term, 100, SNAPSHOT)
                            .setLastRaftConfigurationLogEntryProto(configuration)
                            .build()
                            .toByteArray()));
        });
        await().atMost(InMemoryGroup.TIMEOUT)
                .until(() -> getDivision(replica).getInfo().getLastAppliedIndex() == 100);
    }

    /** Returns the status of a leader whose last entry, at {@code configurationIndex}, makes it the only voter. */
    private MemberStatus createLeaderStatus(long configurationIndex, long appliedIndex) {
        long term = TERM + 1;
        return new MemberStatus(
                leader,
                UUID.randomUUID(),
                ProcessVersion.CURRENT,
                RatisTypes.toVoterSet(
                        LogProtoUtils.toRaftConfiguration(
                                createConfigurationEntry(configurationIndex, List.of(leader))),
                        term),
                term,
                new EntryId(term, configurationIndex),
                appliedIndex,
                0,
                true,
                leader.name(),
                true,
                null);
    }

    private FutureTask<Void> startSupervisor(RatisSupervisor supervisor) {
        FutureTask<Void> supervision = new FutureTask<>(() -> {
            supervisor.superviseUntilClosed();
            return null;
        });
        Thread.startVirtualThread(supervision);
        return supervision;
    }

    /** Covers several election timeouts. A removed member exits with status 0, after which nothing starts it again. */
    private void assertKeepsRunning(RatisReplica replica) {
        var supervisor = new RatisSupervisor(replica, client, () -> false);
        FutureTask<Void> supervision = startSupervisor(supervisor);
        assertThat(supervision).failsWithin(Duration.ofSeconds(2)).withThrowableOfType(TimeoutException.class);
        supervision.cancel(true);
        assertThat(supervisor.wasRemoved()).isFalse();
    }

    private static RaftServer.Division getDivision(RatisReplica replica) {
        return (RaftServer.Division) RatisTypes.readField(replica, "division");
    }

    private Path getGroupDirectory() {
        return directory.resolve("raft").resolve(groupId.getUuid().toString());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The handler receives the result.
    private void answerCall(Request.MemberCall call, long timeoutNanos, Consumer<Response> handler) {
        if (leaderStatus != null && MemberRequest.CODEC.decode(call.payload()) instanceof MemberRequest.GetStatus) {
            statusCallCount.incrementAndGet();
            handler.accept(new Response.MemberResult(MemberReply.CODEC.encode(leaderStatus)));
            return;
        } else if (voteGrant == null || timeoutNanos < roundTrip.toNanos()) {
            handler.accept(new Response.Failure(ErrorCode.TIMEOUT, "dropped"));
            return;
        }
        RequestVoteReplyProto.Builder vote = RequestVoteReplyProto.newBuilder().setLastEntry(voterLastEntry);
        vote.getServerReplyBuilder().setSuccess(true).setReplyId(ByteString.copyFromUtf8(leader.raftId()));
        MemberReply reply = MemberRequest.CODEC.decode(call.payload()) instanceof MemberRequest.GetStatus
                ? new MemberStatus(
                        leader,
                        UUID.randomUUID(),
                        ProcessVersion.CURRENT,
                        new VoterSet(0, List.of(), List.of()),
                        TERM,
                        EntryId.NONE,
                        0,
                        0,
                        false,
                        null,
                        true,
                        null)
                : new MemberReply.RatisResult(UUID.randomUUID(), vote.build().toByteArray());
        voteGrant.thenRunAsync(
                () -> handler.accept(new Response.MemberResult(MemberReply.CODEC.encode(reply))),
                CompletableFuture.delayedExecutor(roundTrip.toNanos(), TimeUnit.NANOSECONDS));
    }

    private boolean requestVote(RatisReplica replica, Voter candidate, long lastIndex) throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader(candidate))
                .setCandidateTerm(TERM + 1)
                .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(TERM).setIndex(lastIndex))
                .build();
        CallRatis call = new CallRatis(member.raftId(), RatisMethod.REQUEST_VOTE, request.toByteArray());
        return RequestVoteReplyProto.parseFrom(replica.handleCall(call).message())
                .getServerReply()
                .getSuccess();
    }

    private CallRatis createSnapshotCall(long index, byte[] content) {
        return new CallRatis(
                member.raftId(),
                RatisMethod.INSTALL_SNAPSHOT,
                createSnapshotRequest(TERM, index, content).build().toByteArray());
    }

    private InstallSnapshotRequestProto.Builder createSnapshotRequest(long term, long index, byte[] content) {
        InstallSnapshotRequestProto.Builder request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader(leader))
                .setLeaderTerm(term);
        request.getSnapshotChunkBuilder()
                .setRequestId(UUID.randomUUID().toString())
                .setTermIndex(TermIndexProto.newBuilder().setTerm(term).setIndex(index))
                .setDone(true)
                .addFileChunksBuilder()
                .setFilename("sm/" + SimpleStateMachineStorage.getSnapshotFileName(term, index))
                .setData(ByteString.copyFrom(content))
                .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(content)))
                .setDone(true);
        return request;
    }

    private RaftRpcRequestProto.Builder createHeader(Voter sender) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(RatisTypes.toPeer(sender).getId().toByteString())
                .setReplyId(RatisTypes.toPeer(member).getId().toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId));
    }

    private static LogEntryProto createMetadataEntry(long index) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(TERM).setIndex(index);
        entry.getMetadataEntryBuilder().setCommitIndex(0);
        return entry.build();
    }

    private static LogEntryProto createJointEntry(List<Voter> oldVoters, List<Voter> voters) {
        LogEntryProto.Builder entry = createConfigurationEntry(1, voters).toBuilder();
        oldVoters.forEach(voter -> entry.getConfigurationEntryBuilder()
                .addOldPeers(RatisTypes.toPeer(voter).getRaftPeerProto()));
        return entry.build();
    }

    private RatisReplica createReplica() throws IOException {
        HistoryArchive archive = new HistoryArchive(directory.resolve("history"));
        return new RatisReplica(
                identity,
                directory.resolve("raft"),
                rpc,
                new RatisStateMachine(archive, (_, _) -> application.join(), (_, _) -> {}, failure::complete));
    }

    private RatisRpc createRpc() {
        VotingGate gate = new VotingGate();
        gate.addBound(new VotingGate.Bound(0, EntryId.NONE));
        return new RatisRpc(member, client, gate, _ -> {});
    }

    private void sendAppend(RaftServer server, long nextIndex, List<LogEntryProto> entries) throws IOException {
        byte[] reply =
                rpc.handleCall(server, createAppend(TERM, nextIndex, entries)).message();
        assertThat(AppendEntriesReplyProto.parseFrom(reply).getResult())
                .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    }

    /** Returns what a leader sends once it considers the member caught up: {@code initializing} is false. */
    private CallRatis createAppend(long leaderTerm, long nextIndex, List<LogEntryProto> entries) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader(leader))
                .setLeaderTerm(leaderTerm)
                .setLeaderCommit(nextIndex - 1)
                .setInitializing(false)
                .addAllEntries(entries);
        if (nextIndex > 0) {
            request.setPreviousLog(TermIndexProto.newBuilder().setTerm(TERM).setIndex(nextIndex - 1));
        }
        return new CallRatis(
                member.raftId(), RatisMethod.APPEND_ENTRIES, request.build().toByteArray());
    }

    private static LogEntryProto createConfigurationEntry(long index, List<Voter> voters) {
        RaftConfigurationProto.Builder configuration = RaftConfigurationProto.newBuilder();
        voters.forEach(voter -> configuration.addPeers(RatisTypes.toPeer(voter).getRaftPeerProto()));
        return LogEntryProto.newBuilder()
                .setTerm(TERM)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build();
    }
}
