package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls for conditions that Ratis does not report. It closes itself after a removal or an internal error, which would
 * leave a process that never answers. A leader that cannot write its disk, or reach the storage nodes that it needs, keeps
 * sending heartbeats but commits nothing. And a follower may answer heartbeats but apply nothing.
 */
public final class RatisSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(RatisSupervisor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Counted in polls, so that a pause of the whole process is not taken for a stall. */
    private static final long MAX_STALLED_POLLS = Duration.ofSeconds(5).dividedBy(POLL_INTERVAL);

    private final RatisReplica replica;
    private final MemberClient client;
    private final BooleanSupplier isConfirmationFailing;
    private final Deque<Long> appliedIndexSamples = new ArrayDeque<>();
    private volatile long earlierAppliedIndex = -1;
    private volatile long leaderSeenNanos = System.nanoTime();
    private long lastDurableIndex;
    private int stalledPollCount;
    private boolean hasBeenVoter;

    public RatisSupervisor(RatisReplica replica, MemberClient client, BooleanSupplier isConfirmationFailing) {
        this.replica = replica;
        this.client = client;
        this.isConfirmationFailing = isConfirmationFailing;
    }

    public void superviseUntilClosed() throws InterruptedException {
        while (replica.isAlive()) {
            if (replica.findLeader() != null) {
                leaderSeenNanos = System.nanoTime();
            }
            hasBeenVoter |= replica.getVoterSet().isEstablishedVoter(replica.getSelf());
            checkProgress();
            sampleAppliedIndex();
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the applied index of at least 5 s ago, or -1. */
    public long getEarlierAppliedIndex() {
        return earlierAppliedIndex;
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

    private void sampleAppliedIndex() {
        appliedIndexSamples.addLast(replica.getApplied().entry().index());
        if (appliedIndexSamples.size() > MAX_STALLED_POLLS) {
            earlierAppliedIndex = appliedIndexSamples.removeFirst();
        }
    }

    private void checkProgress() {
        long durableIndex = replica.getDurableIndex();
        boolean isDiskStalled =
                durableIndex == lastDurableIndex && replica.getLastEntry().index() > durableIndex;
        boolean isStalled = replica.isLeader() && (isDiskStalled || isConfirmationFailing.getAsBoolean());
        lastDurableIndex = durableIndex;
        stalledPollCount = isStalled ? stalledPollCount + 1 : 0;
        if (stalledPollCount >= MAX_STALLED_POLLS) {
            LOG.warn("stepping down: nothing commits, durableIndex={}, isDiskStalled={}", durableIndex, isDiskStalled);
            try {
                replica.stepDown();
            } catch (IOException e) {
                LOG.warn("cannot step down: {}", e.getMessage());
            }
        }
    }
}
