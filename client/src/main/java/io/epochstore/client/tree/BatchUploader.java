package io.epochstore.client.tree;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.OperationFailedException;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Uploads many blobs in parallel, in bounded memory, and sends no content that is saved. Blobs of up to one chunk are read and
 * hashed once, in batches that share an existence check. Failed writes are repeated as {@link RetryPolicy} permits. One thread adds the blobs; callbacks run on any.
 */
final class BatchUploader implements AutoCloseable {
    private static final int MAX_BATCH_BLOB_COUNT = 256;
    private static final int MAX_BATCH_BYTES = 8 << 20;
    private static final int MAX_CONCURRENT_BATCHES = 8;

    private interface ContentReader {
        byte[] readContent() throws IOException;
    }

    private record Item(ContentReader reader, Consumer<SavedFile> callback) {}

    private record Blob(Digest digest, byte[] content, Consumer<SavedFile> callback) {}

    private final EpochstoreClient client;
    private final Evidence evidence;
    private final TaskGroup batchTasks = new TaskGroup(MAX_CONCURRENT_BATCHES);
    private final TaskGroup largeFileTasks;
    private final UploadWindow window = new UploadWindow();
    private final RetryPolicy retries = new RetryPolicy();
    private final List<Item> batch = new ArrayList<>();
    private long batchBytes;

    /** The failure that ends the upload. Keeps the waiting writes from starting, each of which could take its whole timeout to fail. */
    private volatile @Nullable RuntimeException finalFailure;

    BatchUploader(EpochstoreClient client, Evidence evidence, int maxLargeFileCount) {
        this.client = client;
        this.evidence = evidence;
        largeFileTasks = new TaskGroup(maxLargeFileCount);
    }

    /** Calls {@code callback} once the file is saved. It is stored as it is when read, whatever {@code expectedSize} is. */
    void addFile(Path file, long expectedSize, Consumer<SavedFile> callback) throws IOException {
        if (expectedSize <= Limits.CHUNK_BYTES) {
            addItem(new Item(() -> readFile(file), callback), expectedSize);
        } else {
            largeFileTasks.submitTask(() -> callback.accept(uploadLargeFile(file)));
        }
    }

    void addContent(byte[] content) throws IOException {
        addItem(new Item(() -> content, _ -> {}), content.length);
    }

    /** Returns once all blobs so far are saved and their callbacks have run, or throws the first failure. */
    void awaitUploads() throws IOException {
        submitBatch();
        batchTasks.awaitTasks();
        largeFileTasks.awaitTasks();
    }

    @Override
    public void close() {
        retries.stopRetries();
        batchTasks.close();
        largeFileTasks.close();
    }

    /** The error of an open names its file, but that of a read does not. */
    private static byte[] readFile(Path file) throws IOException {
        try {
            return Files.readAllBytes(file);
        } catch (FileSystemException e) {
            throw e;
        } catch (IOException e) {
            var error = new FileSystemException(file.toString(), null, e.getMessage());
            error.initCause(e);
            throw error;
        }
    }

    private void addItem(Item item, long size) throws IOException {
        batch.add(item);
        batchBytes += size;
        if (batch.size() >= MAX_BATCH_BLOB_COUNT || batchBytes >= MAX_BATCH_BYTES) {
            submitBatch();
        }
    }

    private void submitBatch() throws IOException {
        List<Item> items = List.copyOf(batch);
        batch.clear();
        batchBytes = 0;
        batchTasks.submitTask(() -> uploadBatch(items));
    }

    private void uploadBatch(List<Item> items) throws IOException {
        List<Blob> blobs = new ArrayList<>();
        for (Item item : items) {
            byte[] content = item.reader.readContent();
            blobs.add(new Blob(Digest.compute(content), content, item.callback));
        }
        Set<Digest> savedDigests = findSavedDigests(blobs);
        Map<Digest, List<Blob>> unsavedBlobs = new LinkedHashMap<>();
        for (Blob blob : blobs) {
            if (savedDigests.contains(blob.digest)) {
                blob.callback.accept(new SavedFile(blob.digest, blob.content.length, true));
            } else {
                unsavedBlobs
                        .computeIfAbsent(blob.digest, _ -> new ArrayList<>())
                        .add(blob);
            }
        }
        runWithRetries(() -> {
            uploadBlobs(unsavedBlobs);
            return unsavedBlobs;
        });
    }

    private SavedFile uploadLargeFile(Path file) throws IOException {
        PutResult.Saved saved = runWithRetries(() -> client.put(file));
        retries.recordSuccess();
        return convertResult(saved);
    }

    private <T> T runWithRetries(RetryPolicy.Operation<T> operation) throws IOException {
        try {
            return retries.runWithRetries(operation);
        } catch (RuntimeException e) {
            finalFailure = e;
            retries.stopRetries();
            throw e;
        }
    }

    /**
     * Removes the entries that it saves from {@code unsavedBlobs}. After a failure it starts no further write, and throws that failure
     * once the others have ended.
     */
    private void uploadBlobs(Map<Digest, List<Blob>> unsavedBlobs) throws InterruptedIOException {
        AtomicBoolean hasFailed = new AtomicBoolean();
        List<CompletableFuture<PutResult.Saved>> uploads = new ArrayList<>();
        for (List<Blob> duplicates : unsavedBlobs.values()) {
            Blob blob = duplicates.getFirst();
            window.acquireBytes(blob.content.length);
            RuntimeException failure = finalFailure;
            if (failure != null || hasFailed.get()) {
                window.releaseFailedBytes(blob.content.length);
                if (failure != null) {
                    uploads.add(CompletableFuture.failedFuture(failure));
                }
                break;
            }
            uploads.add(startUpload(blob, hasFailed));
        }
        RuntimeException failure = null;
        for (CompletableFuture<PutResult.Saved> upload : uploads) {
            try {
                SavedFile saved = awaitUpload(upload);
                Objects.requireNonNull(unsavedBlobs.remove(saved.digest()))
                        .forEach(blob -> blob.callback.accept(saved));
            } catch (OperationFailedException e) {
                if (!RetryPolicy.isTransient(e)) {
                    throw e;
                }
                failure = Objects.requireNonNullElse(failure, e);
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    /** The caller has acquired the bytes of {@code blob} from the window. */
    private CompletableFuture<PutResult.Saved> startUpload(Blob blob, AtomicBoolean hasFailed) {
        CompletableFuture<PutResult.Saved> upload;
        try {
            upload = client.putAsync(blob.digest, blob.content);
        } catch (RuntimeException e) {
            upload = CompletableFuture.failedFuture(e);
        }
        return upload.whenComplete((saved, error) -> {
            if (error == null) {
                retries.recordSuccess();
                window.releaseBytes(blob.content.length, !saved.wasAlreadySaved());
            } else {
                hasFailed.set(true);
                window.releaseFailedBytes(blob.content.length);
            }
        });
    }

    /** Checks only inline blobs, since the write of a larger one sends its digest first anyway. */
    private Set<Digest> findSavedDigests(List<Blob> blobs) throws IOException {
        Set<Digest> digests = new HashSet<>();
        blobs.stream()
                .filter(blob -> blob.content.length <= Limits.MAX_INLINE_BYTES)
                .forEach(blob -> digests.add(blob.digest));
        // For one blob, the check would cost the round trip that it can save.
        if (digests.size() <= 1) {
            return Set.of();
        }
        ExistenceResult.Checked checked = runWithRetries(() -> client.findMissing(List.copyOf(digests), evidence));
        if (checked.undecided().size() < digests.size()) {
            retries.recordSuccess();
        }
        checked.missing().forEach(digests::remove);
        return digests;
    }

    private static SavedFile awaitUpload(CompletableFuture<PutResult.Saved> upload) {
        try {
            return convertResult(upload.join());
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static SavedFile convertResult(PutResult.Saved saved) {
        return new SavedFile(saved.digest(), saved.size(), saved.wasAlreadySaved());
    }
}
