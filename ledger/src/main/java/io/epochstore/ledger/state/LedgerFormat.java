package io.epochstore.ledger.state;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.map.ClusterMap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;

/** The encoding of log entries and snapshots: a version byte, and then the derived encoding of the value. */
public final class LedgerFormat {
    private static final byte VERSION = 1;
    private static final Codec<Command> COMMAND_CODEC = Codecs.derive(Command.class);
    private static final Codec<Snapshot> SNAPSHOT_CODEC = Codecs.derive(Snapshot.class);

    /** The components of {@link LedgerState} that are not derived. */
    private record Snapshot(
            ClusterMap map,
            NavigableMap<Integer, NodeRecord> nodeRecords,
            List<PartitionRecord> partitionRecords,
            NavigableMap<Long, Operation> operations,
            List<HistoryEntry> recentHistory,
            List<UUID> retiredStoreIds,
            int lastNodeId,
            long lastOperationId,
            long movedBytes) {}

    private LedgerFormat() {}

    public static byte[] encodeCommand(Command command) {
        return encodeVersioned(COMMAND_CODEC, command);
    }

    /** Throws {@link DecodeException} if {@code bytes} is damaged or has another version. */
    public static Command decodeCommand(byte[] bytes) {
        return decodeVersioned(COMMAND_CODEC, bytes);
    }

    public static byte[] encodeSnapshot(LedgerState state) {
        return encodeVersioned(
                SNAPSHOT_CODEC,
                new Snapshot(
                        state.map(),
                        state.nodeRecords(),
                        state.partitionRecords(),
                        state.operations(),
                        state.recentHistory(),
                        state.retiredStoreIds(),
                        state.lastNodeId(),
                        state.lastOperationId(),
                        state.movedBytes()));
    }

    /** Throws {@link DecodeException} if {@code bytes} is damaged or has another version. */
    public static LedgerState decodeSnapshot(byte[] bytes) {
        Snapshot snapshot = decodeVersioned(SNAPSHOT_CODEC, bytes);
        return new LedgerState(
                snapshot.map,
                snapshot.nodeRecords,
                snapshot.partitionRecords,
                snapshot.operations,
                snapshot.recentHistory,
                snapshot.retiredStoreIds,
                snapshot.lastNodeId,
                snapshot.lastOperationId,
                snapshot.movedBytes);
    }

    private static <T> byte[] encodeVersioned(Codec<T> codec, T value) {
        ByteBuf output = Unpooled.buffer().writeByte(VERSION);
        codec.write(output, value);
        return ByteBufUtil.getBytes(output);
    }

    private static <T> T decodeVersioned(Codec<T> codec, byte[] bytes) {
        ByteBuf input = Unpooled.wrappedBuffer(bytes);
        int version = input.isReadable() ? input.readUnsignedByte() : 0;
        if (version != VERSION) {
            throw new DecodeException("ledger format version=%d, expected version=%d".formatted(version, VERSION));
        }
        return codec.decode(input);
    }
}
