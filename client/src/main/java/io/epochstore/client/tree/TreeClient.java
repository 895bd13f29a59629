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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Stores and restores directory trees and sets of files, on a POSIX file system. Immutable and thread-safe.
 *
 * <p>A call blocks, stops at the first error, and throws as {@link EpochstoreClient} does, or {@link InvalidTreeException}.
 * Repeating it resumes the transfer, since it skips every file that is complete.
 */
public final class TreeClient {
    public static final int DEFAULT_LARGE_UPLOAD_COUNT = 16;

    private final EpochstoreClient client;
    private final Evidence evidence;
    private final int largeUploadCount;
    private final Consumer<TransferProgress> progressListener;

    /** The caller closes {@code client}. */
    public TreeClient(EpochstoreClient client) {
        this(client, Evidence.CONTENT, DEFAULT_LARGE_UPLOAD_COUNT, _ -> {});
    }

    private TreeClient(
            EpochstoreClient client,
            Evidence evidence,
            int largeUploadCount,
            Consumer<TransferProgress> progressListener) {
        this.client = client;
        this.evidence = evidence;
        this.largeUploadCount = largeUploadCount;
        this.progressListener = progressListener;
    }

    /** Returns a client that skips the upload of a small file on this evidence. The default is {@link Evidence#CONTENT}. */
    public TreeClient withEvidence(Evidence newEvidence) {
        return new TreeClient(client, newEvidence, largeUploadCount, progressListener);
    }

    /** Returns a client that uploads this many files above 1 MiB at once. */
    public TreeClient withLargeUploadCount(int newCount) {
        if (newCount < 1) {
            throw new IllegalArgumentException("largeUploadCount=%d must be positive".formatted(newCount));
        }
        return new TreeClient(client, evidence, newCount, progressListener);
    }

    /** Returns a client that reports each change to {@code listener}, on any thread but one call at a time. */
    public TreeClient withProgressListener(Consumer<TransferProgress> listener) {
        return new TreeClient(client, evidence, largeUploadCount, listener);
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

    /**
     * Restores a tree into {@code outputDirectory}, and writes nothing outside it. Files and links with the tree's names are
     * replaced unless they are correct; other entries stay. An invalid directory fails the call before anything is written.
     */
    public TreeResult getTree(Digest digest, Path outputDirectory) {
        try {
            StoredTree tree = StoredTree.fetchTree(client, digest);
            var progress = new ProgressTracker(tree.getFileCount(), tree.getFileBytes(), progressListener);
            try (TreeRestore restore = new TreeRestore(client, progress)) {
                restore.addDirectory(tree, tree.getRootId(), OutputDirectory.openRoot(outputDirectory));
                restore.awaitEntries();
            }
            return new TreeResult(digest, tree.getRootId().size(), progress.getProgress());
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
            uploader.awaitUploads();
            return progress.getProgress();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Downloads each blob to the file in {@code outputDirectory} that its digest names, on the terms of {@link #getTree}. */
    public TransferProgress getFiles(Collection<Digest> digests, Path outputDirectory) {
        Set<Digest> distinctDigests = new LinkedHashSet<>(digests);
        var progress = new ProgressTracker(distinctDigests.size(), 0, progressListener);
        try (TreeRestore restore = new TreeRestore(client, progress)) {
            OutputDirectory output = OutputDirectory.openRoot(outputDirectory);
            for (Digest digest : distinctDigests) {
                restore.addFile(
                        new TreeEntry.File(digest.toString(), digest, TreeEntry.File.UNKNOWN_SIZE, false), output);
            }
            restore.awaitEntries();
            return progress.getProgress();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private BatchUploader createUploader() {
        return new BatchUploader(client, evidence, largeUploadCount);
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
