package io.epochstore.cli.desugar;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SUPER;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Character;
import static java.lang.constant.ConstantDescs.CD_Number;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_char;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;

/** The class that {@link LambdaMetafactory#metafactory} would generate for one call site. */
final class LambdaClass {
    private static final String FACTORY_NAME = "create$";
    private static final String INSTANCE_NAME = "INSTANCE";

    private final ClassDesc name;
    private final String methodName;

    /** From the captured values to the functional interface. */
    private final MethodTypeDesc factoryType;

    private final MethodTypeDesc erasedType;
    private final DirectMethodHandleDesc implementation;
    private final MethodTypeDesc instantiatedType;

    LambdaClass(ClassDesc name, InvokeDynamicInstruction site) {
        this.name = name;
        methodName = site.name().stringValue();
        factoryType = site.typeSymbol();
        erasedType = (MethodTypeDesc) site.bootstrapArgs().get(0);
        implementation = (DirectMethodHandleDesc) site.bootstrapArgs().get(1);
        instantiatedType = (MethodTypeDesc) site.bootstrapArgs().get(2);
    }

    /** Returns the wrapper class of a primitive type, and any other type unchanged. */
    static ClassDesc getBoxedType(ClassDesc type) {
        if (!type.isPrimitive()) {
            return type;
        }
        Class<?> wrapper = MethodType.methodType(Class.forPrimitiveName(type.displayName()))
                .wrap()
                .returnType();
        return ClassDesc.of(wrapper.getName());
    }

    /** Emits what replaces the call site, with the same effect on the operand stack. */
    void emitCreation(CodeBuilder code) {
        if (factoryType.parameterCount() == 0) {
            code.getstatic(name, INSTANCE_NAME, factoryType.returnType());
        } else {
            code.invokestatic(name, FACTORY_NAME, factoryType);
        }
    }

    void addMembers(ClassBuilder builder) {
        builder.withFlags(ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC)
                .withInterfaceSymbols(factoryType.returnType())
                .withMethodBody(INIT_NAME, getConstructorType(), ACC_PRIVATE, this::emitConstructor)
                .withMethodBody(methodName, erasedType, ACC_PUBLIC, this::emitCall);
        for (int index = 0; index < factoryType.parameterCount(); index++) {
            builder.withField(getFieldName(index), factoryType.parameterType(index), ACC_PRIVATE | ACC_FINAL);
        }
        if (factoryType.parameterCount() == 0) {
            builder.withField(INSTANCE_NAME, factoryType.returnType(), ACC_STATIC | ACC_FINAL)
                    .withMethodBody(
                            CLASS_INIT_NAME,
                            MTD_void,
                            ACC_STATIC,
                            code -> emitAllocation(code)
                                    .putstatic(name, INSTANCE_NAME, factoryType.returnType())
                                    .return_());
        } else {
            builder.withMethodBody(
                    FACTORY_NAME,
                    factoryType,
                    ACC_STATIC,
                    code -> emitAllocation(code).areturn());
        }
    }

    private MethodTypeDesc getConstructorType() {
        return factoryType.changeReturnType(CD_void);
    }

    private static String getFieldName(int index) {
        return "captured" + index;
    }

    private CodeBuilder emitAllocation(CodeBuilder code) {
        code.new_(name).dup();
        for (int index = 0; index < factoryType.parameterCount(); index++) {
            code.loadLocal(TypeKind.from(factoryType.parameterType(index)), code.parameterSlot(index));
        }
        return code.invokespecial(name, INIT_NAME, getConstructorType());
    }

    private void emitConstructor(CodeBuilder code) {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
        for (int index = 0; index < factoryType.parameterCount(); index++) {
            ClassDesc type = factoryType.parameterType(index);
            code.aload(0)
                    .loadLocal(TypeKind.from(type), code.parameterSlot(index))
                    .putfield(name, getFieldName(index), type);
        }
        code.return_();
    }

    private void emitCall(CodeBuilder code) {
        // This type includes the receiver of an instance method, and the result of a constructor.
        MethodTypeDesc targetType = implementation.invocationType();
        if (implementation.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
            code.new_(implementation.owner()).dup();
        }
        List<ClassDesc> targetParameters = new ArrayList<>(targetType.parameterList());
        for (int index = 0; index < factoryType.parameterCount(); index++) {
            code.aload(0).getfield(name, getFieldName(index), factoryType.parameterType(index));
            targetParameters.removeFirst();
        }
        for (int index = 0; index < erasedType.parameterCount(); index++) {
            code.loadLocal(TypeKind.from(erasedType.parameterType(index)), code.parameterSlot(index));
            emitConversion(code, erasedType.parameterType(index), instantiatedType.parameterType(index));
            emitConversion(code, instantiatedType.parameterType(index), targetParameters.get(index));
        }
        code.invoke(
                getOpcode(),
                implementation.owner(),
                implementation.methodName(),
                MethodTypeDesc.ofDescriptor(implementation.lookupDescriptor()),
                implementation.isOwnerInterface());
        if (!erasedType.returnType().equals(CD_void)) {
            emitConversion(code, targetType.returnType(), erasedType.returnType());
        }
        code.return_(TypeKind.from(erasedType.returnType()));
    }

    /** A special method is a private one, which a member of the nest calls like a virtual one. */
    private Opcode getOpcode() {
        return switch (implementation.kind()) {
            case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
            case VIRTUAL, SPECIAL -> Opcode.INVOKEVIRTUAL;
            case INTERFACE_VIRTUAL, INTERFACE_SPECIAL -> Opcode.INVOKEINTERFACE;
            case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
            default -> throw new IllegalArgumentException("implementation=" + implementation + " is not a method");
        };
    }

    /** Casts, boxes, unboxes or widens the value on top of the operand stack. */
    private static void emitConversion(CodeBuilder code, ClassDesc source, ClassDesc target) {
        if (source.equals(target)) {
            return;
        }
        if (source.isPrimitive() && target.isPrimitive()) {
            code.conversion(TypeKind.from(source), TypeKind.from(target));
        } else if (source.isPrimitive()) {
            code.invokestatic(getBoxedType(source), "valueOf", MethodTypeDesc.of(getBoxedType(source), source));
        } else if (target.isPrimitive()) {
            ClassDesc unboxed = source.equals(CD_Character) ? CD_char : target;
            ClassDesc wrapper =
                    unboxed.equals(CD_char) ? CD_Character : unboxed.equals(CD_boolean) ? CD_Boolean : CD_Number;
            code.checkcast(wrapper).invokevirtual(wrapper, unboxed.displayName() + "Value", MethodTypeDesc.of(unboxed));
            emitConversion(code, unboxed, target);
        } else if (!target.equals(CD_Object)) {
            code.checkcast(target);
        }
    }
}
