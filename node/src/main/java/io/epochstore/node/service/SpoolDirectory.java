package io.epochstore.node.service;

import io.epochstore.client.Failed;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.node.replica.UnsavedSpace;
import io.epochstore.store.StoreOptions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * The temporary files of large uploads. Thread-safe; every method blocks on the file system.
 *
 * @param evictableBytes the space of cache entries, which are deleted as the file system fills
 */
public record SpoolDirectory(Path path, LongSupplier evictableBytes, UnsavedSpace shares) {
    /** Left free for the store, which shares the file system and needs space to compact. */
    private static final long RESERVED_BYTES = 2L * StoreOptions.MAX_SEGMENT_BYTES;

    private static final String SUFFIX = ".upload";

    /** Creates the directory, and deletes the uploads that an earlier process left. */
    public static SpoolDirectory open(Path path, LongSupplier evictableBytes) throws IOException {
        Files.createDirectories(path);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "*" + SUFFIX)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        return new SpoolDirectory(path, evictableBytes, new UnsavedSpace());
    }

    long readFreeBytes() {
        return Math.max(0, path.toFile().getUsableSpace() + evictableBytes.getAsLong() - RESERVED_BYTES);
    }

    /** Returns a failure unless {@code byteCount} more bytes fit. */
    static Optional<Failed> checkSpace(long byteCount, long freeBytes) {
        if (byteCount <= freeBytes) {
            return Optional.empty();
        }
        return Optional.of(new Failed(
                ErrorCode.NO_SPACE,
                "this node cannot spool %d bytes of the upload, freeBytes=%d; use another node"
                        .formatted(byteCount, freeBytes)));
    }

    /** Returns a new file that is deleted when it is closed. */
    FileChannel createFile() throws IOException {
        return FileChannel.open(
                path.resolve(UUID.randomUUID() + SUFFIX),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }
}
