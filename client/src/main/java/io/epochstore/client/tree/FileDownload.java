package io.epochstore.client.tree;

import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.BlobOutput;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The download of one file's content. It writes no more than the recorded size, and keeps a local error, which the client would report as
 * unavailability.
 */
public final class FileDownload {
    private final EpochstoreClient client;
    private final RetryPolicy retries;
    private final TreeEntry.File file;
    private final Path path;
    private final LongConsumer byteListener;
    private volatile long reportedBytes;
    private volatile boolean isTooLong;
    private volatile @Nullable IOException writeError;

    /**
     * Creates a download that has not started.
     *
     * @param path names the file in errors
     * @param byteListener receives the growth of the content after each write, which is negative after a restart. It may block
     */
    public FileDownload(
            EpochstoreClient client, RetryPolicy retries, TreeEntry.File file, Path path, LongConsumer byteListener) {
        this.retries = retries;
        this.client = client;
        this.file = file;
        this.path = path;
        this.byteListener = byteListener;
    }

    /** Returns once {@code channel} has the verified content. May be repeated, with another channel. */
    public void downloadContent(FileChannel channel) throws IOException {
        if (!file.isEmptyBlob()) {
            checkSize(retries.runTransfer(file.size(), () -> attemptDownload(channel)));
        }
    }

    /** Each attempt writes from offset 0. Returns the blob's size. */
    private long attemptDownload(FileChannel channel) throws IOException {
        writeError = null;
        BlobOutput output = BlobOutput.fromChannel(channel);
        try {
            return client.get(file.digest(), (offset, content) -> {
                long endOffset = offset + content.getLength();
                if (file.size() != TreeEntry.File.UNKNOWN_SIZE && endOffset > file.size()) {
                    isTooLong = true;
                    throw createSizeError();
                }
                try {
                    output.writeContent(offset, content);
                } catch (IOException e) {
                    writeError = e;
                    throw e;
                }
                byteListener.accept(endOffset - reportedBytes);
                reportedBytes = endOffset;
            });
        } catch (BlobNotFoundException e) {
            throw new BlobNotFoundException(file.digest(), path);
        } catch (OperationFailedException e) {
            IOException error = writeError;
            if (error != null) {
                throw new FileSystemException(path.toString(), null, error.getMessage());
            }
            throw isTooLong ? createSizeError() : e;
        }
    }

    /** Throws as {@link #downloadContent} would if the blob is absent or has another size. It reads no content. */
    void checkBlob() throws IOException {
        try {
            if (!file.isEmptyBlob()) {
                checkSize(retries.runWithRetries(() -> client.getSize(file.digest())));
            }
        } catch (BlobNotFoundException e) {
            throw new BlobNotFoundException(file.digest(), path);
        }
    }

    long getReportedBytes() {
        return reportedBytes;
    }

    private void checkSize(long size) {
        if (file.size() != TreeEntry.File.UNKNOWN_SIZE && size != file.size()) {
            throw createSizeError();
        }
    }

    private InvalidTreeException createSizeError() {
        return new InvalidTreeException("blob %s does not have the size=%d that the tree records for %s"
                .formatted(file.digest(), file.size(), path));
    }
}
