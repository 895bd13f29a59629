package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls for two conditions that Ratis does not report. It closes itself after a removal or an internal error, which would
 * leave a process that never answers. And a leader whose disk has stalled keeps sending heartbeats but commits nothing.
 */
public final class RatisSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(RatisSupervisor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Counted in polls, so that a pause of the whole process is not taken for a stall. */
    private static final long MAX_STALLED_POLLS = Duration.ofSeconds(5).dividedBy(POLL_INTERVAL);

    private final RatisReplica replica;
    private final MemberClient client;
    private volatile long leaderSeenNanos = System.nanoTime();
    private long lastDurableIndex;
    private int stalledPollCount;
    private boolean hasBeenVoter;

    public RatisSupervisor(RatisReplica replica, MemberClient client) {
        this.replica = replica;
        this.client = client;
    }

    public void superviseUntilClosed() throws InterruptedException {
        while (replica.isAlive()) {
            if (replica.findLeader() != null) {
                leaderSeenNanos = System.nanoTime();
            }
            hasBeenVoter |= replica.getVoterSet().isEstablishedVoter(replica.getSelf());
            checkDisk();
            Thread.sleep(POLL_INTERVAL);
        }
    }

    public boolean hasSeenLeaderWithin(Duration interval) {
        return replica.findLeader() != null || System.nanoTime() - leaderSeenNanos < interval.toNanos();
    }

    /**
     * A removed follower may never receive the configuration without it, so this also asks the other members. Ratis also
     * closes a joining member whose addition a new leader has overwritten. That one must be restarted, and joins again.
     */
    public boolean wasRemoved() {
        if (!hasBeenVoter) {
            return false;
        }
        VoterSet own = replica.getVoterSet();
        List<MemberStatus> others = client.collectStatuses(own.voters().stream()
                .filter(voter -> !voter.equals(replica.getSelf()))
                .map(Voter::address)
                .toList());
        VoterSet newest = Stream.concat(Stream.of(own), others.stream().map(MemberStatus::voterSet))
                .max(Comparator.comparingLong(VoterSet::version))
                .orElseThrow();
        return !newest.voters().contains(replica.getSelf());
    }

    private void checkDisk() {
        long durableIndex = replica.getDurableIndex();
        boolean isStalled = replica.isLeader()
                && durableIndex == lastDurableIndex
                && replica.getLastEntry().index() > durableIndex;
        lastDurableIndex = durableIndex;
        stalledPollCount = isStalled ? stalledPollCount + 1 : 0;
        if (stalledPollCount >= MAX_STALLED_POLLS) {
            LOG.warn("stepping down: the log is not durable beyond index={}", durableIndex);
            try {
                replica.stepDown();
            } catch (IOException e) {
                LOG.warn("cannot step down: {}", e.getMessage());
            }
        }
    }
}
