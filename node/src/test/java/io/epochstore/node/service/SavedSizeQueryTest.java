package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.Evidence;
import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.BlobRequest.LocateBlobs;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class SavedSizeQueryTest extends ServiceTestBase {
    private static final int BLOB_COUNT = SavedSizeQuery.BATCH_DIGEST_COUNT + 100;

    private final Map<Digest, Long> savedSizes = new HashMap<>();
    private UnaryOperator<LocateBlobs> lookupRewriter = UnaryOperator.identity();

    @Override
    Request rewriteRequest(Request request) {
        return request instanceof LocateBlobs lookup ? lookupRewriter.apply(lookup) : request;
    }

    @Test
    void looksUpManySizesInBatches() {
        saveBlobs();

        assertThat(findSavedSizes(() -> false)).isEqualTo(savedSizes);
        assertThat(listSentRequests(LocateBlobs.class)).hasSizeBetween(2, 6);
        assertThat(listSentRequests(Read.class)).isEmpty();
    }

    @Test
    void readsTheSizeOfABlobThatTheAskedReplicaLacks() {
        saveBlobs();
        lookupRewriter = lookup -> {
            List<Digest> digests = new ArrayList<>(lookup.digests());
            digests.set(0, DIGEST);
            return new LocateBlobs(lookup.epoch(), digests);
        };

        assertThat(findSavedSizes(() -> false)).isEqualTo(savedSizes);
        assertThat(listSentRequests(Read.class)).hasSameSizeAs(listSentRequests(LocateBlobs.class));
    }

    @Test
    void findsAllSizesWhileAReplicaIsDown() {
        saveBlobs();

        // The replica stops after the last answer of the check.
        lookupRewriter = lookup -> {
            lookupRewriter = UnaryOperator.identity();
            stopNode(0);
            return lookup;
        };

        assertThat(findSavedSizes(() -> false)).isEqualTo(savedSizes);
        assertThat(listSentRequests(Read.class)).isNotEmpty();
    }

    @Test
    void stopsVerifyingOnceItIsCancelled() {
        saveBlobs();

        assertThat(findSavedSizes(() -> !listSentRequests(CheckDigests.class).isEmpty()))
                .isEmpty();
        assertThat(listSentRequests(CheckDigests.class).stream()
                        .flatMap(check -> check.digests().stream())
                        .distinct())
                .hasSizeBetween(1, 512);
        assertThat(listSentRequests(LocateBlobs.class)).isEmpty();
    }

    private void saveBlobs() {
        for (int index = 0; index < BLOB_COUNT; index++) {
            int size = 20 + index % 100;
            savedSizes.put(saveBlob(createContent(size)).digest(), (long) size);
        }
        waitUntil(() -> service.client.getOperationCount() == 0);
        sentRequests.clear();
    }

    /** Asks for the saved blobs and an absent one. */
    private Map<Digest, Long> findSavedSizes(BooleanSupplier isCancelled) {
        List<Digest> digests = new ArrayList<>(savedSizes.keySet());
        digests.add(DIGEST);
        List<Map<Digest, Long>> results = new ArrayList<>();
        SavedSizeQuery.findSavedSizes(service, digests, Evidence.CONTENT, isCancelled, results::add, failure -> {
            throw new AssertionError(failure.toString());
        });
        waitUntil(() -> !results.isEmpty());
        return results.getFirst();
    }
}
