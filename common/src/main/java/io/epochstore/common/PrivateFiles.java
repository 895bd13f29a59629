package io.epochstore.common;

import io.epochstore.core.process.OutputLinks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;

/** Files that only their owner may read. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Writes {@code file}, or the target of that link, durably and with mode 0600. A reader sees the old content or the new, also after a crash. */
    public static void replaceFile(Path file, byte[] content) {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(file)) {
            throw new ToolException("cannot write %s: it is not a regular file, or a link to one".formatted(file));
        }
        try {
            if (Files.isSymbolicLink(OutputLinks.resolveLinks(file))) {
                throw new ToolException("cannot write %s: it names an open descriptor, not a file".formatted(file));
            }
            Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
            Path directory = Objects.requireNonNull(target.getParent());
            Files.createDirectories(directory);
            Path temporaryFile = Files.createTempFile(directory, ".", ".tmp"); // Created with mode 0600.
            try {
                Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
                Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
        } catch (IOException e) {
            throw new ToolException("cannot write " + file, e);
        }
    }

    public static void replaceFile(Path file, String text) {
        replaceFile(file, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Makes {@code target} a copy of the text file {@code source}. An unchanged one keeps its modification time. */
    public static void copyIfChanged(Path source, Path target) {
        String text = readText(source);
        if (!Files.exists(target) || !readText(target).equals(text)) {
            replaceFile(target, text);
        }
    }

    /** Reads a UTF-8 file, without its byte-order mark. */
    public static String readText(Path file) {
        try {
            return Files.readString(file).replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new ToolException("%s is not UTF-8 text; save it as UTF-8".formatted(file));
        } catch (IOException e) {
            throw new ToolException("cannot read " + file, e);
        }
    }

    /** Deletes {@code directory} with its content, if it exists. Symbolic links are not followed. */
    public static void deleteTree(Path directory) {
        if (!Files.exists(directory)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new ToolException("cannot delete " + directory, e);
        }
    }
}
