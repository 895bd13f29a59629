package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.message.Majority;
import io.epochstore.core.runtime.Endpoint;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Raft configuration.
 *
 * @param version orders the sets of different members; 0 if none is known
 * @param oldVoters empty except during a joint change
 */
public record VoterSet(long version, List<Voter> voters, List<Voter> oldVoters) {
    /** The fewest voters that keep a majority after a failure. */
    public static final int MIN_REDUNDANT_VOTER_COUNT = 3;

    public static final long VERSIONS_PER_TERM = 1L << 32;

    /** Identifies the set's log entry. Every new leader appends the set again. */
    public long getEntryNumber() {
        return version % VERSIONS_PER_TERM;
    }

    /** Returns the index of the set's log entry, or a negative number if it has none. */
    public long getEntryIndex() {
        return getEntryNumber() - 2;
    }

    /** Returns a hash of the voters and the old voters. Unlike {@link #getEntryNumber}, it stays the same in a new term. */
    public long computeFingerprint() {
        String text = Stream.of(voters, oldVoters)
                .map(members -> members.stream()
                        .map(voter -> voter.raftId() + " " + voter.address())
                        .collect(Collectors.joining(",")))
                .collect(Collectors.joining(";"));
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }

    public List<Voter> listAllVoters() {
        return Stream.concat(voters.stream(), oldVoters.stream()).distinct().toList();
    }

    /** Uses no stream, since it runs for every majority probe. */
    public @Nullable Voter findVoter(String raftId) {
        Voter voter = findVoter(voters, raftId);
        return voter != null ? voter : findVoter(oldVoters, raftId);
    }

    private static @Nullable Voter findVoter(List<Voter> members, String raftId) {
        for (Voter voter : members) {
            if (voter.raftId().equals(raftId)) {
                return voter;
            }
        }
        return null;
    }

    public LedgerMembership toMembership() {
        return new LedgerMembership(version, toEndpoints(voters), toEndpoints(oldVoters));
    }

    /** Whether {@code group} holds a majority of the voters, and of the old voters too during a joint change. */
    public boolean isMajority(Collection<Voter> group) {
        return Majority.isJointMajority(voters, oldVoters, group::contains);
    }

    /**
     * Whether {@code group} shares two voters with every majority, so that one of them has an intact disk: 3 of 3, 3 of 4,
     * 4 of 5. A sole voter is exempt.
     */
    public boolean isSupermajority(Collection<Voter> group) {
        return isSupermajority(voters, group) && (oldVoters.isEmpty() || isSupermajority(oldVoters, group));
    }

    private static boolean isSupermajority(List<Voter> members, Collection<Voter> group) {
        long count = members.stream().filter(group::contains).count();
        return count > 0 && count >= Math.min(members.size(), Math.ceilDiv(members.size(), 2) + 1);
    }

    private static List<Endpoint> toEndpoints(List<Voter> members) {
        return members.stream().map(voter -> voter.address().getRpcEndpoint()).toList();
    }

    /**
     * Whether {@code voter} votes and its addition is complete. During the joint change that adds it, the old voters still
     * need their own majority, so it does not yet allow another member to stop.
     */
    public boolean hasJoined(Voter voter) {
        return voters.contains(voter) && (oldVoters.isEmpty() || oldVoters.contains(voter));
    }
}
