package io.epochstore.ledger.raft;

import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.StateChecksum;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this member's state with the leader's checksums. A difference does not show which of the two is wrong, so the
 * member asks all voters: those that differ from a majority stop, even the leader. Thread-safe.
 */
final class DivergenceDetector {
    private static final Logger LOG = LoggerFactory.getLogger(DivergenceDetector.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(5);

    /** A member that is catching up verifies only the end of the log, since each checksum encodes the whole state. */
    private static final int MAX_LAG_ENTRIES = 32;

    private final RatisReplica replica;
    private final MemberClient client;
    private final StateChecksums checksums;
    private final DivergenceMarker marker;

    DivergenceDetector(RatisReplica replica, MemberClient client, StateChecksums checksums, DivergenceMarker marker) {
        this.replica = replica;
        this.client = client;
        this.checksums = checksums;
        this.marker = marker;
    }

    /** Returns if the member may apply {@code entry}, and throws {@link IOException} if it must stop. */
    void verifyChecksum(EntryId entry, StateChecksum leaderChecksum) throws IOException {
        // The leader of an earlier term may have been stopped for this very checksum.
        if (entry.term() != replica.getTerm() || replica.getCommitIndex() - entry.index() > MAX_LAG_ENTRIES) {
            return;
        }
        StateChecksum own = checksums.computeChecksum(leaderChecksum.index());
        if (own == null || own.equals(leaderChecksum)) {
            return;
        }
        LOG.warn("the leader has {}, and this member has {}", leaderChecksum, own);
        long deadlineNanos = System.nanoTime() + MAJORITY_TIMEOUT.toNanos();
        Map<Voter, StateChecksum> answers = new HashMap<>(Map.of(replica.getSelf(), own));
        while (entry.term() == replica.getTerm()) {
            VoterSet voterSet = replica.getVoterSet();
            collectChecksums(voterSet, own.index(), answers);
            StateChecksum expected = findMajorityChecksum(voterSet, answers);
            if (own.equals(expected)) {
                answers.forEach((voter, actual) -> stopIfDiverged(voter, actual, own));
                return;
            } else if (expected != null) {
                throw new IOException(marker.recordDivergence(describeDivergence(own, expected)));
            } else if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException(
                        "the state at index=%d has checksum=%08x, but the leader's has checksum=%08x, and no majority agrees on either; start the absent members, and then this one"
                                .formatted(own.index(), own.value(), leaderChecksum.value()));
            }
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        }
    }

    private void collectChecksums(VoterSet voterSet, long index, Map<Voter, StateChecksum> answers) {
        Map<Voter, Future<StateChecksum>> calls = new HashMap<>();
        for (Voter voter : voterSet.listAllVoters()) {
            if (!answers.containsKey(voter)) {
                MemberRequest request = new MemberRequest.GetChecksum(index);
                calls.put(
                        voter,
                        client.startCall(
                                voter.address(), Lane.INTERACTIVE, request, StateChecksum.class, CALL_TIMEOUT));
            }
        }
        calls.forEach((voter, call) -> {
            try {
                answers.put(voter, MemberClient.awaitResult(call));
            } catch (IOException e) {
                LOG.debug("no checksum of index={}", index, e);
            }
        });
    }

    private static @Nullable StateChecksum findMajorityChecksum(VoterSet voterSet, Map<Voter, StateChecksum> answers) {
        return answers.values().stream()
                .filter(checksum -> voterSet.isMajority(answers.keySet().stream()
                        .filter(voter -> checksum.equals(answers.get(voter)))
                        .toList()))
                .findFirst()
                .orElse(null);
    }

    /** If the report is lost, the leader's next checksum causes another one. */
    private void stopIfDiverged(Voter voter, StateChecksum actual, StateChecksum expected) {
        if (actual.equals(expected)) {
            return;
        }
        String description = describeDivergence(actual, expected);
        LOG.error("stopping member={}: {}", voter.name(), description);
        try {
            MemberRequest request = new MemberRequest.ReportDivergence(voter.raftId(), description);
            client.callMember(voter.address(), request, MemberReply.Payload.class, CALL_TIMEOUT);
        } catch (IOException e) {
            LOG.info("the report was not acknowledged: {}", e.getMessage());
        }
    }

    private static String describeDivergence(StateChecksum actual, StateChecksum expected) {
        return "the state at index=%d has checksum=%08x, but a majority of the members has checksum=%08x"
                .formatted(actual.index(), actual.value(), expected.value());
    }
}
