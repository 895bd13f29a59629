package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.protocol.TermIndex;

/** Conversions between Ratis's types and the ledger's own, and access to Ratis's private fields. */
final class RatisTypes {

    private RatisTypes() {}

    static void replaceField(Object target, String fieldName, Object value) {
        try {
            Field field = target.getClass().getDeclaredField(fieldName);
            field.setAccessible(true);
            field.set(target, value);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "cannot replace the field %s of %s".formatted(fieldName, target.getClass()), e);
        }
    }

    static EntryId toEntryId(TermIndex termIndex) {
        return new EntryId(termIndex.getTerm(), termIndex.getIndex());
    }

    static Voter toVoter(RaftPeer peer) {
        return new Voter(peer.getId().toString(), MemberAddress.parse(peer.getAddress()));
    }

    static RaftPeer toPeer(Voter voter) {
        return RaftPeer.newBuilder()
                .setId(voter.raftId())
                .setAddress(voter.address().toString())
                .build();
    }

    static List<RaftPeer> toPeers(List<Voter> voters) {
        return voters.stream().map(RatisTypes::toPeer).toList();
    }

    /**
     * The index alone would not order the sets, since a new leader may overwrite a configuration by one with a lower
     * index. So the version also rises with {@code appliedTerm}, the term of the member's last applied entry.
     */
    static VoterSet toVoterSet(RaftConfiguration configuration, long appliedTerm) {
        List<Voter> voters = toVoters(configuration.getCurrentPeers());
        // The founders' configuration has the index -1.
        long version =
                voters.isEmpty() ? 0 : appliedTerm * VoterSet.VERSIONS_PER_TERM + configuration.getLogEntryIndex() + 2;
        return new VoterSet(version, voters, toVoters(configuration.getPreviousPeers()));
    }

    private static List<Voter> toVoters(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(RatisTypes::toVoter)
                .sorted(Comparator.comparing(Voter::raftId))
                .toList();
    }
}
