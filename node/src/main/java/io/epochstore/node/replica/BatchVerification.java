package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.index.CopyState;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads the copies of one existence check, a few at a time. To answer within the client's timeout it skips copies outside its {@link Scope},
 * and those that it does not reach in time. The client verifies those with a commit each.
 */
final class BatchVerification {
    private static final int MAX_CONCURRENT_READS = 16;

    /** Which copies are read, and for how long further reads start. */
    enum Scope {
        SMALL_COPIES(Limits.MAX_INLINE_BYTES, 500),
        /** For a node that would refuse the commits. The client's timeout is longer. */
        ALL_COPIES(Limits.MAX_BLOB_BYTES, 2500);

        private final long maxBlobBytes;
        private final long timeLimitNanos;

        Scope(long maxBlobBytes, long timeLimitMillis) {
            this.maxBlobBytes = maxBlobBytes;
            this.timeLimitNanos = TimeUnit.MILLISECONDS.toNanos(timeLimitMillis);
        }
    }

    private final NodeContext context;
    private final Iterator<Digest> remainingDigests;
    private final Scope scope;
    private final long maxAgeNanos;
    private final Consumer<Set<Digest>> callback;
    private final long startNanos;
    private final Set<Digest> intactDigests = new HashSet<>();
    private int runningCount;

    /** A read can complete before the store returns, which must not recurse for each digest. */
    private boolean isStartingReads;

    private BatchVerification(
            NodeContext context, List<Digest> digests, Scope scope, long maxAgeNanos, Consumer<Set<Digest>> callback) {
        this.maxAgeNanos = maxAgeNanos;
        this.context = context;
        this.remainingDigests = digests.iterator();
        this.scope = scope;
        this.callback = callback;
        this.startNanos = context.loop().readNanos();
    }

    /** Passes to {@code callback} those of {@code digests} whose copies were found intact, now or within {@code maxAgeNanos}. */
    static void verifyCopies(
            NodeContext context, List<Digest> digests, Scope scope, long maxAgeNanos, Consumer<Set<Digest>> callback) {
        new BatchVerification(context, digests, scope, maxAgeNanos, callback).startReads();
    }

    private void startReads() {
        isStartingReads = true;
        while (runningCount < MAX_CONCURRENT_READS
                && remainingDigests.hasNext()
                && context.loop().readNanos() - startNanos < scope.timeLimitNanos) {
            Digest digest = remainingDigests.next();
            long size = context.store().getBlobSize(digest);
            if (context.store().isVerifiedWithin(digest, maxAgeNanos)) {
                intactDigests.add(digest);
            } else if (size >= 0 && size <= scope.maxBlobBytes) {
                runningCount++;
                context.store().verifyBlob(digest, state -> completeRead(digest, state));
            }
        }
        isStartingReads = false;
        if (runningCount == 0) {
            callback.accept(intactDigests);
        }
    }

    private void completeRead(Digest digest, CopyState state) {
        runningCount--;
        if (state == CopyState.DURABLE) {
            intactDigests.add(digest);
        }
        if (!isStartingReads) {
            startReads();
        }
    }
}
