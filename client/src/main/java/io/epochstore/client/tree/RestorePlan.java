package io.epochstore.client.tree;

import static java.nio.file.attribute.PosixFilePermission.OWNER_EXECUTE;

import io.epochstore.client.TemporaryFiles;
import io.epochstore.client.tree.TreeChange.Action;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The changes that turn a local directory into a stored tree. Creating a plan writes nothing, and fails if the directory has a conflict
 * with the tree. It reads through no symbolic link below the root.
 */
final class RestorePlan {
    private static final int MAX_CONCURRENT_HASHES = 32;
    private static final int MAX_REPORTED_CONFLICTS = 10;

    /** Linux's PATH_MAX, without the final NUL. */
    private static final int MAX_PATH_BYTES = 4095;

    /** An entry of the tree. It holds no path, so {@link TreeLimits} bound the plan's memory. */
    static final class Step {
        final TreeEntry entry;

        /** Null if the local entry is correct. */
        volatile @Nullable Action action = Action.ADD;

        /** The plan of a directory's content. */
        @Nullable
        DirectoryPlan children;

        Step(TreeEntry entry) {
            this.entry = entry;
        }
    }

    /** A local entry to delete. Its name is a path, since it may be no valid text. */
    record Deletion(Path name, boolean isDirectory) {}

    /**
     * The changes of one directory.
     *
     * @param temporaryNames the local entries that a running or killed restore has created, and that are not the tree's own
     */
    record DirectoryPlan(boolean exists, List<Deletion> deletions, List<Path> temporaryNames, List<Step> steps) {}

    /** Receives a file that the restore has to write. */
    interface FileVisitor {
        void visitFile(TreeEntry.File file, Path path) throws IOException;
    }

    private final Function<DirectoryId, List<TreeEntry>> listings;
    private final Set<String> unselectedNames;
    private final boolean shouldDelete;
    private final ProgressTracker progress;
    private final Path rootPath;
    private final DirectoryPlan root;
    private final List<FileSystemException> conflicts = new ArrayList<>();
    private long conflictCount;
    private boolean isUpdate;

    /**
     * Counts the correct files in {@code progress}. Links in {@code outputDirectory} are followed, since the user has named it.
     *
     * @param unselectedNames the tree's names that {@code listings} omits, and that are not to be taken for temporary files
     */
    RestorePlan(
            Function<DirectoryId, List<TreeEntry>> listings,
            Set<String> unselectedNames,
            DirectoryId rootId,
            Path outputDirectory,
            RestoreOptions options,
            ProgressTracker progress)
            throws IOException {
        this.listings = listings;
        this.unselectedNames = unselectedNames;
        this.progress = progress;
        shouldDelete = options.shouldDelete();
        rootPath = LocalFiles.resolveRealPath(outputDirectory);
        if (shouldDelete && LocalFiles.isRootDirectory(rootPath)) {
            throw new IllegalArgumentException(
                    "deletion is refused for %s, the root directory".formatted(outputDirectory));
        }
        try (TaskGroup hashes = new TaskGroup(MAX_CONCURRENT_HASHES)) {
            root = planDirectory(
                    rootId, PathSelection.fromPaths(options.paths()), rootPath, Files.exists(rootPath), hashes);
            hashes.awaitTasks();
        }
        checkPermissions(root, rootPath);
        throwConflicts();
    }

    Path getRootPath() {
        return rootPath;
    }

    DirectoryPlan getRoot() {
        return root;
    }

    /** Whether the directory holds an earlier version, which a failure would leave mixed with the new one. */
    boolean isUpdate() {
        return isUpdate;
    }

    void reportChanges(Consumer<TreeChange> listener) {
        reportChanges(root, "", listener);
    }

    void visitFilesToWrite(FileVisitor visitor) throws IOException {
        visitFilesToWrite(root, rootPath, visitor);
    }

    private DirectoryPlan planDirectory(
            DirectoryId id, PathSelection selection, Path path, boolean exists, TaskGroup hashes) throws IOException {
        DirectoryPlan plan = new DirectoryPlan(exists, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        Set<Path> unmatchedNames = exists ? LocalFiles.listNames(path) : Set.of();
        boolean isEmpty = unmatchedNames.isEmpty();
        boolean isPruned = shouldDelete && selection.isWhole();
        int pathBytes = PathEncoding.getBytes(path).length;
        for (TreeEntry entry : listings.apply(id)) {
            Path child = OutputDirectory.resolveName(path, entry.name());
            checkLength(child, pathBytes, entry);
            // If letter case is ignored, the name may find an entry with another spelling, which is about to be
            // deleted.
            boolean mayExist = !isEmpty && (unmatchedNames.remove(child.getFileName()) || !isPruned);
            PosixFileAttributes attributes = mayExist ? LocalFiles.findAttributes(child) : null;
            Step step = new Step(entry);
            plan.steps.add(step);
            planEntry(step, child, attributes, plan, hashes);
            if (entry instanceof TreeEntry.Directory directory) {
                step.children = planDirectory(
                        directory.id(), selection.getChild(entry.name()), child, step.action == null, hashes);
            }
        }
        unmatchedNames.stream()
                .filter(name -> TemporaryFiles.isTemporaryName(name.toString())
                        && (selection.isWhole() || !unselectedNames.contains(name.toString())))
                .forEach(plan.temporaryNames::add);
        if (isPruned) {
            for (Path name : unmatchedNames.stream().sorted().toList()) {
                if (!TemporaryFiles.isTemporaryName(name.toString())) {
                    planDeletion(path.resolve(name), plan);
                }
            }
        }
        return plan;
    }

    private void planEntry(
            Step step, Path path, @Nullable PosixFileAttributes attributes, DirectoryPlan parent, TaskGroup hashes)
            throws IOException {
        if (step.entry instanceof TreeEntry.Link link) {
            SymbolicLinks.checkTarget(path, link.target());
        }
        if (attributes == null) {
            return;
        }
        isUpdate = true;
        if (attributes.isDirectory() && !(step.entry instanceof TreeEntry.Directory)) {
            if (shouldDelete) {
                planDeletion(path, parent);
            } else {
                addConflict(path, "a restore replaces no directory; remove it first, or pass --delete");
            }
            return;
        }
        step.action = Action.REPLACE;
        switch (step.entry) {
            case TreeEntry.Directory _ -> step.action = attributes.isDirectory() ? null : Action.REPLACE;
            case TreeEntry.Link link -> {
                if (attributes.isSymbolicLink()
                        && Files.readSymbolicLink(path).toString().equals(link.target())) {
                    step.action = null;
                }
            }
            case TreeEntry.File file -> {
                if (attributes.isRegularFile()
                        && (file.size() == TreeEntry.File.UNKNOWN_SIZE || file.size() == attributes.size())
                        && attributes.permissions().contains(OWNER_EXECUTE) == file.isExecutable()) {
                    hashes.submitTask(() -> {
                        if (Files.isReadable(path)
                                && LocalFiles.computeDigest(path).equals(file.digest())) {
                            step.action = null;
                            progress.addFile(attributes.size(), true);
                        }
                    });
                }
            }
        }
    }

    private void planDeletion(Path path, DirectoryPlan parent) throws IOException {
        isUpdate = true;
        parent.deletions.add(new Deletion(path.getFileName(), checkDeletion(path)));
    }

    /** Returns whether {@code path} is a directory. */
    private boolean checkDeletion(Path path) throws IOException {
        BasicFileAttributes attributes =
                Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (!attributes.isDirectory()) {
            return false;
        }
        Set<Path> names = LocalFiles.listNames(path);
        if (!names.isEmpty()) {
            checkWritable(path);
        }
        for (Path name : names) {
            checkDeletion(path.resolve(name));
        }
        return true;
    }

    /** A file or link first gets a temporary name, which may be the longer one. */
    private void checkLength(Path path, int directoryBytes, TreeEntry entry) {
        int nameBytes = Math.max(
                entry.name().getBytes(PathEncoding.CHARSET).length,
                entry instanceof TreeEntry.Directory ? 0 : TemporaryFiles.NAME_LENGTH);
        if (directoryBytes <= MAX_PATH_BYTES && directoryBytes + 1 + nameBytes > MAX_PATH_BYTES) {
            addConflict(path, "the path exceeds the limit of %d bytes".formatted(MAX_PATH_BYTES));
        }
    }

    private void checkPermissions(DirectoryPlan plan, Path path) throws IOException {
        if (!plan.exists) {
            return;
        }
        if (!plan.deletions.isEmpty() || plan.steps.stream().anyMatch(step -> step.action != null)) {
            checkWritable(path);
        }
        for (Step step : plan.steps) {
            if (step.children != null) {
                checkPermissions(step.children, OutputDirectory.resolveName(path, step.entry.name()));
            }
        }
    }

    private void checkWritable(Path directory) {
        if (!Files.isWritable(directory)) {
            addConflict(directory, "the directory is not writable");
        }
    }

    private void addConflict(Path path, String reason) {
        if (++conflictCount <= MAX_REPORTED_CONFLICTS) {
            conflicts.add(new FileSystemException(path.toString(), null, reason));
        }
    }

    private void throwConflicts() throws FileSystemException {
        if (conflicts.isEmpty()) {
            return;
        }
        StringBuilder reason = new StringBuilder(conflicts.getFirst().getReason());
        conflicts.stream().skip(1).forEach(conflict -> reason.append(". ").append(conflict.getMessage()));
        if (conflictCount > conflicts.size()) {
            reason.append(". %d more conflicts follow".formatted(conflictCount - conflicts.size()));
        }
        throw new FileSystemException(conflicts.getFirst().getFile(), null, reason + ". Nothing has changed");
    }

    private static void reportChanges(DirectoryPlan plan, String prefix, Consumer<TreeChange> listener) {
        for (Deletion deletion : plan.deletions) {
            listener.accept(new TreeChange(Action.DELETE, prefix + deletion.name + (deletion.isDirectory ? "/" : "")));
        }
        for (Step step : plan.steps) {
            Action action = step.action;
            if (action != null) {
                listener.accept(new TreeChange(action, prefix + step.entry.formatName()));
            }
            if (step.children != null) {
                reportChanges(step.children, prefix + step.entry.formatName(), listener);
            }
        }
    }

    private static void visitFilesToWrite(DirectoryPlan plan, Path path, FileVisitor visitor) throws IOException {
        for (Step step : plan.steps) {
            if (step.children != null) {
                visitFilesToWrite(step.children, OutputDirectory.resolveName(path, step.entry.name()), visitor);
            } else if (step.action != null && step.entry instanceof TreeEntry.File file) {
                visitor.visitFile(file, OutputDirectory.resolveName(path, file.name()));
            }
        }
    }
}
