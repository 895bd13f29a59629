package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.Voter;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Delays the commits of one leader until they count. Ratis derives its commit index from the followers' match indexes
 * alone, and everything else from that index: application, snapshots and the next step of a membership change. So this
 * class is the only one that raises a match index, and never beyond the decided index. Thread-safe.
 */
final class CommitGate {
    /** Neither the leader's own fsync nor the timeout of a supermajority is signalled. */
    private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(2);

    private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(500);

    private final RaftServer.Division division;
    private final Voter self;
    private final UUID startId;
    private final long term;
    private final Semaphore changeSignal = new Semaphore(0);
    private final DecisionGate decisions;
    private final Map<FollowerAppender, Long> matchIndexes = new ConcurrentHashMap<>();

    /** Called before the leader appends the first entry that it must replicate. Earlier ones commit only with that. */
    CommitGate(RaftServer.Division division, Voter self, UUID startId, DecisionConfirmer confirmer) {
        this.division = division;
        this.self = self;
        this.startId = startId;
        term = division.getInfo().getCurrentTerm();
        decisions = new DecisionGate(
                confirmer,
                division.getRaftLog().getNextIndex(),
                index -> new EntryId(term, index).toMark(),
                changeSignal::release);
    }

    /** Starts a thread that ends with the leadership. */
    void start() {
        Thread.ofPlatform().name("raft-commit-gate").daemon().start(this::releaseCommits);
    }

    long getTerm() {
        return term;
    }

    /** The follower's process {@code followerStartId} has stored the log up to {@code matchIndex}. */
    void recordSuccess(FollowerAppender appender, UUID followerStartId, long matchIndex) {
        decisions.recordSuccess(appender.getVoter(), followerStartId, matchIndex);
        matchIndexes.merge(appender, matchIndex, Math::max);
        if (matchIndex > appender.getFollower().getMatchIndex()) {
            changeSignal.release();
        }
    }

    /** Returns the highest index that a follower other than that of {@code appender} has stored, or -1. */
    long getMaxOtherMatchIndex(FollowerAppender appender) {
        return matchIndexes.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(appender))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(RaftLog.INVALID_LOG_INDEX);
    }

    boolean isStoredByMajority(long index) {
        return decisions.hasMajority(RatisTypes.toVoterSet(division.getRaftConf(), term), index);
    }

    void recordFailure(FollowerAppender appender) {
        decisions.recordFailure(appender.getVoter());
    }

    void removeAppender(FollowerAppender appender) {
        matchIndexes.remove(appender);
    }

    /** Tells the followers the commit index now, not with the next periodic heartbeat. */
    void announceCommit() {
        matchIndexes.keySet().forEach(FollowerAppender::notifyLogAppender);
    }

    private void releaseCommits() {
        DivisionInfo info = division.getInfo();
        try {
            Duration interval = IDLE_POLL_INTERVAL;
            do {
                if (changeSignal.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS)) {
                    changeSignal.drainPermits();
                }
                interval = releaseMatchIndexes() ? IDLE_POLL_INTERVAL : BUSY_POLL_INTERVAL;
            } while (info.isAlive() && info.isLeader() && info.getCurrentTerm() == term);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns false if a match index is still withheld. */
    private boolean releaseMatchIndexes() {
        RaftLog log = division.getRaftLog();
        decisions.recordSuccess(self, startId, log.getFlushIndex());
        long decidedIndex;
        // Ratis holds this lock from appending a configuration until it reports it, and the entry counts by that one.
        synchronized (division) {
            decidedIndex = decisions.updateDecidedIndex(RatisTypes.toVoterSet(division.getRaftConf(), term));
        }
        // A sole voter commits without any match index.
        long maxIndex = Math.max(decidedIndex, log.getLastCommittedIndex());
        matchIndexes.forEach((appender, matchIndex) -> appender.reportMatchIndex(Math.min(matchIndex, maxIndex)));
        return matchIndexes.values().stream().allMatch(matchIndex -> matchIndex <= maxIndex);
    }
}
