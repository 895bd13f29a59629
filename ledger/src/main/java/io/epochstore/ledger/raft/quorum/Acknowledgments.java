package io.epochstore.ledger.raft.quorum;

import io.epochstore.core.message.HighWaterMark;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** How far each voter has durably stored the log of one leader. In an election, a vote acknowledges index 0. */
public final class Acknowledgments {
    /** How long a majority waits for a supermajority before it resorts to a {@link Confirmation}. */
    private static final Duration SUPERMAJORITY_TIMEOUT = Duration.ofMillis(50);

    private record Acknowledgment(UUID startId, long index) {}

    private final Map<Voter, Acknowledgment> acknowledgments = new HashMap<>();
    private final Set<Voter> failedVoters = new HashSet<>();

    /** A new {@code startId} cancels what the voter's previous process has acknowledged. */
    public void recordSuccess(Voter voter, UUID startId, long index) {
        failedVoters.remove(voter);
        acknowledgments.merge(
                voter,
                new Acknowledgment(startId, index),
                (previous, next) -> previous.startId.equals(startId) && previous.index > index ? previous : next);
    }

    /** The voter did not answer, or refused. What it has acknowledged before still holds. */
    public void recordFailure(Voter voter) {
        failedVoters.add(voter);
    }

    /** Returns the highest index that a majority has acknowledged, or -1. */
    public long findMajorityIndex(VoterSet voterSet) {
        return findHighestIndex(voterSet::isMajority);
    }

    /** Returns the highest index that counts without a {@link Confirmation}, or -1. */
    public long findSupermajorityIndex(VoterSet voterSet) {
        return findHighestIndex(voterSet::isSupermajority);
    }

    /** Whether a decision that has had only a majority for {@code elapsedNanos} should get a {@link Confirmation}. */
    public boolean isConfirmationDue(VoterSet voterSet, long elapsedNanos) {
        return elapsedNanos >= SUPERMAJORITY_TIMEOUT.toNanos()
                || !voterSet.isSupermajority(voterSet.listAllVoters().stream()
                        .filter(voter -> !failedVoters.contains(voter))
                        .toList());
    }

    /** Returns the decision with {@code mark}, as made by the processes that have acknowledged {@code index}. */
    public Decision createDecision(HighWaterMark mark, VoterSet voterSet, long index) {
        return new Decision(mark, voterSet, collectStartIds(index));
    }

    private long findHighestIndex(Predicate<Collection<Voter>> isQuorum) {
        return acknowledgments.values().stream()
                .mapToLong(Acknowledgment::index)
                .filter(index -> isQuorum.test(collectStartIds(index).keySet()))
                .max()
                .orElse(-1);
    }

    private Map<Voter, UUID> collectStartIds(long index) {
        return acknowledgments.entrySet().stream()
                .filter(entry -> entry.getValue().index >= index)
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().startId));
    }
}
