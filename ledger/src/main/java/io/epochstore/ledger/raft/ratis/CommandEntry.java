package io.epochstore.ledger.raft.ratis;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.ledger.raft.rpc.StateChecksum;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerFormat;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The content of a log entry that is not a configuration.
 *
 * @param committedIndex an index that the leader knew to be committed, or -1. Ratis does not store its own.
 * @param checksum the leader's checksum of its state at an earlier index
 */
record CommandEntry(
        Command command, long committedIndex, @Nullable StateChecksum checksum) {
    /** Stored in this layout by every version; only the command follows the cluster version. */
    record Envelope(long committedIndex, @Nullable StateChecksum checksum, byte[] command) {}

    /** Precedes an envelope. An entry of version 1 is a bare command, and starts with that version. */
    private static final ByteString ENVELOPE_PREFIX = ByteString.copyFrom(new byte[] {0});

    private static final Codec<Envelope> ENVELOPE_CODEC = Codecs.derive(Envelope.class, 2);

    /** Throws {@link io.epochstore.core.codec.DecodeException} if the entry is damaged or newer than this build. */
    static CommandEntry decodeEntry(LogEntryProto entry) {
        Envelope envelope = decodeEnvelope(entry);
        return new CommandEntry(
                LedgerFormat.decodeCommand(envelope.command), envelope.committedIndex, envelope.checksum);
    }

    ByteString encodeEntry(int clusterVersion) {
        Envelope envelope = new Envelope(committedIndex, checksum, LedgerFormat.encodeCommand(command, clusterVersion));
        return ENVELOPE_PREFIX.concat(ByteString.copyFrom(ENVELOPE_CODEC.encode(envelope)));
    }

    private static Envelope decodeEnvelope(LogEntryProto entry) {
        ByteString data = entry.getStateMachineLogEntry().getLogData();
        return data.startsWith(ENVELOPE_PREFIX)
                ? ENVELOPE_CODEC.decode(data.substring(ENVELOPE_PREFIX.size()).toByteArray())
                : new Envelope(-1, null, data.toByteArray());
    }
}
