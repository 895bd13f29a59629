package io.epochstore.node.service;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.admission.Deadline;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.replica.DemandMeter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets native clients read hot blobs from the node's {@link ChunkCache}, and passes every other request to the replica. */
public final class CacheHandler implements RequestHandler {
    /** Each cached copy costs the replicas one download, and must save them many. */
    static final int DEMAND_PER_CACHE = 32;

    private final EventLoop loop;
    private final RequestHandler replica;

    /** The readers in the whole cluster, whereas the cache counts those of this node. */
    private final DemandMeter reportedDemand = new DemandMeter();

    private volatile @Nullable ChunkCache cache;

    public CacheHandler(EventLoop loop, RequestHandler replica) {
        this.loop = loop;
        this.replica = replica;
    }

    /** May be called from any thread. The cache's loader needs the RPC port, which this handler already serves. */
    public void attachCache(ChunkCache newCache) {
        cache = newCache;
    }

    @Override
    public void handleRequest(Request request, Consumer<Response> responder) {
        handleRequest(request, Deadline.NONE, responder);
    }

    @Override
    public void handleRequest(Request request, long deadlineNanos, Consumer<Response> responder) {
        ChunkCache chunks = cache;
        if (request instanceof BlobRequest.ReportDownload(Digest digest)) {
            int cacheCount = reportedDemand.recordReader(digest, loop.readNanos()) / DEMAND_PER_CACHE;
            responder.accept(cacheCount == 0 ? Response.DONE : new Response.HotBlob(cacheCount));
        } else if (chunks != null && request instanceof BlobRequest.Read read && isCacheable(read)) {
            readCache(chunks, read, responder, () -> replica.handleRequest(read, deadlineNanos, responder));
        } else {
            if (chunks != null && request instanceof BlobRequest.ReportDamage(Digest digest)) {
                chunks.discardBlob(digest);
            }
            replica.handleRequest(request, deadlineNanos, responder);
        }
    }

    /** The answer has epoch 0, since a cache knows no map. */
    private void readCache(ChunkCache chunks, BlobRequest.Read read, Consumer<Response> responder, Runnable onMiss) {
        chunks.recordHotRead(read.digest(), loop.readNanos());
        chunks.readRange(loop, read.digest(), read.cachedBlobSize(), read.offset(), read.maxLength(), null, content -> {
            if (content == null) {
                onMiss.run();
            } else {
                responder.accept(new Response.Content(0, read.cachedBlobSize(), content));
            }
        });
    }

    /** Whether {@code read} asks for the cache, and for bytes within one chunk of a large blob. */
    private static boolean isCacheable(BlobRequest.Read read) {
        return read.cachedBlobSize() > Limits.MAX_INLINE_BYTES
                && read.cachedBlobSize() <= Limits.MAX_BLOB_BYTES
                && read.offset() >= 0
                && read.maxLength() > 0
                && read.maxLength() <= read.cachedBlobSize() - read.offset()
                && read.maxLength() <= Limits.CHUNK_BYTES - read.offset() % Limits.CHUNK_BYTES;
    }
}
