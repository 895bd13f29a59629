package io.epochstore.cli.data;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.client.PutResult;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Uploads many files in parallel without sending what is saved. Small files are checked in batches. For a large file
 * the client sends the digest first by itself, so it is hashed only once.
 */
final class Uploader {
    private static final int BATCH_FILE_COUNT = 128;
    private static final int CONCURRENT_BATCH_COUNT = 4;

    private final EpochstoreClient client;
    private final Evidence evidence;
    private final Semaphore largeFilePermits;
    private final LongConsumer progressListener;

    /** A regular file, and the name to report it by. */
    record Source(String name, Path file, long size) {}

    record Result(String path, String digest, long size, boolean alreadySaved) {}

    private record SmallBlob(Digest digest, byte[] content) {}

    /** {@code progressListener} receives the size of each completed file, on any thread. */
    Uploader(EpochstoreClient client, Evidence evidence, int largeFileJobCount, LongConsumer progressListener) {
        this.client = client;
        this.evidence = evidence;
        this.largeFilePermits = new Semaphore(largeFileJobCount, true);
        this.progressListener = progressListener;
    }

    /** Passes the results to {@code resultListener} in the order of {@code sources}. Stops at the first error. */
    void uploadFiles(List<Source> sources, Consumer<Result> resultListener) {
        sources.stream()
                .gather(Gatherers.windowFixed(BATCH_FILE_COUNT))
                .gather(Gatherers.mapConcurrent(CONCURRENT_BATCH_COUNT, this::uploadBatch))
                .flatMap(List::stream)
                .forEachOrdered(resultListener);
    }

    private List<Result> uploadBatch(List<Source> batch) {
        Map<Source, SmallBlob> smallBlobs = new HashMap<>();
        for (Source source : batch) {
            if (source.size <= Limits.MAX_INLINE_BYTES) {
                smallBlobs.put(source, readBlob(source));
            }
        }
        // For one blob, the check would cost the round trip that it can save.
        Set<Digest> missingDigests =
                smallBlobs.values().stream().map(SmallBlob::digest).collect(Collectors.toSet());
        if (missingDigests.size() > 1) {
            missingDigests.retainAll(
                    client.findMissing(List.copyOf(missingDigests), evidence).missing());
        }
        return batch.stream()
                .gather(Gatherers.mapConcurrent(BATCH_FILE_COUNT, source -> {
                    SmallBlob blob = smallBlobs.get(source);
                    Result result = blob != null && !missingDigests.contains(blob.digest)
                            ? new Result(source.name, blob.digest.toString(), blob.content.length, true)
                            : uploadFile(source, blob);
                    progressListener.accept(source.size);
                    return result;
                }))
                .toList();
    }

    private Result uploadFile(Source source, @Nullable SmallBlob blob) {
        PutResult.Saved saved = blob != null ? client.put(blob.content) : uploadLargeFile(source.file);
        return new Result(source.name, saved.digest().toString(), saved.size(), saved.wasAlreadySaved());
    }

    private PutResult.Saved uploadLargeFile(Path file) {
        try {
            largeFilePermits.acquire();
        } catch (InterruptedException e) {
            throw Polling.convertInterrupt(e);
        }
        try {
            return client.put(file);
        } finally {
            largeFilePermits.release();
        }
    }

    private static SmallBlob readBlob(Source source) {
        try {
            byte[] content = Files.readAllBytes(source.file);
            return new SmallBlob(Digest.compute(content), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
