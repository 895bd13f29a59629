package io.epochstore.core.codec;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components, in declaration order. */
final class RecordCodec implements Codec<Object> {
    private record Component(MethodHandle accessor, Codec<Object> codec, boolean isNullable) {}

    private final Class<?> type;
    private final Component[] components;
    private final MethodHandle constructor;

    RecordCodec(Class<?> type) {
        this.type = type;
        RecordComponent[] declared = type.getRecordComponents();
        components = new Component[declared.length];
        Class<?>[] parameterTypes = new Class<?>[declared.length];
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            for (int index = 0; index < declared.length; index++) {
                RecordComponent component = declared[index];
                parameterTypes[index] = component.getType();
                components[index] = new Component(
                        lookup.unreflect(component.getAccessor()).asType(MethodType.genericMethodType(1)),
                        Codecs.deriveUntyped(component.getGenericType()),
                        component.getAnnotatedType().isAnnotationPresent(Nullable.class));
            }
            constructor = lookup.findConstructor(type, MethodType.methodType(void.class, parameterTypes))
                    .asType(MethodType.genericMethodType(declared.length))
                    .asSpreader(Object[].class, declared.length);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot access record type=" + type.getName(), e);
        }
    }

    @Override
    public void write(ByteBuf output, Object value) {
        for (Component component : components) {
            Object componentValue;
            try {
                componentValue = (Object) component.accessor.invokeExact(value);
            } catch (Throwable e) {
                throw propagate(e);
            }
            if (component.isNullable) {
                output.writeBoolean(componentValue != null);
                if (componentValue == null) {
                    continue;
                }
            }
            component.codec.write(output, componentValue);
        }
    }

    @Override
    public Object read(ByteBuf input) {
        Object[] arguments = new Object[components.length];
        for (int index = 0; index < arguments.length; index++) {
            Component component = components[index];
            if (!component.isNullable || input.readBoolean()) {
                arguments[index] = component.codec.read(input);
            }
        }
        try {
            return (Object) constructor.invokeExact(arguments);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    private RuntimeException propagate(Throwable cause) {
        return switch (cause) {
            case Error error -> throw error;
            case RuntimeException unchecked -> unchecked;
            default -> new IllegalStateException("checked exception from record type=" + type.getName(), cause);
        };
    }
}
