package io.epochstore.ledger.raft.rpc;

import java.util.UUID;

/**
 * One disk of one member. A member that loses its disk keeps its address and gets a new {@code raftId}, so that Raft
 * never expects the old disk's log and vote of it.
 */
public record Voter(String raftId, MemberAddress address) {
    /** Every founding member derives the same ID for {@code address}. */
    public static Voter createFounder(MemberAddress address) {
        return new Voter(address.name() + "@founder", address);
    }

    public static Voter createUnique(MemberAddress address) {
        return new Voter(address.name() + "@" + UUID.randomUUID(), address);
    }

    public String name() {
        return address.name();
    }
}
