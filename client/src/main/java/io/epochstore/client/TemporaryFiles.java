package io.epochstore.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the output of a download under a temporary name, and renames it once it is complete. A file lock tells the files
 * of running downloads from those that a killed process has left. Thread-safe.
 */
public final class TemporaryFiles {
    public static final int NAME_LENGTH = ".epochstore-0123456789abcdef.part".length();

    private static final Logger LOG = LoggerFactory.getLogger(TemporaryFiles.class);
    private static final Pattern NAME_PATTERN = Pattern.compile("\\.epochstore-\\p{XDigit}{16}\\.part");
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** This process must not probe its own files, since closing any descriptor of a file releases its lock. */
    private static final Map<String, Path> ACTIVE_PATHS_BY_NAME = new ConcurrentHashMap<>();

    private static volatile boolean isExiting;

    /** Creates a file or link. */
    public interface EntryCreator {
        void createEntry(Path temporaryPath) throws IOException;
    }

    private TemporaryFiles() {}

    /** Replaces {@code target} atomically. Repeats {@code creator} if its entry was deleted while it had no lock. */
    public static void replaceEntry(Path target, EntryCreator creator) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            String name = ".epochstore-"
                    + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()) + ".part";
            Path temporaryPath = target.resolveSibling(name);
            boolean isCreated = false;
            ACTIVE_PATHS_BY_NAME.put(name, temporaryPath);
            try {
                checkNotExiting();
                creator.createEntry(temporaryPath);
                isCreated = true;
                // This is rename(2), which fails if the target has become a directory.
                Files.move(temporaryPath, target, StandardCopyOption.ATOMIC_MOVE);
                return;
            } catch (IOException | RuntimeException e) {
                Files.deleteIfExists(temporaryPath);
                if (!isCreated || !(e instanceof NoSuchFileException) || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            } finally {
                ACTIVE_PATHS_BY_NAME.remove(name);
            }
        }
    }

    /** Creates a file for an {@link EntryCreator}. It is locked until it is closed, if its file system has locks. */
    public static FileChannel createLockedFile(Path temporaryPath, FileAttribute<?>... attributes) throws IOException {
        FileChannel channel = FileChannel.open(
                temporaryPath, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE), attributes);
        try {
            var _ = channel.tryLock();
        } catch (IOException e) {
            LOG.debug("cannot lock {}", temporaryPath, e);
        }
        return channel;
    }

    public static boolean isTemporaryName(String name) {
        return NAME_PATTERN.matcher(name).matches();
    }

    /** Whether {@code path} is a temporary file that no download uses. */
    public static boolean isAbandoned(Path path) {
        return checkAbandoned(path, /* shouldDelete= */ false);
    }

    /** Deletes {@code path} if it {@link #isAbandoned}, and returns whether it is gone. */
    public static boolean deleteIfAbandoned(Path path) {
        return checkAbandoned(path, /* shouldDelete= */ true);
    }

    private static boolean checkAbandoned(Path path, boolean shouldDelete) {
        String name = path.getFileName().toString();
        if (!isTemporaryName(name) || ACTIVE_PATHS_BY_NAME.containsKey(name)) {
            return false;
        }
        try {
            if (!Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
                return Files.isSymbolicLink(path) && (!shouldDelete || Files.deleteIfExists(path));
            }
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
                return channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) != null
                        && (!shouldDelete || Files.deleteIfExists(path));
            }
        } catch (IOException | OverlappingFileLockException e) {
            LOG.debug("cannot determine whether {} is in use", path, e);
            return false;
        }
    }

    /** For a shutdown hook: deletes the files of this process's downloads, which then fail. */
    public static void deleteActiveFiles() {
        isExiting = true;
        for (Path path : ACTIVE_PATHS_BY_NAME.values()) {
            try {
                Files.deleteIfExists(path);
            } catch (IOException e) {
                LOG.warn("cannot delete {}", path, e);
            }
        }
    }

    private static void checkNotExiting() throws InterruptedIOException {
        if (isExiting) {
            throw new InterruptedIOException("the process is exiting");
        }
    }
}
