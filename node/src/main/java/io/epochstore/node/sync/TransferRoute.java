package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.index.CopyState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Where a transfer fetches from, and how it is scheduled. */
record TransferRoute(
        NodeContext context,
        TransferScheduler scheduler,
        int partition,
        TransferKind kind,
        BlobSource source,
        BlobFetcher.Observer observer) {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /**
     * Whether a fetched blob may be stored. The log of an unassigned partition must be final when its release begins (P10), so
     * only a node that releases nothing replaces the damaged copies in one.
     */
    static boolean isStorable(NodeContext context, int partition, LogPage.Entry entry) {
        LocalView view = context.view();
        if (context.store().hasEnded(entry.digest(), entry.claim())) {
            return false;
        }
        return view.isAssignedTo(partition)
                || (view.hasPlacement()
                        && Releaser.keepsUnassignedPartitions(view.getSelf())
                        && context.store().getClaimState(entry.digest(), entry.claim()) == CopyState.DAMAGED);
    }

    boolean isStorable(LogPage.Entry entry) {
        return isStorable(context, partition, entry);
    }

    int computeRank() {
        ClusterMap map = context.view().getMap();
        return SyncRank.computeRank(map, map.getAssignment(partition));
    }

    /** Has the source verify a copy whose content did not match {@code digest}. */
    void reportDamage(Digest digest) {
        context.transport()
                .sendRequest(
                        source.endpoint(),
                        Lane.INTERACTIVE,
                        new BlobRequest.ReportDamage(digest),
                        TIMEOUT_NANOS,
                        _ -> {});
    }

    /** Sends {@code request} for all of {@code routes}, which have one source. */
    static void sendRequest(List<TransferRoute> routes, Request request, Consumer<Response> handler) {
        NodeContext context = routes.getFirst().context;
        BlobSource source = routes.getFirst().source;
        routes.forEach(route -> route.observer.recordRequest(source));
        context.transport().sendRequest(source.endpoint(), Lane.BULK, request, TIMEOUT_NANOS, response -> {
            if (response instanceof Response.Failure failure && failure.code() != ErrorCode.DAMAGED_COPY) {
                routes.forEach(route -> route.observer.recordSourceFailure(source));
            }
            handler.accept(response);
        });
    }
}
