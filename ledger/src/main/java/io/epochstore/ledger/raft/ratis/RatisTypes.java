package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;

/** Conversions between Ratis's types and the ledger's own, and access to Ratis's private fields. */
public final class RatisTypes {

    private RatisTypes() {}

    public static void replaceField(Object target, String fieldName, Object value) {
        try {
            openField(target, fieldName).set(target, value);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "cannot replace the field %s of %s".formatted(fieldName, target.getClass()), e);
        }
    }

    public static Object readField(Object target, String fieldName) {
        try {
            return Objects.requireNonNull(openField(target, fieldName).get(target));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "cannot read the field %s of %s".formatted(fieldName, target.getClass()), e);
        }
    }

    private static Field openField(Object target, String fieldName) throws NoSuchFieldException {
        Field field = target.getClass().getDeclaredField(fieldName);
        field.setAccessible(true);
        return field;
    }

    static RaftServer.Division getDivision(RaftServer server, RaftRpcRequestProto header) throws IOException {
        return server.getDivision(ProtoUtils.toRaftGroupId(header.getRaftGroupId()));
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
