package io.epochstore.ledger.raft;

import io.epochstore.ledger.raft.quorum.EpochEvidence;
import io.epochstore.ledger.raft.quorum.OutdatedLogException;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.MemberClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a member while a request's epoch suggests that its log is outdated. Such a claim is dismissed only if the nodes, asked
 * directly, refute it and none has confirmed it. Thread-safe.
 */
final class EpochClaimCheck {
    private static final Logger LOG = LoggerFactory.getLogger(EpochClaimCheck.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A dismissal also holds for new claims for this long, so that a sender who repeats one cannot keep the ledger stopped. */
    private static final Duration DISMISSAL_DURATION = Duration.ofSeconds(5);

    private final RatisReplica replica;
    private final MemberClient client;
    private final WitnessClient witnesses;
    private final NodeReports reports;
    private volatile long dismissalEndNanos = System.nanoTime();

    /** The highest epoch with which a node has answered since the present claims arose. It outlasts that node's silence. */
    private volatile long confirmedEpoch;

    /** The epoch at which this leader's log ends although {@link #confirmedEpoch} is lost, or -1. */
    private volatile long incompleteLogEpoch = -1;

    /** The remedy if only one node has confirmed {@link #confirmedEpoch}. */
    private volatile Optional<String> faultyNodeAdvice = Optional.empty();

    EpochClaimCheck(RatisReplica replica, MemberClient client, WitnessClient witnesses) {
        this.client = client;
        this.replica = replica;
        this.witnesses = witnesses;
        reports = witnesses.getNodeReports();
    }

    /** Throws {@link IOException} if a claim beyond this member's log stands. May replay the log. */
    void checkOwnLog() throws IOException {
        // A follower may apply and publish an epoch before the leader does.
        if (reports.hasEpochAbove(replica.getApplied().state().getEpoch())) {
            LogSummary log = replica.getTail().summarizeLog();
            try {
                checkLog(log);
            } catch (OutdatedLogException e) {
                OutdatedLogException failure = LogLossCheck.addAdvice(e, log.epoch() == incompleteLogEpoch);
                throw faultyNodeAdvice.map(failure::withAdvice).orElse(failure);
            }
        }
    }

    /** Throws {@link IOException} if a claim beyond {@code log} stands. */
    void checkLog(LogSummary log) throws IOException {
        if (System.nanoTime() - dismissalEndNanos >= 0) {
            reports.checkLogEpoch(log.epoch());
        }
    }

    /** Dismisses the claims that {@code evidence} refutes. */
    synchronized void evaluateClaims(EpochEvidence evidence) {
        long logEpoch = evidence.log().epoch();
        if (!reports.hasEpochAbove(logEpoch)) {
            clearConfirmation();
            return;
        }
        if (confirmedEpoch <= logEpoch || faultyNodeAdvice.isPresent()) {
            // The advice outlasts that node's silence, but not another node's confirmation.
            boolean isSilent = confirmedEpoch > logEpoch && evidence.findHighestEpoch() <= logEpoch;
            faultyNodeAdvice = isSilent ? faultyNodeAdvice : evidence.findFaultyNodeAdvice();
        }
        confirmedEpoch = Math.max(confirmedEpoch, evidence.findHighestEpoch());
        if (confirmedEpoch > logEpoch) {
            dismissalEndNanos = System.nanoTime();
        } else if (evidence.hasRefutingMajority()) {
            LOG.warn("dismissing an epoch beyond the log's epoch={}, which the storage nodes refute", logEpoch);
            reports.removeEpochsAbove(logEpoch);
            dismissalEndNanos = System.nanoTime() + DISMISSAL_DURATION.toNanos();
        }
    }

    /**
     * Asks the nodes about each claim while this member leads. A follower whose epoch has not advanced asks too, until a node
     * confirms the claim, since it may lead once that node is silent. Never returns.
     */
    void verifyClaims() throws InterruptedException {
        long previousEpoch = 0;
        while (true) {
            long epoch = replica.getApplied().state().getEpoch();
            boolean isIdleFollower = epoch > 0 && epoch == previousEpoch && replica.findLeader() != null;
            previousEpoch = epoch;
            try {
                if (replica.isLeader() ? hasClaim() : isIdleFollower && hasClaim() && confirmedEpoch <= epoch) {
                    var answers =
                            witnesses.readMarks(replica.getTail().summarizeLog().witnesses());
                    // The log may have grown while the nodes answered.
                    LogSummary log = replica.getTail().summarizeLog();
                    evaluateClaims(new EpochEvidence(log, answers));
                    boolean isLost = confirmedEpoch > log.epoch() && LogLossCheck.isDecisionLost(client, log);
                    incompleteLogEpoch = isLost ? log.epoch() : -1;
                }
            } catch (IOException e) {
                LOG.debug("cannot read the log to verify a claimed epoch", e);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private synchronized boolean hasClaim() throws IOException {
        boolean hasClaim = reports.hasEpochAbove(replica.getApplied().state().getEpoch())
                && reports.hasEpochAbove(replica.getTail().summarizeLog().epoch());
        if (!hasClaim) {
            clearConfirmation();
        }
        return hasClaim;
    }

    private void clearConfirmation() {
        confirmedEpoch = 0;
        faultyNodeAdvice = Optional.empty();
    }
}
