package io.epochstore.ledger.raft;

import io.epochstore.core.message.Response;
import io.epochstore.ledger.raft.quorum.AdmissionRule;
import io.epochstore.ledger.raft.quorum.EpochEvidence;
import io.epochstore.ledger.raft.quorum.OutdatedLogException;
import io.epochstore.ledger.raft.quorum.VotingGate;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a starting member, whose disk may be old or empty, may take part in Raft. See docs/ledger.md.
 *
 * <ol>
 *   <li>If a leader commits an entry while the {@link VotingGate} is closed, a majority without this member is current,
 *       and that entry bounds what the disk may have forgotten.
 *   <li>Otherwise the {@link AdmissionRule} derives the bound from the answers of members and storage nodes.
 * </ol>
 */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration MEMBERSHIP_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SUMMARY_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration REPLACE_TIMEOUT = Duration.ofSeconds(30);

    private final RatisReplica replica;
    private final ReplicatedLog log;
    private final VotingGate gate;
    private final MemberClient client;
    private final WitnessClient witnesses;
    private final Set<MemberAddress> knownMembers;
    private final SupersessionCheck supersession;
    private final EpochClaimCheck epochClaims;
    private @Nullable LogSummary bestLog;
    private volatile String obstacle = "the member is starting";

    Admission(
            RatisReplica replica,
            ReplicatedLog log,
            VotingGate gate,
            MemberClient client,
            WitnessClient witnesses,
            List<MemberAddress> seeds,
            SupersessionCheck supersession,
            EpochClaimCheck epochClaims) {
        this.replica = replica;
        this.log = log;
        this.gate = gate;
        this.client = client;
        this.witnesses = witnesses;
        this.supersession = supersession;
        this.epochClaims = epochClaims;
        knownMembers = new LinkedHashSet<>(seeds);
        knownMembers.add(replica.getSelf().address());
    }

    /** Says why the member has not caught up yet. */
    String getObstacle() {
        return obstacle;
    }

    /** Blocks until the member is a voter that has caught up. */
    void admitMember() throws InterruptedException {
        while (!tryCommitBarrier()) {
            Thread.sleep(RETRY_INTERVAL);
        }
        while (!log.isCaughtUp()) {
            requestVoterPosition();
            Thread.sleep(MEMBERSHIP_POLL_INTERVAL);
        }
        LOG.info(
                "member={} has caught up at index={}",
                replica.getSelf().raftId(),
                replica.getApplied().entry().index());
    }

    private boolean tryCommitBarrier() {
        List<MemberStatus> statuses = collectStatuses();
        MemberStatus leader = findLeader(statuses);
        if (leader != null && (gate.isOpen() || !leader.voter().equals(replica.getSelf()))) {
            try {
                MemberRequest request = new MemberRequest.CommitBarrier();
                EntryId entry = client.callMember(
                                leader.voter().address(), request, MemberReply.Barrier.class, CALL_TIMEOUT)
                        .entry();
                gate.addBound(new VotingGate.Bound(entry.term(), entry));
                log.setCatchUpIndex(entry.index());
                return true;
            } catch (IOException e) {
                // The leader may need this member's acknowledgment, so the second rule still applies.
                reportObstacle(String.valueOf(e.getMessage()));
            }
        }
        try {
            gate.addBound(computeBound(statuses));
            if (leader == null) {
                reportObstacle("waiting for the election of a leader");
            }
        } catch (IOException e) {
            reportObstacle(String.valueOf(e.getMessage()));
        }
        return false;
    }

    /** Repeated until a leader commits, since the member with the best log may fail before then. */
    private VotingGate.Bound computeBound(List<MemberStatus> statuses) throws IOException {
        MemberStatus best = statuses.stream()
                .max(Comparator.comparing(MemberStatus::lastEntry)
                        .thenComparingLong(status -> status.voterSet().version()))
                .orElseThrow(() -> new IOException("no member answers at its advertised address, not even this one"));
        AdmissionRule.checkMajority(statuses, best.voterSet());
        // A summary replays the log, and holds for every log with the same last entry.
        if (bestLog == null
                || !bestLog.lastEntry().equals(best.lastEntry())
                || !bestLog.voterSet().equals(best.voterSet())) {
            bestLog = client.callMember(
                    best.voter().address(), new MemberRequest.SummarizeLog(), LogSummary.class, SUMMARY_TIMEOUT);
        }
        EpochEvidence evidence = new EpochEvidence(bestLog, witnesses.readMarks(bestLog.witnesses()));
        epochClaims.evaluateClaims(evidence);
        try {
            epochClaims.checkLog(bestLog);
            List<Response.Mark> marks = evidence.listCredibleAnswers();
            supersession.checkAnswerCount(marks, bestLog.witnesses().size());
            return new AdmissionRule(statuses, bestLog, marks).computeBound();
        } catch (OutdatedLogException e) {
            OutdatedLogException failure =
                    LogLossCheck.addAdvice(e, LogLossCheck.isDecisionLost(client, evidence.log()));
            throw evidence.findFaultyNodeAdvice().map(failure::withAdvice).orElse(failure);
        }
    }

    /** Takes the position of a voter with this member's address and another disk. Any other addition is an operator's. */
    private void requestVoterPosition() {
        Voter self = replica.getSelf();
        MemberStatus leader = findLeader(collectStatuses());
        if (leader == null || leader.voterSet().voters().contains(self)) {
            reportObstacle("waiting for the leader's log");
        } else if (leader.voterSet().voters().stream()
                .noneMatch(voter -> voter.address().equals(self.address()))) {
            reportObstacle("%s is not a member of the ledger; waiting to be added".formatted(self.address()));
        } else {
            reportObstacle("replacing the previous disk of " + self.name());
            try {
                MemberRequest request = new MemberRequest.ReplaceDisk(self);
                client.callMember(leader.voter().address(), request, MemberReply.Payload.class, REPLACE_TIMEOUT);
            } catch (IOException e) {
                LOG.info("the replacement will be retried: {}", e.getMessage());
            }
        }
    }

    private List<MemberStatus> collectStatuses() {
        List<MemberStatus> statuses = client.collectStatuses(knownMembers);
        boolean hasNewMembers = knownMembers.addAll(statuses.stream()
                .flatMap(status -> status.voterSet().listAllVoters().stream())
                .map(Voter::address)
                .toList());
        return hasNewMembers ? collectStatuses() : statuses;
    }

    private void reportObstacle(String description) {
        if (!description.equals(obstacle)) {
            obstacle = description;
            LOG.info("member={} is not ready: {}", replica.getSelf().raftId(), description);
        }
    }

    private static @Nullable MemberStatus findLeader(List<MemberStatus> statuses) {
        return statuses.stream()
                .filter(MemberStatus::isLeader)
                .max(Comparator.comparingLong(MemberStatus::term))
                .orElse(null);
    }
}
