package io.epochstore.core.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.epochstore.core.version.ProcessVersion;
import io.netty.buffer.ByteBuf;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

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
public final class RecordCodecGenerator {
    /** Stands between the record's name and the version in the name of a generated class, which only this class may initialize. */
    public static final String CLASS_NAME_INFIX = "$$Codec";

    private static final ScopedValue<List<Codec<?>>> COMPONENT_CODECS = ScopedValue.newInstance();
    private static final ClassDesc CODEC = describeClass(Codec.class);
    private static final MethodTypeDesc WRITE_TYPE =
            MethodTypeDesc.of(CD_void, describeClass(ByteBuf.class), CD_Object);
    private static final MethodTypeDesc READ_TYPE = MethodTypeDesc.of(CD_Object, describeClass(ByteBuf.class));
    private static final int BUFFER_SLOT = 1;
    private static final int VALUE_SLOT = 2;

    private final ClassDesc recordClass;
    private final ClassDesc codecClass;
    private final List<RecordComponent> components;

    private RecordCodecGenerator(Class<?> type, int version) {
        recordClass = describeClass(type);
        codecClass = ClassDesc.of(getClassName(type, version));
        components = List.of(type.getRecordComponents());
    }

    /**
     * Returns the codec class of the record {@code type} for each version, or none if it has no encoding. The build adds them to the
     * record's nest, so that the ahead-of-time cache can hold their profiles.
     */
    public static Map<ClassDesc, Consumer<ClassBuilder>> describeCodecClasses(Class<?> type) {
        Map<ClassDesc, Consumer<ClassBuilder>> membersByName = new LinkedHashMap<>();
        if (Codecs.hasEncoding(type, Set.of())) {
            for (int version = 1; version <= ProcessVersion.CURRENT.maxVersion(); version++) {
                var generator = new RecordCodecGenerator(type, version);
                membersByName.put(generator.codecClass, generator::addMembers);
            }
        }
        return membersByName;
    }

    /** Only for the static initializer of a generated class. */
    public static Codec<?> getComponentCodec(int index) {
        return COMPONENT_CODECS.get().get(index);
    }

    static Codec<?> createCodec(Class<?> type, int version) {
        List<Codec<?>> componentCodecs = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            componentCodecs.add(Codecs.deriveComponent(component, version));
        }
        try {
            Class<?> prebuiltClass = Class.forName(type.getModule(), getClassName(type, version));
            // A record that was compiled again, earlier on the class path, may have other components than that class.
            Class<?> codecClass = prebuiltClass != null && prebuiltClass.isNestmateOf(type)
                    ? prebuiltClass
                    : defineHiddenClass(type, version);
            return (Codec<?>) ScopedValue.where(COMPONENT_CODECS, componentCodecs)
                    .call(() -> codecClass.getConstructor().newInstance());
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot access record type=" + type.getName(), e);
        }
    }

    private static String getClassName(Class<?> type, int version) {
        return type.getName() + CLASS_NAME_INFIX + version;
    }

    /** A member of the record's nest may use a private record. */
    private static Class<?> defineHiddenClass(Class<?> type, int version) throws IllegalAccessException {
        var generator = new RecordCodecGenerator(type, version);
        byte[] classBytes = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS)
                .build(generator.codecClass, generator::addMembers);
        return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                .defineHiddenClass(classBytes, false, MethodHandles.Lookup.ClassOption.NESTMATE)
                .lookupClass();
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
            code.loadConstant(index)
                    .invokestatic(
                            describeClass(RecordCodecGenerator.class),
                            "getComponentCodec",
                            MethodTypeDesc.of(CODEC, CD_int))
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
