package io.epochstore.node.gossip;

import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.codec.VersionedCodec;
import java.util.List;
import java.util.UUID;

/**
 * The wire format of gossip: the committed cluster version, which every node supports, and then this record.
 *
 * @param generation the sender's count of refutations (SWIM's incarnation number)
 */
record Datagram(UUID clusterId, int senderId, long generation, Body body, List<Rumor> rumors) {
    /** Keeps a datagram within {@link DatagramTransport#MAX_PAYLOAD_BYTES}, whatever the IDs and generations. */
    static final int MAX_RUMOR_COUNT = 32;

    private static final VersionedCodec<Datagram> CODEC = new VersionedCodec<>("datagram", Datagram.class);

    /** What the receiver is asked to do, apart from merging the rumors. */
    sealed interface Body {}

    /** Asks the node {@code targetId} for an {@link Ack}. Another node at its address stays silent. */
    @Tag(1)
    record Ping(long sequence, int targetId) implements Body {}

    /** Asks the receiver to ping {@code targetId}, and to answer with an {@link Ack} or a {@link Nack}. */
    @Tag(2)
    record RelayPing(long sequence, int targetId) implements Body {}

    @Tag(3)
    record Ack(long sequence) implements Body {}

    /** The relay got no answer. Shows the prober that its own network works. */
    @Tag(4)
    record Nack(long sequence) implements Body {}

    @Tag(5)
    record RumorsOnly() implements Body {}

    /**
     * The state of a node. A higher generation overrides a lower one; within a generation, witnesses accumulate.
     *
     * @param witnessIds some nodes whose own probes of it failed; empty if it is alive
     */
    record Rumor(int nodeId, long generation, List<Integer> witnessIds) {}

    byte[] encode(int clusterVersion) {
        return CODEC.encode(this, clusterVersion);
    }

    /** Decodes {@code payload}, or throws {@link DecodeException}. */
    static Datagram decode(byte[] payload) {
        return CODEC.decode(payload);
    }
}
