package io.epochstore.cli.desugar;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The bodies of static methods that behave like the call sites of pattern switches, string concatenations, and the {@code equals},
 * {@code hashCode} and {@code toString} of records. Each method has the type of its call site.
 */
final class CallSiteMethods {
    private static final ClassDesc OBJECTS = ClassDesc.of("java.util.Objects");
    private static final ClassDesc STRING_BUILDER = ClassDesc.of("java.lang.StringBuilder");

    /** In the recipe of a concatenation, stands for the next argument. */
    private static final String ARGUMENT_TAG = "\1";

    private CallSiteMethods() {}

    /** Returns nothing for a call site that stays dynamic, such as a switch with constants among its labels. */
    static Optional<Consumer<CodeBuilder>> findBody(InvokeDynamicInstruction site) {
        List<ConstantDesc> arguments = site.bootstrapArgs();
        return switch (getBootstrapName(site)) {
            case "SwitchBootstraps.typeSwitch" ->
                arguments.stream().allMatch(label -> label instanceof ClassDesc type && !type.isPrimitive())
                        ? Optional.of(code -> emitTypeSwitch(code, arguments))
                        : Optional.empty();
            case "StringConcatFactory.makeConcatWithConstants" ->
                arguments.size() == 1
                        ? Optional.of(code -> emitConcatenation(code, (String) arguments.getFirst(), site.typeSymbol()))
                        : Optional.empty();
            case "ObjectMethods.bootstrap" -> Optional.of(code -> emitRecordMethod(code, site));
            default -> Optional.empty();
        };
    }

    static String getBootstrapName(InvokeDynamicInstruction site) {
        return site.bootstrapMethod().owner().displayName() + "."
                + site.bootstrapMethod().methodName();
    }

    /** Takes the selector and the first index to test. Returns the index of the first matching label, or -1 for null. */
    private static void emitTypeSwitch(CodeBuilder code, List<ConstantDesc> labels) {
        Label nonNull = code.newLabel();
        code.aload(0).ifnonnull(nonNull).iconst_m1().ireturn().labelBinding(nonNull);
        for (int index = 0; index < labels.size(); index++) {
            Label next = code.newLabel();
            code.aload(0).instanceOf((ClassDesc) labels.get(index)).ifeq(next);
            code.iload(1).loadConstant(index).if_icmpgt(next);
            code.loadConstant(index).ireturn().labelBinding(next);
        }
        code.loadConstant(labels.size()).ireturn();
    }

    private static void emitConcatenation(CodeBuilder code, String recipe, MethodTypeDesc type) {
        String[] constants = recipe.split(ARGUMENT_TAG, -1);
        emitNewBuilder(code);
        for (int index = 0; index < type.parameterCount(); index++) {
            emitAppendConstant(code, constants[index]);
            code.loadLocal(TypeKind.from(type.parameterType(index)), code.parameterSlot(index));
            emitAppend(code, type.parameterType(index));
        }
        emitAppendConstant(code, constants[type.parameterCount()]);
        emitReturnString(code);
    }

    /** The bootstrap arguments are the record's class, the names of its components, and a getter for each field. */
    private static void emitRecordMethod(CodeBuilder code, InvokeDynamicInstruction site) {
        ClassDesc recordClass = (ClassDesc) site.bootstrapArgs().getFirst();
        List<DirectMethodHandleDesc> fields = site.bootstrapArgs().stream()
                .skip(2)
                .map(DirectMethodHandleDesc.class::cast)
                .toList();
        switch (site.name().stringValue()) {
            case "equals" -> emitEquals(code, recordClass, fields);
            case "hashCode" -> emitHashCode(code, fields);
            case "toString" -> emitToString(code, recordClass, fields);
            default -> throw new IllegalArgumentException("unknown method of a record: name=" + site.name());
        }
    }

    private static void emitEquals(CodeBuilder code, ClassDesc recordClass, List<DirectMethodHandleDesc> fields) {
        Label same = code.newLabel();
        Label different = code.newLabel();
        code.aload(0).aload(1).if_acmpeq(same);
        code.aload(1).instanceOf(recordClass).ifeq(different);
        code.aload(1).checkcast(recordClass).astore(1);
        // The JDK also starts with the last component.
        for (DirectMethodHandleDesc field : fields.reversed()) {
            ClassDesc type = emitFieldRead(code, 0, field);
            emitFieldRead(code, 1, field);
            if (type.isPrimitive()) {
                code.invokestatic(LambdaClass.getBoxedType(type), "compare", MethodTypeDesc.of(CD_int, type, type))
                        .ifne(different);
            } else {
                code.invokestatic(OBJECTS, "equals", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object))
                        .ifeq(different);
            }
        }
        code.labelBinding(same).iconst_1().ireturn();
        code.labelBinding(different).iconst_0().ireturn();
    }

    /** Computes the same value as the JDK, so that hash tables keep their iteration order. */
    private static void emitHashCode(CodeBuilder code, List<DirectMethodHandleDesc> fields) {
        code.iconst_0();
        for (DirectMethodHandleDesc field : fields) {
            code.loadConstant(31).imul();
            ClassDesc type = emitFieldRead(code, 0, field);
            if (type.isPrimitive()) {
                code.invokestatic(LambdaClass.getBoxedType(type), "hashCode", MethodTypeDesc.of(CD_int, type));
            } else {
                code.invokestatic(OBJECTS, "hashCode", MethodTypeDesc.of(CD_int, CD_Object));
            }
            code.iadd();
        }
        code.ireturn();
    }

    private static void emitToString(CodeBuilder code, ClassDesc recordClass, List<DirectMethodHandleDesc> fields) {
        emitNewBuilder(code);
        code.loadConstant(recordClass).invokevirtual(CD_Class, "getSimpleName", MethodTypeDesc.of(CD_String));
        emitAppend(code, CD_String);
        emitAppendConstant(code, "[");
        for (DirectMethodHandleDesc field : fields) {
            emitAppendConstant(code, (field.equals(fields.getFirst()) ? "" : ", ") + field.methodName() + "=");
            emitAppend(code, emitFieldRead(code, 0, field));
        }
        emitAppendConstant(code, "]");
        emitReturnString(code);
    }

    /** Reads {@code field} of the record in the local variable {@code slot}, and returns the field's type. */
    private static ClassDesc emitFieldRead(CodeBuilder code, int slot, DirectMethodHandleDesc field) {
        ClassDesc type = field.invocationType().returnType();
        code.aload(slot).getfield(field.owner(), field.methodName(), type);
        return type;
    }

    private static void emitNewBuilder(CodeBuilder code) {
        code.new_(STRING_BUILDER).dup().invokespecial(STRING_BUILDER, INIT_NAME, MTD_void);
    }

    private static void emitAppendConstant(CodeBuilder code, String text) {
        if (!text.isEmpty()) {
            emitAppend(code.loadConstant(text), CD_String);
        }
    }

    private static void emitAppend(CodeBuilder code, ClassDesc type) {
        ClassDesc parameterType = switch (TypeKind.from(type)) {
            case BYTE, SHORT -> CD_int;
            case REFERENCE -> type.equals(CD_String) ? CD_String : CD_Object;
            default -> type;
        };
        code.invokevirtual(STRING_BUILDER, "append", MethodTypeDesc.of(STRING_BUILDER, parameterType));
    }

    private static void emitReturnString(CodeBuilder code) {
        code.invokevirtual(STRING_BUILDER, "toString", MethodTypeDesc.of(CD_String))
                .areturn();
    }
}
