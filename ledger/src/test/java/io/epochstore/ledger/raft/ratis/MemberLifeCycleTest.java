package io.epochstore.ledger.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.quorum.VotingGate;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberRequest.CallRatis;
import io.epochstore.ledger.raft.rpc.MemberRequest.RatisMethod;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One Ratis server as it joins and leaves. The test sends the leader's calls, so no result depends on timing. */
class MemberLifeCycleTest {
    private static final long TERM = 1;

    private final RaftGroupId groupId = RaftGroupId.randomId();
    private final Voter leader = Voter.createFounder(new MemberAddress("leader", "127.0.0.1", 1, 2, 3));
    private final MemberIdentity identity =
            MemberIdentity.createJoining(groupId.getUuid(), new MemberAddress("member", "127.0.0.1", 4, 5, 6));
    private final Voter member = identity.voter();
    private final NettyEventLoop loop = new NettyEventLoop("member-life-cycle", Throwable::printStackTrace);
    private final MemberClient client = new MemberClient(
            loop, (_, _, _, _, handler) -> handler.accept(new Response.Failure(ErrorCode.TIMEOUT, "dropped")));
    private final CompletableFuture<String> failure = new CompletableFuture<>();
    private final RatisRpc rpc = createRpc();

    @TempDir
    Path directory;

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    /** Ratis starts the timer on entering RUNNING, and closes a server whose timer expires outside its configuration. */
    @Test
    void startsTheElectionTimerOnlyOnceItsLogNamesIt() throws IOException {
        try (RaftServer server = RaftServer.newBuilder()
                .setServerId(RatisTypes.toPeer(member).getId())
                .setGroup(RaftGroup.valueOf(groupId))
                .setProperties(RatisSettings.createProperties(directory))
                .setParameters(RatisRpcType.createParameters(rpc))
                .setStateMachine(new BaseStateMachine())
                .build()) {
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

    /** A removed member exits with status 0, after which no supervisor would start it again. */
    @Test
    @Timeout(60)
    void doesNotCountAsRemovedIfItsAdditionIsOverwritten() throws Exception {
        try (RatisReplica replica = createReplica()) {
            replica.start();
            var supervisor = new RatisSupervisor(replica, client, () -> false);
            LogEntryProto.Builder joint = createConfigurationEntry(1, List.of(leader, member)).toBuilder();
            joint.getConfigurationEntryBuilder()
                    .addOldPeers(RatisTypes.toPeer(leader).getRaftPeerProto());
            LogEntryProto replacement = createConfigurationEntry(1, List.of(leader)).toBuilder()
                    .setTerm(TERM + 1)
                    .build();

            replica.handleCall(createAppend(TERM, 0, List.of(createConfigurationEntry(0, List.of(leader)))));
            replica.handleCall(createAppend(TERM, 1, List.of(joint.build())));
            replica.handleCall(createAppend(TERM, 1, List.of()));
            replica.handleCall(createAppend(TERM + 1, 1, List.of(replacement)));
            supervisor.superviseUntilClosed();

            assertThat(supervisor.wasRemoved()).isFalse();
        }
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

    private RatisReplica createReplica() throws IOException {
        HistoryArchive archive = new HistoryArchive(Files.createDirectory(directory.resolve("history")));
        return new RatisReplica(
                identity,
                directory.resolve("raft"),
                rpc,
                new RatisStateMachine(archive, (_, _) -> {}, (_, _) -> {}, failure::complete));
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
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RatisTypes.toPeer(leader).getId().toByteString())
                        .setReplyId(RatisTypes.toPeer(member).getId().toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId)))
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
