package io.epochstore.node.membership;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;

/** Linearizable reads of the ledger's epoch that wait for the answers to their probes, in the order of arrival. */
final class EpochReads {
    private record Read(long sequence, long arrivalNanos, LongConsumer callback) {}

    private final ProbedMembers members;
    private final Deque<Read> reads = new ArrayDeque<>();

    /** The lowest commit bound so far of {@link #boundSequence}. Later answers of a busy ledger only give higher ones. */
    private long commitBound;

    private long boundSequence;

    EpochReads(ProbedMembers members) {
        this.members = members;
    }

    boolean isEmpty() {
        return reads.isEmpty();
    }

    int getCount() {
        return reads.size();
    }

    void addRead(long sequence, long arrivalNanos, LongConsumer callback) {
        reads.addLast(new Read(sequence, arrivalNanos, callback));
    }

    /** Completes the reads for which the members' latest answers suffice. */
    void completeReads() {
        while (!reads.isEmpty()) {
            long sequence = reads.getFirst().sequence;
            long latestBound = members.findCommitBound(sequence);
            commitBound = sequence == boundSequence ? Math.min(commitBound, latestBound) : latestBound;
            boundSequence = sequence;
            long epoch = members.findAppliedEpoch(commitBound);
            if (epoch == 0) {
                return;
            }
            while (!reads.isEmpty() && reads.getFirst().sequence == sequence) {
                reads.removeFirst().callback.accept(epoch);
            }
        }
    }

    /** Passes 0 to the reads that arrived before {@code oldestNanos}. */
    void expireReads(long oldestNanos) {
        while (!reads.isEmpty() && reads.getFirst().arrivalNanos - oldestNanos < 0) {
            reads.removeFirst().callback.accept(0);
        }
    }
}
