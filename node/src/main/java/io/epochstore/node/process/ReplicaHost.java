package io.epochstore.node.process;

import io.epochstore.core.admission.Deadline;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.settings.Setting;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.node.StorageNode;
import io.epochstore.node.cache.store.EntryStore;
import io.epochstore.node.diagnostics.DiagnosticsReporter;
import io.epochstore.node.diagnostics.LoadMeter;
import io.epochstore.node.diagnostics.RpcMeter;
import io.epochstore.node.gateway.NodeMonitor;
import io.epochstore.node.gossip.Gossip;
import io.epochstore.node.membership.NodeConfig;
import io.epochstore.node.membership.StopCause;
import io.epochstore.node.replica.GatewayTraffic;
import io.epochstore.store.BlobStore;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link StorageNode} and its gossip on the replica's loop, and is the only way in from other threads. It exists
 * before the node does, because the node's profile names the ports that the servers have bound.
 */
final class ReplicaHost implements RequestHandler, NodeMonitor {

    private final NettyEventLoop loop;
    private final BlobStore store;
    private final EntryStore entryStore;
    private final LoadMeter loadMeter =
            new LoadMeter(() -> ThreadLocalRandom.current().nextDouble());
    private final RpcMeter rpcMeter;
    private final GatewayTraffic gatewayTraffic = new GatewayTraffic();
    private final CompletableFuture<StorageNode> startedNode = new CompletableFuture<>();

    /** The live view of {@link Gossip#getSuspectedNodeIds}, once the node has started. */
    private volatile Set<Integer> suspectedNodeIds = Set.of();

    ReplicaHost(NettyEventLoop loop, BlobStore store, EntryStore entryStore) {
        this.loop = loop;
        this.store = store;
        this.entryStore = entryStore;
        rpcMeter = new RpcMeter(loop, loadMeter);
    }

    /** Creates and starts the node on the loop. */
    void startNode(
            NodeConfig config,
            Transport transport,
            DatagramTransport datagrams,
            Consumer<ClusterMap> mapListener,
            Consumer<ClusterMap> routingListener,
            Consumer<StopCause> fatalErrorHandler) {
        loop.execute(() -> {
            var socket = new ProbeSocket(datagrams);
            Gossip gossip = new Gossip(config.clusterId(), store.getStoreId(), loop, socket);
            StorageNode node = new StorageNode(config, loop, transport, socket, store, gossip);
            node.setGatewayTraffic(gatewayTraffic);
            node.setFatalErrorHandler(fatalErrorHandler);
            node.addMapListener(gossip::adoptMap);
            node.addMapListener(mapListener);
            node.setRoutingListener(routingListener);
            node.addMapListener(map -> loop.setPollInterval(map.settings().getValue(Setting.POLL_INTERVAL)));
            node.start();
            node.startDiagnostics(new DiagnosticsReporter.Sources(loadMeter, rpcMeter, gossip.getProbeLog()));
            gossip.start(node::isDiskHealthy);
            suspectedNodeIds = gossip.getSuspectedNodeIds();
            startedNode.complete(node);
        });
    }

    @Override
    public void handleRequest(Request request, Consumer<Response> responder) {
        handleRequest(request, Deadline.NONE, responder);
    }

    @Override
    public void handleRequest(Request request, long deadlineNanos, Consumer<Response> responder) {
        StorageNode node = startedNode.getNow(null);
        if (node == null) {
            responder.accept(new Response.Failure(ErrorCode.UNAVAILABLE, "the node is starting"));
        } else {
            node.handleRequest(request, deadlineNanos, responder);
        }
    }

    /** Returns the name of {@code nodeId} in the node's map, or null. Called on the loop. */
    @Nullable
    String findNodeName(int nodeId) {
        StorageNode node = startedNode.getNow(null);
        ClusterMap map = node == null ? null : node.findMap();
        NodeInfo entry = map == null ? null : map.findNode(nodeId);
        return entry == null ? null : entry.name();
    }

    /** Called on the loop. */
    NamespaceTable getNamespaces() {
        StorageNode node = startedNode.getNow(null);
        ClusterMap map = node == null ? null : node.findMap();
        return map == null ? NamespaceTable.INITIAL : map.namespaces();
    }

    RpcMeter getRpcMeter() {
        return rpcMeter;
    }

    @Override
    public LoadMeter getLoadMeter() {
        return loadMeter;
    }

    @Override
    public GatewayTraffic getGatewayTraffic() {
        return gatewayTraffic;
    }

    @Override
    public long getReportedEpoch() {
        StorageNode node = startedNode.getNow(null);
        return node == null ? 0 : node.getReportedEpoch();
    }

    @Override
    public boolean isSuspected(int nodeId) {
        return !suspectedNodeIds.isEmpty() && suspectedNodeIds.contains(nodeId);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The loop reports what the task throws.
    public void takeSnapshot(Consumer<Snapshot> callback) {
        startedNode.thenAccept(node -> loop.execute(() -> callback.accept(new Snapshot(
                node.getReportedEpoch(),
                node.isDiskHealthy(),
                suspectedNodeIds.size(),
                store.getStatus(),
                node.getStatistics(),
                node.getWriteWaits(),
                entryStore.getUsage()))));
    }
}
