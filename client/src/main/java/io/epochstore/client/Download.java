package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.client.routing.TransferQueue;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a range of one blob to a sink. A whole blob is hashed on its way, and the sink gets the last chunk only if the digest
 * matches. If it does not, the nodes that served it are told to verify their copies. The download then starts again at another
 * node, unless the sink has taken chunks that it cannot discard.
 *
 * <p>For a sink that {@linkplain ChunkSink#trustsNodes trusts the nodes}, the first chunk decides. If its node has verified it, the
 * blob is not hashed, and every other chunk must be verified too.
 */
final class Download {
    private final OperationContext context;
    private final BlobRange range;
    private final ChunkSink sink;
    private final ChunkBudget budget;
    private final @Nullable LocalCache cache;
    private final Consumer<GetResult> callback;

    /** The node at which each attempt began. */
    private final List<Peer> triedPeers = new ArrayList<>();

    /** Bounds the downloads to memory and files. Another sink may block for ever, and must not make others wait. */
    private final boolean needsPermit;

    private final boolean trustsNodes;

    private TransferQueue.@Nullable Permit permit;
    private long size;
    private long writtenBytes;
    private boolean hasWrittenChunk;
    private boolean hasDigestMismatch;
    private boolean isVerifiedByNodes;

    /** Whether a node has yet to tell whether it can verify the blob for a sink that trusts it. */
    private boolean isTrustUndecided;

    Download(OperationContext context, BlobRange range, ChunkSink sink, Consumer<GetResult> callback) {
        this.context = context;
        this.range = range;
        this.sink = sink;
        this.callback = callback;
        cache = sink.findCache();
        ChunkBudget sinkBudget = sink.findBudget();
        budget = sinkBudget != null ? sinkBudget : context.readPacer.limitBudget(context.readAhead.createBudget());
        needsPermit = sinkBudget == null && sink.canRestart();
        trustsNodes = sink.trustsNodes();
    }

    void start() {
        isTrustUndecided = trustsNodes;
        long knownSize = cache == null ? ChunkSink.UNKNOWN_SIZE : findCachedSize(cache);
        knownSize = knownSize == ChunkSink.UNKNOWN_SIZE ? sink.findBlobSize() : knownSize;
        if (knownSize > Limits.MAX_INLINE_BYTES) {
            handleFirstResult(new GetResult.Found(knownSize, Payload.EMPTY), null);
            return;
        }
        int reservedBytes = range.isUnbounded()
                        && !sink.needsVerifiedChunks()
                        && (sink.expectsLargeBlob() || context.sizePredictor.expectsLargeBlob())
                ? budget.reserveChunk(Limits.CHUNK_BYTES, false)
                : 0;
        ReadQuery query = reservedBytes == Limits.CHUNK_BYTES
                ? createFirstChunkQuery(reservedBytes)
                : new ReadQuery.Inline(range.digest());
        startRead(query, reservedBytes, null, this::handleFirstResult);
    }

    /** Continues after a read of {@link ReadQuery.Inline} or {@link ReadQuery.FirstChunk}. */
    void handleFirstResult(GetResult result, @Nullable Peer holder) {
        if (!(result instanceof GetResult.Found(long blobSize, Payload content))) {
            callback.accept(result);
            return;
        }
        size = blobSize;
        context.sizePredictor.recordSize(size);
        sink.beginBlob(size);
        long length = range.getLength(size);
        if (size > Limits.MAX_INLINE_BYTES && isTrustUndecided && isWholeBlob()) {
            sink.awaitCapacity(error -> decideTrust(holder, error));
        } else if (size > Limits.MAX_INLINE_BYTES) {
            ClusterSource source = createSource(holder, chooseFirstCheck());
            long waitStartNanos = context.loop.readNanos();
            source.lendFirstChunk(
                    content, () -> sink.awaitCapacity(error -> acquirePermit(source, waitStartNanos, error)));
        } else if (length == 0 || context.abortError != null) {
            finish(context.abortError);
        } else {
            sink.writeChunk(content.slice((int) range.offset(), (int) length), this::finish);
        }
    }

    /** A cached first chunk decides about the trust as a node's answer does. */
    private long findCachedSize(LocalCache chunks) {
        long verifiedSize = chunks.findBlobSize(range.offset(), true);
        isVerifiedByNodes = isTrustUndecided && verifiedSize != ChunkSink.UNKNOWN_SIZE;
        long cachedSize =
                verifiedSize == ChunkSink.UNKNOWN_SIZE ? chunks.findBlobSize(range.offset(), false) : verifiedSize;
        isTrustUndecided &= cachedSize == ChunkSink.UNKNOWN_SIZE;
        return cachedSize;
    }

    private ReadQuery createFirstChunkQuery(int length) {
        isTrustUndecided = false;
        return new ReadQuery.FirstChunk(
                range.digest(), length, sink.canRestart(), trustsNodes ? () -> isVerifiedByNodes = true : null);
    }

    /** The reservation of {@code reservedBytes} ends with the read. */
    private void startRead(
            ReadQuery query,
            int reservedBytes,
            @Nullable Peer preferredHolder,
            BiConsumer<GetResult, @Nullable Peer> handler) {
        ReadOperation.startRead(context, query, preferredHolder, (result, holder) -> {
            if (reservedBytes > 0) {
                budget.releaseChunk(reservedBytes);
            }
            handler.accept(result, holder);
        });
    }

    private void decideTrust(@Nullable Peer preferredHolder, @Nullable Failed error) {
        if (error != null) {
            finish(error);
            return;
        }
        int reservedBytes = budget.reserveChunk(Limits.CHUNK_BYTES, true);
        startRead(createFirstChunkQuery(reservedBytes), reservedBytes, preferredHolder, (result, holder) -> {
            if (result instanceof GetResult.Found found && found.size() == size) {
                ClusterSource source = createSource(holder, chooseFirstCheck());
                source.lendFirstChunk(found.payload(), () -> acquirePermit(source, context.loop.readNanos(), null));
            } else if (result instanceof GetResult.Found found) {
                finish(new Failed(
                        ErrorCode.DAMAGED_COPY,
                        "replicas report size=%d and size=%d for digest=%s"
                                .formatted(size, found.size(), range.digest())));
            } else {
                reportResult(result);
            }
        });
    }

    /** Whether the digest can verify the download. */
    private boolean isWholeBlob() {
        return range.getLength(size) == size && !sink.needsVerifiedChunks();
    }

    private boolean isHashed() {
        return isWholeBlob() && !isVerifiedByNodes;
    }

    private ClusterSource.Check chooseFirstCheck() {
        if (!isHashed()) {
            return trustsNodes ? ClusterSource.Check.TRUSTED_CHUNK_HASH : ClusterSource.Check.CHUNK_HASH;
        }
        return sink.canRestart() ? ClusterSource.Check.NONE : ClusterSource.Check.EVERY_RECORD;
    }

    private ClusterSource createSource(@Nullable Peer holder, ClusterSource.Check check) {
        if (holder != null) {
            triedPeers.add(holder);
        }
        return new ClusterSource(context, range.digest(), size, holder, check);
    }

    private void acquirePermit(ClusterSource source, long waitStartNanos, @Nullable Failed capacityError) {

        Consumer<@Nullable Failed> start = error -> {
            if (error == null) {
                ChunkPipeline pipeline = startAttempt(source, addCache(source));
                if (needsPermit) {
                    DownloadWaiter.keepDeadline(context, waitStartNanos, pipeline);
                }
            } else {
                finish(error);
            }
        };
        if (capacityError == null && needsPermit) {
            permit = context.downloads.createPermit(range.getLength(size), 1);
            DownloadWaiter.acquirePermit(context, permit, start);
        } else {
            start.accept(capacityError);
        }
    }

    /** Other nodes' caches serve only a download that the digest verifies. */
    private BlobSource addCache(ClusterSource replicas) {
        if (cache != null) {
            return cache.wrapSource(replicas, !isHashed());
        }
        return isHashed() && size > RemoteCacheSource.STRIPE_BYTES
                ? new RemoteCacheSource(context, range.digest(), replicas, triedPeers.getFirst())
                : replicas;
    }

    /** Reads from {@code source}, which is {@code replicas} or a cache in front of them. */
    private ChunkPipeline startAttempt(ClusterSource replicas, BlobSource source) {
        DownloadVerifier verifier = isHashed() ? sink.createVerifier(context.loop, range.digest()) : null;
        ChunkSink target = this::writeChunk;
        if (verifier != null) {
            target = (Payload content, Consumer<@Nullable Failed> written) ->
                    writeHashedChunk(verifier, content, written);
        }
        ChunkBudget attemptBudget = source instanceof RemoteCacheSource caches ? caches.limitBudget(budget) : budget;
        var pipeline = new ChunkPipeline(
                context, source, verifier == null ? null : verifier::addChunk, target, attemptBudget, 1);
        pipeline.start(range.offset(), range.offset() + range.getLength(size), error -> {
            if (hasDigestMismatch && source instanceof RemoteCacheSource caches) {
                caches.reportDamage();
            }
            if (error != null && !hasDigestMismatch && replicas.isAbsent()) {
                handleAbsence(error);
            } else if (!hasDigestMismatch || !tryOtherReplica(replicas)) {
                finish(error);
            }
        });
        return pipeline;
    }

    /** "Not found" leaves a sink untouched. Cached chunks would make each retry fail in the same way. */
    private void handleAbsence(Failed error) {
        if (cache != null) {
            cache.discardChunks();
        }
        reportResult(hasWrittenChunk ? error : new GetResult.NotFound());
    }

    private void writeHashedChunk(DownloadVerifier verifier, Payload content, Consumer<@Nullable Failed> written) {
        if (writtenBytes + content.getLength() == size && !verifier.verifyBlob()) {
            hasDigestMismatch = true;
            written.accept(new Failed(
                    ErrorCode.DAMAGED_COPY, "the downloaded content does not match digest=" + range.digest()));
        } else {
            writtenBytes += content.getLength();
            writeChunk(content, written);
        }
    }

    private void writeChunk(Payload content, Consumer<@Nullable Failed> written) {
        hasWrittenChunk = true;
        if (needsPermit) {
            context.downloads.recordProgress();
        }
        sink.writeChunk(content, written);
    }

    /** Returns whether another attempt has started. */
    private boolean tryOtherReplica(ClusterSource failedSource) {
        hasDigestMismatch = false;
        failedSource.reportDamage();
        if (cache != null) {
            cache.discardChunks();
        }
        Peer peer = findUntriedPeer();
        if (peer == null || (writtenBytes > 0 && !sink.canRestart())) {
            return false;
        }
        if (writtenBytes > 0) {
            writtenBytes = 0;
            sink.restart();
        }
        context.readFailoverCount++;
        ClusterSource source = createSource(peer, ClusterSource.Check.EVERY_READ);
        startAttempt(source, source);
        return true;
    }

    private @Nullable Peer findUntriedPeer() {
        Route route = context.router.findRoute(range.digest());
        List<Peer> peers = route == null
                ? context.router.listSeeds()
                : IntStream.range(0, route.getPeerCount())
                        .mapToObj(route::getPeer)
                        .toList();
        return peers.stream()
                .filter(peer -> !triedPeers.contains(peer))
                .findFirst()
                .orElse(null);
    }

    private void finish(@Nullable Failed error) {
        reportResult(error == null ? new GetResult.Found(size, Payload.EMPTY) : error);
    }

    private void reportResult(GetResult result) {
        if (permit != null) {
            permit.release();
        }
        callback.accept(result);
    }
}
