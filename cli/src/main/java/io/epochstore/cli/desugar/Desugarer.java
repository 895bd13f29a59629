package io.epochstore.cli.desugar;

import io.epochstore.core.codec.RecordCodecGenerator;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Replaces {@code invokedynamic} instructions with ordinary classes and methods, and adds the codecs of records. The ahead-of-time
 * cache has no profile of a class that is generated at run time, and omits it from the receiver types of all other profiles. See
 * {@code journal/build-time-classes.md}.
 */
final class Desugarer {
    private static final int HELPER_FLAGS = ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;

    private final ClassLoader loader;
    private final ClassFile classFile;
    private final Map<ClassDesc, byte[]> outputClasses = new LinkedHashMap<>();
    private final Map<ClassDesc, List<ClassDesc>> addedMembersByHost = new HashMap<>();

    private Desugarer(ClassLoader loader) {
        this.loader = loader;
        classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(loader).cached()));
    }

    /**
     * Returns the rewritten and the added class files. {@code classFiles} must consist of whole nests, and {@code loader} must have
     * them and their dependencies.
     */
    static Map<ClassDesc, byte[]> desugarClasses(Collection<byte[]> classFiles, ClassLoader loader)
            throws ClassNotFoundException {
        var desugarer = new Desugarer(loader);
        for (byte[] bytes : classFiles) {
            desugarer.desugarClass(desugarer.classFile.parse(bytes));
        }
        desugarer.addedMembersByHost.forEach(desugarer::extendNest);
        return desugarer.outputClasses;
    }

    /** Returns the name of a class in the form {@code java/util/Map$Entry}. */
    static String getInternalName(ClassDesc type) {
        return type.descriptorString().substring(1, type.descriptorString().length() - 1);
    }

    private void desugarClass(ClassModel model) throws ClassNotFoundException {
        var rewriter = new CallSiteRewriter(model);
        ClassTransform transform = ClassTransform.transformingMethodBodies(
                        Desugarer::hasDynamicCallSite, rewriter::rewriteElement)
                .andThen(ClassTransform.endHandler(builder -> rewriter.helpers.forEach(item -> item.accept(builder))));
        outputClasses.put(rewriter.owner, classFile.transformClass(model, transform));
        if (model.findAttribute(Attributes.record()).isPresent()) {
            Class<?> type = Class.forName(getInternalName(rewriter.owner).replace('/', '.'), false, loader);
            RecordCodecGenerator.describeCodecClasses(type)
                    .forEach((name, members) -> addNestMember(model, name, members));
        }
    }

    private static boolean hasDynamicCallSite(MethodModel method) {
        return method.code().stream()
                .anyMatch(code -> code.elementStream().anyMatch(InvokeDynamicInstruction.class::isInstance));
    }

    /** Adds a class that may use the private members of {@code neighbor}. */
    private void addNestMember(ClassModel neighbor, ClassDesc name, Consumer<ClassBuilder> members) {
        ClassDesc host = neighbor.findAttribute(Attributes.nestHost())
                .map(NestHostAttribute::nestHost)
                .orElse(neighbor.thisClass())
                .asSymbol();
        addedMembersByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(name);
        outputClasses.put(
                name, classFile.build(name, members.andThen(builder -> builder.with(NestHostAttribute.of(host)))));
    }

    private void extendNest(ClassDesc host, List<ClassDesc> addedMembers) {
        ClassModel model = classFile.parse(outputClasses.get(host));
        List<ClassDesc> members = new ArrayList<>(addedMembers);
        model.findAttribute(Attributes.nestMembers())
                .ifPresent(attribute -> attribute.nestMembers().forEach(member -> members.add(member.asSymbol())));
        ClassTransform transform = ClassTransform.dropping(NestMembersAttribute.class::isInstance)
                .andThen(ClassTransform.endHandler(builder -> builder.with(NestMembersAttribute.ofSymbols(members))));
        outputClasses.put(host, classFile.transformClass(model, transform));
    }

    /** Rewrites the call sites of one class. */
    private final class CallSiteRewriter {
        private final ClassModel model;
        private final ClassDesc owner;
        private final List<Consumer<ClassBuilder>> helpers = new ArrayList<>();
        private int lambdaCount;

        CallSiteRewriter(ClassModel model) {
            this.model = model;
            owner = model.thisClass().asSymbol();
        }

        void rewriteElement(CodeBuilder code, CodeElement element) {
            if (!(element instanceof InvokeDynamicInstruction site)) {
                code.with(element);
            } else if (CallSiteMethods.getBootstrapName(site).equals("LambdaMetafactory.metafactory")) {
                ClassDesc name = owner.nested("$Lambda" + lambdaCount++);
                var lambda = new LambdaClass(name, site);
                addNestMember(model, name, lambda::addMembers);
                lambda.emitCreation(code);
            } else {
                callHelper(code, site);
            }
        }

        private void callHelper(CodeBuilder code, InvokeDynamicInstruction site) {
            Optional<Consumer<CodeBuilder>> body = CallSiteMethods.findBody(site);
            if (body.isEmpty()) {
                code.with(site);
                return;
            }
            String name = site.name().stringValue() + "$" + helpers.size();
            helpers.add(builder -> builder.withMethodBody(name, site.typeSymbol(), HELPER_FLAGS, body.get()));
            code.invokestatic(owner, name, site.typeSymbol(), model.flags().has(AccessFlag.INTERFACE));
        }
    }
}
