package io.epochstore.core.codec;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An encoded value inside a message, created and decoded by a {@link NestedCodec}. It is sent in the version of the
 * enclosing message, and converted at most once for each version, however many peers receive it. Thread-safe.
 */
public final class NestedValue {
    /** Stands for no value, in every version. */
    public static final NestedValue EMPTY = new NestedValue(0, new byte[0], null);

    final int version;
    final byte[] bytes;

    /** Null in a received value, whose type the message's codec does not know. */
    private final @Nullable NestedCodec<?> codec;

    private final Map<Integer, byte[]> convertedBytesByVersion = new ConcurrentHashMap<>();

    NestedValue(int version, byte[] bytes, @Nullable NestedCodec<?> codec) {
        this.version = version;
        this.bytes = bytes;
        this.codec = codec;
    }

    public int getLength() {
        return bytes.length;
    }

    byte[] getBytes(int messageVersion) {
        if (messageVersion == version || bytes.length == 0) {
            return bytes;
        }
        if (codec == null) {
            throw new IllegalStateException("a received value needs NestedCodec.prepareRelay before it is sent");
        }
        return convertedBytesByVersion.computeIfAbsent(messageVersion, _ -> codec.convertValue(this, messageVersion));
    }

    @Override
    public String toString() {
        return "NestedValue[version=%d, length=%d]".formatted(version, bytes.length);
    }
}
