package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.quorum.Decision;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;

/**
 * Withholds the votes of one election from Ratis until they count. A new leader appends an entry at once, so two leaders
 * of one term would break the matching of logs even if neither committed. Ratis has a thread for each vote. Thread-safe.
 */
final class ElectionGate {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final long VOTE_INDEX = 0;

    private final DivisionInfo info;
    private final long term;
    private final VoterSet voterSet;
    private final DecisionGate decisions;

    /** Completes some time after a refusal, so that a split vote does not wait for a silent member. */
    private final CompletableFuture<Boolean> replyTimeout = new CompletableFuture<>();

    /** Called once the candidate's vote for itself is durable. */
    ElectionGate(RaftServer.Division division, long term, Voter self, UUID startId, DecisionConfirmer confirmer) {
        this.term = term;
        info = division.getInfo();
        voterSet = RatisTypes.toVoterSet(division.getRaftConf(), term);
        decisions = new DecisionGate(confirmer, VOTE_INDEX, _ -> Decision.createElectionMark(term), () -> {});
        decisions.recordSuccess(self, startId, VOTE_INDEX);
    }

    long getTerm() {
        return term;
    }

    /** Returns a refusal of {@code voter} at once, and a vote once the election counts. */
    @SuppressWarnings("FutureReturnValueIgnored") // completeOnTimeout returns its receiver.
    RequestVoteReplyProto awaitVote(Voter voter, Future<MemberReply.RatisResult> call) throws IOException {
        MemberReply.RatisResult result = awaitReply(voter, call);
        RequestVoteReplyProto reply = RequestVoteReplyProto.parseFrom(result.message());
        if (reply.getServerReply().getSuccess()) {
            decisions.recordSuccess(voter, result.startId(), VOTE_INDEX);
            waitUntil(() -> decisions.updateDecidedIndex(voterSet) == VOTE_INDEX);
        } else {
            decisions.recordFailure(voter);
            replyTimeout.completeOnTimeout(true, RatisSettings.MIN_ELECTION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        }
        return reply;
    }

    private MemberReply.RatisResult awaitReply(Voter voter, Future<MemberReply.RatisResult> call) throws IOException {
        try {
            waitUntil(call::isDone);
            return MemberClient.awaitResult(call);
        } catch (IOException e) {
            decisions.recordFailure(voter);
            throw e;
        }
    }

    /** Ends with the candidacy, since Ratis answers no other candidate or leader before its election has returned. */
    private void waitUntil(BooleanSupplier condition) throws IOException {
        while (!condition.getAsBoolean()) {
            boolean isSplit = replyTimeout.isDone() && !decisions.hasMajority(voterSet, VOTE_INDEX);
            if (isSplit || !info.isAlive() || !info.isCandidate() || info.getCurrentTerm() != term) {
                throw new IOException("the election of term=%d has ended".formatted(term));
            }
            try {
                Thread.sleep(POLL_INTERVAL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("the election of term=%d was interrupted".formatted(term), e);
            }
        }
    }
}
