package io.epochstore.node;

import io.epochstore.core.Digest;
import io.epochstore.core.admission.Deadline;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.LedgerRequest.Heartbeat;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.node.diagnostics.DiagnosticsReporter;
import io.epochstore.node.membership.ControlHandler;
import io.epochstore.node.membership.CutoffApplier;
import io.epochstore.node.membership.HeartbeatSender;
import io.epochstore.node.membership.LeaseKeeper;
import io.epochstore.node.membership.LedgerDirectory;
import io.epochstore.node.membership.LedgerLocator;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.MajorityCheck;
import io.epochstore.node.membership.MapAnnouncer;
import io.epochstore.node.membership.MapWatcher;
import io.epochstore.node.membership.NodeConfig;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.node.membership.RecentDigests;
import io.epochstore.node.membership.Registrar;
import io.epochstore.node.membership.StopCause;
import io.epochstore.node.membership.Suspicion;
import io.epochstore.node.membership.UsageReporter;
import io.epochstore.node.membership.ViewPersister;
import io.epochstore.node.replica.ConfirmedCopies;
import io.epochstore.node.replica.ExistenceHandler;
import io.epochstore.node.replica.GatewayTraffic;
import io.epochstore.node.replica.ListHandler;
import io.epochstore.node.replica.ReadHandler;
import io.epochstore.node.replica.RequestRelay;
import io.epochstore.node.replica.RetryMeter;
import io.epochstore.node.replica.TrafficMeter;
import io.epochstore.node.replica.UploadPacer;
import io.epochstore.node.replica.UploadRegistry;
import io.epochstore.node.replica.WriteAcknowledger;
import io.epochstore.node.replica.WriteAgeTable;
import io.epochstore.node.replica.WriteForwarder;
import io.epochstore.node.replica.WriteHandler;
import io.epochstore.node.replica.WriteWaits;
import io.epochstore.node.sync.SyncService;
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

    private final NodeConfig config;
    private final NodeContext context;
    private final LocalView view;
    private final TrafficMeter readMeter = new TrafficMeter();
    private final TrafficMeter writeMeter = new TrafficMeter();
    private final WriteAcknowledger acknowledger;
    private final RetryMeter retryMeter;

    private final LedgerDirectory directory;
    private final ViewPersister persister;
    private final Registrar registrar;
    private final MapWatcher mapWatcher;
    private final MajorityCheck majorityCheck;
    private final HeartbeatSender heartbeats;
    private final CutoffApplier cutoffApplier;
    private final LeaseKeeper lease;
    private final MapAnnouncer mapAnnouncer;

    private final UploadPacer uploadPacer;
    private final UploadRegistry uploads;
    private final WriteAgeTable writeAges;
    private final ControlHandler controlHandler;
    private final ReadHandler readHandler;
    private final ExistenceHandler existenceHandler;
    private final ListHandler listHandler;
    private final WriteHandler writeHandler;
    private final WriteForwarder forwarder;
    private final RequestRelay requestRelay;
    private final SyncService sync;

    private GatewayTraffic gatewayTraffic = new GatewayTraffic();
    private Consumer<StopCause> fatalErrorHandler = cause -> {
        throw new IllegalStateException(cause.message());
    };
    private long activeIncarnation;
    private volatile long reportedEpoch;

    public StorageNode(
            NodeConfig config,
            EventLoop loop,
            Transport transport,
            ProbeSocket probeSocket,
            BlobStore store,
            Suspicion suspicion) {
        this.config = config;
        view = new LocalView(loop);
        view.setMarkSupplier(store::getHighWaterMark);
        context = new NodeContext(loop, transport, store, view, suspicion, new RecentDigests(loop));
        view.addListener(map -> applyClusterVersion(map, config.version()));
        view.addListener(this::applyMapToStore);

        directory = new LedgerDirectory(config.ledgerSeeds());
        persister = new ViewPersister(context, directory, config.version());
        mapWatcher = new MapWatcher(context, directory);
        majorityCheck = new MajorityCheck(context, directory, mapWatcher, probeSocket);
        lease = new LeaseKeeper(context, majorityCheck);
        mapAnnouncer = new MapAnnouncer(context, config.profile().endpoint(), majorityCheck);
        heartbeats = new HeartbeatSender(context, directory, mapWatcher, majorityCheck, new HeartbeatSource());
        view.addListener(map -> heartbeats.sendSoon());
        cutoffApplier = new CutoffApplier(context, heartbeats::sendUsageSoon);
        view.addListener(cutoffApplier::applyMap);

        uploadPacer = new UploadPacer(loop);
        writeAges = new WriteAgeTable(loop);
        uploads = new UploadRegistry(context, uploadPacer);
        sync = new SyncService(context, uploads::isReceiving, heartbeats::sendSoon);
        var retirement = new Retirement(context, sync, config.profile().endpoint(), this::stopNode);
        registrar = new Registrar(context, config, directory, majorityCheck, retirement::startHandover, this::stopNode);

        controlHandler = new ControlHandler(context, registrar, lease);
        readHandler = new ReadHandler(context, config.cacheBytes(), readMeter, sync::recordClientLatency);
        var confirmedCopies = new ConfirmedCopies(context, lease);
        existenceHandler = new ExistenceHandler(context, lease, majorityCheck, confirmedCopies);
        listHandler = new ListHandler(context);
        retryMeter = new RetryMeter(loop);
        acknowledger = new WriteAcknowledger(context, majorityCheck, confirmedCopies, writeMeter, latencyNanos -> {
            sync.recordWriteLatency(latencyNanos);
            uploadPacer.recordWriteLatency(latencyNanos);
            majorityCheck.recordDiskWait(latencyNanos);
        });
        writeHandler = new WriteHandler(context, majorityCheck, uploads, acknowledger, retryMeter);
        forwarder = new WriteForwarder(context, this);
        requestRelay = new RequestRelay(context, readMeter);
    }

    /** Registers with the ledger and starts the background work. The store has been recovered. */
    public void start() {
        persister.start();
        mapWatcher.start(majorityCheck::testLedgerSilence);
        registrar.start();
        majorityCheck.refresh();
        lease.start();
        mapAnnouncer.start();
        new LedgerLocator(context, directory, majorityCheck).start();
        existenceHandler.start();
        uploadPacer.start();
        uploads.start();
        sync.start();
        context.loop().scheduleRepeating(LATENCY_WINDOW_NANOS, () -> {
            readMeter.closeWindow(gatewayTraffic.reads());
            writeMeter.closeWindow(gatewayTraffic.writes());
        });
    }

    /** Starts the reports for operators, which the protocol does not need. */
    public void startDiagnostics(DiagnosticsReporter.Sources sources) {
        new DiagnosticsReporter(context, directory, sources, sync::getMovedBytes).start();
    }

    @Override
    public void handleRequest(Request request, Consumer<Response> responder) {
        handleRequest(request, Deadline.NONE, responder);
    }

    @Override
    public void handleRequest(Request request, long deadlineNanos, Consumer<Response> responder) {

        switch (request) {
            case BlobRequest.ReadInline read -> readHandler.handleReadInline(read, responder);
            case BlobRequest.Put put -> writeHandler.handlePut(put, deadlineNanos, responder);
            case BlobRequest.Read read -> readHandler.handleRead(read, responder);
            case BlobRequest.ReportDamage report -> readHandler.handleDamageReport(report.digest(), responder);
            case BlobRequest.ReportDownload _ -> responder.accept(Response.DONE);
            case BlobRequest.CheckDigests check -> existenceHandler.handleCheckDigests(check, responder);
            case BlobRequest.LocateBlobs locate -> existenceHandler.handleLocateBlobs(locate, responder);
            case BlobRequest.ListBlobs list -> listHandler.handleListBlobs(list, responder);
            case BlobRequest.Commit commit -> writeHandler.handleCommit(commit, responder);
            case BlobRequest.StageChunk chunk -> writeHandler.handleStageChunk(chunk, responder);
            case BlobRequest.OpenUpload open -> writeHandler.handleOpenUpload(open, responder);
            case BlobRequest.CheckUploadProgress _ -> responder.accept(uploads.checkProgress());
            case BlobRequest.ExchangeWriteAge exchange -> responder.accept(writeAges.exchangeAge(exchange));
            case BlobRequest.AbortUpload abort -> {
                uploads.abortUpload(abort.uploadId());
                responder.accept(Response.DONE);
            }
            case BlobRequest.Forward forward ->
                forwarder.forwardWrite(forward.write(), forward.timeoutMillis(), responder);
            case BlobRequest.Relay relay -> requestRelay.relayRequest(relay, responder);
            case BlobRequest.GetFreshEpoch _ ->
                majorityCheck.readFreshEpoch(epoch ->
                        responder.accept(epoch == 0 ? majorityCheck.createFailure() : new Response.FreshEpoch(epoch)));
            case SyncRequest syncRequest -> sync.handleRequest(syncRequest, responder);
            case Request.GetMap getMap -> view.awaitUpdate(getMap.afterEpoch(), responder);
            case Request.Ping _ -> responder.accept(controlHandler.answerPing());
            case Request.PaddedPing _ -> responder.accept(controlHandler.answerPaddedPing());
            case Request.PingPeer ping -> controlHandler.pingPeer(ping.nodeId(), responder);
            case Request.GetInventory _ ->
                responder.accept(controlHandler.createInventory(config.version(), lease.hasLease()));
            case Request.GetLedgerAddresses _ ->
                responder.accept(new Response.LedgerAddresses(directory.listMembers()));
            case Request.RaiseMark raise -> controlHandler.raiseMark(raise.mark(), responder);
            case Request.AnnounceMap(long epoch, Endpoint source) -> {
                mapWatcher.observeAnnouncement(epoch, source);
                responder.accept(Response.DONE);
            }
            case EntryRequest _ ->
                responder.accept(view.createFailure(ErrorCode.WRONG_TARGET, "this node stores no cache entries"));
            case LedgerRequest _, Request.MemberCall _ ->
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

    /** See {@link LocalView#setRoutingListener}. */
    public void setRoutingListener(Consumer<ClusterMap> listener) {
        view.setRoutingListener(listener);
    }

    /** Sets what is told that the node can never serve, such as after the ledger refused its registration. */
    public void setFatalErrorHandler(Consumer<StopCause> handler) {
        fatalErrorHandler = handler;
    }

    /** Sets the traffic that {@link #getStatistics} adds to the replica's. */
    public void setGatewayTraffic(GatewayTraffic traffic) {
        gatewayTraffic = traffic;
    }

    public boolean isDiskHealthy() {
        return controlHandler.isDiskHealthy();
    }

    public NodeStatistics getStatistics() {
        StoreStatus status = context.store().getStatus();
        IntSummaryStatistics backfill = sync.summarizeBackfill();
        return new NodeStatistics(
                status.blobCount(),
                status.usedBytes(),
                status.freeBytes(),
                status.allocatedBytes(),
                status.damagedBlobCount(),
                sync.getMovedBytes(),
                (int) backfill.getCount(),
                Math.min(backfill.getMin(), ReplicaSet.SIZE),
                readMeter.getRequestCount() + gatewayTraffic.reads().getRequestCount(),
                readMeter.getByteCount() + gatewayTraffic.reads().getByteCount(),
                writeMeter.getRequestCount() + gatewayTraffic.writes().getRequestCount(),
                writeMeter.getByteCount() + gatewayTraffic.writes().getByteCount(),
                readMeter.getP99Micros(),
                writeMeter.getP99Micros(),
                TimeUnit.NANOSECONDS.toMicros(retryMeter.getRetryNanos()));
    }

    public WriteWaits getWriteWaits() {
        return acknowledger.getWaits();
    }

    private void stopNode(StopCause cause) {
        fatalErrorHandler.accept(cause);
    }

    private void applyClusterVersion(ClusterMap map, ProcessVersion version) {
        if (map.clusterVersion() > version.maxVersion()) {
            String message = "the cluster has committed version %d, but this node runs %s"
                    .formatted(map.clusterVersion(), version);
            stopNode(new StopCause(StopCause.Kind.PERMANENT_FAILURE, message));
        } else {
            context.store().setClusterVersion(map.clusterVersion());
        }
    }

    private void applyMapToStore(ClusterMap map) {
        reportedEpoch = view.getReportedEpoch();
        context.store()
                .setScrubMaxAge(map.getVerificationMaxAgeNanos(), map.settings().getValue(Setting.REPAIR_NODE_RATE));
        context.store().setScrubRate(map.settings().getValue(Setting.SCRUB_RATE));
        if (view.isRegistered() && view.getSelf().incarnation() != activeIncarnation) {
            activeIncarnation = view.getSelf().incarnation();
            context.store().activate(activeIncarnation, map.partitionBits());
        }
    }

    private final class HeartbeatSource implements HeartbeatSender.Source {
        @Override
        public Heartbeat createHeartbeat(UsageReporter.Usage usage) {
            NodeInfo self = view.getSelf();
            return new Heartbeat(
                    self.id(),
                    self.incarnation(),
                    view.getReportedEpoch(),
                    isDiskHealthy(),
                    context.suspicion().listSuspectedNodeIds(),
                    sync.listReports(),
                    getStatistics(),
                    usage.partitionUsage(),
                    sync.listUnavailableDigests(),
                    sync.listHolderReports(),
                    context.store().listDamagedPartitions(),
                    sync.listLaggingPartitions(),
                    config.credentialStatus().get(),
                    config.bootId(),
                    sync.listUnverifiedPartitions(),
                    listDamagedDigests(),
                    usage.claimUsage(),
                    cutoffApplier.getAppliedEpoch(),
                    sync.listSpacelessPartitions(),
                    usage.part());
        }

        private List<Digest> listDamagedDigests() {
            long damagedCount = context.store().getStatus().damagedBlobCount();
            return damagedCount == 0 || damagedCount > Heartbeat.MAX_DAMAGED_DIGESTS
                    ? List.of()
                    : context.store().listDamagedCopies(0, Heartbeat.MAX_DAMAGED_DIGESTS).stream()
                            .map(LogPage.Entry::digest)
                            .toList();
        }

        @Override
        public void setRepairBudget(long bytesPerSecond) {
            sync.setRepairBudget(bytesPerSecond);
        }

        @Override
        public void setReferenceTime(long referenceMillis) {
            sync.setReferenceTime(referenceMillis);
        }
    }
}
