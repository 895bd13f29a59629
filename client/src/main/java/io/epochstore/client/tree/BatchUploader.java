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
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Uploads many blobs in parallel, keeps only their digests in memory, and sends no content that is saved. Blobs of up to one chunk are read and
 * hashed once, in batches that share an existence check. Failed writes are repeated as {@link RetryPolicy} permits, and then
 * go to the {@link FailureTracker}. One thread adds the blobs; callbacks run on any.
 */
final class BatchUploader implements AutoCloseable {
    private static final int MAX_BATCH_BLOB_COUNT = 256;
    private static final int MAX_BATCH_BYTES = 8 << 20;
    private static final int MAX_CONCURRENT_BATCHES = 8;

    private interface ContentReader {
        byte[] readContent() throws IOException;
    }

    private record Item(Path path, ContentReader reader, Consumer<SavedFile> callback) {}

    private record Blob(Digest digest, byte[] content, Item item) {}

    /** The write of the content that {@code duplicates} share. */
    private record Write(List<Blob> duplicates, RetryPolicy.Request request) {}

    private final EpochstoreClient client;
    private final Evidence evidence;
    private final TaskGroup batchTasks = new TaskGroup(MAX_CONCURRENT_BATCHES);
    private final TaskGroup largeFileTasks;
    private final RetryPolicy retries;
    private final FailureTracker failures;
    private final List<Item> batch = new ArrayList<>();
    private final Queue<Digest> confirmedDigests = new ConcurrentLinkedQueue<>();
    private long batchBytes;

    BatchUploader(
            EpochstoreClient client,
            Evidence evidence,
            int maxLargeFileCount,
            BiConsumer<String, Exception> failureListener) {
        this.client = client;
        this.evidence = evidence;
        largeFileTasks = new TaskGroup(maxLargeFileCount);
        retries = new RetryPolicy(client);
        failures = new FailureTracker(retries, failureListener);
    }

    /** Calls {@code fileCallback} once the file is saved. It is stored as it is when read, whatever {@code expectedSize} is. */
    void addFile(Path file, long expectedSize, Consumer<SavedFile> fileCallback) throws IOException {
        Consumer<SavedFile> callback = wrapCallback(fileCallback);
        if (expectedSize <= Limits.CHUNK_BYTES) {
            addItem(new Item(file, () -> readFile(file), callback), expectedSize);
        } else {
            largeFileTasks.submitTask(() -> failures.runTask(
                    file, () -> callback.accept(convertResult(retries.runWithRetries(() -> client.put(file))))));
        }
    }

    /** Adds the encoding of {@code directory}. */
    void addContent(Path directory, byte[] content) throws IOException {
        addItem(new Item(directory, () -> content, wrapCallback(_ -> {})), content.length);
    }

    /** Returns once all blobs so far have failed, or are saved and their callbacks have run. Throws a failure that ends the upload. */
    void awaitUploads() throws IOException {
        submitBatch();
        batchTasks.awaitTasks();
        largeFileTasks.awaitTasks();
    }

    /** As {@link #awaitUploads}, but throws if any blob has failed, or has ended since it was saved. */
    void awaitSuccess() throws IOException {
        awaitUploads();
        failures.throwFirstFailure();
        if (retries.getGenerations().hasAdvanced()) {
            renewSavedBlobs();
        }
    }

    @Override
    public void close() {
        retries.stopRetries();
        batchTasks.close();
        largeFileTasks.close();
    }

    /** Without this, the first files of a long upload would end before its last ones. */
    private void renewSavedBlobs() throws IOException {
        try (Renewal renewal = new Renewal(client, (_, _) -> {})) {
            for (Digest digest : confirmedDigests) {
                renewal.addBlob(digest);
            }
            if (renewal.awaitResult().missing().isEmpty()) {
                retries.getGenerations().continueFrom(renewal.getGenerations());
            } else if (retries.getGenerations().hasEnded()) {
                throw new IOException(GenerationTracker.ENDED_MESSAGE);
            }
        }
    }

    private Consumer<SavedFile> wrapCallback(Consumer<SavedFile> callback) {
        return saved -> {
            confirmedDigests.add(saved.digest());
            callback.accept(saved);
        };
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
            failures.runTask(item.path, () -> {
                byte[] content = item.reader.readContent();
                blobs.add(new Blob(Digest.compute(content), content, item));
            });
        }
        OperationFailedException spaceRefusal = retries.findSpaceRefusal();
        Set<Digest> savedDigests = findSavedDigests(blobs, spaceRefusal != null);
        Map<Digest, Write> writesByDigest = new LinkedHashMap<>();
        for (Blob blob : blobs) {
            if (savedDigests.contains(blob.digest)) {
                blob.item.callback.accept(new SavedFile(blob.digest, blob.content.length, true));
            } else if (spaceRefusal != null) {
                failures.recordFailure(blob.item.path, spaceRefusal);
            } else {
                writesByDigest
                        .computeIfAbsent(
                                blob.digest,
                                _ -> new Write(new ArrayList<>(), retries.createRequest(blob.content.length)))
                        .duplicates
                        .add(blob);
            }
        }
        List<Write> writes = runWrites(List.copyOf(writesByDigest.values()));
        while (!writes.isEmpty()) {
            retries.awaitRetryDelay();
            writes = runWrites(writes);
        }
    }

    /** Makes one attempt of each write, and returns those to repeat. */
    private List<Write> runWrites(List<Write> writes) throws IOException {
        List<CompletableFuture<PutResult.Saved>> uploads = new ArrayList<>();
        for (Write write : writes) {
            // An outdated generation only costs a renewal, whereas a later one than the write's would hide its end.
            retries.getGenerations().recordStart();
            uploads.add(startUpload(write));
            if (uploads.size() == 1 && !retries.getGenerations().hasStarted()) {
                var _ = uploads.getFirst().handle((_, _) -> true).join();
                retries.getGenerations().recordStart();
            }
        }
        List<Write> repeatedWrites = new ArrayList<>();
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            try {
                SavedFile saved = awaitUpload(uploads.get(index));
                write.duplicates.forEach(blob -> blob.item.callback.accept(saved));
            } catch (OperationFailedException e) {
                if (write.request.shouldRetry()) {
                    repeatedWrites.add(write);
                    continue;
                }
                for (Blob blob : write.duplicates) {
                    failures.recordFailure(blob.item.path, e);
                }
            }
        }
        return repeatedWrites;
    }

    private CompletableFuture<PutResult.Saved> startUpload(Write write) throws InterruptedIOException {
        Blob blob = write.duplicates.getFirst();
        write.request.startAttempt();
        CompletableFuture<PutResult.Saved> upload;
        try {
            upload = client.putAsync(blob.digest, blob.content);
        } catch (RuntimeException e) {
            upload = CompletableFuture.failedFuture(e);
        }
        return upload.whenComplete((saved, error) -> {
            if (error == null) {
                write.request.recordSuccess(saved);
            } else {
                write.request.recordFailure(unwrapError(error));
            }
        });
    }

    /** Unless the namespace {@code isFull}, checks only inline blobs, since the write of a larger one sends its digest first anyway. */
    private Set<Digest> findSavedDigests(List<Blob> blobs, boolean isFull) throws IOException {
        Set<Digest> digests = new HashSet<>();
        blobs.stream()
                .filter(blob -> isFull || blob.content.length <= Limits.MAX_INLINE_BYTES)
                .forEach(blob -> digests.add(blob.digest));
        // For one blob, the check would cost the round trip that it can save.
        if (digests.size() <= (isFull ? 0 : 1)) {
            return Set.of();
        }
        retries.checkNoOutage();
        try {
            // The write of an undecided blob takes the place of a repeated check.
            ExistenceResult.Checked checked = isFull
                    ? retries.findMissing(List.copyOf(digests), evidence)
                    : retries.checkOnce(List.copyOf(digests), evidence);
            checked.missing().forEach(digests::remove);
            return digests;
        } catch (OperationFailedException e) {
            if (!RetryPolicy.isTransient(e)) {
                throw e;
            }
            return Set.of();
        }
    }

    private static SavedFile awaitUpload(CompletableFuture<PutResult.Saved> upload) {
        try {
            return convertResult(upload.join());
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static Throwable unwrapError(Throwable error) {
        return error instanceof CompletionException ? Objects.requireNonNullElse(error.getCause(), error) : error;
    }

    private static SavedFile convertResult(PutResult.Saved saved) {
        return new SavedFile(saved.digest(), saved.size(), saved.wasAlreadySaved());
    }
}
