package io.epochstore.store;

import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFullException;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The subdirectories that hold the files of large blobs, each for one range of sequences. Every method blocks. */
final class BlobFiles {
    private BlobFiles() {}

    /** Gives the staged files among {@code items} their final names, durably. */
    static void commitStagedFiles(Disk disk, List<Batch.Item> items) throws IOException {
        Set<String> directoryNames = new TreeSet<>();
        for (Batch.Item item : items) {
            if (item.write.source instanceof Write.StagedFile(String stagedName)) {
                String directoryName = FileNames.formatBlobDirectory(item.copy.sequence());
                try {
                    disk.createDirectory(directoryName);
                    disk.renameFile(stagedName, item.copy.getFileName());
                    directoryNames.add(directoryName);
                } catch (DiskFullException e) {
                    item.failure = e;
                }
            }
        }
        for (String directoryName : directoryNames) {
            try {
                disk.syncDirectory(directoryName);
            } catch (DiskFullException e) {
                // The renames cannot be undone, so this must fail the store.
                throw new IOException("cannot sync directory=" + directoryName, e);
            }
        }
    }

    /**
     * Passes the copy in each file to {@code copyConsumer}, from several threads at once. Makes those files durable, and
     * deletes the empty subdirectories.
     *
     * @param rootNames the entries of the root directory
     */
    static void recoverCopies(Disk disk, List<String> rootNames, Consumer<Copy> copyConsumer) throws IOException {
        rootNames.forEach(name -> FileNames.parseBlob(Disk.ROOT, name).ifPresent(copyConsumer));
        List<String> directoryNames =
                rootNames.stream().filter(FileNames::isBlobDirectory).sorted().toList();
        List<Long> entryCounts = disk.visitDirectories(directoryNames, name -> scanDirectory(disk, name, copyConsumer));
        for (int index = 0; index < directoryNames.size(); index++) {
            if (entryCounts.get(index) == 0) {
                disk.deleteFile(directoryNames.get(index));
            }
        }
    }

    /** Returns the entry count of the directory. */
    private static long scanDirectory(Disk disk, String directoryName, Consumer<Copy> copyConsumer) throws IOException {
        long entryCount = disk.scanDirectory(
                directoryName, name -> FileNames.parseBlob(directoryName, name).ifPresent(copyConsumer));
        disk.syncDirectory(directoryName);
        return entryCount;
    }
}
