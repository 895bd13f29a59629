package io.epochstore.ledger.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.quorum.VotingGate;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import io.epochstore.ledger.raft.storage.MemberDirectory;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.ledger.state.Command;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;

/** Extends the log of a stopped member, as does a leader that crashes before it commits. */
public final class UncommittedEntries {
    private UncommittedEntries() {}

    public static void appendCommand(Path dataDirectory, Command command) throws IOException {
        try (MemberDirectory directory = MemberDirectory.open(dataDirectory);
                NettyEventLoop loop = new NettyEventLoop("uncommitted-entries", Throwable::printStackTrace)) {
            MemberIdentity identity = directory.findIdentity();
            VotingGate gate = new VotingGate();
            gate.addBound(new VotingGate.Bound(0, EntryId.NONE));
            var client = new MemberClient(
                    loop, (_, _, _, _, handler) -> handler.accept(new Response.Failure(ErrorCode.TIMEOUT, "stopped")));
            var rpc = new RatisRpc(identity.voter(), client, gate, _ -> {});
            var stateMachine = new RatisStateMachine(
                    new HistoryArchive(directory.getHistoryDirectory()), (_, _) -> {}, (_, _) -> {}, _ -> {});
            try (RatisReplica replica = new RatisReplica(identity, directory.getRaftDirectory(), rpc, stateMachine)) {
                replica.start();
                EntryId lastEntry = replica.getLastEntry();
                AppendEntriesRequestProto.Builder request =
                        AppendEntriesRequestProto.newBuilder().setLeaderTerm(replica.getTerm() + 1);
                request.getServerRequestBuilder()
                        .setRequestorId(ByteString.copyFromUtf8("crashed-leader"))
                        .setReplyId(ByteString.copyFromUtf8(identity.voter().raftId()))
                        .setRaftGroupId(
                                ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(identity.clusterId())));
                request.getPreviousLogBuilder().setTerm(lastEntry.term()).setIndex(lastEntry.index());
                LogEntryProto.Builder entry = request.addEntriesBuilder()
                        .setTerm(request.getLeaderTerm())
                        .setIndex(lastEntry.index() + 1);
                entry.getStateMachineLogEntryBuilder()
                        .setLogData(new CommandEntry(command, lastEntry.index(), null)
                                .encodeEntry(ProcessVersion.CURRENT.maxVersion()));
                replica.handleCall(new MemberRequest.CallRatis(
                        identity.voter().raftId(),
                        MemberRequest.RatisMethod.APPEND_ENTRIES,
                        request.build().toByteArray()));
                assertThat(replica.getLastEntry().index()).isEqualTo(entry.getIndex());
            }
        }
    }
}
