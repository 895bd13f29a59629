package io.epochstore.core.codec;

import io.epochstore.core.version.ProcessVersion;
import java.util.function.UnaryOperator;

/** Converts between {@code T} and the {@link NestedValue} that carries it in a message. */
public final class NestedCodec<T> {
    private final Class<T> type;
    private final UnaryOperator<Codec<T>> decorator;

    public NestedCodec(Class<T> type) {
        this(type, UnaryOperator.identity());
    }

    /** Creates a codec that applies {@code decorator}, such as compression, to the derived codec of each version. */
    public NestedCodec(Class<T> type, UnaryOperator<Codec<T>> decorator) {
        this.type = type;
        this.decorator = decorator;
    }

    public NestedValue encode(T value) {
        int version = ProcessVersion.CURRENT.maxVersion();
        return new NestedValue(version, getCodec(version).encode(value), this);
    }

    /** Throws {@link DecodeException} if {@code value} is not an encoding of {@code T}. */
    public T decode(NestedValue value) {
        return getCodec(value.version).decode(value.bytes);
    }

    /** Returns a received value in a form that can be sent to a peer of any version. */
    public NestedValue prepareRelay(NestedValue value) {
        return new NestedValue(value.version, value.bytes, this);
    }

    byte[] convertValue(NestedValue value, int version) {
        return getCodec(version).encode(decode(value));
    }

    private Codec<T> getCodec(int version) {
        return decorator.apply(Codecs.derive(type, version));
    }
}
