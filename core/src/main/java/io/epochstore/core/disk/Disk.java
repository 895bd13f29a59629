package io.epochstore.core.disk;

import java.io.IOException;
import java.util.List;

/** One flat directory. Every method may block, and may be called from any thread. */
public interface Disk {
    /** Returns the names of all files, in no particular order. */
    List<String> listFiles() throws IOException;

    /** Opens an existing file read-only, or throws {@link java.nio.file.NoSuchFileException}. */
    DiskFile openFile(String name) throws IOException;

    /** Opens a file for reading and writing. It is created empty if it does not exist. */
    DiskFile openOrCreateFile(String name) throws IOException;

    /** Renames a file atomically. */
    void renameFile(String name, String newName) throws IOException;

    /** Deletes a file if it exists. Open handles stay usable. */
    void deleteFile(String name) throws IOException;

    /** Makes all earlier creations, renames and deletions durable. */
    void syncDirectory() throws IOException;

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
}
