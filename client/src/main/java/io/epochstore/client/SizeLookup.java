package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.LocateBlobs;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks one replica of each blob for its size, with one request to each node and no retry. See {@code journal/duplicates-under-load.md}. */
final class SizeLookup {
    private final Consumer<Map<Digest, Long>> callback;
    private final Map<Digest, Long> sizes = new HashMap<>();
    private int pendingCount = 1;

    SizeLookup(Consumer<Map<Digest, Long>> callback) {
        this.callback = callback;
    }

    void start(OperationContext context, List<Digest> digests) {
        Map<Peer, List<Digest>> digestsByPeer = new LinkedHashMap<>();
        for (Digest digest : digests) {
            Peer peer = selectPeer(context.router.findRoute(digest), digest);
            if (peer != null) {
                digestsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(digest);
            }
        }
        digestsByPeer.forEach((peer, peerDigests) -> {
            pendingCount++;
            peer.sendRequest(
                    Lane.INTERACTIVE,
                    new LocateBlobs(context.router.getEpoch(), peerDigests),
                    LookupOperation.REQUEST_TIMEOUT_NANOS,
                    response -> handleResponse(peerDigests, response));
        });
        context.loop.execute(this::finishRequest);
    }

    private static @Nullable Peer selectPeer(@Nullable Route route, Digest digest) {
        if (route == null) {
            return null;
        }
        int firstIndex = route.getLocalIndex() >= 0 ? route.getLocalIndex() : Route.getPrimaryIndex(digest);
        for (int offset = 0; offset < ReplicaSet.SIZE; offset++) {
            int index = (firstIndex + offset) % ReplicaSet.SIZE;
            if (!route.isAvoided(index)) {
                return route.getPeer(index);
            }
        }
        return null;
    }

    private void handleResponse(List<Digest> digests, Response response) {
        if (response instanceof Response.CopyStates states
                && states.holdings().size() == digests.size()
                && states.sizes().size() == digests.size()) {
            for (int index = 0; index < digests.size(); index++) {
                if (states.holdings().get(index) == Holding.HELD) {
                    sizes.put(digests.get(index), states.sizes().get(index));
                }
            }
        }
        finishRequest();
    }

    private void finishRequest() {
        if (--pendingCount == 0) {
            callback.accept(sizes);
        }
    }
}
