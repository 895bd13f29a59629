package io.epochstore.core.probe;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.Tag;
import java.util.List;
import java.util.UUID;

/**
 * A datagram of the majority check (P9). A storage node sends a {@link Probe} to a relay, which sends the probes of several
 * nodes to the ledger's members as one {@link Batch}. Only the node and the member can compute a {@link Proof}, so a relay or
 * the network can lose, delay and repeat an answer, but neither forge one nor obtain it in advance.
 */
public sealed interface ProbeMessage {
    /** Keeps a {@link BatchAnswer} within {@link DatagramTransport#MAX_PAYLOAD_BYTES}, whatever its numbers. */
    int MAX_BATCH_PROBE_COUNT = 22;

    /** From a node to its relay. {@code nonce} is unpredictable, and is drawn when the probe is sent. */
    @Tag(1)
    record Probe(int nodeId, UUID nonce) implements ProbeMessage {}

    /** From the storage node {@code relayId} to a member. */
    @Tag(2)
    record Batch(int relayId, long batchId, List<Probe> probes) implements ProbeMessage {}

    /** From a member that has caught up to the relay. It has no proof for a node to which the member has issued no key. */
    @Tag(3)
    record BatchAnswer(long batchId, int memberIndex, LogProgress progress, List<Proof> proofs)
            implements ProbeMessage {}

    /** From the relay to a node, once a majority has answered its probe. */
    @Tag(4)
    record MajorityAnswer(List<MemberAnswer> answers) implements ProbeMessage {}

    /** One member's answer to one probe. {@code memberIndex} is its index in its own list of the members. */
    record MemberAnswer(int memberIndex, LogProgress progress, Proof proof) {}

    /** A member's epoch and log indexes, as in {@code ProbeAck}. */
    record LogProgress(long epoch, long appliedIndex, long lastLogIndex) {}

    /** The member's answer to the probe {@code nonce}, with the {@code tag} that {@link ProbeSigner} computes. */
    record Proof(UUID nonce, long minWriteEpoch, Digest tag) {}
}
