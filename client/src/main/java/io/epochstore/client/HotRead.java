package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.client.routing.TrafficClass;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A read of a blob that this client has read recently. It may go to any replica. The first such read leads, and later ones
 * wait for its content. A client thus has one read of a hot blob in flight, and sends fewer the slower its replicas answer.
 *
 * <p>After a {@link CacheHints hint}, the leader first asks another node's cache. Only content counts from there.
 *
 * <p>Only content is shared, since a digest has no other content. "Absent" may predate a waiting read (P6).
 */
final class HotRead extends ReadOperation {
    private enum Role {
        LEADER,
        FOLLOWER,
        /** A leader that has released its followers, or a follower that has been released. */
        INDEPENDENT
    }

    private Role role;
    private boolean mayAskCache;

    /** The node whose answer the read awaits before it asks a replica. */
    private @Nullable Peer pendingCache;

    HotRead(
            OperationContext context,
            ReadQuery query,
            @Nullable Peer preferredHolder,
            BiConsumer<GetResult, @Nullable Peer> callback) {
        super(context, query, preferredHolder, true, callback);
        List<HotRead> followers = context.hotReadFollowers.putIfAbsent(query.digest(), new ArrayList<>());
        role = followers == null ? Role.LEADER : Role.FOLLOWER;
        mayAskCache = role == Role.LEADER;
        if (followers != null) {
            followers.add(this);
        }
    }

    @Override
    void advance() {
        if (mayAskCache) {
            mayAskCache = false;
            askCache();
        }
        if (role != Role.FOLLOWER && pendingCache == null) {
            super.advance();
        }
    }

    @Override
    void handleTick() {
        if (pendingCache == null) {
            super.handleTick();
            return;
        }
        pendingCache.checkSilence();
        if (isStalled() || context.router.getHedgePolicy().tryAcquireHedge()) {
            context.hedgedReadCount++;
            leaveCache();
        }
    }

    @Override
    boolean isWaiting() {
        return role == Role.FOLLOWER || super.isWaiting();
    }

    @Override
    void handleAbsentResponse() {
        releaseFollowers(null, null);
    }

    @Override
    void reportResult(GetResult result, @Nullable Peer holder) {
        releaseFollowers(result instanceof GetResult.Found found ? found : null, holder);
        super.reportResult(result, holder);
    }

    /** The request names a replica, to which the cache relays it on a miss. */
    private void askCache() {
        Peer cache = context.cacheHints.chooseCache(query.digest());
        Route route = context.router.findRoute(query.digest());
        if (cache == null
                || route == null
                || route.isWritable(cache)
                || cache.getWindow(TrafficClass.SMALL_READ).isFull()) {
            return;
        }
        int replicaIndex = findBestNode(new ReplicaAnswers(route));
        if (replicaIndex < 0) {
            return;
        }
        Peer replica = route.getPeer(replicaIndex);
        var request = new BlobRequest.Relay(
                replica.getNodeId(),
                replica.getEndpoint(),
                (int) TimeUnit.NANOSECONDS.toMillis(REQUEST_TIMEOUT_NANOS),
                new BlobRequest.ReadInline(route.getEpoch(), query.digest()));
        pendingCache = cache;
        cache.sendContentRequest(
                TrafficClass.SMALL_READ,
                request,
                0,
                REQUEST_TIMEOUT_NANOS,
                response -> handleCacheResponse(response, replica));
    }

    private void handleCacheResponse(Response response, Peer replica) {
        if (isFinished()) {
            return;
        }
        if (response instanceof Response.Content content && content.isWholeBlob(query.digest())) {
            context.cachedReadCount++;
            finish(new GetResult.Found(content.size(), content.payload()), replica);
        } else if (pendingCache != null) {
            leaveCache();
        }
    }

    private void leaveCache() {
        pendingCache = null;
        advance();
    }

    /** Gives each follower its own copy of {@code found}. If that is null, each asks the nodes itself. */
    private void releaseFollowers(GetResult.@Nullable Found found, @Nullable Peer holder) {
        if (role != Role.LEADER) {
            return;
        }
        role = Role.INDEPENDENT;
        for (HotRead follower : Objects.requireNonNull(context.hotReadFollowers.remove(query.digest()))) {
            if (follower.isFinished()) {
                continue;
            }
            follower.role = Role.INDEPENDENT;
            if (found == null) {
                follower.resumeTicks();
                follower.advance();
            } else {
                context.sharedReadCount++;
                follower.finish(
                        new GetResult.Found(
                                found.size(), new Payload(found.content().clone())),
                        holder);
            }
        }
    }
}
