package io.epochstore.core.codec;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.version.ProcessVersion;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives a {@link Codec} from a type's declaration, so that each format is written down once.
 *
 * <p>A record is its components in order; a {@code @Nullable} component starts with a presence byte. A sealed interface
 * is a {@link Tag} and the record. Integers and enum ordinals are unsigned LEB128. Strings, byte arrays, payloads, lists and
 * sorted maps start with their length. Reordering components or enum constants therefore changes the format.
 * {@link Since} adds to a format without changing its older versions.
 */
public final class Codecs {
    private static final Codec<Long> LONG = create(Codecs::writeVarLong, Codecs::readVarLong);
    private static final Codec<Integer> INT = create(
            (output, value) -> writeVarLong(output, Integer.toUnsignedLong(value)), input -> (int) readVarLong(input));
    private static final Codec<Boolean> BOOLEAN = create(ByteBuf::writeBoolean, ByteBuf::readBoolean);
    private static final Codec<byte[]> BYTES = create(Codecs::writeBytes, Codecs::readBytes);
    private static final Map<Type, Codec<?>> SCALARS = Map.of(
            long.class, LONG,
            Long.class, LONG,
            int.class, INT,
            Integer.class, INT,
            boolean.class, BOOLEAN,
            double.class, create(ByteBuf::writeDouble, ByteBuf::readDouble),
            byte[].class, BYTES,
            String.class,
                    Codecs.<String>create(
                            (output, text) -> writeBytes(output, text.getBytes(StandardCharsets.UTF_8)),
                            input -> new String(readBytes(input), StandardCharsets.UTF_8)),
            UUID.class,
                    Codecs.<UUID>create(
                            (output, id) -> output.writeLong(id.getMostSignificantBits())
                                    .writeLong(id.getLeastSignificantBits()),
                            input -> new UUID(input.readLong(), input.readLong())),
            Digest.class,
                    Codecs.<Digest>create(
                            (output, digest) -> output.writeLong(digest.word0())
                                    .writeLong(digest.word1())
                                    .writeLong(digest.word2())
                                    .writeLong(digest.word3()),
                            input -> new Digest(
                                    input.readLong(), input.readLong(), input.readLong(), input.readLong())));

    /** What a component decodes as in a version that lacks it. Any other type decodes as null. */
    private static final Map<Class<?>, Object> ABSENT_VALUES = Map.of(
            long.class,
            0L,
            int.class,
            0,
            boolean.class,
            false,
            double.class,
            0.0,
            byte[].class,
            new byte[0],
            String.class,
            "",
            List.class,
            List.of(),
            NavigableMap.class,
            Collections.emptyNavigableMap());

    private static final Map<Map.Entry<Type, Integer>, Codec<?>> DERIVED_CODECS = new ConcurrentHashMap<>();

    /** The compiler takes the components of a constant record for constants, and so inlines these functions. */
    private record FunctionCodec<T extends @Nullable Object>(BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader)
            implements Codec<T> {
        @Override
        public void write(ByteBuf output, T value) {
            writer.accept(output, value);
        }

        @Override
        public T read(ByteBuf input) {
            return reader.apply(input);
        }
    }

    private record NullableCodec(Codec<Object> codec) implements Codec<@Nullable Object> {
        @Override
        public void write(ByteBuf output, @Nullable Object value) {
            output.writeBoolean(value != null);
            if (value != null) {
                codec.write(output, value);
            }
        }

        @Override
        public @Nullable Object read(ByteBuf input) {
            return input.readBoolean() ? codec.read(input) : null;
        }
    }

    private record ListCodec(Codec<Object> elementCodec) implements Codec<List<Object>> {
        @Override
        public void write(ByteBuf output, List<Object> list) {
            writeVarLong(output, list.size());
            for (Object element : list) {
                elementCodec.write(output, element);
            }
        }

        @Override
        public List<Object> read(ByteBuf input) {
            Object[] elements = new Object[readLength(input)];
            for (int index = 0; index < elements.length; index++) {
                elements[index] = elementCodec.read(input);
            }
            return List.of(elements);
        }
    }

    private Codecs() {}

    /** Returns the codec of this build's newest version. */
    public static <T> Codec<T> derive(Class<T> type) {
        return derive(type, ProcessVersion.CURRENT.maxVersion());
    }

    /** Returns the codec of a record, enum or sealed interface. Only the first call is slow. */
    @SuppressWarnings("unchecked")
    public static <T> Codec<T> derive(Class<T> type, int version) {
        return (Codec<T>) deriveUntyped(type, version);
    }

    /** Returns the first version that has {@code element}. */
    public static int getFirstVersion(AnnotatedElement element) {
        Since since = element.getAnnotation(Since.class);
        return since == null ? 1 : since.value();
    }

    /** Returns the first version that has {@code constant}. */
    public static int getFirstVersion(Enum<?> constant) {
        try {
            return getFirstVersion(constant.getDeclaringClass().getField(constant.name()));
        } catch (NoSuchFieldException e) {
            throw new LinkageError("no field for constant=" + constant, e);
        }
    }

    @SuppressWarnings("unchecked")
    static Codec<Object> deriveUntyped(Type type, int version) {
        // Derivation is recursive, which computeIfAbsent forbids. Two threads may derive equivalent codecs.
        Map.Entry<Type, Integer> key = Map.entry(type, version);
        Codec<?> codec = DERIVED_CODECS.get(key);
        if (codec == null) {
            codec = Objects.requireNonNullElseGet(SCALARS.get(type), () -> deriveComposite(type, version));
            DERIVED_CODECS.put(key, codec);
        }
        return (Codec<Object>) codec;
    }

    static Codec<?> deriveComponent(RecordComponent component, int version) {
        if (component.isAnnotationPresent(Derived.class)) {
            return new FunctionCodec<@Nullable Object>((_, _) -> {}, _ -> null);
        }
        boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        if (getFirstVersion(component) > version) {
            Object absentValue = isNullable ? null : ABSENT_VALUES.get(component.getType());
            Since since = component.getAnnotation(Since.class);
            boolean isEssential = since.isEssential();
            return new FunctionCodec<@Nullable Object>(
                    (_, value) -> {
                        if (isEssential && !Objects.equals(value, absentValue)) {
                            throw new VersionException(component.getName() + "=" + value, since.value(), version);
                        }
                    },
                    _ -> absentValue);
        }
        Codec<Object> codec = deriveUntyped(component.getGenericType(), version);
        return isNullable ? new NullableCodec(codec) : codec;
    }

    /** Returns whether {@link #derive} accepts {@code type}, as a part of the {@code enclosingTypes}. Initializes no class. */
    static boolean hasEncoding(Type type, Set<Type> enclosingTypes) {
        if (SCALARS.containsKey(type) || type == Payload.class || type == NestedValue.class) {
            return true;
        }
        Set<Type> path = new HashSet<>(enclosingTypes);
        Predicate<Type> isEncodablePart = part -> hasEncoding(part, path);
        return path.add(type)
                && switch (type) {
                    case Class<?> recordType
                    when recordType.isRecord() ->
                        Arrays.stream(recordType.getRecordComponents())
                                .filter(component -> !component.isAnnotationPresent(Derived.class))
                                .map(RecordComponent::getGenericType)
                                .allMatch(isEncodablePart);
                    case Class<?> other -> other.isEnum() || other.isSealed();
                    case ParameterizedType generic ->
                        (generic.getRawType() == List.class || generic.getRawType() == NavigableMap.class)
                                && Arrays.stream(generic.getActualTypeArguments())
                                        .allMatch(isEncodablePart);
                    default -> false;
                };
    }

    private static Codec<?> deriveComposite(Type type, int version) {
        return switch (type) {
            case Class<?> payloadType
            when payloadType == Payload.class -> create(Codecs::writePayload, Codecs::readPayload);
            case Class<?> nestedType
            when nestedType == NestedValue.class ->
                Codecs.<NestedValue>create(
                        (output, value) -> writeBytes(output, value.getBytes(version)),
                        input -> new NestedValue(version, readBytes(input), null));
            case Class<?> recordType
            when recordType.isRecord() -> RecordCodecGenerator.createCodec(recordType, version);
            case Class<?> enumType when enumType.isEnum() -> createEnumCodec(enumType, version);
            case Class<?> sealedType when sealedType.isSealed() -> new SealedCodec(sealedType, version);
            case ParameterizedType list
            when list.getRawType().equals(List.class) ->
                new ListCodec(deriveUntyped(list.getActualTypeArguments()[0], version));
            case ParameterizedType map
            when map.getRawType().equals(NavigableMap.class) ->
                createMapCodec(
                        deriveUntyped(map.getActualTypeArguments()[0], version),
                        deriveUntyped(map.getActualTypeArguments()[1], version));
            default -> throw new IllegalArgumentException("no encoding for type=" + type);
        };
    }

    /** Constants are declared in the order of their versions, so that a new one changes no ordinal. */
    @SuppressWarnings("EnumOrdinal")
    private static Codec<Object> createEnumCodec(Class<?> type, int version) {
        Object[] constants = Arrays.stream(type.getEnumConstants())
                .takeWhile(constant -> getFirstVersion((Enum<?>) constant) <= version)
                .toArray();
        return create(
                (output, value) -> {
                    Enum<?> constant = (Enum<?>) value;
                    if (constant.ordinal() >= constants.length) {
                        throw new VersionException(constant.name(), getFirstVersion(constant), version);
                    }
                    writeVarLong(output, constant.ordinal());
                },
                input -> constants[(int) readVarLong(input)]);
    }

    private static Codec<NavigableMap<Object, Object>> createMapCodec(
            Codec<Object> keyCodec, Codec<Object> valueCodec) {
        return create(
                (output, map) -> {
                    writeVarLong(output, map.size());
                    map.forEach((key, value) -> {
                        keyCodec.write(output, key);
                        valueCodec.write(output, value);
                    });
                },
                input -> {
                    NavigableMap<Object, Object> map = new TreeMap<>();
                    for (int remaining = readLength(input); remaining > 0; remaining--) {
                        map.put(keyCodec.read(input), valueCodec.read(input));
                    }
                    return Collections.unmodifiableNavigableMap(map);
                });
    }

    private static <T> Codec<T> create(BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
        return new FunctionCodec<>(writer, reader);
    }

    private static void writeBytes(ByteBuf output, byte[] bytes) {
        writeVarLong(output, bytes.length);
        output.writeBytes(bytes);
    }

    /** A large payload has an optional checksum between its length and its bytes. */
    private static void writePayload(ByteBuf output, Payload payload) {
        writeVarLong(output, payload.getLength());
        if (payload.getLength() > Limits.MAX_INLINE_BYTES) {
            Integer checksum = payload.findRangeChecksum();
            output.writeBoolean(checksum != null);
            if (checksum != null) {
                output.writeInt(checksum);
            }
        }
        payload.writeTo(output);
    }

    /** Large content from a socket stays in the buffers of {@code input}, and so is valid only as long as they are. */
    private static Payload readPayload(ByteBuf input) {
        int length = readLength(input);
        if (length <= Limits.MAX_INLINE_BYTES) {
            return new Payload(readBytes(input, length));
        }
        boolean hasChecksum = input.readBoolean();
        int checksum = hasChecksum ? input.readInt() : 0;
        Payload payload = borrowPayload(input, length);
        if (hasChecksum && payload.computeChecksum() != checksum) {
            throw new DecodeException("content of length=%d does not match its checksum".formatted(length));
        }
        return payload;
    }

    private static Payload borrowPayload(ByteBuf input, int length) {
        if (input.hasArray()) {
            return new Payload(readBytes(input, length));
        }
        int index = input.readerIndex();
        input.skipBytes(length);
        return new Payload(
                input instanceof CompositeByteBuf chain
                        ? chain.decompose(index, length)
                        : List.of(input.slice(index, length)));
    }

    private static byte[] readBytes(ByteBuf input) {
        return readBytes(input, readLength(input));
    }

    private static byte[] readBytes(ByteBuf input, int length) {
        byte[] bytes = new byte[length];
        input.readBytes(bytes);
        return bytes;
    }

    /** Every element takes at least one byte, so the remaining input bounds what a length can allocate. */
    private static int readLength(ByteBuf input) {
        long length = readVarLong(input);
        if (length < 0 || length > input.readableBytes()) {
            throw new DecodeException(
                    "length=%d exceeds the remaining %d bytes".formatted(length, input.readableBytes()));
        }
        return (int) length;
    }

    private static void writeVarLong(ByteBuf output, long value) {
        long remaining = value;
        for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
            output.writeByte((int) (remaining | 0x80));
        }
        output.writeByte((int) remaining);
    }

    private static long readVarLong(ByteBuf input) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.readByte();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new DecodeException("integer is longer than 10 bytes");
    }
}
