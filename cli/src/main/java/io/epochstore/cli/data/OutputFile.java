package io.epochstore.cli.data;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import io.epochstore.core.process.OutputLinks;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Map;

/** Downloads one blob to the path that the user has named, which may be a link, a device or an open descriptor. */
final class OutputFile {
    private OutputFile() {}

    /** Returns the blob's size. Only a regular file is replaced; a link keeps its target, which need not exist. */
    static long downloadBlob(EpochstoreClient client, Digest digest, Path outputPath) throws IOException {
        Path path = OutputLinks.resolveLinks(outputPath);
        if (Files.isSymbolicLink(path)) {
            return downloadToDescriptor(client, digest, path);
        }
        if (!Files.exists(path) || Files.isRegularFile(path)) {
            return client.get(digest, path);
        }
        return streamBlob(client, digest, path, StandardOpenOption.WRITE);
    }

    /** Whether {@code outputPath} names descriptor 1 of this process, as {@code /dev/stdout} does. */
    static boolean isStdout(Path outputPath) throws IOException {
        return OutputLinks.resolveLinks(outputPath).equals(getDescriptorPath(1));
    }

    private static Path getDescriptorPath(int descriptor) throws IOException {
        return Path.of("/proc/self/fd").toRealPath().resolve(Integer.toString(descriptor));
    }

    /** The file behind a descriptor has other content, and its owner keeps writing to it. */
    private static long downloadToDescriptor(EpochstoreClient client, Digest digest, Path link) throws IOException {
        // The link's mode is that of the descriptor. One that the caller has not opened may be a file of the JDK.
        if (!Files.getPosixFilePermissions(link, LinkOption.NOFOLLOW_LINKS).contains(PosixFilePermission.OWNER_WRITE)) {
            throw new FileSystemException(link.toString(), null, "the descriptor is not open for writing");
        }
        FileDescriptor descriptor = Map.of(
                        getDescriptorPath(1), FileDescriptor.out, getDescriptorPath(2), FileDescriptor.err)
                .get(link);
        return descriptor != null
                ? client.get(digest, new FileOutputStream(descriptor))
                : streamBlob(client, digest, link, StandardOpenOption.APPEND);
    }

    private static long streamBlob(EpochstoreClient client, Digest digest, Path path, StandardOpenOption mode)
            throws IOException {
        try (OutputStream stream = Files.newOutputStream(path, mode)) {
            return client.get(digest, new FilterOutputStream(stream) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    try {
                        stream.write(bytes, offset, length);
                    } catch (IOException e) {
                        throw new IOException(path + ": " + e.getMessage(), e);
                    }
                }
            });
        }
    }
}
