package io.epochstore.core.codec;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes a value of a sealed interface as the {@link Tag} of its record, and then the record. */
final class SealedCodec implements Codec<Object> {
    private record Subtype(int tag, Codec<Object> codec) {}

    private final Class<?> type;
    private final int version;
    private final Map<Class<?>, Subtype> subtypesByClass = new HashMap<>();
    private final @Nullable Subtype[] subtypesByTag = new Subtype[256];

    SealedCodec(Class<?> type, int version) {
        this.version = version;
        this.type = type;
        addSubtypes(type);
    }

    private void addSubtypes(Class<?> parent) {
        for (Class<?> child : parent.getPermittedSubclasses()) {
            if (child.isSealed()) {
                addSubtypes(child);
            } else if (!subtypesByClass.containsKey(child) && Codecs.getFirstVersion(child) <= version) {
                Tag tag = child.getAnnotation(Tag.class);
                if (tag == null || subtypesByTag[tag.value()] != null) {
                    throw new IllegalArgumentException("type=%s needs a unique @Tag".formatted(child.getName()));
                }
                Subtype subtype = new Subtype(tag.value(), Codecs.deriveUntyped(child, version));
                subtypesByClass.put(child, subtype);
                subtypesByTag[subtype.tag] = subtype;
            }
        }
    }

    @Override
    public void write(ByteBuf output, Object value) {
        Subtype subtype = subtypesByClass.get(value.getClass());
        if (subtype == null) {
            throw new VersionException(
                    value.getClass().getSimpleName(), Codecs.getFirstVersion(value.getClass()), version);
        }
        output.writeByte(subtype.tag);
        subtype.codec.write(output, value);
    }

    @Override
    public Object read(ByteBuf input) {
        int tag = input.readUnsignedByte();
        Subtype subtype = subtypesByTag[tag];
        if (subtype == null) {
            throw new DecodeException("unknown tag=%d for type=%s".formatted(tag, type.getSimpleName()));
        }
        return subtype.codec.read(input);
    }
}
