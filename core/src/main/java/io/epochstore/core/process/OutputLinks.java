package io.epochstore.core.process;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Resolves a path that a user has named for output. */
public final class OutputLinks {
    /** The limit of Linux. */
    private static final int MAX_LINK_COUNT = 40;

    private static final Pattern DESCRIPTOR_PATH = Pattern.compile("/proc/\\d+(/task/\\d+)?/fd/\\d+");

    private OutputLinks() {}

    /** Follows symbolic links, but not that of a descriptor. So the result is a link only if it names a descriptor. */
    public static Path resolveLinks(Path outputPath) throws IOException {
        Path path = outputPath;
        for (int linkCount = 0; Files.isSymbolicLink(path); linkCount++) {
            if (linkCount == MAX_LINK_COUNT) {
                throw new FileSystemException(outputPath.toString(), null, "too many levels of symbolic links");
            }
            Path link = path.resolveSibling(".").toRealPath().resolve(path.getFileName());
            if (DESCRIPTOR_PATH.matcher(link.toString()).matches()) {
                return link;
            }
            path = link.resolveSibling(Files.readSymbolicLink(link));
        }
        return path;
    }
}
