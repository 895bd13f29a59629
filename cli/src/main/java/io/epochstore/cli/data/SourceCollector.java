package io.epochstore.cli.data;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.client.tree.PathEncoding;
import io.epochstore.core.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Expands the arguments of {@code put} to regular files. It follows symbolic links, and fails on an entry that cannot be
 * stored: a user who sees exit code 0 may delete the originals.
 */
final class SourceCollector {
    /** A regular file, and the name to report it by. */
    record Source(Path name, Path file) {}

    /** The heap that a file takes until the command ends, besides two copies of its path. */
    private static final int BYTES_PER_FILE = 200;

    private static final long MAX_LIST_BYTES = Runtime.getRuntime().maxMemory() / 5 * 3;

    private final List<Source> sources = new ArrayList<>();

    /** The real paths of the directories from the argument down to the one that is being listed. */
    private final Set<Path> ancestors = new HashSet<>();

    private long listBytes;
    private int entryCount;

    private SourceCollector() {}

    static List<Source> collectSources(List<Path> paths) throws IOException {
        SourceCollector collector = new SourceCollector();
        for (Path path : paths) {
            collector.collectArgument(path);
        }
        return collector.sources;
    }

    /** A pipe or device is read only if it is an argument, since reading it may block or never end. */
    private void collectArgument(Path path) throws IOException {
        if (path.equals(PutCommand.STANDARD_STREAM)) {
            sources.add(spoolStream(path, System.in));
        } else if (readAttributes(path).isOther()) {
            try (InputStream pipe = Files.newInputStream(path)) {
                sources.add(spoolStream(path, pipe));
            }
        } else {
            collectEntry(path);
        }
    }

    private void collectEntry(Path path) throws IOException {
        BasicFileAttributes attributes = readAttributes(path);
        if (attributes.isOther()) {
            throw createError(path, "it is a pipe, socket or device, expected a regular file or a directory");
        }
        if (!Files.isReadable(path)) {
            throw createError(path, "permission denied");
        }
        if (attributes.isDirectory()) {
            collectDirectory(path);
        } else {
            sources.add(new Source(path, path));
        }
    }

    private void reserveHeap(Path path) {
        entryCount++;
        listBytes += BYTES_PER_FILE + 2L * PathEncoding.getBytes(path).length;
        if (listBytes > MAX_LIST_BYTES) {
            throw new CommandException(
                    ExitCode.ERROR,
                    "TOO_LARGE",
                    "a list of more than %d such entries exceeds the heap; store fewer at once, or raise -Xmx in EPOCHSTORE_JAVA_OPTIONS"
                            .formatted(entryCount - 1));
        }
    }

    private void collectDirectory(Path directory) throws IOException {
        Path realPath = directory.toRealPath();
        if (!ancestors.add(realPath)) {
            throw createError(directory, "a symbolic link forms a cycle through " + realPath);
        }
        List<Path> children = new ArrayList<>();
        try (Stream<Path> stream = Files.list(directory)) {
            stream.forEach(child -> {
                reserveHeap(child);
                children.add(child);
            });
        }
        children.sort(null);
        for (Path child : children) {
            collectEntry(child);
        }
        ancestors.remove(realPath);
    }

    private static BasicFileAttributes readAttributes(Path path) throws IOException {
        if (Files.isSymbolicLink(path) && !Files.exists(path)) {
            throw createError(
                    path, "the symbolic link to %s cannot be resolved".formatted(Files.readSymbolicLink(path)));
        }
        return Files.readAttributes(path, BasicFileAttributes.class);
    }

    private static CommandException createError(Path path, String cause) {
        return new CommandException(ExitCode.ERROR, Formats.escapeText("cannot store %s: %s".formatted(path, cause)));
    }

    /** The digest is sent before the content, so a stream has to be read twice. */
    private static Source spoolStream(Path name, InputStream stream) throws IOException {
        Path spoolFile = Files.createTempFile("epochstore-", ".spool");
        spoolFile.toFile().deleteOnExit();
        try (OutputStream spool = Files.newOutputStream(spoolFile)) {
            byte[] chunk = new byte[Limits.CHUNK_BYTES];
            long size = 0;
            for (int length; (length = stream.read(chunk)) >= 0; size += length) {
                if (size + length > Limits.MAX_BLOB_BYTES) {
                    throw new CommandException(
                            ExitCode.ERROR,
                            "TOO_LARGE",
                            "%s exceeds the limit of %s".formatted(name, Formats.formatBytes(Limits.MAX_BLOB_BYTES)));
                }
                spool.write(chunk, 0, length);
            }
            return new Source(name, spoolFile);
        }
    }
}
