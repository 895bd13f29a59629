package io.epochstore.net;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.message.Response.Failure;
import io.netty.buffer.ByteBuf;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The frames with request ID {@link #FRAME_ID}. Each starts with the magic number and the wire version. */
final class Handshake {
    static final long FRAME_ID = 0;
    static final int MAX_FRAME_BYTES = 4096;

    /** "EPST" in ASCII. */
    static final int MAGIC = 0x45505354;

    static final int WIRE_VERSION = 1;

    static final Codec<Hello> HELLO_CODEC = addPreamble(Codecs.derive(Hello.class));
    static final Codec<Status> STATUS_CODEC = addPreamble(Codecs.derive(Status.class));

    /**
     * The client's first frame. Requests may follow it at once.
     *
     * @param clusterId null if the client does not know it yet
     * @param token empty if the client has none
     */
    record Hello(@Nullable UUID clusterId, String targetName, String token) {
        @Override
        public String toString() {
            return "Hello[clusterId=%s, targetName=%s]".formatted(clusterId, targetName);
        }
    }

    /** The server's first frame. One with a {@code failure} may also come later, and is the connection's last. */
    record Status(UUID clusterId, @Nullable Failure failure) {}

    private Handshake() {}

    private static <T> Codec<T> addPreamble(Codec<T> codec) {
        return new Codec<>() {
            @Override
            public void write(ByteBuf output, T value) {
                codec.write(output.writeInt(MAGIC).writeShort(WIRE_VERSION), value);
            }

            @Override
            public T read(ByteBuf input) {
                int magic = input.readInt();
                if (magic != MAGIC) {
                    throw new DecodeException("magic=0x%08x, expected 0x%08x".formatted(magic, MAGIC));
                }
                int version = input.readUnsignedShort();
                if (version != WIRE_VERSION) {
                    throw new DecodeException("wireVersion=%d, expected %d".formatted(version, WIRE_VERSION));
                }
                return codec.read(input);
            }
        };
    }
}
