package io.epochstore.ledger.state;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.DecodeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** The encoding of log entries and snapshots: a version byte, and then the derived encoding of the value. */
public final class LedgerFormat {
    private static final byte VERSION = 1;
    private static final Codec<Command> COMMAND_CODEC = Codecs.derive(Command.class);
    private static final Codec<LedgerState> SNAPSHOT_CODEC = Codecs.derive(LedgerState.class);

    private LedgerFormat() {}

    public static byte[] encodeCommand(Command command) {
        return encodeVersioned(COMMAND_CODEC, command);
    }

    /** Throws {@link DecodeException} if {@code bytes} is damaged or has another version. */
    public static Command decodeCommand(byte[] bytes) {
        return decodeVersioned(COMMAND_CODEC, bytes);
    }

    public static byte[] encodeSnapshot(LedgerState state) {
        return encodeVersioned(SNAPSHOT_CODEC, state);
    }

    /** Throws {@link DecodeException} if {@code bytes} is damaged or has another version. */
    public static LedgerState decodeSnapshot(byte[] bytes) {
        return decodeVersioned(SNAPSHOT_CODEC, bytes);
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
