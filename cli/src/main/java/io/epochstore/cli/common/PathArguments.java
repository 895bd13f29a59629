package io.epochstore.cli.common;

import io.epochstore.client.tree.PathEncoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Refuses the paths that the JVM would resolve to another file than the user has named. */
public final class PathArguments {
    private static final String REPLACEMENT_CHARACTER = "\uFFFD";

    private PathArguments() {}

    /** Throws {@link IllegalArgumentException} if {@code text} is empty, or if it or the working directory was decoded with losses. */
    public static Path parsePath(String text) {
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the path is empty; use . for the current directory");
        }
        if (text.contains(REPLACEMENT_CHARACTER) && !areArgumentsDecodable()) {
            throw new IllegalArgumentException("the path '%s' is not valid %s".formatted(text, PathEncoding.CHARSET));
        }
        Path path = Path.of(text);
        if (!path.isAbsolute() && !text.equals("-") && !isWorkingDirectoryDecodable()) {
            throw new IllegalArgumentException(
                    "the path '%s' is relative, and the name of the current directory is not valid %s"
                            .formatted(text, PathEncoding.CHARSET));
        }
        return path;
    }

    private static boolean areArgumentsDecodable() {
        try {
            // This throws for a malformed byte sequence.
            var _ = Files.readString(Path.of("/proc/self/cmdline"), PathEncoding.CHARSET);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean isWorkingDirectoryDecodable() {
        try {
            return PathEncoding.isDecodable(Files.readSymbolicLink(Path.of("/proc/self/cwd")));
        } catch (IOException e) {
            return !System.getProperty("user.dir").contains(REPLACEMENT_CHARACTER);
        }
    }
}
