package io.epochstore.ledger.raft;

import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.quorum.VotingGate;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.ratis.RatisRpc;
import io.epochstore.ledger.raft.ratis.RatisStateMachine;
import io.epochstore.ledger.raft.ratis.RatisSupervisor;
import io.epochstore.ledger.raft.ratis.RatisTypes;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberCallHandler;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** One start of a member in a {@link MemberChangeCampaign}: the real Raft layer, without the admission and the storage nodes. */
final class CampaignMember {
    final RatisReplica replica;
    final MembershipChanger changer;
    final RequestHandler callHandler;

    private final CampaignHistory history;
    private final RatisRpc rpc;
    private final Thread supervisorThread;
    private volatile boolean isRunning = true;
    private volatile boolean isRemoved;

    CampaignMember(
            MemberIdentity identity, Path directory, EventLoop loop, CampaignNetwork network, CampaignHistory history)
            throws IOException {
        this.history = history;
        String name = identity.voter().name();
        MemberClient client = new MemberClient(loop, network.createTransport(name, () -> isRunning));
        VotingGate gate = new VotingGate();
        gate.addBound(new VotingGate.Bound(0, EntryId.NONE));
        rpc = new RatisRpc(identity.voter(), client, gate, _ -> {});
        var stateMachine = new RatisStateMachine(
                new HistoryArchive(directory.resolve("history")),
                (applied, _) -> {
                    history.recordApplied(name, applied.entry());
                    rpc.announceCommit();
                },
                (_, _) -> {},
                this::reportFailure);
        replica = new RatisReplica(identity, directory.resolve("raft"), rpc, stateMachine);
        changer = new MembershipChanger(replica, client);
        callHandler = new MemberCallHandler(loop, Thread::startVirtualThread, this::handleCall);
        replica.start();
        supervisorThread =
                Thread.startVirtualThread(() -> supervise(new RatisSupervisor(replica, client, () -> false)));
    }

    String getName() {
        return replica.getSelf().name();
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Whether the process would have exited with 0, after which nothing starts it again. */
    boolean isRemoved() {
        return isRemoved;
    }

    MemberStatus getStatus() {
        return new MemberStatus(
                replica.getSelf(),
                rpc.getStartId(),
                ProcessVersion.CURRENT,
                replica.getVoterSet(),
                replica.getTerm(),
                replica.getLastEntry(),
                replica.getApplied().entry().index(),
                -1,
                replica.isLeader(),
                null,
                true,
                null);
    }

    /** Silences the member at once. The caller must then call {@link #close}. */
    void disconnect() {
        isRunning = false;
    }

    /** Without the snapshot, the next start knows no more of the commit index than after a SIGKILL. */
    void close(boolean takesSnapshot) throws IOException, InterruptedException {
        disconnect();
        supervisorThread.interrupt();
        supervisorThread.join();
        Object state = RatisTypes.readField(RatisTypes.readField(replica, "division"), "state");
        Object updater = ((Supplier<?>) RatisTypes.readField(state, "stateMachineUpdater")).get();
        RatisTypes.replaceField(updater, "triggerSnapshotWhenStopEnabled", takesSnapshot);
        replica.close();
    }

    private void supervise(RatisSupervisor supervisor) {
        try {
            supervisor.superviseUntilClosed();
            isRemoved = supervisor.wasRemoved();
            if (isRemoved) {
                history.recordRemoval(replica.getSelf());
            } else {
                reportFailure("the Raft server has closed itself");
            }
            disconnect();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException e) {
            reportFailure(e.toString());
        }
    }

    private void reportFailure(String cause) {
        if (isRunning) {
            history.addViolation("%s has stopped: %s".formatted(getName(), cause));
        }
    }

    private MemberReply handleCall(MemberRequest request) throws IOException {
        return switch (request) {
            case MemberRequest.CallRatis call -> replica.handleCall(call);
            case MemberRequest.GetStatus _ -> getStatus();
            case MemberRequest.ListHistoryChunks _ -> new MemberReply.ChunkNumbers(List.of());
            default -> throw new IOException("unexpected request " + request);
        };
    }
}
