package io.epochstore.client;

import io.epochstore.client.routing.EpochSourceSelector;
import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Router;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * P6: one client's linearizable reads of the ledger's epoch. A read serves every operation that began before it was sent.
 *
 * <p>If the lookups of one loop iteration probably include a miss, a read is sent along with them. The miss then has its result
 * when its replicas have answered, instead of two round trips later. See {@code journal/shared-epoch-reads.md}.
 */
final class SharedEpochReads {
    /** At most two reads are sent early for each miss. */
    private static final double MIN_EXPECTED_MISS_COUNT = 0.5;

    /** A read that adds no packet and no probe is worth sending for fewer misses. */
    private static final double MIN_EXPECTED_MISS_COUNT_AT_COMMON_NODE = 0.125;

    /** The share of misses is that of this many to twice as many lookups. */
    private static final int SAMPLE_LOOKUP_COUNT = 512;

    /** Bounds the reads that are sent early while their node or the ledger is silent. */
    private static final int MAX_PENDING_EARLY_COUNT = 8;

    /** One {@link GetFreshEpoch}. */
    static final class Read {
        private final List<Consumer<Response>> handlers = new ArrayList<>();
        private @Nullable Peer peer;
        private @Nullable Response response;

        /** Returns the node that was asked, or null if the read is unsent. */
        @Nullable
        Peer findPeer() {
            return peer;
        }

        @Nullable
        Response findResponse() {
            return response;
        }

        /** The read has no response yet. */
        void addHandler(Consumer<Response> handler) {
            handlers.add(handler);
        }
    }

    private final EventLoop loop;
    private final EpochSourceSelector sourceSelector;
    private Read nextRead = new Read();

    /** The node of the last response, if that was an epoch. */
    private @Nullable Peer lastSource;

    private int lookupCount;
    private int missCount;
    private int iterationLookupCount;
    private int pendingEarlyCount;

    SharedEpochReads(EventLoop loop, Router router) {
        this.loop = loop;
        sourceSelector = new EpochSourceSelector(loop, router);
    }

    /** Returns a read that is unsent, and so is valid for an operation that begins now. */
    Read getNextRead() {
        return nextRead;
    }

    /** Called before the lookup's requests, so that an early read leaves in the same packet as those. */
    void recordLookup() {
        if (++lookupCount == 2 * SAMPLE_LOOKUP_COUNT) {
            lookupCount /= 2;
            missCount /= 2;
        }
        if (missCount > 0 && iterationLookupCount++ == 0) {
            loop.execute(this::sendEarlyRead);
        }
    }

    /** Records that an operation needs a read. */
    void recordMiss() {
        missCount = Math.min(missCount + 1, lookupCount);
    }

    /** Sends {@link #getNextRead} to {@code peer}, and passes its response to {@code handler}. */
    void sendRead(Peer peer, Consumer<Response> handler) {
        Read read = nextRead;
        nextRead = new Read();
        read.peer = peer;
        read.addHandler(handler);
        peer.sendRequest(Lane.INTERACTIVE, new GetFreshEpoch(), LookupOperation.REQUEST_TIMEOUT_NANOS, response -> {
            lastSource = response instanceof Response.FreshEpoch ? peer : null;
            read.response = response;
            read.handlers.forEach(waiting -> waiting.accept(response));
            read.handlers.clear();
        });
    }

    private void sendEarlyRead() {
        double expectedMissCount =
                (double) iterationLookupCount * missCount / Math.max(lookupCount, SAMPLE_LOOKUP_COUNT);
        Peer commonSource = sourceSelector.findSource(iterationLookupCount);
        double minMissCount = commonSource != null && sourceSelector.reachesEveryNode(iterationLookupCount)
                ? MIN_EXPECTED_MISS_COUNT_AT_COMMON_NODE
                : MIN_EXPECTED_MISS_COUNT;
        iterationLookupCount = 0;
        Peer source = commonSource != null ? commonSource : lastSource;
        if (expectedMissCount >= minMissCount
                && pendingEarlyCount < MAX_PENDING_EARLY_COUNT
                && source != null
                && !source.isAvoided()) {
            pendingEarlyCount++;
            Consumer<Response> observer = commonSource != null ? sourceSelector.observeRead(source) : _ -> {};
            sendRead(source, response -> {
                pendingEarlyCount--;
                observer.accept(response);
            });
        }
    }
}
