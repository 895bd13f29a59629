package io.epochstore.cli.server;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.RecordCodecGenerator;
import io.epochstore.net.RpcServer;
import io.epochstore.node.StorageNode;
import io.epochstore.store.BlobStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Initializes the classes of a storage node before it serves. The optimizing compiler replaces the use of an uninitialized
 * class with a trap, so the first drain would otherwise discard the compiled write path on all nodes at once. See {@code
 * journal/churn-latency.md}.
 */
public final class ClassInitializer {
    private static final String CLASS_SUFFIX = ".class";

    /** Waits for the first gRPC connection, since it would load Protocol Buffers at every start. */
    private static final String LAZY_PACKAGE_PATH = "io/epochstore/node/grpc/";

    /** One class of each module. */
    private static final List<Class<?>> MODULE_CLASSES =
            List.of(Digest.class, RpcServer.class, BlobStore.class, StorageNode.class);

    private static boolean isDone;

    private ClassInitializer() {}

    /** Every thread calls this before it uses the classes, since concurrent initialization can deadlock. */
    public static synchronized void initializeNodeClasses() {
        if (isDone) {
            return;
        }
        isDone = true;
        for (Class<?> type : MODULE_CLASSES) {
            Path location = Path.of(URI.create(
                    type.getProtectionDomain().getCodeSource().getLocation().toString()));
            if (Files.isRegularFile(location)) {
                initializeJar(location);
            }
        }
    }

    private static void initializeJar(Path file) {
        try (var jar = new JarFile(file.toFile())) {
            jar.stream()
                    .map(JarEntry::getName)
                    .filter(name -> name.endsWith(CLASS_SUFFIX) && !name.endsWith("/package-info.class"))
                    .filter(name -> !name.startsWith(LAZY_PACKAGE_PATH))
                    .filter(name -> !name.contains(RecordCodecGenerator.CLASS_NAME_INFIX))
                    .forEach(ClassInitializer::initializeClass);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void initializeClass(String entryName) {
        String name = entryName
                .substring(0, entryName.length() - CLASS_SUFFIX.length())
                .replace('/', '.');
        try {
            Class.forName(name);
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("the jar lists a class that it lacks: name=" + name, e);
        }
    }
}
