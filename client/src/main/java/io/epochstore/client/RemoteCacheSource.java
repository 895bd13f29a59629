package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.ReportDownload;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A large blob that is read from further nodes' caches while it is hot, and otherwise from its replicas. One replica counts the
 * readers and says how many nodes should cache each stripe. All clients derive the same nodes from the digest. Whatever a
 * cache does not provide is read from the replicas. See {@code journal/hot-large-blobs.md}.
 */
final class RemoteCacheSource implements BlobSource {
    /** A client reads this much from one node, which amortizes the connection and lets the node prefetch. */
    static final int STRIPE_BYTES = 4 * Limits.CHUNK_BYTES;

    /** A download of a hot blob has only this much in flight, so that all its readers fit into a node's memory budget. */
    private static final int MAX_HOT_READ_BYTES = Limits.CHUNK_BYTES / 2;

    /** A cached read may wait for a load from a saturated replica, to which giving up would only add. */
    private static final int TIMEOUT_FACTOR = 4;

    /** Every fourth attempt to read a hot blob goes to the replicas, the last one included. */
    private static final int ATTEMPTS_PER_ROUND = 4;

    private static final int MAX_ATTEMPTS = 3 * ATTEMPTS_PER_ROUND;

    private static final long LIVENESS_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final OperationContext context;
    private final Digest digest;
    private final ClusterSource replicas;
    private final Peer countingPeer;
    private final int readerIndex;
    private final Set<Peer> servingPeers = new LinkedHashSet<>();

    /** The reads that wait for the first report's answer, or null once that has come. */
    private @Nullable List<Runnable> deferredReads = new ArrayList<>();

    private long nextReportNanos;
    private int cacheCount;

    RemoteCacheSource(OperationContext context, Digest digest, ClusterSource replicas, Peer countingPeer) {
        this.context = context;
        this.digest = digest;
        this.replicas = replicas;
        this.countingPeer = countingPeer;
        readerIndex = context.loop.getRandom().nextInt(Integer.MAX_VALUE);
        nextReportNanos = context.loop.readNanos();
    }

    @Override
    public long getSize() {
        return replicas.getSize();
    }

    @Override
    public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        if (offset == 0 && length == Limits.CHUNK_BYTES && context.sizePredictor.expectsLargeBlob()) {
            // The read that found the blob has probably returned this chunk.
            replicas.readChunk(offset, length, callback);
        } else if (deferredReads != null) {
            deferredReads.add(new ChunkRead(offset, length, callback)::startAttempt);
        } else {
            new ChunkRead(offset, length, callback).startAttempt();
        }
        if (context.loop.readNanos() - nextReportNanos >= 0) {
            nextReportNanos = context.loop.readNanos() + ReportDownload.INTERVAL_NANOS;
            countingPeer.sendRequest(
                    Lane.INTERACTIVE,
                    new ReportDownload(digest),
                    LookupOperation.REQUEST_TIMEOUT_NANOS,
                    this::handleDemand);
        }
    }

    /** Returns a budget that permits one small read at a time while the blob is hot. */
    ChunkBudget limitBudget(ChunkBudget budget) {
        return new ChunkBudget() {
            @Override
            public int reserveChunk(int maxLength, boolean isRequired) {
                if (cacheCount == 0) {
                    return budget.reserveChunk(maxLength, isRequired);
                }
                return isRequired ? budget.reserveChunk(Math.min(maxLength, MAX_HOT_READ_BYTES), true) : 0;
            }

            @Override
            public void releaseChunk(int length) {
                budget.releaseChunk(length);
            }
        };
    }

    /** Has every node that has served a chunk drop the blob from its cache. */
    void reportDamage() {
        servingPeers.forEach(peer -> peer.reportDamage(digest));
    }

    /** A replica that does not answer needs the caches most, so a failure keeps the last count, or assumes a hot blob. */
    private void handleDemand(Response response) {
        if (!(response instanceof Response.Failure failure)) {
            cacheCount = response instanceof Response.HotBlob(int count) ? count : 0;
        } else if (deferredReads != null && failure.code() == ErrorCode.TIMEOUT) {
            cacheCount = Integer.MAX_VALUE;
        }
        List<Runnable> reads = deferredReads;
        deferredReads = null;
        if (reads != null) {
            reads.forEach(Runnable::run);
        }
    }

    /** A reader moves one position for each stripe, which loads the nodes more evenly than a random choice. */
    private @Nullable Peer chooseCache(long stripeIndex, int attemptIndex) {
        return cacheCount == 0
                ? null
                : CacheRing.computeRing(context.router, digest)
                        .chooseCache(cacheCount, stripeIndex, readerIndex + stripeIndex + attemptIndex);
    }

    /** The attempts to read one chunk. They share one timeout, which counts from the last answer of a node that they have asked. */
    private final class ChunkRead {
        private final long offset;
        private final int length;
        private final Consumer<ChunkResult> callback;
        private long lastAnswerNanos = context.loop.readNanos();
        private int attemptIndex;
        private EventLoop.Timer livenessTimer = () -> {};

        ChunkRead(long offset, int length, Consumer<ChunkResult> callback) {
            this.offset = offset;
            this.length = length;
            this.callback = callback;
        }

        void startAttempt() {
            boolean mayAskCache = attemptIndex % ATTEMPTS_PER_ROUND < ATTEMPTS_PER_ROUND - 1 && !hasLongSilence();
            Peer cache = mayAskCache ? chooseCache(offset / STRIPE_BYTES, attemptIndex) : null;
            if (cache == null) {
                readReplicas();
            } else {
                readCache(cache);
            }
        }

        private void readReplicas() {
            replicas.readChunk(offset, length, Math.min(getSilenceNanos(), context.timeoutNanos / 2), result -> {
                attemptIndex = (attemptIndex / ATTEMPTS_PER_ROUND + 1) * ATTEMPTS_PER_ROUND;
                if (result instanceof Failed
                        && cacheCount > 0
                        && attemptIndex < MAX_ATTEMPTS
                        && context.abortError == null
                        && checkReplicaLiveness()) {
                    startAttempt();
                } else {
                    callback.accept(result);
                }
            });
        }

        /** A cached read is not hedged: on saturated links every read is slow, and a second copy would halve the goodput. */
        private void readCache(Peer cache) {
            long sendNanos = context.loop.readNanos();
            int sentAttemptIndex = attemptIndex;
            scheduleLivenessCheck(cache);
            var request = new BlobRequest.Read(context.router.getEpoch(), digest, offset, length, false, getSize());
            cache.sendRequest(Lane.BULK, request, TIMEOUT_FACTOR * context.chunkTimeoutNanos, response -> {
                if (attemptIndex != sentAttemptIndex) {
                    return;
                }
                livenessTimer.cancel();
                if (response instanceof Response.Content content
                        && content.payload().getLength() == length) {
                    servingPeers.add(cache);
                    context.readPacer.recordLatency(length, context.loop.readNanos() - sendNanos);
                    callback.accept(new ChunkResult.Chunk(content.payload()));
                } else {
                    recordLastAnswer(cache);
                    attemptIndex++;
                    startAttempt();
                }
            });
        }

        private void scheduleLivenessCheck(Peer cache) {
            livenessTimer = context.loop.schedule(LIVENESS_CHECK_INTERVAL_NANOS, () -> {
                recordLastAnswer(cache);
                if (hasLongSilence()) {
                    cache.markImpaired();
                    attemptIndex++;
                    startAttempt();
                } else {
                    cache.sendLivenessPing(context.timeoutNanos);
                    scheduleLivenessCheck(cache);
                }
            });
        }

        /** Returns whether some replica has answered lately, so that the replicas are only saturated. */
        private boolean checkReplicaLiveness() {
            Route route = context.router.findRoute(digest);
            for (int index = 0; route != null && index < route.getPeerCount(); index++) {
                recordLastAnswer(route.getPeer(index));
            }
            return !hasLongSilence();
        }

        private void recordLastAnswer(Peer peer) {
            lastAnswerNanos += Math.max(0, getSilenceNanos() - peer.getSilenceNanos());
        }

        private long getSilenceNanos() {
            return context.loop.readNanos() - lastAnswerNanos;
        }

        /** The second half of the timeout is left for the replicas. */
        private boolean hasLongSilence() {
            return getSilenceNanos() >= context.timeoutNanos / 2;
        }
    }
}
