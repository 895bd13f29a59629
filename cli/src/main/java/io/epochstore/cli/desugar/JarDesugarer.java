package io.epochstore.cli.desugar;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** Applies {@link Desugarer} to jars of the class path. The arguments are the output directory, and then the jars. */
public final class JarDesugarer {
    private static final String CLASS_SUFFIX = ".class";

    private JarDesugarer() {}

    public static void main(String[] arguments) {
        Arrays.stream(arguments).skip(1).map(Path::of).parallel().forEach(jar -> {
            try {
                desugarJar(jar, Path.of(arguments[0]).resolve(jar.getFileName()));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot rewrite jar=" + jar, e);
            } catch (ClassNotFoundException e) {
                throw new IllegalArgumentException("jar=" + jar + " is not on the class path", e);
            }
        });
    }

    private static void desugarJar(Path inputFile, Path outputFile) throws IOException, ClassNotFoundException {
        Map<String, byte[]> contentsByName = new LinkedHashMap<>();
        List<byte[]> classFiles = new ArrayList<>();
        try (var input = new ZipFile(inputFile.toFile())) {
            for (ZipEntry entry : Collections.list(input.entries())) {
                byte[] content = input.getInputStream(entry).readAllBytes();
                contentsByName.put(entry.getName(), content);
                if (entry.getName().endsWith(CLASS_SUFFIX)) {
                    classFiles.add(content);
                }
            }
        }
        Desugarer.desugarClasses(classFiles, JarDesugarer.class.getClassLoader())
                .forEach((name, bytes) -> contentsByName.put(Desugarer.getInternalName(name) + CLASS_SUFFIX, bytes));
        try (var output = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(outputFile)))) {
            for (Map.Entry<String, byte[]> entry : contentsByName.entrySet()) {
                output.putNextEntry(new ZipEntry(entry.getKey()));
                output.write(entry.getValue());
            }
        }
    }
}
