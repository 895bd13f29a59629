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
import java.util.stream.Collectors;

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
     * deletes the chunk hashes that have no blob, and the empty subdirectories.
     *
     * @param rootNames the entries of the root directory
     */
    static void recoverCopies(Disk disk, List<String> rootNames, Consumer<Copy> copyConsumer) throws IOException {
        recoverEntries(disk, Disk.ROOT, rootNames, copyConsumer);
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
        long entryCount = recoverEntries(disk, directoryName, disk.listDirectory(directoryName), copyConsumer);
        disk.syncDirectory(directoryName);
        return entryCount;
    }

    /** Returns how many of {@code names} remain. */
    private static int recoverEntries(Disk disk, String directoryName, List<String> names, Consumer<Copy> copyConsumer)
            throws IOException {
        names.forEach(name -> FileNames.parseBlob(directoryName, name).ifPresent(copyConsumer));
        Set<String> missingBlobNames = names.stream()
                .filter(FileNames::isChunkHashes)
                .map(FileNames::getHashedBlobName)
                .collect(Collectors.toCollection(TreeSet::new));
        names.forEach(missingBlobNames::remove);
        for (String name : missingBlobNames) {
            disk.deleteFile(
                    FileNames.formatChunkHashes(directoryName.equals(Disk.ROOT) ? name : directoryName + "/" + name));
        }
        return names.size() - missingBlobNames.size();
    }
}
