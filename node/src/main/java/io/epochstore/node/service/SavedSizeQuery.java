package io.epochstore.node.service;

import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.core.Digest;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** An existence check for the protocols that name a blob by its digest and its size, and cannot read it by another size. */
public final class SavedSizeQuery {
    private static final int MAX_CONCURRENT_READ_COUNT = 256;

    /** A read fails over sooner than a batch times out, so the sizes of fewer blobs are only read. */
    static final int MIN_BATCHED_DIGEST_COUNT = 257;

    /** Small enough that neither this loop nor a replica's is occupied for long. */
    static final int BATCH_DIGEST_COUNT = 2048;

    private final BlobService service;
    private final Consumer<Map<Digest, Long>> onResult;
    private final Map<Digest, Long> sizes = new HashMap<>();

    private SavedSizeQuery(BlobService service, Consumer<Map<Digest, Long>> onResult) {
        this.service = service;
        this.onResult = onResult;
    }

    /** Passes to {@code onResult} the sizes of those {@code digests} that verified copies prove to be saved. */
    public static void findSavedSizes(
            BlobService service,
            List<Digest> digests,
            Consumer<Map<Digest, Long>> onResult,
            Consumer<Failed> onFailure) {
        findSavedSizes(service, digests, Evidence.CONTENT, onResult, onFailure);
    }

    /** Passes to {@code onResult} the sizes of those {@code digests} that {@code evidence} proves to be saved. */
    public static void findSavedSizes(
            BlobService service,
            List<Digest> digests,
            Evidence evidence,
            Consumer<Map<Digest, Long>> onResult,
            Consumer<Failed> onFailure) {
        findSavedSizes(service, digests, evidence, () -> false, onResult, onFailure);
    }

    /** As the other method. Once {@code isCancelled} holds, it ends early, with only some of the sizes. */
    public static void findSavedSizes(
            BlobService service,
            List<Digest> digests,
            Evidence evidence,
            BooleanSupplier isCancelled,
            Consumer<Map<Digest, Long>> onResult,
            Consumer<Failed> onFailure) {
        service.findMissing(digests, evidence, isCancelled, result -> {
            switch (result) {
                case ExistenceResult.Checked _ when isCancelled.getAsBoolean() -> onResult.accept(Map.of());
                case ExistenceResult.Checked checked -> {
                    Set<Digest> savedDigests = new LinkedHashSet<>(digests);
                    checked.missing().forEach(savedDigests::remove);
                    new SavedSizeQuery(service, onResult).findSizes(List.copyOf(savedDigests), 0);
                }
                case Failed failure -> onFailure.accept(failure);
            }
        });
    }

    /** Looks up the sizes from {@code startIndex} in batches, and then reads those that the batches have omitted. */
    private void findSizes(List<Digest> digests, int startIndex) {
        if (digests.size() < MIN_BATCHED_DIGEST_COUNT || startIndex == digests.size()) {
            readSizes(digests.stream()
                    .filter(digest -> !sizes.containsKey(digest))
                    .iterator());
            return;
        }
        int endIndex = Math.min(startIndex + BATCH_DIGEST_COUNT, digests.size());
        service.client.findSizes(digests.subList(startIndex, endIndex), batchSizes -> {
            sizes.putAll(batchSizes);
            findSizes(digests, endIndex);
        });
    }

    /** Stops after a failure, since each further group could take a whole timeout. */
    private void readSizes(Iterator<Digest> remainingDigests) {
        Set<Digest> group = new LinkedHashSet<>();
        while (remainingDigests.hasNext() && group.size() < MAX_CONCURRENT_READ_COUNT) {
            group.add(remainingDigests.next());
        }
        service.readSizes(group, results -> {
            results.forEach((digest, result) -> {
                if (result instanceof GetResult.Found found) {
                    sizes.put(digest, found.size());
                }
            });
            if (remainingDigests.hasNext() && sizes.keySet().containsAll(group)) {
                readSizes(remainingDigests);
            } else {
                onResult.accept(sizes);
            }
        });
    }
}
