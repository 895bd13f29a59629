package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.Voter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's replication to one follower, on a thread of its own, with one batch of entries in flight.
 *
 * <p>It differs from Ratis's default appender in these ways:
 *
 * <ul>
 *   <li>Heartbeats continue while the follower waits for its fsync, so a slow disk does not depose the leader.
 *   <li>It resumes wherever the follower's log ends, even below the match index, as after a restart with an old disk.
 *   <li>It reads its own batches, and retries after any failure. Ratis does not restart the appender of a joining member,
 *       and takes a voter whose appender it has restarted for a joining member.
 *   <li>It announces a new commit index at once.
 *   <li>It delays the {@link Promotion} of a new member.
 *   <li>It reports match indexes through the {@link CommitGate}.
 * </ul>
 */
final class FollowerAppender extends LogAppenderBase {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerAppender.class);
    private static final Duration RETRY_DELAY = RatisSettings.MIN_ELECTION_TIMEOUT.dividedBy(3);
    private static final Duration WITHHELD_ENTRY_DELAY = Duration.ofMillis(5);

    private final RatisRpc rpc;
    private final CommitGate commitGate;
    private final Voter voter;
    private long announcedCommitIndex = RaftLog.INVALID_LOG_INDEX;
    private boolean isFollowerResponding = true;
    private boolean isEntryWithheld;
    private @Nullable UUID followerStartId;

    /** The highest index that the process {@link #followerStartId} has acknowledged, before {@link Promotion} limits it. */
    private long acknowledgedIndex = RaftLog.INVALID_LOG_INDEX;

    FollowerAppender(
            RaftServer.Division division,
            LeaderState leaderState,
            FollowerInfo follower,
            RatisRpc rpc,
            CommitGate commitGate) {
        super(division, leaderState, follower);
        this.rpc = rpc;
        this.commitGate = commitGate;
        voter = RatisTypes.toVoter(follower.getPeer());
    }

    Voter getVoter() {
        return voter;
    }

    /** Lets Ratis count the follower's log up to {@code matchIndex}. Called on any thread. */
    void reportMatchIndex(long matchIndex) {
        if (getFollower().updateMatchIndex(matchIndex)) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }

    /** Ratis derives the interval from this member's election timeout, which may be longer than the follower's. */
    @Override
    public long getHeartbeatWaitTimeMs() {
        long intervalMillis = RatisSettings.MIN_ELECTION_TIMEOUT.toMillis() / 2;
        long remainingMillis =
                intervalMillis - getFollower().getLastRpcResponseTime().elapsedTimeMs();
        long minSpacingMillis =
                intervalMillis / 2 - getFollower().getLastHeartbeatSendTime().elapsedTimeMs();
        return Math.min(super.getHeartbeatWaitTimeMs(), Math.max(remainingMillis, minSpacingMillis));
    }

    @Override
    public void run() throws InterruptedException {
        try {
            while (isRunning()) {
                if (shouldSendAppendEntries()
                        || announcedCommitIndex < getRaftLog().getLastCommittedIndex()) {
                    sendNextRequest();
                } else {
                    getEventAwaitForSignal().await(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
                }
            }
        } finally {
            commitGate.removeAppender(this);
        }
    }

    private void sendNextRequest() throws InterruptedException {
        try {
            SnapshotInfo snapshot = isFollowerResponding ? shouldInstallSnapshot() : null;
            if (snapshot != null) {
                sendSnapshot(snapshot);
            } else {
                sendEntries();
            }
            if (!isFollowerResponding) {
                isFollowerResponding = true;
                LOG.info("follower={} accepts entries", getFollowerId());
            }
        } catch (IOException e) {
            commitGate.recordFailure(this);
            if (isFollowerResponding && isRunning()) {
                isFollowerResponding = false;
                LOG.warn("follower={} does not accept entries: {}", getFollowerId(), e.getMessage());
            }
            Thread.sleep(RETRY_DELAY);
        } catch (RuntimeException e) {
            if (!isRunning()) {
                throw e;
            }
            commitGate.recordFailure(this);
            LOG.warn("the replication to follower={} failed, and is retried", getFollowerId(), e);
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Sends the entries that the follower lacks. Sends a heartbeat if there are none, or if it was not responding. */
    private void sendEntries() throws IOException, InterruptedException {
        announcedCommitIndex = getRaftLog().getLastCommittedIndex();
        AppendEntriesRequestProto request = createRequest();
        resetHeartbeatTrigger();
        getFollower().updateLastRpcSendTime(request.getEntriesCount() == 0);
        CompletableFuture<MemberReply.RatisResult> call = rpc.startAppend(request);
        while (request.getEntriesCount() > 0 && !awaitCompletion(call) && isRunning()) {
            AppendEntriesRequestProto heartbeat = getLeaderState()
                    .newAppendEntriesRequestProto(getFollower(), List.of(), null, CallId.getAndIncrement());
            recordResponse(rpc.appendEntries(heartbeat));
        }
        handleReply(request, MemberClient.awaitResult(call));
        if (isEntryWithheld) {
            isEntryWithheld = false;
            Thread.sleep(WITHHELD_ENTRY_DELAY);
        }
    }

    /** Replaces {@link #newAppendEntriesRequest}, which fails for good once a purge has interrupted one of its batches. */
    private AppendEntriesRequestProto createRequest() throws IOException {
        long nextIndex = getFollower().getNextIndex();
        TermIndex previous = getPrevious(nextIndex);
        boolean isContiguous = previous != null
                || nextIndex == RaftLog.LEAST_VALID_LOG_INDEX
                || nextIndex == getFollower().getSnapshotIndex() + 1;
        boolean isHeartbeat = !isFollowerResponding || !isContiguous || getHeartbeatWaitTimeMs() <= 0;
        List<LogEntryProto> entries = isHeartbeat ? List.of() : readEntries(nextIndex);
        return getLeaderState()
                .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement());
    }

    /** Returns the entries from {@code startIndex} that fit in one message, up to the first that the log lacks. */
    private List<LogEntryProto> readEntries(long startIndex) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        long byteCount = 0;
        for (long index = startIndex, endIndex = getRaftLog().getNextIndex(); index < endIndex; index++) {
            LogEntryProto entry = getRaftLog().get(index);
            isEntryWithheld = entry != null && mustWithholdEntry(entry);
            if (entry == null || isEntryWithheld) {
                break;
            }
            byteCount += entry.getSerializedSize();
            if (byteCount > RatisSettings.MAX_MESSAGE_BYTES && !entries.isEmpty()) {
                break;
            }
            entries.add(entry);
        }
        return entries;
    }

    /**
     * An outgoing member gets its removal, and later entries, only after another follower. In release 0.4.0 it is no
     * candidate, so with the longest log it could vote for none after the leader's crash.
     */
    private boolean mustWithholdEntry(LogEntryProto entry) {
        // The log has a configuration just before the server reports it.
        RaftConfiguration configuration = entry.hasConfigurationEntry()
                ? LogProtoUtils.toRaftConfiguration(entry)
                : getServer().getRaftConf();
        RaftPeer peer = getFollower().getPeer();
        return configuration.getLogEntryIndex() <= entry.getIndex()
                && configuration.getPreviousPeers().contains(peer)
                && !configuration.getCurrentPeers().contains(peer)
                && entry.getIndex()
                        > Math.max(
                                commitGate.getMaxOtherMatchIndex(this),
                                getRaftLog().getLastCommittedIndex());
    }

    /** Returns false if the next heartbeat is due first. */
    private boolean awaitCompletion(Future<?> call) throws InterruptedException {
        try {
            call.get(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
            return true;
        } catch (ExecutionException | TimeoutException e) {
            return call.isDone();
        }
    }

    private void handleReply(AppendEntriesRequestProto request, MemberReply.RatisResult result) throws IOException {
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(result.message());
        recordResponse(reply);
        FollowerInfo follower = getFollower();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY) {
            follower.setNextIndex(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
            return;
        }
        // A heartbeat confirms the follower's log only in memory, so it counts only for entries that are committed.
        long matchIndex = request.getEntriesCount() > 0
                ? reply.getMatchIndex()
                : Math.min(reply.getFollowerCommit(), follower.getNextIndex() - 1);
        follower.updateNextIndex(matchIndex + 1);
        if (followerStartId != null && !followerStartId.equals(result.startId())) {
            // The new process must acknowledge the uncommitted entries itself, and no further entry may follow them.
            follower.setNextIndex(Math.min(follower.getNextIndex(), getRaftLog().getLastCommittedIndex() + 1));
            acknowledgedIndex = RaftLog.INVALID_LOG_INDEX;
        }
        acknowledgedIndex = Math.max(acknowledgedIndex, matchIndex);
        followerStartId = result.startId();
        commitGate.recordSuccess(this, result.startId(), Promotion.limitMatchIndex(request, reply, acknowledgedIndex));
        getLeaderState().onFollowerCommitIndex(follower, reply.getFollowerCommit());
        getLeaderState().onAppendEntriesReply(this, reply);
    }

    private void recordResponse(AppendEntriesReplyProto reply) throws IOException {
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            throw reportHigherTerm(reply.getTerm());
        }
        getFollower().updateLastRpcResponseTime();
    }

    private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
        Iterator<InstallSnapshotRequestProto> chunks = newInstallSnapshotRequests(
                        UUID.randomUUID().toString(), SnapshotTransfer.verifySnapshot(getServer(), snapshot))
                .iterator();
        while (chunks.hasNext()) {
            InstallSnapshotReplyProto reply = rpc.installSnapshot(
                    SnapshotTransfer.attachAppliedConfiguration(getServer(), readNextChunk(chunks)));
            if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
                throw reportHigherTerm(reply.getTerm());
            }
            getFollower().updateLastRpcResponseTime();
            if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
                break;
            } else if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
                throw new IOException(
                        "snapshot index=%d was refused: %s".formatted(snapshot.getIndex(), reply.getResult()));
            }
        }
        getFollower().setSnapshotIndex(snapshot.getIndex());
        getFollower().setAttemptedToInstallSnapshot();
        LOG.info("follower={} has the snapshot of index={}", getFollowerId(), snapshot.getIndex());
    }

    /** Unwraps the failure to read a snapshot, such as one that a newer snapshot has replaced. */
    private static InstallSnapshotRequestProto readNextChunk(Iterator<InstallSnapshotRequestProto> chunks)
            throws IOException {
        try {
            return chunks.next();
        } catch (IllegalStateException e) {
            if (e.getCause() instanceof IOException cause) {
                throw new IOException("cannot read the snapshot: " + cause, e);
            }
            throw e;
        }
    }

    private IOException reportHigherTerm(long followerTerm) {
        // This takes the server's lock. A leader that steps down holds it for up to 5 s, waiting for this thread.
        Thread.startVirtualThread(() -> onFollowerTerm(followerTerm));
        return new IOException("the follower has another leader in term=" + followerTerm);
    }
}
