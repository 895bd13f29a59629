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
import java.util.function.Consumer;

/** An existence check for the protocols that name a blob by its digest and its size, and cannot read it by another size. */
public final class SavedSizeQuery {
    private static final int MAX_CONCURRENT_READ_COUNT = 256;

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
        service.findMissing(digests, evidence, result -> {
            switch (result) {
                case ExistenceResult.Checked checked -> {
                    Set<Digest> savedDigests = new LinkedHashSet<>(digests);
                    checked.missing().forEach(savedDigests::remove);
                    new SavedSizeQuery(service, onResult).readSizes(savedDigests.iterator());
                }
                case Failed failure -> onFailure.accept(failure);
            }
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
