package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.ReportDownload;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

    /** With this many other nodes, the replicas' links are left for filling the caches. */
    private static final int MIN_NON_REPLICA_COUNT = 4 * ReplicaSet.SIZE;

    private final OperationContext context;
    private final Digest digest;
    private final BlobSource replicas;
    private final Peer countingPeer;
    private final int readerIndex;
    private final Set<Peer> servingPeers = new LinkedHashSet<>();

    /** The reads that wait for the first report's answer, or null once that has come. */
    private @Nullable List<Runnable> deferredReads = new ArrayList<>();

    private long nextReportNanos;
    private int cacheCount;

    RemoteCacheSource(OperationContext context, Digest digest, BlobSource replicas, Peer countingPeer) {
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
            deferredReads.add(() -> routeRead(offset, length, callback));
        } else {
            routeRead(offset, length, callback);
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

    /** Has every node that has served a chunk drop the blob from its cache. */
    void reportDamage() {
        servingPeers.forEach(peer -> peer.reportDamage(digest));
    }

    /** A failure keeps the last count, since a replica that does not answer needs the caches most. */
    private void handleDemand(Response response) {
        if (!(response instanceof Response.Failure)) {
            cacheCount = response instanceof Response.HotBlob(int count) ? count : 0;
        }
        List<Runnable> reads = deferredReads;
        deferredReads = null;
        if (reads != null) {
            reads.forEach(Runnable::run);
        }
    }

    /** A cached read is not hedged: on saturated links every read is slow, and a second copy would halve the goodput. */
    private void routeRead(long offset, int length, Consumer<ChunkResult> callback) {
        Peer peer = cacheCount <= 0 ? null : chooseCache(offset / STRIPE_BYTES);
        if (peer == null) {
            replicas.readChunk(offset, length, callback);
            return;
        }
        long sendNanos = context.loop.readNanos();
        var request = new BlobRequest.Read(context.router.getEpoch(), digest, offset, length, false, getSize());
        peer.sendRequest(Lane.BULK, request, context.chunkTimeoutNanos, response -> {
            if (response instanceof Response.Content content
                    && content.payload().getLength() == length) {
                servingPeers.add(peer);
                context.readPacer.recordLatency(length, context.loop.readNanos() - sendNanos);
                callback.accept(new ChunkResult.Chunk(content.payload()));
            } else {
                replicas.readChunk(offset, length, callback);
            }
        });
    }

    /**
     * Each stripe has the next {@link #cacheCount} nodes of a ring, so a blob can exceed one node's cache. A reader moves one
     * position for each stripe, which loads the nodes more evenly than a random choice.
     */
    private @Nullable Peer chooseCache(long stripeIndex) {
        List<NodeInfo> nodes = listCacheNodes();
        int copyCount = Math.min(cacheCount, nodes.size());
        for (int step = 0; step < copyCount; step++) {
            long position =
                    (int) digest.word2() + stripeIndex * copyCount + (readerIndex + stripeIndex + step) % copyCount;
            Peer peer = context.router.getPeer(nodes.get(Math.floorMod(position, nodes.size())));
            if (!peer.isAvoided()) {
                return peer;
            }
        }
        return null;
    }

    private List<NodeInfo> listCacheNodes() {
        Route route = context.router.findRoute(digest);
        if (route == null) {
            return List.of();
        }
        List<NodeInfo> activeNodes = route.getMap().nodes().stream()
                .filter(node -> node.isLive() && node.state() == NodeState.ACTIVE)
                .toList();
        List<Integer> replicaIds = route.getAssignment().listAssignedNodeIds();
        List<NodeInfo> otherNodes = activeNodes.stream()
                .filter(node -> !replicaIds.contains(node.id()))
                .toList();
        return otherNodes.size() >= MIN_NON_REPLICA_COUNT ? otherNodes : activeNodes;
    }
}
