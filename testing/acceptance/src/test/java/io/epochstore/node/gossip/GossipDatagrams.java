package io.epochstore.node.gossip;

import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Gives tests in other packages two messages of the gossip format. */
public final class GossipDatagrams {
    private GossipDatagrams() {}

    public static byte[] encodePing(UUID clusterId, int senderId, int targetId, long sequence) {
        return new Datagram(clusterId, senderId, 0, new Datagram.Ping(sequence, targetId), List.of()).encode(0);
    }

    /** Returns the sequence number that {@code payload} acknowledges, or nothing for another message. */
    public static Optional<Long> findAckSequence(byte[] payload) {
        return Datagram.decode(payload).body() instanceof Datagram.Ack(long sequence)
                ? Optional.of(sequence)
                : Optional.empty();
    }
}
