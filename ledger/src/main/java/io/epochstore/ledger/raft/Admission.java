package io.epochstore.ledger.raft;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.ratis.VotingGate;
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
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a starting member, whose disk may be old or empty, may take part in Raft. See docs/ledger.md.
 *
 * <ol>
 *   <li>If a leader commits an entry while the {@link VotingGate} is closed, a majority without this member is current,
 *       and that entry bounds what the disk may have forgotten.
 *   <li>Otherwise the bound is the best log among a majority that is present, provided that it reaches every epoch that
 *       the storage nodes hold.
 * </ol>
 */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration MEMBERSHIP_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration REPLACE_TIMEOUT = Duration.ofSeconds(30);

    /** How long a majority waits for the other members, one of which may have the only complete log. */
    private static final Duration ABSENT_MEMBER_TIMEOUT = Duration.ofSeconds(2);

    private final RatisReplica replica;
    private final ReplicatedLog log;
    private final VotingGate gate;
    private final MemberClient client;
    private final LongSupplier reportedNodeEpoch;
    private final Set<MemberAddress> knownMembers;
    private final long startNanos = System.nanoTime();
    private volatile String obstacle = "the member is starting";

    /**
     * Creates the admission of one start.
     *
     * @param reportedNodeEpoch the highest epoch in a registration or heartbeat that this process has received
     */
    Admission(
            RatisReplica replica,
            ReplicatedLog log,
            VotingGate gate,
            MemberClient client,
            LongSupplier reportedNodeEpoch,
            List<MemberAddress> seeds) {
        this.replica = replica;
        this.log = log;
        this.gate = gate;
        this.client = client;
        this.reportedNodeEpoch = reportedNodeEpoch;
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
        try {
            MemberStatus leader = findLeader(statuses);
            if (leader != null) {
                EntryId entry = client.callMember(
                                leader.voter().address(),
                                new MemberRequest.CommitBarrier(),
                                MemberReply.Barrier.class,
                                CALL_TIMEOUT)
                        .entry();
                gate.setBound(new VotingGate.Bound(entry.term(), entry));
                log.setCatchUpIndex(entry.index());
                return true;
            }
            admitWithoutLeader(statuses);
        } catch (IOException e) {
            reportObstacle(String.valueOf(e.getMessage()));
        }
        return false;
    }

    /** Repeated until a leader commits, since the member with the best log may fail before then. */
    private void admitWithoutLeader(List<MemberStatus> statuses) throws IOException {
        MemberStatus best = statuses.stream()
                .max(Comparator.comparing(MemberStatus::lastEntry)
                        .thenComparingLong(status -> status.voterSet().version()))
                .orElseThrow(() -> new IOException("no member answers at its advertised address, not even this one"));
        List<Voter> present = statuses.stream().map(MemberStatus::voter).toList();
        if (!best.voterSet().isMajority(present)) {
            throw new IOException("no leader, and no majority of the voters: present=%s, voters=%s"
                    .formatted(listIds(present), listIds(best.voterSet().listAllVoters())));
        }
        boolean areAllPresent = present.containsAll(best.voterSet().listAllVoters());
        if (!areAllPresent && System.nanoTime() - startNanos < ABSENT_MEMBER_TIMEOUT.toNanos()) {
            return;
        }
        LogSummary summary = client.callMember(
                best.voter().address(), new MemberRequest.SummarizeLog(), LogSummary.class, CALL_TIMEOUT);
        checkNodeEpochs(summary, areAllPresent);
        long term = statuses.stream().mapToLong(MemberStatus::term).max().orElseThrow();
        gate.setBound(new VotingGate.Bound(term, summary.lastEntry()));
        reportObstacle("waiting for the election of a leader");
    }

    /** With a voter absent, the nodes are the only evidence of what it committed, so at least half must answer. */
    private void checkNodeEpochs(LogSummary summary, boolean areAllPresent) throws IOException {
        List<Long> nodeEpochs =
                client.askNodes(summary.storageNodes(), new Request.GetMap(summary.epoch(), 0), NODE_TIMEOUT).stream()
                        .flatMap(response -> response instanceof Response.MapUpdate update
                                ? Stream.of(update.epoch())
                                : Stream.empty())
                        .toList();
        long highestEpoch = nodeEpochs.stream().reduce(reportedNodeEpoch.getAsLong(), Math::max);
        if (highestEpoch > summary.epoch()) {
            throw new IOException(
                    "a storage node holds epoch=%d, but the best log present ends at epoch=%d; start the members with newer disks, or recover the ledger"
                            .formatted(highestEpoch, summary.epoch()));
        }
        if (!areAllPresent && 2 * nodeEpochs.size() < summary.storageNodes().size()) {
            throw new IOException("a voter is absent, and only %d of %d storage nodes have reported their epoch"
                    .formatted(nodeEpochs.size(), summary.storageNodes().size()));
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

    private static List<String> listIds(List<Voter> voters) {
        return voters.stream().map(Voter::raftId).toList();
    }
}
