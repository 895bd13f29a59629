package io.epochstore.node.membership;

import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.runtime.Endpoint;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node knows of the ledger's members. */
public final class LedgerDirectory {
    static final LedgerMembership UNKNOWN_MEMBERSHIP = new LedgerMembership(0, List.of(), List.of());

    private static final int MAX_HINT_COUNT = 16;

    private final List<Endpoint> seeds;
    private LedgerMembership membership = UNKNOWN_MEMBERSHIP;
    private List<Endpoint> members;
    private List<Endpoint> hints = List.of();

    public LedgerDirectory(List<Endpoint> seeds) {
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("ledgerSeeds is empty, expected at least one ledger address");
        }
        this.seeds = List.copyOf(seeds);
        this.members = this.seeds;
    }

    LedgerMembership getMembership() {
        return membership;
    }

    void setMembership(LedgerMembership newMembership) {
        if (!newMembership.voters().isEmpty() && !newMembership.equals(membership)) {
            membership = newMembership;
            members = newMembership.listMembers();
        }
    }

    /** Returns the members, or the seeds until the membership is known. */
    public List<Endpoint> listMembers() {
        return members;
    }

    /** Returns the element {@code index} of {@link #listMembers}, or null. */
    @Nullable
    Endpoint findMember(int index) {
        return index >= 0 && index < members.size() ? members.get(index) : null;
    }

    /** Returns the members, and the seeds at other addresses, which may have replaced them. */
    List<Endpoint> listMembersAndSeeds() {
        Stream<Endpoint> otherSeeds = seeds.stream()
                .filter(seed -> members.stream()
                        .noneMatch(member ->
                                member.port() == seed.port() && member.host().equals(seed.host())));
        return Stream.concat(members.stream(), otherSeeds).toList();
    }

    /** Sets the members that a peer has named. They are only probed, and count once a member's own answer names them. */
    void setHints(List<Endpoint> newHints) {
        hints = newHints.stream().limit(MAX_HINT_COUNT).toList();
    }

    /** Returns every address at which a member may answer a probe. */
    List<Endpoint> listCandidates() {
        return Stream.concat(listMembersAndSeeds().stream(), hints.stream())
                .distinct()
                .toList();
    }
}
