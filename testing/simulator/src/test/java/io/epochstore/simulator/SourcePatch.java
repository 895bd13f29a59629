package io.epochstore.simulator;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A change to the source text of one production class, which exists only inside a class loader of the test.
 *
 * @param className relative to {@code io.epochstore}; its first component is the Maven module
 * @param original must occur exactly once; whitespace is ignored
 */
record SourcePatch(String className, String original, String replacement) {
    private static final String ROOT_PACKAGE = "io.epochstore.";
    private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

    /** Compiles the patched classes into {@code outputDirectory}, and returns a loader with a new copy of all classes. */
    static ClassLoader createClassLoader(List<SourcePatch> patches, Path outputDirectory) throws IOException {
        Set<String> arguments = new LinkedHashSet<>(List.of("-proc:none", "-d", outputDirectory.toString()));
        for (SourcePatch patch : patches) {
            arguments.add(patch.writeSource(outputDirectory).toString());
        }
        ByteArrayOutputStream messages = new ByteArrayOutputStream();
        if (ToolProvider.getSystemJavaCompiler().run(null, messages, messages, arguments.toArray(String[]::new)) != 0) {
            throw new AssertionError(
                    "a patch no longer compiles; update it:%n%s".formatted(messages.toString(StandardCharsets.UTF_8)));
        }
        return new PatchingLoader(outputDirectory);
    }

    String applyTo(String sourceText) {
        Pattern pattern = Pattern.compile(TOKEN.matcher(original)
                .results()
                .map(token -> Pattern.quote(token.group()))
                .collect(Collectors.joining("\\s*")));
        long matchCount = pattern.matcher(sourceText).results().count();
        if (matchCount != 1) {
            throw new AssertionError("the patch of %s no longer applies; update it: matchCount=%d, expected 1, for '%s'"
                    .formatted(className, matchCount, original));
        }
        return pattern.matcher(sourceText).replaceFirst(Matcher.quoteReplacement(replacement));
    }

    /** Continues from the result of an earlier patch of the same class, if {@code outputDirectory} has one. */
    private Path writeSource(Path outputDirectory) throws IOException {
        Path source = Path.of(
                "../..",
                className.substring(0, className.indexOf('.')),
                "src/main/java",
                toPath(ROOT_PACKAGE + className) + ".java");
        Path patchedSource = outputDirectory.resolve(source.getFileName());
        return Files.writeString(
                patchedSource, applyTo(Files.readString(Files.exists(patchedSource) ? patchedSource : source)));
    }

    private static String toPath(String binaryName) {
        return binaryName.replace('.', '/');
    }

    /** Defines every class of the project itself, preferring the patched ones, and shares the libraries. */
    private static final class PatchingLoader extends ClassLoader {
        private final Path patchedDirectory;

        PatchingLoader(Path patchedDirectory) {
            super(SourcePatch.class.getClassLoader());
            this.patchedDirectory = patchedDirectory;
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith(ROOT_PACKAGE)) {
                return super.loadClass(name, resolve);
            }
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            String resource = toPath(name) + ".class";
            Path patched = patchedDirectory.resolve(resource);
            try (InputStream input = Files.exists(patched)
                    ? Files.newInputStream(patched)
                    : getParent().getResourceAsStream(resource)) {
                if (input == null) {
                    throw new ClassNotFoundException(name);
                }
                byte[] bytes = input.readAllBytes();
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
                throw new ClassNotFoundException(name, e);
            }
        }
    }
}
