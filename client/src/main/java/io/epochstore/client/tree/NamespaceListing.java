package io.epochstore.client.tree;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.ListResult;
import io.epochstore.client.OperationFailedException;
import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.map.ClusterMap;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lists all of a namespace that can be listed. After a page has failed, it lists each remaining partition by itself. */
public final class NamespaceListing {
    /** A partition with absent replicas takes three timeouts to fail, so many wait at once. */
    private static final int MAX_CONCURRENT_PARTITIONS = 32;

    /** Receives the results, on any thread and concurrently. */
    public interface Visitor {
        void visitPage(List<ListedBlob> blobs) throws IOException;

        /** The blobs from {@code firstDigest} to {@code lastDigest} are unknown. */
        void visitFailure(Digest firstDigest, Digest lastDigest, OperationFailedException failure);
    }

    private final EpochstoreClient client;
    private final RetryPolicy retries;
    private final Visitor visitor;

    public NamespaceListing(EpochstoreClient client, RetryPolicy retries, Visitor visitor) {
        this.client = client;
        this.retries = retries;
        this.visitor = visitor;
    }

    /** Throws a failure that {@link RetryPolicy#isFatal}. */
    public void listBlobs() throws IOException {
        Digest afterDigest = null;
        do {
            ListResult.Page page;
            try {
                page = client.listBlobs(afterDigest);
            } catch (OperationFailedException e) {
                ClusterMap map = client.findNewestMap();
                if (!RetryPolicy.isTransient(e) || map == null || !map.hasPlacement()) {
                    throw e;
                }
                listPartitions(afterDigest, map.partitionBits());
                return;
            }
            visitor.visitPage(page.blobs());
            afterDigest = page.nextAfterDigest();
        } while (afterDigest != null);
    }

    private void listPartitions(@Nullable Digest afterDigest, int partitionBits) throws IOException {
        try (TaskGroup listings = new TaskGroup(MAX_CONCURRENT_PARTITIONS)) {
            Digest nextDigest = afterDigest == null ? new Digest(0, 0, 0, 0) : afterDigest.findSuccessor();
            while (nextDigest != null) {
                Digest firstDigest = nextDigest;
                Digest lastDigest = new Digest(firstDigest.word0() | (-1L >>> partitionBits), -1, -1, -1);
                listings.submitTask(() -> listRange(firstDigest, lastDigest));
                nextDigest = lastDigest.findSuccessor();
            }
            listings.awaitTasks();
        }
    }

    private void listRange(Digest firstDigest, Digest lastDigest) throws IOException {
        Digest nextDigest = firstDigest;
        while (nextDigest != null && nextDigest.compareTo(lastDigest) <= 0) {
            Digest pageDigest = nextDigest;
            ListResult.Page page;
            try {
                page = retries.runWithRetries(() -> client.listPartition(pageDigest));
            } catch (OperationFailedException e) {
                if (retries.isFatal(e)) {
                    throw e;
                }
                visitor.visitFailure(pageDigest, lastDigest, e);
                return;
            }
            visitor.visitPage(page.blobs());
            nextDigest = Objects.requireNonNull(page.nextAfterDigest()).findSuccessor();
        }
    }
}
