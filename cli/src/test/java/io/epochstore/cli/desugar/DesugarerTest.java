package io.epochstore.cli.desugar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DesugarerTest {
    private static final ClassLoader TEST_LOADER = DesugarerTest.class.getClassLoader();

    private static Map<ClassDesc, byte[]> outputClasses;
    private static Class<?> desugaredSamples;

    @BeforeAll
    static void desugarSamples(@TempDir Path directory) throws IOException, ClassNotFoundException {
        List<byte[]> classFiles = new ArrayList<>();
        for (Class<?> type : CallSiteSamples.class.getNestMembers()) {
            try (InputStream input =
                    TEST_LOADER.getResourceAsStream(type.getName().replace('.', '/') + ".class")) {
                classFiles.add(input.readAllBytes());
            }
        }
        outputClasses = Desugarer.desugarClasses(classFiles, TEST_LOADER);
        for (Map.Entry<ClassDesc, byte[]> output : outputClasses.entrySet()) {
            Path file = directory.resolve(Desugarer.getInternalName(output.getKey()) + ".class");
            Files.createDirectories(file.getParent());
            Files.write(file, output.getValue());
        }
        desugaredSamples = new URLClassLoader(new URL[] {directory.toUri().toURL()}, TEST_LOADER) {
            @Override
            protected Class<?> loadClass(String name, boolean shouldResolve) throws ClassNotFoundException {
                return name.startsWith(CallSiteSamples.class.getName())
                        ? findClass(name)
                        : super.loadClass(name, shouldResolve);
            }
        }.loadClass(CallSiteSamples.class.getName());
    }

    @Test
    void desugaredCodeReturnsTheResultsOfTheOriginal() throws Exception {
        Callable<?> samples = (Callable<?>) desugaredSamples.getConstructor().newInstance();

        assertThat(samples).isNotInstanceOf(CallSiteSamples.class);
        assertThat(samples.call()).isEqualTo(new CallSiteSamples().call());
    }

    @Test
    void noDynamicCallSiteRemains() {
        assertThat(outputClasses.values().stream()
                        .flatMap(bytes -> ClassFile.of().parse(bytes).methods().stream())
                        .flatMap(method -> method.code().stream())
                        .flatMap(code -> code.elementStream()))
                .isNotEmpty()
                .noneMatch(InvokeDynamicInstruction.class::isInstance);
    }

    @Test
    void codecUsesThePrebuiltClass() throws ReflectiveOperationException {
        Class<?> codecClass =
                (Class<?>) desugaredSamples.getMethod("getCodecClass").invoke(null);

        assertThat(codecClass.isHidden()).isFalse();
        assertThat(CallSiteSamples.getCodecClass().isHidden()).isTrue();
    }
}
