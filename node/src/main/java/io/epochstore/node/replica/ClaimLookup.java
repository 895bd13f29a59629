package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.NodeContext;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks a partition's other holders whether a namespace has a blob, for a member whose own index lacks the earlier blobs. */
final class ClaimLookup {
    /** Half of the timeout of a {@code Put}. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Consumer<Holding> callback;
    private int pendingCount = 1;
    private int unknownCount;
    private boolean isFound;

    private ClaimLookup(Consumer<Holding> callback) {
        this.callback = callback;
    }

    /** Passes {@code HELD}, {@code ABSENT}, or {@code UNKNOWN} if the holders without an answer could have saved the blob. */
    static void lookUpClaim(NodeContext context, Digest digest, long namespaceId, Consumer<Holding> callback) {
        var lookup = new ClaimLookup(callback);
        ClusterMap map = context.view().getMap();
        var request = new CheckDigests(map.epoch(), namespaceId, List.of(digest), false, false);
        for (int nodeId : map.getAssignment(map.getPartition(digest)).listAssignedNodeIds()) {
            NodeInfo node = map.getNode(nodeId);
            if (!node.isLive()) {
                lookup.unknownCount++;
            } else if (nodeId != context.view().getSelf().id()) {
                lookup.pendingCount++;
                context.transport()
                        .sendRequest(
                                node.endpoint(),
                                Lane.INTERACTIVE,
                                request,
                                TIMEOUT_NANOS,
                                response -> lookup.recordAnswer(
                                        response instanceof Response.Holdings answer
                                                        && answer.holdings().size() == 1
                                                ? answer.holdings().getFirst()
                                                : Holding.UNKNOWN));
            }
        }
        lookup.recordAnswer(Holding.ABSENT);
    }

    private void recordAnswer(Holding holding) {
        if (isFound) {
            return;
        }
        isFound = holding == Holding.HELD || holding == Holding.ACKNOWLEDGED;
        unknownCount += holding == Holding.UNKNOWN ? 1 : 0;
        if (isFound) {
            callback.accept(Holding.HELD);
        } else if (--pendingCount == 0) {
            callback.accept(unknownCount < ReplicaSet.WRITE_QUORUM ? Holding.ABSENT : Holding.UNKNOWN);
        }
    }
}
