package io.epochstore.client.tree;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import io.epochstore.reapi.SizedDigests;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** All directories of a stored tree. They are fetched and validated before anything is written. */
final class StoredTree {
    private static final int MAX_CONCURRENT_READS = 64;

    private final EpochstoreClient client;
    private final DirectoryId rootId;
    private final TreeLimits limits = new TreeLimits();
    private final Map<DirectoryId, List<TreeEntry>> entriesById = new ConcurrentHashMap<>();
    private long fileCount;
    private long fileBytes;

    private StoredTree(EpochstoreClient client, DirectoryId rootId) {
        this.client = client;
        this.rootId = rootId;
    }

    /** Takes one round of reads for each level, and reads each distinct directory once. */
    static StoredTree fetchTree(EpochstoreClient client, Digest digest) throws IOException {
        long rootSize = digest.equals(SizedDigests.EMPTY_DIGEST) ? 0 : client.getSize(digest);
        StoredTree tree = new StoredTree(client, new DirectoryId(digest, rootSize));
        Map<DirectoryId, Long> occurrenceCounts = Map.of(tree.rootId, 1L);
        for (int depth = 0; !occurrenceCounts.isEmpty(); depth++) {
            TreeLimits.checkDepth(depth);
            tree.fetchLevel(occurrenceCounts);
            occurrenceCounts = tree.expandLevel(occurrenceCounts);
        }
        return tree;
    }

    DirectoryId getRootId() {
        return rootId;
    }

    List<TreeEntry> listEntries(DirectoryId id) {
        return Objects.requireNonNull(entriesById.get(id));
    }

    long getFileCount() {
        return fileCount;
    }

    long getFileBytes() {
        return fileBytes;
    }

    private void fetchLevel(Map<DirectoryId, Long> occurrenceCounts) throws IOException {
        try (TaskGroup reads = new TaskGroup(MAX_CONCURRENT_READS)) {
            for (Map.Entry<DirectoryId, Long> directory : occurrenceCounts.entrySet()) {
                DirectoryId id = directory.getKey();
                long occurrenceCount = directory.getValue();
                if (entriesById.containsKey(id)) {
                    listEntries(id).forEach(entry -> countEntry(entry, occurrenceCount));
                } else {
                    limits.addEncodedDirectory(id.size());
                    reads.submitTask(() -> entriesById.put(id, fetchDirectory(id, occurrenceCount)));
                }
            }
            reads.awaitTasks();
        }
    }

    private List<TreeEntry> fetchDirectory(DirectoryId id, long occurrenceCount) {
        // One more byte shows that the blob is longer than its parent says.
        byte[] content = id.digest().equals(SizedDigests.EMPTY_DIGEST)
                ? new byte[0]
                : client.getRange(id.digest(), 0, id.size() + 1);
        if (content.length != id.size()) {
            throw new InvalidTreeException(
                    "directory %s does not have the size=%d that its parent records".formatted(id.digest(), id.size()));
        }
        return DirectoryCodec.decodeDirectory(id.digest(), content, entry -> countEntry(entry, occurrenceCount));
    }

    private void countEntry(TreeEntry entry, long occurrenceCount) {
        limits.addEntry(entry.name(), entry instanceof TreeEntry.Link link ? link.target() : "", occurrenceCount);
    }

    /** Counts the files of one level, and returns how often each directory occurs in the next. */
    private Map<DirectoryId, Long> expandLevel(Map<DirectoryId, Long> occurrenceCounts) {
        Map<DirectoryId, Long> nextCounts = new HashMap<>();
        occurrenceCounts.forEach((id, occurrenceCount) -> {
            for (TreeEntry entry : listEntries(id)) {
                if (entry instanceof TreeEntry.Directory directory) {
                    nextCounts.merge(directory.id(), occurrenceCount, Long::sum);
                } else if (entry instanceof TreeEntry.File file) {
                    fileCount += occurrenceCount;
                    fileBytes += occurrenceCount * file.size();
                }
            }
        });
        return nextCounts;
    }
}
