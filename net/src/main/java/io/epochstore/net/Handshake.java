package io.epochstore.net;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.codec.Since;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import io.netty.buffer.ByteBuf;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The frames with request ID {@link #FRAME_ID}. Their layout never changes, so that any two releases can name each other. */
final class Handshake {
    static final long FRAME_ID = 0;
    static final int MAX_FRAME_BYTES = 4096;

    /** "EPST" in ASCII. */
    static final int MAGIC = 0x45505354;

    private static final int LAYOUT_VERSION = 2;

    static final Codec<Envelope<Hello>> HELLO_CODEC = createCodec(Hello.class);
    static final Codec<Envelope<Status>> STATUS_CODEC = createCodec(Status.class);

    /**
     * The content of a handshake frame.
     *
     * @param version the version of the sender's following frames
     */
    record Envelope<T>(int version, T body, ProcessVersion sender) {}

    /**
     * The client's first frame. Requests may follow it at once. If the server selects a lower version than theirs, it
     * ignores them until the client repeats this frame.
     *
     * @param clusterId null if the client does not know it yet
     * @param token empty if the client has none
     * @param lane selects the server's thread for the socket
     * @param clientName names a client in the diagnostics; empty if the caller is a storage node or a ledger member
     */
    record Hello(
            @Nullable UUID clusterId,
            String targetName,
            String token,
            @Since(2) Lane lane,
            @Since(2) String clientName) {
        @Override
        public String toString() {
            return "Hello[clusterId=%s, targetName=%s]".formatted(clusterId, targetName);
        }
    }

    /** The server's first frame. One with a {@code failure} may also come later, and is the connection's last. */
    record Status(UUID clusterId, @Nullable Failure failure) {}

    private Handshake() {}

    /** Returns the failure for two processes that have no version in common. */
    static Failure createVersionFailure(ProcessVersion clientVersion, ProcessVersion serverVersion) {
        String message =
                "no common version: the caller runs %s, and the server runs %s".formatted(clientVersion, serverVersion);
        if (clientVersion.maxVersion() < ProcessVersion.CURRENT.minVersion()) {
            message += "; a Java client needs the jar of release 0.4.0 or later; for a server, "
                    + ProcessVersion.UPGRADE_STEP;
        } else if (serverVersion.maxVersion() < ProcessVersion.CURRENT.minVersion()) {
            message += "; " + ProcessVersion.UPGRADE_STEP;
        }
        // Version 1 cannot decode INCOMPATIBLE_VERSION.
        return new Failure(
                clientVersion.maxVersion() == 1 ? ErrorCode.WRONG_TARGET : ErrorCode.INCOMPATIBLE_VERSION, message);
    }

    /** Returns the lane that a connection's first bytes name, or the interactive one if they are not a whole, valid hello. */
    static Lane peekLane(ByteBuf firstBytes) {
        try {
            int frameBytes = firstBytes.getInt(firstBytes.readerIndex());
            Envelope<Hello> hello =
                    HELLO_CODEC.decode(firstBytes.slice().slice(Integer.BYTES + Long.BYTES, frameBytes - Long.BYTES));
            return hello.version() >= LAYOUT_VERSION ? hello.body().lane() : Lane.INTERACTIVE;
        } catch (DecodeException | IndexOutOfBoundsException e) {
            return Lane.INTERACTIVE;
        }
    }

    private static <T> Codec<Envelope<T>> createCodec(Class<T> bodyType) {
        IntFunction<Codec<T>> bodyCodecs = version -> Codecs.derive(bodyType, Math.clamp(version, 1, LAYOUT_VERSION));
        Codec<ProcessVersion> senderCodec = Codecs.derive(ProcessVersion.class, LAYOUT_VERSION);
        return new Codec<>() {
            @Override
            public void write(ByteBuf output, Envelope<T> envelope) {
                bodyCodecs
                        .apply(envelope.version())
                        .write(output.writeInt(MAGIC).writeShort(envelope.version()), envelope.body());
                if (envelope.version() > 1) {
                    senderCodec.write(output, envelope.sender());
                }
            }

            @Override
            public Envelope<T> read(ByteBuf input) {
                int magic = input.readInt();
                if (magic != MAGIC) {
                    throw new DecodeException("magic=0x%08x, expected 0x%08x".formatted(magic, MAGIC));
                }
                int version = input.readUnsignedShort();
                T body = bodyCodecs.apply(version).read(input);
                return new Envelope<>(version, body, version > 1 ? senderCodec.read(input) : ProcessVersion.FIRST);
            }
        };
    }
}
