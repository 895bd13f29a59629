package io.epochstore.ledger.raft.ratis;

import static io.epochstore.ledger.raft.ratis.StallDetector.MAX_STALLED_POLLS;
import static io.epochstore.ledger.raft.ratis.StallDetector.POLL_INTERVAL;

import io.epochstore.ledger.raft.ratis.StallDetector.Progress;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls for conditions that Ratis does not report. It closes itself after a leader's removal or an error, which would
 * leave a process that never answers. A leader that cannot write its disk, or reach the storage nodes that it needs, keeps
 * sending heartbeats but commits nothing. And a follower may answer heartbeats but apply nothing.
 */
public final class RatisSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(RatisSupervisor.class);

    private final RatisReplica replica;
    private final MemberClient client;
    private final BooleanSupplier isConfirmationFailing;
    private final StallDetector stallDetector = new StallDetector();
    private final Deque<Long> appliedIndexSamples = new ArrayDeque<>();
    private volatile long earlierAppliedIndex = -1;
    private volatile long leaderSeenNanos = System.nanoTime();
    private List<MemberAddress> reportedAddresses = List.of();
    private long lastDurableIndex;
    private boolean hasBeenVoter;
    private boolean isExcluded;

    public RatisSupervisor(RatisReplica replica, MemberClient client, BooleanSupplier isConfirmationFailing) {
        this.replica = replica;
        this.client = client;
        this.isConfirmationFailing = isConfirmationFailing;
    }

    /** Returns once Ratis has closed itself, or a leader has removed this member. */
    public void superviseUntilClosed() throws InterruptedException {
        while (replica.isAlive()) {
            if (replica.findLeader() != null) {
                leaderSeenNanos = System.nanoTime();
            } else if (hasBeenVoter && isExcludedByLeader()) {
                isExcluded = true;
                return;
            } else if (!replica.isRunning()) {
                replica.startElectionTimer();
            }
            hasBeenVoter = hasBeenVoter || isCommittedVoter();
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

    /** Keeps the estimate of the round trip to the other voters current. Never returns. */
    public void measureRoundTrips() throws InterruptedException {
        while (true) {
            client.measureRoundTrip(listOtherAddresses(replica.getVoterSet()));
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Called after {@link #superviseUntilClosed}. A leader that removes itself has that configuration in its own log. */
    public boolean wasRemoved() {
        return isExcluded || ((hasBeenVoter || replica.isElected()) && replica.isAbsentFromVoters());
    }

    /** An uncommitted addition may be overwritten, after which the member waits to be added again. */
    private boolean isCommittedVoter() {
        try {
            return replica.isRunning() && replica.isCommittedVoter();
        } catch (IOException e) {
            LOG.warn("cannot read the applied configuration: {}", e.getMessage());
            return false;
        }
    }

    /**
     * A removed follower may or may not have received the configuration without it. Only one that a leader has applied is final, and a
     * leader that has this member's address with another disk is about to swap this one in.
     */
    private boolean isExcludedByLeader() {
        Set<MemberAddress> addresses = new HashSet<>(listOtherAddresses(replica.getVoterSet()));
        addresses.addAll(reportedAddresses);
        List<MemberStatus> statuses = client.collectStatuses(addresses);
        reportedAddresses = statuses.stream()
                .flatMap(status -> listOtherAddresses(status.voterSet()).stream())
                .toList();
        return statuses.stream()
                .filter(status -> status.isLeader()
                        && status.appliedIndex() >= status.voterSet().getEntryIndex()
                        && status.voterSet().version() >= replica.getVoterSet().version()
                        && status.lastEntry().compareTo(replica.getLastEntry()) > 0)
                .anyMatch(status -> status.voterSet().listAllVoters().stream().noneMatch(this::hasOwnAddress));
    }

    private List<MemberAddress> listOtherAddresses(VoterSet voterSet) {
        return voterSet.listAllVoters().stream()
                .filter(voter -> !hasOwnAddress(voter))
                .map(Voter::address)
                .toList();
    }

    private boolean hasOwnAddress(Voter voter) {
        return voter.address().equals(replica.getSelf().address());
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
        long appliedIndex = replica.getApplied().entry().index();
        boolean isApplyStalled = !appliedIndexSamples.isEmpty()
                && appliedIndex == appliedIndexSamples.getLast()
                && replica.getCommitIndex() > appliedIndex;
        boolean isStalled =
                replica.isElected() && (isDiskStalled || isApplyStalled || isConfirmationFailing.getAsBoolean());
        lastDurableIndex = durableIndex;
        Progress progress = Progress.NORMAL;
        if (isStalled) {
            progress =
                    isDiskStalled && replica.isStoredByMajority(durableIndex + 1) ? Progress.LAGGING : Progress.STALLED;
        }
        if (stallDetector.recordPoll(progress)) {
            LOG.warn(
                    "stepping down: nothing commits, durableIndex={}, isDiskStalled={}, progress={}",
                    durableIndex,
                    isDiskStalled,
                    progress);
            try {
                if (progress == Progress.LAGGING) {
                    replica.yieldLeadership();
                } else {
                    replica.stepDown();
                }
            } catch (IOException e) {
                LOG.warn("cannot step down: {}", e.getMessage());
            }
        }
    }
}
