package io.epochstore.core.codec;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_MethodHandles;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.netty.buffer.ByteBuf;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;

/**
 * Generates the codec of a record, which is its components in declaration order. Each record gets its own class, in which
 * the compiler sees the components' codecs as constants. For {@code record Pair(long first, String second)} it is:
 *
 * <pre>{@code
 * final class PairCodec implements Codec<Pair> {
 *     static final Codec<Long> first = ...;
 *     static final Codec<String> second = ...;
 *
 *     public void write(ByteBuf output, Pair value) {
 *         first.write(output, value.first());
 *         second.write(output, value.second());
 *     }
 *
 *     public Pair read(ByteBuf input) {
 *         return new Pair(first.read(input), second.read(input));
 *     }
 * }
 * }</pre>
 */
final class RecordCodecGenerator {
    private static final ClassDesc CODEC = describeClass(Codec.class);
    private static final MethodTypeDesc WRITE_TYPE =
            MethodTypeDesc.of(CD_void, describeClass(ByteBuf.class), CD_Object);
    private static final MethodTypeDesc READ_TYPE = MethodTypeDesc.of(CD_Object, describeClass(ByteBuf.class));
    private static final MethodTypeDesc CLASS_DATA_TYPE =
            MethodTypeDesc.of(CD_Object, CD_MethodHandles_Lookup, CD_String, CD_Class, CD_int);
    private static final int BUFFER_SLOT = 1;
    private static final int VALUE_SLOT = 2;

    private final ClassDesc recordClass;
    private final ClassDesc codecClass;
    private final List<RecordComponent> components;

    private RecordCodecGenerator(Class<?> type) {
        recordClass = describeClass(type);
        codecClass = ClassDesc.of(type.getName() + "Codec");
        components = List.of(type.getRecordComponents());
    }

    static Codec<?> generateCodec(Class<?> type, int version) {
        var generator = new RecordCodecGenerator(type);
        byte[] classBytes = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS)
                .build(generator.codecClass, generator::addMembers);
        List<Codec<?>> componentCodecs = Arrays.stream(type.getRecordComponents())
                .<Codec<?>>map(component -> Codecs.deriveComponent(component, version))
                .toList();
        try {
            // A member of the record's nest may use a private record.
            Class<?> generated = MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClassWithClassData(
                            classBytes, componentCodecs, true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass();
            return (Codec<?>) generated.getConstructor().newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot access record type=" + type.getName(), e);
        }
    }

    private void addMembers(ClassBuilder builder) {
        builder.withInterfaceSymbols(CODEC)
                .withMethodBody(CLASS_INIT_NAME, MTD_void, ClassFile.ACC_STATIC, this::emitFieldInitializer)
                .withMethodBody(INIT_NAME, MTD_void, ClassFile.ACC_PUBLIC, RecordCodecGenerator::emitConstructor)
                .withMethodBody("write", WRITE_TYPE, ClassFile.ACC_PUBLIC, this::emitWrite)
                .withMethodBody("read", READ_TYPE, ClassFile.ACC_PUBLIC, this::emitRead);
        components.forEach(
                component -> builder.withField(component.getName(), CODEC, ClassFile.ACC_STATIC | ClassFile.ACC_FINAL));
    }

    private void emitFieldInitializer(CodeBuilder code) {
        for (int index = 0; index < components.size(); index++) {
            code.invokestatic(CD_MethodHandles, "lookup", MethodTypeDesc.of(CD_MethodHandles_Lookup))
                    .loadConstant(DEFAULT_NAME)
                    .loadConstant(CODEC)
                    .loadConstant(index)
                    .invokestatic(CD_MethodHandles, "classDataAt", CLASS_DATA_TYPE)
                    .checkcast(CODEC)
                    .putstatic(codecClass, components.get(index).getName(), CODEC);
        }
        code.return_();
    }

    private static void emitConstructor(CodeBuilder code) {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_();
    }

    private void emitWrite(CodeBuilder code) {
        for (RecordComponent component : components) {
            ClassDesc type = describeClass(component.getType());
            code.getstatic(codecClass, component.getName(), CODEC)
                    .aload(BUFFER_SLOT)
                    .aload(VALUE_SLOT)
                    .checkcast(recordClass)
                    .invokevirtual(recordClass, component.getName(), MethodTypeDesc.of(type));
            if (type.isPrimitive()) {
                ClassDesc boxed = describeBoxedType(component);
                code.invokestatic(boxed, "valueOf", MethodTypeDesc.of(boxed, type));
            }
            code.invokeinterface(CODEC, "write", WRITE_TYPE);
        }
        code.return_();
    }

    private void emitRead(CodeBuilder code) {
        code.new_(recordClass).dup();
        List<ClassDesc> types = components.stream()
                .map(component -> describeClass(component.getType()))
                .toList();
        for (RecordComponent component : components) {
            ClassDesc type = describeClass(component.getType());
            ClassDesc boxed = describeBoxedType(component);
            code.getstatic(codecClass, component.getName(), CODEC)
                    .aload(BUFFER_SLOT)
                    .invokeinterface(CODEC, "read", READ_TYPE)
                    .checkcast(boxed);
            if (type.isPrimitive()) {
                code.invokevirtual(boxed, type.displayName() + "Value", MethodTypeDesc.of(type));
            }
        }
        code.invokespecial(recordClass, INIT_NAME, MethodTypeDesc.of(CD_void, types))
                .areturn();
    }

    private static ClassDesc describeBoxedType(RecordComponent component) {
        return describeClass(MethodType.methodType(component.getType()).wrap().returnType());
    }

    private static ClassDesc describeClass(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }
}
