package io.epochstore.client.tree;

import io.epochstore.client.TemporaryFiles;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The directories of a stored tree, in memory. They are validated, and counted against {@link TreeLimits}. */
final class StoredTree {
    private static final int MAX_CONCURRENT_READS = 64;

    private final DirectoryReader reader;
    private final TreeLimits limits = new TreeLimits();
    private final Map<DirectoryId, List<TreeEntry>> entriesById = new ConcurrentHashMap<>();
    private final Set<String> unselectedNames = new HashSet<>();
    private long fileCount;
    private long fileBytes;

    StoredTree(DirectoryReader reader) {
        this.reader = reader;
    }

    /** Fetches all directories below {@code rootId}. Takes one round of reads for each level, and reads each distinct directory once. */
    void fetchTree(DirectoryId rootId) throws IOException {
        Map<DirectoryId, Long> occurrenceCounts = Map.of(rootId, 1L);
        for (int depth = 0; !occurrenceCounts.isEmpty(); depth++) {
            TreeLimits.checkDepth(depth);
            fetchLevel(occurrenceCounts);
            occurrenceCounts = expandLevel(occurrenceCounts);
        }
    }

    /**
     * Returns the root of a tree that has only {@code selection}. The directories that lead to the selected entries exist only in
     * this instance. Throws {@link PathNotFoundException} for an absent path.
     */
    DirectoryId selectPaths(DirectoryId rootId, PathSelection selection) throws IOException {
        return selection.isWhole() ? rootId : pruneDirectory(new TreeEntry.Directory("", rootId), selection, List.of());
    }

    /** Returns the entries of a directory that has been fetched, sorted by name. */
    List<TreeEntry> listEntries(DirectoryId id) {
        return Objects.requireNonNull(entriesById.get(id));
    }

    /** Passes each entry below {@code id} to {@code visitor}, depth first, with {@code prefix} and the path of its directory. */
    void visitEntries(DirectoryId id, String prefix, BiConsumer<String, TreeEntry> visitor) {
        for (TreeEntry entry : listEntries(id)) {
            visitor.accept(prefix, entry);
            if (entry instanceof TreeEntry.Directory directory) {
                visitEntries(directory.id(), prefix + directory.formatName(), visitor);
            }
        }
    }

    /** Returns the names that have the form of a temporary file's, in the directories that {@link #selectPaths} has pruned. */
    Set<String> getUnselectedNames() {
        return unselectedNames;
    }

    long getFileCount() {
        return fileCount;
    }

    long getFileBytes() {
        return fileBytes;
    }

    /** Fetches directories in parallel. Each counts as often as it occurs. */
    void fetchLevel(Map<DirectoryId, Long> occurrenceCounts) throws IOException {
        try (TaskGroup reads = new TaskGroup(MAX_CONCURRENT_READS)) {
            for (Map.Entry<DirectoryId, Long> directory : occurrenceCounts.entrySet()) {
                DirectoryId id = directory.getKey();
                long occurrenceCount = directory.getValue();
                if (entriesById.containsKey(id)) {
                    listEntries(id).forEach(entry -> limits.addEntry(entry, occurrenceCount));
                } else {
                    limits.addEncodedDirectory(id.size());
                    reads.submitTask(() -> entriesById.put(
                            id, reader.readDirectory(id, entry -> limits.addEntry(entry, occurrenceCount))));
                }
            }
            reads.awaitTasks();
        }
    }

    private DirectoryId pruneDirectory(TreeEntry parent, PathSelection selection, List<String> parentNames)
            throws IOException {
        TreeLimits.checkDepth(parentNames.size());
        List<TreeEntry> allEntries = null;
        List<TreeEntry> entries = new ArrayList<>();
        for (String name : selection.children().keySet()) {
            TreePath path = new TreePath(
                    Stream.concat(parentNames.stream(), Stream.of(name)).toList());
            if (allEntries == null) {
                allEntries = reader.listChildren(parent, path);
                allEntries.stream()
                        .map(TreeEntry::name)
                        .filter(TemporaryFiles::isTemporaryName)
                        .forEach(unselectedNames::add);
            }
            TreeEntry child = DirectoryReader.findChild(allEntries, name, path);
            PathSelection childSelection = selection.getChild(name);
            entries.add(
                    childSelection.isWhole()
                            ? child
                            : new TreeEntry.Directory(name, pruneDirectory(child, childSelection, path.names())));
        }
        entries.sort(DirectoryCodec.NAME_ORDER);
        byte[] content = DirectoryCodec.encodeDirectory(entries);
        DirectoryId id = new DirectoryId(Digest.compute(content), content.length);
        entriesById.put(id, entries);
        return id;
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
