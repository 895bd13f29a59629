package io.epochstore.core.disk;

import io.epochstore.core.Payload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * A root directory and one level of subdirectories, whose files are named {@code DIRECTORY/FILE}. Every method may block,
 * and may be called from any thread.
 */
public interface Disk {
    /** The name of the root directory. */
    String ROOT = "";

    /** Passes the name of each entry of a directory to {@code consumer}, in no particular order. Returns their count. */
    long scanDirectory(String name, Consumer<String> consumer) throws IOException;

    default List<String> listDirectory(String name) throws IOException {
        List<String> names = new ArrayList<>();
        scanDirectory(name, names::add);
        return names;
    }

    /** Creates a subdirectory durably, unless it exists. */
    void createDirectory(String name) throws IOException;

    /** Returns the names of all files, in no particular order. */
    List<String> listFiles() throws IOException;

    /** Opens an existing file read-only, or throws {@link java.nio.file.NoSuchFileException}. */
    DiskFile openFile(String name) throws IOException;

    /** A part of a file. */
    record Range(String fileName, long position, int length) {}

    /**
     * Reads {@code ranges}, up to {@code queueDepth} at once, past the page cache, and lends each to {@code consumer} with its index, in any order. It
     * may skip any range, and skips those that fail, so the caller must read the rest through {@link #openFile}.
     */
    default void tryReadUncached(List<Range> ranges, int queueDepth, ObjIntConsumer<Payload> consumer) {}

    /** Opens a file for reading and writing. It is created empty if it does not exist. */
    DiskFile openOrCreateFile(String name) throws IOException;

    /** Renames a file atomically. */
    void renameFile(String name, String newName) throws IOException;

    /** Deletes a file or an empty subdirectory if it exists. Open handles stay usable. */
    void deleteFile(String name) throws IOException;

    /** Makes all earlier creations and deletions in a directory durable, and the renames into it. */
    void syncDirectory(String name) throws IOException;

    default void syncDirectory() throws IOException {
        syncDirectory(ROOT);
    }

    long getFreeBytes() throws IOException;

    /**
     * Identifies the lock on this directory by the machine's boot ID and the lock file's device and inode. Two processes
     * that get the same value cannot run at the same time.
     */
    String getLockId();

    /** Returns the content of the lock file. */
    byte[] loadLockRecord() throws IOException;

    /** Replaces the content of the lock file, neither atomically nor durably. */
    void saveLockRecord(byte[] record) throws IOException;

    /** Returns the result of {@code visitor} for each directory, in order. A disk may visit several at once. */
    default <T> List<T> visitDirectories(List<String> directoryNames, DirectoryVisitor<T> visitor) throws IOException {
        List<T> results = new ArrayList<>();
        for (String directoryName : directoryNames) {
            results.add(visitor.visitDirectory(directoryName));
        }
        return results;
    }

    /** Blocking work on one directory. */
    interface DirectoryVisitor<T> {
        T visitDirectory(String directoryName) throws IOException;
    }
}
