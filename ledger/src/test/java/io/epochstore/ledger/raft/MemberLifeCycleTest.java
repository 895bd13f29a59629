package io.epochstore.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Transport;
import io.epochstore.ledger.raft.MemberRequest.CallRatis;
import io.epochstore.ledger.raft.MemberRequest.RatisMethod;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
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
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One Ratis server as it joins and leaves. The test sends the leader's calls, so no result depends on timing. */
class MemberLifeCycleTest {
    private static final long TERM = 1;

    private final RaftGroupId groupId = RaftGroupId.randomId();
    private final Voter leader = Voter.createFounder(new MemberAddress("leader", "127.0.0.1", 1, 2, 3));
    private final Voter member = Voter.createUnique(new MemberAddress("member", "127.0.0.1", 4, 5, 6));
    private final NettyEventLoop loop = new NettyEventLoop("member-life-cycle", Throwable::printStackTrace);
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
                .setServerId(member.toPeer().getId())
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
        HistoryArchive archive = new HistoryArchive(Files.createDirectory(directory.resolve("history")));
        RatisReplica replica = new RatisReplica(
                MemberIdentity.createJoining(UUID.randomUUID(), member.address()),
                directory.resolve("raft"),
                rpc,
                new RatisStateMachine(archive, (_, _) -> {}, _ -> {}));
        try (replica) {
            replica.start();
        }

        assertThat(replica.isAlive()).isFalse();
        assertThat(replica.getLastEntry()).isEqualTo(replica.getApplied().entry());
    }

    private RatisRpc createRpc() {
        VotingGate gate = new VotingGate();
        gate.setBound(new VotingGate.Bound(0, EntryId.NONE));
        Transport transport =
                (_, _, _, _, handler) -> handler.accept(new Response.Failure(ErrorCode.TIMEOUT, "dropped"));
        return new RatisRpc(member, new MemberClient(loop, transport), gate);
    }

    /** Sends what a leader sends once it considers the member caught up: {@code initializing} is false. */
    private void sendAppend(RaftServer server, long nextIndex, List<LogEntryProto> entries) throws IOException {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(leader.toPeer().getId().toByteString())
                        .setReplyId(server.getId().toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId)))
                .setLeaderTerm(TERM)
                .setLeaderCommit(nextIndex - 1)
                .setInitializing(false)
                .addAllEntries(entries);
        if (nextIndex > 0) {
            request.setPreviousLog(TermIndexProto.newBuilder().setTerm(TERM).setIndex(nextIndex - 1));
        }
        CallRatis call = new CallRatis(
                member.raftId(), RatisMethod.APPEND_ENTRIES, request.build().toByteArray());
        assertThat(AppendEntriesReplyProto.parseFrom(rpc.handleCall(server, call))
                        .getResult())
                .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    }

    private static LogEntryProto createConfigurationEntry(long index, List<Voter> voters) {
        RaftConfigurationProto.Builder configuration = RaftConfigurationProto.newBuilder();
        voters.forEach(voter -> configuration.addPeers(voter.toPeer().getRaftPeerProto()));
        return LogEntryProto.newBuilder()
                .setTerm(TERM)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build();
    }
}
