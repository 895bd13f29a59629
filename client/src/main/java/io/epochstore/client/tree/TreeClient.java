package io.epochstore.client.tree;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.client.tree.SourceDirectory.SourceFile;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores and restores directory trees and sets of files, on a POSIX file system. Immutable and thread-safe.
 *
 * <p>A call blocks, and throws as {@link EpochstoreClient} does, or {@link InvalidTreeException} or {@link PathNotFoundException}. A transfer goes
 * on after a file that fails, and throws the first such failure at its end. Repeating it resumes, since it skips every file that is complete.
 */
public final class TreeClient {
    public static final int DEFAULT_LARGE_UPLOAD_COUNT = 16;

    private final EpochstoreClient client;
    private final Evidence evidence;
    private final int largeUploadCount;
    private final Consumer<TransferProgress> progressListener;
    private final BiConsumer<String, Exception> failureListener;

    /** The caller closes {@code client}. */
    public TreeClient(EpochstoreClient client) {
        this(client, Evidence.CONTENT, DEFAULT_LARGE_UPLOAD_COUNT, _ -> {}, (_, _) -> {});
    }

    private TreeClient(
            EpochstoreClient client,
            Evidence evidence,
            int largeUploadCount,
            Consumer<TransferProgress> progressListener,
            BiConsumer<String, Exception> failureListener) {
        this.failureListener = failureListener;
        this.client = client;
        this.evidence = evidence;
        this.largeUploadCount = largeUploadCount;
        this.progressListener = progressListener;
    }

    /** Returns a client that skips the upload of a small file on this evidence. The default is {@link Evidence#CONTENT}. */
    public TreeClient withEvidence(Evidence newEvidence) {
        return new TreeClient(client, newEvidence, largeUploadCount, progressListener, failureListener);
    }

    /** Returns a client that uploads this many files above 1 MiB at once. */
    public TreeClient withLargeUploadCount(int newCount) {
        if (newCount < 1) {
            throw new IllegalArgumentException("largeUploadCount=%d must be positive".formatted(newCount));
        }
        return new TreeClient(client, evidence, newCount, progressListener, failureListener);
    }

    /** Returns a client that reports each change to {@code listener}, on any thread but one call at a time. */
    public TreeClient withProgressListener(Consumer<TransferProgress> listener) {
        return new TreeClient(client, evidence, largeUploadCount, listener, failureListener);
    }

    /**
     * Returns a client that passes the path of each file that a transfer omits to {@code listener}, on any thread but one call at a time. A
     * renewal passes the digest of each directory that it cannot read.
     */
    public TreeClient withFailureListener(BiConsumer<String, Exception> listener) {
        return new TreeClient(client, evidence, largeUploadCount, progressListener, listener);
    }

    /**
     * Saves {@code directory} with its names, executable bits, symbolic links and empty directories. An entry that a tree
     * cannot hold fails the call before anything is stored.
     */
    public TreeResult putTree(Path directory) {
        try (BatchUploader uploader = createUploader()) {
            SourceDirectory root = SourceDirectory.scanTree(directory);
            var progress =
                    new ProgressTracker(root.sumFiles(_ -> 1), root.sumFiles(SourceFile::size), progressListener);
            DirectoryId rootId = new TreeUpload(uploader, progress).uploadTree(root, directory);
            return new TreeResult(rootId.digest(), rootId.size(), progress.getProgress());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Restores a whole tree with {@link RestoreOptions#DEFAULTS}. */
    public TreeResult getTree(Digest digest, Path outputDirectory) {
        return getTree(digest, outputDirectory, RestoreOptions.DEFAULTS).tree();
    }

    /**
     * Restores a tree into {@code outputDirectory}, and writes nothing outside it and the cache. Files and links with the tree's names
     * are replaced unless they are correct. An invalid tree or a conflict fails the call before anything is written, and so do a
     * missing blob and a lack of space if the directory holds an earlier version.
     */
    public RestoreResult getTree(Digest digest, Path outputDirectory, RestoreOptions options) {
        try (BlobCache cache = openCache(options, outputDirectory)) {
            DirectoryReader reader = new DirectoryReader(client, new RetryPolicy(client), cache);
            DirectoryId rootId = reader.findRoot(digest);
            StoredTree tree = new StoredTree(reader);
            DirectoryId selectedId = tree.selectPaths(rootId, PathSelection.fromPaths(options.paths()));
            tree.fetchTree(selectedId);
            var progress = new ProgressTracker(tree.getFileCount(), tree.getFileBytes(), progressListener);
            RestorePlan plan = new RestorePlan(
                    tree::listEntries, tree.getUnselectedNames(), selectedId, outputDirectory, options, progress);
            int maxFileCount = plan.isUpdate() && (options.isDryRun() ? options.cache() == null : cache == null)
                    ? SpaceCheck.computeConcurrency(plan, TreeRestore.MAX_CONCURRENT_FILES)
                    : TreeRestore.MAX_CONCURRENT_FILES;
            try (TreeRestore restore = new TreeRestore(reader, maxFileCount, progress, failureListener)) {
                if (plan.isUpdate()) {
                    restore.checkBlobs(plan);
                }
                plan.reportChanges(options.changeListener());
                if (!options.isDryRun()) {
                    restore.applyPlan(plan);
                }
                return restore.createResult(rootId);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Lists the directory at {@code path} in the order of the names' bytes, or else the one entry there. Follows no link.
     *
     * @param listener receives each entry with the path of its directory below {@code path}, which is empty or ends with a slash. It is
     *     called only once the whole listing has been read
     */
    public void listTree(Digest digest, TreePath path, boolean isRecursive, BiConsumer<String, TreeEntry> listener) {
        DirectoryReader reader = new DirectoryReader(client);
        try {
            TreeEntry entry = reader.findEntry(digest, path);
            if (!(entry instanceof TreeEntry.Directory directory)) {
                listener.accept("", entry);
            } else if (isRecursive) {
                fetchTree(reader, directory.id()).visitEntries(directory.id(), "", listener);
            } else {
                reader.listChildren(directory, path).forEach(child -> listener.accept("", child));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the entry at {@code path}, or throws {@link PathNotFoundException}. Follows no link. The root has an empty name. */
    public TreeEntry findEntry(Digest digest, TreePath path) {
        try {
            return new DirectoryReader(client).findEntry(digest, path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reports the changes from one tree to another, once it has read the directories that differ. It reads no others. */
    public void diffTrees(Digest oldDigest, Digest newDigest, Consumer<TreeChange> listener) {
        DirectoryReader reader = new DirectoryReader(client);
        try {
            new TreeDiff(reader).compareTrees(reader.findRoot(oldDigest), reader.findRoot(newDigest), listener);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Renews every directory and file of the trees in the client's namespace, also those that follow a missing one. */
    public RenewalResult renewTrees(Collection<Digest> rootDigests) {
        try (Renewal renewal = new Renewal(client, failureListener)) {
            renewal.addTrees(rootDigests);
            return renewal.awaitResult();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public RenewalResult renewTree(Digest rootDigest) {
        return renewTrees(List.of(rootDigest));
    }

    /** Renews any number of blobs in the client's namespace. */
    public RenewalResult renewBlobs(Collection<Digest> digests) {
        try (Renewal renewal = new Renewal(client, failureListener)) {
            for (Digest digest : digests) {
                renewal.addBlob(digest);
            }
            return renewal.awaitResult();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Saves regular files. {@code resultListener} receives each result with its index in {@code files}, on any thread. */
    public TransferProgress putFiles(List<Path> files, ObjIntConsumer<SavedFile> resultListener) {
        try (BatchUploader uploader = createUploader()) {
            long[] sizes = new long[files.size()];
            for (int index = 0; index < sizes.length; index++) {
                sizes[index] = readRegularFileSize(files.get(index));
            }
            var progress =
                    new ProgressTracker(sizes.length, Arrays.stream(sizes).sum(), progressListener);
            for (int index = 0; index < sizes.length; index++) {
                int fileIndex = index;
                uploader.addFile(files.get(index), sizes[index], saved -> {
                    resultListener.accept(saved, fileIndex);
                    progress.addFile(saved.size(), saved.wasAlreadySaved());
                });
            }
            uploader.awaitSuccess();
            return progress.getProgress();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Downloads each blob to the file in {@code outputDirectory} that its digest names, on the terms of {@link #getTree}. */
    public TransferProgress getFiles(Collection<Digest> digests, Path outputDirectory) {
        List<TreeEntry> files = digests.stream()
                .distinct()
                .<TreeEntry>map(
                        digest -> new TreeEntry.File(digest.toString(), digest, TreeEntry.File.UNKNOWN_SIZE, false))
                .toList();
        var progress = new ProgressTracker(files.size(), 0, progressListener);
        try (TreeRestore restore = new TreeRestore(
                new DirectoryReader(client), TreeRestore.MAX_CONCURRENT_FILES, progress, failureListener)) {
            restore.applyPlan(new RestorePlan(
                    _ -> files, Set.of(), DirectoryId.EMPTY, outputDirectory, RestoreOptions.DEFAULTS, progress));
            return progress.getProgress();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static StoredTree fetchTree(DirectoryReader reader, DirectoryId rootId) throws IOException {
        StoredTree tree = new StoredTree(reader);
        tree.fetchTree(rootId);
        return tree;
    }

    /** Returns null without a usable cache, and for a dry run, which writes nothing. */
    private static @Nullable BlobCache openCache(RestoreOptions options, Path outputDirectory) throws IOException {
        RestoreOptions.Cache cache = options.cache();
        if (cache == null) {
            return null;
        }
        Path blobDirectory = BlobCache.resolveBlobDirectory(cache);
        Path realOutputDirectory = LocalFiles.resolveRealPath(outputDirectory);
        if (blobDirectory.startsWith(realOutputDirectory) || realOutputDirectory.startsWith(blobDirectory)) {
            throw new IllegalArgumentException("the cache %s and the output directory %s must not contain each other"
                    .formatted(cache.directory(), outputDirectory));
        }
        return options.isDryRun() ? null : BlobCache.openCache(cache);
    }

    private BatchUploader createUploader() {
        return new BatchUploader(client, evidence, largeUploadCount, failureListener);
    }

    /** A pipe or device reports size 0, and reading it may never end. */
    private static long readRegularFileSize(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        if (!attributes.isRegularFile()) {
            throw new FileSystemException(file.toString(), null, "not a regular file");
        }
        return attributes.size();
    }
}
