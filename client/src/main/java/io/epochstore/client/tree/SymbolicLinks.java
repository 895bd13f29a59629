package io.epochstore.client.tree;

import io.epochstore.core.process.CFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;

/** Creates symbolic links with the exact target. A {@link Path} drops the slash of {@code dir/}, which changes a tree's digest. */
final class SymbolicLinks {
    private static final CFunction SYMLINK = new CFunction("symlink");

    private SymbolicLinks() {}

    static void createLink(Path link, String target) throws IOException {
        Path targetPath;
        try {
            targetPath = link.getFileSystem().getPath(target);
        } catch (InvalidPathException e) {
            throw new FileSystemException(link.toString(), target, "the locale cannot encode the link's target");
        }
        // The text of a path with undecodable bytes would name another file.
        boolean isLinkDecodable = link.toString().indexOf('\uFFFD') < 0;
        if (targetPath.toString().equals(target) || !isLinkDecodable || !SYMLINK.isSupported()) {
            Files.createSymbolicLink(link, targetPath);
            return;
        }
        Charset charset = Charset.forName(System.getProperty("native.encoding"));
        try (Arena arena = Arena.ofConfined()) {
            long targetAddress = arena.allocateFrom(target, charset).address();
            long linkAddress = arena.allocateFrom(link.toString(), charset).address();
            int result = SYMLINK.call(targetAddress, linkAddress, 0, 0, 0);
            if (result < 0) {
                throw new FileSystemException(link.toString(), target, "symlink failed with errno=" + -result);
            }
        }
    }
}
