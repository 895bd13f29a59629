package io.epochstore.client.tree;

import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.BlobOutput;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Payload;
import io.epochstore.reapi.SizedDigests;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Downloads files in parallel, except those that are correct already. One thread walks the tree and creates its directories. */
final class TreeRestore implements AutoCloseable {
    private static final int MAX_CONCURRENT_FILES = 128;

    private final EpochstoreClient client;
    private final ProgressTracker progress;
    private final TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_FILES);

    TreeRestore(EpochstoreClient client, ProgressTracker progress) {
        this.client = client;
        this.progress = progress;
    }

    void addDirectory(StoredTree tree, DirectoryId id, OutputDirectory output) throws IOException {
        for (TreeEntry entry : tree.listEntries(id)) {
            switch (entry) {
                case TreeEntry.File file -> addFile(file, output);
                case TreeEntry.Link link -> tasks.submitTask(() -> output.replaceLink(link));
                case TreeEntry.Directory directory ->
                    addDirectory(tree, directory.id(), output.openSubdirectory(directory.name()));
            }
        }
    }

    void addFile(TreeEntry.File file, OutputDirectory output) throws IOException {
        tasks.submitTask(() -> restoreFile(file, output));
    }

    /** Returns once all entries so far are restored, or throws the first failure. */
    void awaitEntries() throws IOException {
        tasks.awaitTasks();
    }

    @Override
    public void close() {
        tasks.close();
    }

    private void restoreFile(TreeEntry.File file, OutputDirectory output) throws IOException {
        long matchingSize = output.findMatchingSize(file);
        if (matchingSize >= 0) {
            progress.addFile(matchingSize, true);
            return;
        }
        Path path = output.resolveName(file.name());
        output.replaceFile(file.name(), file.isExecutable(), channel -> {
            // Other programs do not upload the empty blob, which the Remote Execution API defines as present.
            if (file.size() != 0 || !file.digest().equals(SizedDigests.EMPTY_DIGEST)) {
                new FileDownload(file, path, channel).downloadContent();
            }
        });
        progress.addFile(0, false);
    }

    /** Writes no more than the recorded size, and keeps a local error, which the client would report as unavailability. */
    private final class FileDownload implements BlobOutput {
        private final TreeEntry.File file;
        private final Path path;
        private final BlobOutput fileOutput;
        private long reportedBytes;
        private volatile boolean isTooLong;
        private volatile @Nullable IOException writeError;

        FileDownload(TreeEntry.File file, Path path, FileChannel channel) {
            this.file = file;
            this.path = path;
            fileOutput = BlobOutput.fromChannel(channel);
        }

        void downloadContent() throws IOException {
            long size;
            try {
                size = client.get(file.digest(), this);
            } catch (BlobNotFoundException e) {
                throw new BlobNotFoundException(file.digest(), path);
            } catch (OperationFailedException e) {
                if (writeError != null) {
                    throw new FileSystemException(path.toString(), null, writeError.getMessage());
                }
                throw isTooLong ? createSizeError() : e;
            }
            if (file.size() != TreeEntry.File.UNKNOWN_SIZE && size != file.size()) {
                throw createSizeError();
            }
        }

        @Override
        public void writeContent(long offset, Payload content) throws IOException {
            long endOffset = offset + content.getLength();
            if (file.size() != TreeEntry.File.UNKNOWN_SIZE && endOffset > file.size()) {
                isTooLong = true;
                throw createSizeError();
            }
            try {
                fileOutput.writeContent(offset, content);
            } catch (IOException e) {
                writeError = e;
                throw e;
            }
            progress.addBytes(endOffset - reportedBytes);
            reportedBytes = endOffset;
        }

        private InvalidTreeException createSizeError() {
            return new InvalidTreeException("blob %s does not have the size=%d that the tree records for %s"
                    .formatted(file.digest(), file.size(), path));
        }
    }
}
