package io.epochstore.client.tree;

import io.epochstore.core.process.CFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;

/** Creates symbolic links with the exact target. A {@link Path} drops the slash of {@code dir/}, which changes a tree's digest. */
final class SymbolicLinks {
    private static final CFunction SYMLINK = new CFunction("symlink");

    private SymbolicLinks() {}

    /** Throws if {@link #createLink} cannot represent {@code target}. */
    static void checkTarget(Path link, String target) throws IOException {
        // The text of a path with undecodable bytes would name another file.
        if (!isPreservedByPath(link, target) && (!SYMLINK.isSupported() || !PathEncoding.isDecodable(link))) {
            throw new FileSystemException(
                    link.toString(), target, "cannot create a link with the exact slashes of this target here");
        }
    }

    /** Creates a link whose target has passed {@link #checkTarget}. */
    static void createLink(Path link, String target) throws IOException {
        if (isPreservedByPath(link, target)) {
            Files.createSymbolicLink(link, link.getFileSystem().getPath(target));
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            long targetAddress =
                    arena.allocateFrom(target, PathEncoding.CHARSET).address();
            long linkAddress =
                    arena.allocateFrom(link.toString(), PathEncoding.CHARSET).address();
            int result = SYMLINK.call(targetAddress, linkAddress, 0, 0, 0);
            if (result < 0) {
                throw new FileSystemException(link.toString(), target, "symlink failed with errno=" + -result);
            }
        }
    }

    private static boolean isPreservedByPath(Path link, String target) throws IOException {
        try {
            PathEncoding.checkUtf8(target);
            return link.getFileSystem().getPath(target).toString().equals(target);
        } catch (InvalidPathException e) {
            throw new FileSystemException(link.toString(), target, "the locale cannot encode the link's target");
        }
    }
}
