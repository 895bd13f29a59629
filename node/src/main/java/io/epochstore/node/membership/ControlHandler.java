package io.epochstore.node.membership;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.store.BlobStore;
import io.epochstore.store.WriteResult;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Answers the requests that concern the node itself and no blob: pings, its inventory, and the ledger's mark. */
public final class ControlHandler {
    private static final long MIN_DISK_STALL_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final NodeContext context;
    private final Registrar registrar;
    private final LeaseKeeper lease;

    public ControlHandler(NodeContext context, Registrar registrar, LeaseKeeper lease) {
        this.context = context;
        this.registrar = registrar;
        this.lease = lease;
    }

    public boolean isDiskHealthy() {
        long maxStallNanos = Math.max(MIN_DISK_STALL_NANOS, context.view().getSetting(Setting.DOWN_TIMEOUT) / 2);
        return context.store().isDiskHealthy(maxStallNanos);
    }

    public Response answerPing() {
        LocalView view = context.view();
        if (registrar.isAwaitingLeaseExpiry()) {
            return view.createFailure(
                    ErrorCode.STARTING, "the node waits for the leases of its earlier processes to expire");
        }
        if (!view.isRegistered()) {
            return view.createLagFailure(0);
        }
        return isDiskHealthy()
                ? new Response.Pong(view.getReportedEpoch(), view.getSelf().incarnation())
                : view.createFailure(ErrorCode.UNAVAILABLE, "the node's disk is stalled or has failed");
    }

    public Response answerPaddedPing() {
        Response response = answerPing();
        return response instanceof Response.Pong
                ? new Response.PaddedPong(Request.PaddedPing.PADDING, lease.isLeaseLost())
                : response;
    }

    public void pingPeer(int nodeId, Consumer<Response> responder) {
        ClusterMap map = context.view().findMap();
        NodeInfo peer = map == null ? null : map.findNode(nodeId);
        if (peer == null) {
            responder.accept(context.view()
                    .createFailure(ErrorCode.UNAVAILABLE, "nodeId=%d is not in this node's map".formatted(nodeId)));
            return;
        }
        context.transport()
                .sendRequest(
                        peer.endpoint(),
                        Lane.INTERACTIVE,
                        new Request.PaddedPing(Request.PaddedPing.PADDING),
                        Request.PingPeer.PING_TIMEOUT_NANOS,
                        response -> responder.accept(createPingReport(response)));
    }

    /** A peer without a lease confirms no write. That is its own fault only if this node had a lease all that time. */
    private Response createPingReport(Response response) {
        if (response instanceof Response.PaddedPong pong && pong.isLeaseLost()) {
            var failure = new Response.Failure(ErrorCode.UNAVAILABLE, "the peer has no epoch lease");
            return new Response.PeerPinged(lease.isLeaseStable() ? failure : null, true);
        }
        return new Response.PeerPinged(response instanceof Response.Failure failure ? failure : null, false);
    }

    public Response createInventory(ProcessVersion version, boolean hasEpochLease) {
        List<Integer> partitions = context.store().listPartitionUsage().stream()
                .filter(usage -> usage.blobCount() > 0)
                .map(PartitionUsage::partition)
                .toList();
        return new Response.Inventory(
                context.view().getReportedEpoch(),
                context.store().getStoreId(),
                partitions,
                version,
                hasEpochLease,
                context.store().getCutoffs().byNamespace());
    }

    /** Needs no registration, since the ledger may need the marks before it can register anyone. */
    public void raiseMark(HighWaterMark mark, Consumer<Response> responder) {
        BlobStore store = context.store();
        store.raiseHighWaterMark(mark, result -> {
            if (result == WriteResult.OK) {
                LocalView view = context.view();
                responder.accept(new Response.Mark(
                        store.getStoreId(),
                        store.getHighWaterMark(),
                        registrar.getHighestEpoch(),
                        view.isRegistered() ? view.getSelf().incarnation() : 0,
                        registrar.findLastStartId(),
                        store.getExclusiveIncarnation()));
            } else {
                responder.accept(context.view()
                        .createFailure(ErrorCode.UNAVAILABLE, "the node cannot store the mark: result=" + result));
            }
        });
    }
}
