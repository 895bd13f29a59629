package io.epochstore.node;

import io.epochstore.core.runtime.Lane;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.LedgerRequest.Heartbeat;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.RequestHandler;
import io.epochstore.core.runtime.Transport;
import io.epochstore.core.settings.Setting;
import io.epochstore.node.membership.HeartbeatSender;
import io.epochstore.node.membership.LedgerDirectory;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.MajorityCheck;
import io.epochstore.node.membership.MapWatcher;
import io.epochstore.node.membership.Registrar;
import io.epochstore.node.membership.ViewPersister;
import io.epochstore.node.replica.ReadHandler;
import io.epochstore.node.replica.RetryMeter;
import io.epochstore.node.replica.TrafficMeter;
import io.epochstore.node.replica.UploadRegistry;
import io.epochstore.node.replica.WriteForwarder;
import io.epochstore.node.replica.WriteHandler;
import io.epochstore.node.sync.BlobFetcher;
import io.epochstore.node.sync.DamageRepairer;
import io.epochstore.node.sync.LogAnnouncer;
import io.epochstore.node.sync.LogPuller;
import io.epochstore.node.sync.LogServer;
import io.epochstore.node.sync.NamedPartitions;
import io.epochstore.node.sync.Releaser;
import io.epochstore.node.sync.RepairThrottle;
import io.epochstore.store.BlobStore;
import io.epochstore.store.StoreStatus;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A storage node's protocol logic, with no thread, socket or clock of its own. Connects the parts and routes requests to
 * them. Confined to its event loop, except where a method says otherwise.
 */
public final class StorageNode implements RequestHandler {
    private static final long LATENCY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MIN_DISK_STALL_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final NodeContext context;
    private final LocalView view;
    private final TrafficMeter readMeter = new TrafficMeter();
    private final TrafficMeter writeMeter = new TrafficMeter();
    private final RetryMeter retryMeter;

    private final ViewPersister persister;
    private final Registrar registrar;
    private final MapWatcher mapWatcher;
    private final MajorityCheck majorityCheck;
    private final HeartbeatSender heartbeats;

    private final UploadRegistry uploads;
    private final ReadHandler readHandler;
    private final WriteHandler writeHandler;

    private final WriteForwarder forwarder;
    private final RepairThrottle throttle;
    private final BlobFetcher fetcher;
    private final LogServer logServer;
    private final LogAnnouncer announcer;
    private final LogPuller puller;
    private final Releaser releaser;

    private Consumer<String> fatalErrorHandler = message -> {
        throw new IllegalStateException(message);
    };
    private long activeIncarnation;
    private volatile long reportedEpoch;

    public StorageNode(NodeConfig config, EventLoop loop, Transport transport, BlobStore store, Suspicion suspicion) {
        view = new LocalView(loop);
        context = new NodeContext(loop, transport, store, view, suspicion);
        var namedPartitions = new NamedPartitions();
        view.addListener(this::applyMapToStore);
        view.addListener(map -> namedPartitions.update(view));

        var directory = new LedgerDirectory(config.ledgerSeeds());
        persister = new ViewPersister(context, directory);
        mapWatcher = new MapWatcher(context, directory);
        majorityCheck = new MajorityCheck(context, directory, mapWatcher);
        registrar =
                new Registrar(context, config, directory, majorityCheck, message -> fatalErrorHandler.accept(message));
        heartbeats = new HeartbeatSender(context, directory, mapWatcher, majorityCheck, new HeartbeatSource());
        view.addListener(map -> heartbeats.sendSoon());

        throttle = new RepairThrottle(loop, view);
        uploads = new UploadRegistry(context);
        readHandler = new ReadHandler(context, config.cacheBytes(), readMeter, throttle::recordClientLatency);
        retryMeter = new RetryMeter(loop);
        writeHandler = new WriteHandler(
                context, majorityCheck, uploads, writeMeter, retryMeter, throttle::recordClientLatency);

        forwarder = new WriteForwarder(context, this);
        fetcher = new BlobFetcher(context, throttle, uploads::isReceiving);
        logServer = new LogServer(context, namedPartitions);
        announcer = new LogAnnouncer(context, namedPartitions);
        puller = new LogPuller(context, namedPartitions, fetcher, heartbeats::sendSoon);
        releaser = new Releaser(context, fetcher);
    }

    /** Registers with the ledger and starts the background work. The store has been recovered. */
    public void start() {
        persister.start();
        mapWatcher.start();
        registrar.start();
        majorityCheck.refresh();
        uploads.start();
        announcer.start();
        releaser.start();
        new DamageRepairer(context, fetcher).start();
        context.loop().scheduleRepeating(LATENCY_WINDOW_NANOS, () -> {
            readMeter.closeWindow();
            writeMeter.closeWindow();
        });
    }

    @Override
    public void handleRequest(Request request, Consumer<Response> responder) {
        switch (request) {
            case BlobRequest.ReadInline read -> readHandler.handleReadInline(read, responder);
            case BlobRequest.Put put -> writeHandler.handlePut(put, responder);
            case BlobRequest.Read read -> readHandler.handleRead(read, responder);
            case BlobRequest.CheckDigests check -> readHandler.handleCheckDigests(check, responder);
            case BlobRequest.Commit commit -> writeHandler.handleCommit(commit, responder);
            case BlobRequest.StageChunk chunk -> writeHandler.handleStageChunk(chunk, responder);
            case BlobRequest.Forward forward ->
                forwarder.forwardWrite(forward.write(), forward.timeoutMillis(), responder);
            case BlobRequest.GetFreshEpoch _ ->
                majorityCheck.readFreshEpoch(epoch ->
                        responder.accept(epoch == 0 ? majorityCheck.createFailure() : new Response.FreshEpoch(epoch)));
            case SyncRequest.PullLogs pull -> logServer.handlePull(pull, responder);
            case SyncRequest.FetchBlobs fetch -> logServer.handleFetch(fetch, responder);
            case SyncRequest.ConfirmHeld confirm -> releaser.handleConfirm(confirm, responder);
            case SyncRequest.AnnounceLogs announcement -> {
                puller.handleAnnouncement(announcement);
                responder.accept(Response.DONE);
            }
            case Request.GetMap getMap -> responder.accept(view.createUpdate(getMap.afterEpoch()));
            case Request.PingPeer(int nodeId) -> pingPeer(nodeId, responder);
case Request.Ping _ -> responder.accept(answerPing());
            case Request.GetInventory _ -> responder.accept(createInventory());
            case Request.AnnounceMap(long epoch, Endpoint source) -> {
                mapWatcher.observeEpoch(epoch, source);
                responder.accept(Response.DONE);
            }
            case LedgerRequest _, Request.MemberCall _, Request.RaiseMark _ ->
                responder.accept(view.createFailure(
                        ErrorCode.WRONG_TARGET, "this process is a storage node, not a ledger member"));
        }
    }

    /** Returns the node's epoch, or 0 while it is not registered (P1). May be called from any thread. */
    public long getReportedEpoch() {
        return reportedEpoch;
    }

    /** Returns the newest map, which before registration is the stored one, or null. */
    public @Nullable ClusterMap findMap() {
        return view.findMap();
    }

    /** Adds a listener for every map that the node adopts. It may see an epoch twice. */
    public void addMapListener(Consumer<ClusterMap> listener) {
        view.addListener(listener);
    }

    /** Sets what is told that the node can never serve, such as after the ledger refused its registration. */
    public void setFatalErrorHandler(Consumer<String> handler) {
        fatalErrorHandler = handler;
    }

    public boolean isDiskHealthy() {
        StoreStatus status = context.store().getStatus();
        return !status.hasFailed()
                && status.stallNanos() < Math.max(MIN_DISK_STALL_NANOS, view.getSetting(Setting.DOWN_TIMEOUT) / 2);
    }

    public NodeStatistics getStatistics() {
        StoreStatus status = context.store().getStatus();
        IntSummaryStatistics backfill = puller.summarizeBackfill();
        return new NodeStatistics(
                status.blobCount(),
                status.usedBytes(),
                status.freeBytes(),
                status.damagedBlobCount(),
                fetcher.getMovedBytes(),
                (int) backfill.getCount(),
                Math.min(backfill.getMin(), ReplicaSet.SIZE),
                readMeter.getRequestCount(),
                readMeter.getByteCount(),
                writeMeter.getRequestCount(),
                writeMeter.getByteCount(),
                readMeter.getP99Micros(),
                writeMeter.getP99Micros(),
                TimeUnit.NANOSECONDS.toMicros(retryMeter.getRetryNanos()));
    }

    private Response answerPing() {
        if (!view.isRegistered()) {
            return view.createLagFailure(0);
        }
        return isDiskHealthy()
                ? new Response.Pong(view.getReportedEpoch(), view.getSelf().incarnation())
                : view.createFailure(ErrorCode.UNAVAILABLE, "the node's disk is stalled or has failed");
    }

    private void pingPeer(int nodeId, Consumer<Response> responder) {
     ClusterMap map = view.findMap(); NodeInfo peer = map == null ? null : map.findNode(nodeId);
     if (peer == null) { responder.accept(view.createFailure(ErrorCode.UNAVAILABLE, "nodeId=" + nodeId + " is not in this node's map")); return; }
     context.transport().sendRequest(peer.endpoint(), Lane.INTERACTIVE, new Request.Ping(), Request.PingPeer.PING_TIMEOUT_NANOS,
         response -> responder.accept(new Response.PeerPinged(response instanceof Response.Failure failure ? failure : null))); }

private Response createInventory() {
        List<Integer> partitions = context.store().listPartitionUsage().stream()
                .filter(usage -> usage.blobCount() > 0)
                .map(PartitionUsage::partition)
                .toList();
        return new Response.Inventory(view.getReportedEpoch(), context.store().getStoreId(), partitions);
    }

    private void applyMapToStore(ClusterMap map) {
        reportedEpoch = view.getReportedEpoch();
        context.store().setScrubRate(map.settings().getValue(Setting.SCRUB_RATE));
        if (view.isRegistered() && view.getSelf().incarnation() != activeIncarnation) {
            activeIncarnation = view.getSelf().incarnation();
            context.store().activate(activeIncarnation, map.partitionBits());
            fetcher.resetMovedBytes();
        }
    }

    private final class HeartbeatSource implements HeartbeatSender.Source {
        @Override
        public Heartbeat createHeartbeat(@Nullable List<PartitionUsage> partitionUsage) {
            NodeInfo self = view.getSelf();
            return new Heartbeat(
                    self.id(),
                    self.incarnation(),
                    view.getReportedEpoch(),
                    isDiskHealthy(),
                    context.suspicion().listSuspectedNodeIds(),
                    puller.listReports(),
                    getStatistics(),
                    partitionUsage,
                    fetcher.listUnavailableDigests(),
                    List.of(),
                    List.of(),
                    List.of());
        }

        @Override
        public void setRepairBudget(long bytesPerSecond) {
            throttle.setBudget(bytesPerSecond);
        }
    }
}
