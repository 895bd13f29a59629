package io.epochstore.ledger.raft.ratis;

import io.epochstore.core.message.HighWaterMark;
import io.epochstore.ledger.raft.quorum.Acknowledgments;
import io.epochstore.ledger.raft.quorum.Decision;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;

/**
 * Tracks up to which index the acknowledgments of one term count: by a supermajority, or by a majority and a
 * confirmation, of which one is in progress at a time. Thread-safe.
 */
final class DecisionGate {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final DecisionConfirmer confirmer;
    private final LongFunction<HighWaterMark> markFactory;
    private final Runnable changeListener;
    private final Acknowledgments acknowledgments = new Acknowledgments();
    private long decidedIndex;
    private boolean isConfirming;

    /** The oldest index that waits for a supermajority, if it is above {@link #decidedIndex}. */
    private long waitingIndex;

    private long waitStartNanos;

    /**
     * Creates a gate for the indexes from {@code firstIndex}.
     *
     * @param markFactory returns the mark of the decision at an index
     * @param changeListener told, without blocking, whenever {@link #updateDecidedIndex} should be called again
     */
    DecisionGate(
            DecisionConfirmer confirmer,
            long firstIndex,
            LongFunction<HighWaterMark> markFactory,
            Runnable changeListener) {
        this.confirmer = confirmer;
        this.markFactory = markFactory;
        this.changeListener = changeListener;
        decidedIndex = firstIndex - 1;
        waitingIndex = decidedIndex;
    }

    synchronized void recordSuccess(Voter voter, UUID startId, long index) {
        acknowledgments.recordSuccess(voter, startId, index);
    }

    synchronized void recordFailure(Voter voter) {
        acknowledgments.recordFailure(voter);
    }

    synchronized boolean hasMajority(VoterSet voterSet, long index) {
        return acknowledgments.findMajorityIndex(voterSet) >= index;
    }

    /** Returns the highest index that counts, and starts a confirmation if one is due. */
    synchronized long updateDecidedIndex(VoterSet voterSet) {
        decidedIndex = Math.max(decidedIndex, acknowledgments.findSupermajorityIndex(voterSet));
        long majorityIndex = acknowledgments.findMajorityIndex(voterSet);
        if (majorityIndex > decidedIndex) {
            if (waitingIndex <= decidedIndex) {
                waitingIndex = majorityIndex;
                waitStartNanos = System.nanoTime();
            }
            if (!isConfirming && acknowledgments.isConfirmationDue(voterSet, System.nanoTime() - waitStartNanos)) {
                isConfirming = true;
                Decision decision =
                        acknowledgments.createDecision(markFactory.apply(majorityIndex), voterSet, majorityIndex);
                Thread.startVirtualThread(() -> confirmIndex(decision, majorityIndex));
            }
        }
        return decidedIndex;
    }

    private void confirmIndex(Decision decision, long index) {
        long confirmedIndex = -1;
        try {
            confirmer.confirmDecision(decision);
            confirmedIndex = index;
        } catch (IOException | InterruptedException _) {
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
        } finally {
            finishConfirmation(confirmedIndex);
            changeListener.run();
        }
    }

    private synchronized void finishConfirmation(long confirmedIndex) {
        decidedIndex = Math.max(decidedIndex, confirmedIndex);
        isConfirming = false;
    }
}
