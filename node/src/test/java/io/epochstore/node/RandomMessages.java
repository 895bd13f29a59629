package io.epochstore.node;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.runtime.Endpoint;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** Creates decodable messages whose fields have boundary values, or values that exist in the cluster. */
final class RandomMessages {
    private static final long[] BOUNDARY_VALUES = {
        Long.MIN_VALUE,
        Integer.MIN_VALUE,
        -1,
        0,
        0,
        0,
        1,
        1,
        2,
        3,
        Limits.MAX_INLINE_BYTES + 1,
        Limits.CHUNK_BYTES,
        Limits.CHUNK_BYTES + 1,
        Limits.MAX_BLOB_BYTES,
        Integer.MAX_VALUE,
        Long.MAX_VALUE
    };

    private final Random random;
    private final List<byte[]> contents;
    private final List<Digest> digests;
    private final long epoch;

    RandomMessages(Random random, List<byte[]> contents, long epoch) {
        this.random = random;
        this.contents = contents;
        this.epoch = epoch;
        digests = contents.stream().map(Digest::compute).toList();
    }

    <T> T createMessage(Class<T> type) {
        return type.cast(createValue(type, ""));
    }

    private Object createValue(Type genericType, String name) {
        if (genericType instanceof ParameterizedType map && map.getRawType().equals(NavigableMap.class)) {
            Type[] arguments = map.getActualTypeArguments();
            return new TreeMap<>(Map.of(createValue(arguments[0], ""), createValue(arguments[1], "")));
        }
        if (genericType instanceof ParameterizedType list) {
            return Stream.generate(() -> createValue(list.getActualTypeArguments()[0], ""))
                    .limit(random.nextInt(4))
                    .toList();
        }
        Class<?> type = (Class<?>) genericType;
        if (type == long.class || type == Long.class) {
            return name.equals("epoch") && random.nextInt(4) > 0 ? epoch : drawNumber();
        } else if (type == int.class || type == Integer.class) {
            return Math.clamp(drawNumber(), Integer.MIN_VALUE, Integer.MAX_VALUE);
        } else if (type == boolean.class) {
            return random.nextBoolean();
        } else if (type == String.class) {
            return "%s";
        } else if (type == UUID.class) {
            return ScriptedLedger.CLUSTER_ID;
        } else if (type == Digest.class) {
            return pickElement(digests);
        } else if (type == Payload.class) {
            return new Payload(pickElement(contents));
        } else if (type == Endpoint.class) {
            return NodeTestBase.getEndpoint(random.nextInt(-1, 4));
        } else if (type == NestedValue.class) {
            return NestedValue.EMPTY;
        } else if (type.isEnum()) {
            return pickElement(List.of(type.getEnumConstants()));
        } else if (type.isSealed()) {
            return createValue(pickElement(List.of(type.getPermittedSubclasses())), "");
        }
        return createRecord(type);
    }

    private Object createRecord(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        if (components == null) {
            throw new IllegalArgumentException("no generator for " + type);
        }
        Object[] arguments = Arrays.stream(components)
                .map(component -> component.getAnnotatedType().getAnnotations().length > 0 && random.nextBoolean()
                        ? null
                        : createValue(component.getGenericType(), component.getName()))
                .toArray();
        try {
            return type.getDeclaredConstructor(Arrays.stream(components)
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    .newInstance(arguments);
        } catch (InvocationTargetException _) {
            return createRecord(type); // The decoder refuses such arguments too.
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create " + type, e);
        }
    }

    private long drawNumber() {
        return random.nextInt(5) == 0
                ? pickElement(contents).length
                : BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
    }

    private <T> T pickElement(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }
}
