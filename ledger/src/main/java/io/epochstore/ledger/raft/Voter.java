package io.epochstore.ledger.raft;

import java.util.UUID;
import org.apache.ratis.protocol.RaftPeer;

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

    static Voter fromPeer(RaftPeer peer) {
        return new Voter(peer.getId().toString(), MemberAddress.parse(peer.getAddress()));
    }

    public String name() {
        return address.name();
    }

    RaftPeer toPeer() {
        return RaftPeer.newBuilder()
                .setId(raftId)
                .setAddress(address.toString())
                .build();
    }
}
