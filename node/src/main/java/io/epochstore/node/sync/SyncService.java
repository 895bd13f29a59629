package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.message.LedgerRequest.SyncReport;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.node.NodeContext;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Everything that moves copies between storage nodes: sync (P7), the repair of damaged copies, and release (P10). */
public final class SyncService {
    private final NodeContext context;
    private final RepairThrottle throttle;
    private final BlobFetcher fetcher;
    private final LogServer logServer;
    private final LogAnnouncer announcer;
    private final LogPuller puller;
    private final Releaser releaser;
    private long incarnation;

    /**
     * Adds listeners to the view, which must follow the one that activates the store.
     *
     * @param isReceiving whether a client is sending a blob to this node, so that a fetch would move it twice
     * @param reportListener runs when the next heartbeat has a new report
     */
    public SyncService(NodeContext context, Predicate<Digest> isReceiving, Runnable reportListener) {
        this.context = context;
        var namedPartitions = new NamedPartitions();
        context.view().addListener(map -> namedPartitions.update(context.view()));
        throttle = new RepairThrottle(context.loop(), context.view());
        fetcher = new BlobFetcher(context, throttle, isReceiving);
        logServer = new LogServer(context, namedPartitions);
        announcer = new LogAnnouncer(context, namedPartitions);
        puller = new LogPuller(context, namedPartitions, fetcher, reportListener);
        releaser = new Releaser(context, fetcher);
        context.view().addListener(map -> {
            if (context.view().isRegistered() && context.view().getSelf().incarnation() != incarnation) {
                incarnation = context.view().getSelf().incarnation();
                fetcher.resetMovedBytes();
            }
        });
    }

    public void start() {
        announcer.start();
        releaser.start();
        new DamageRepairer(context, fetcher).start();
    }

    public void handleRequest(SyncRequest request, Consumer<Response> responder) {
        switch (request) {
            case SyncRequest.PullLogs pull -> logServer.handlePull(pull, responder);
            case SyncRequest.FetchBlobs fetch -> logServer.handleFetch(fetch, responder);
            case SyncRequest.ConfirmHeld confirm -> releaser.handleConfirm(confirm, responder);
            case SyncRequest.AnnounceLogs announcement -> {
                puller.handleAnnouncement(announcement);
                responder.accept(Response.DONE);
            }
        }
    }

    /** Records the service time of a small client request. Background work yields while it is high. */
    public void recordClientLatency(long latencyNanos) {
        throttle.recordClientLatency(latencyNanos);
    }

    public void setRepairBudget(long bytesPerSecond) {
        throttle.setBudget(bytesPerSecond);
    }

    public List<SyncReport> listReports() {
        return puller.listReports();
    }

    /** Returns blobs that every reachable holder recently failed to supply. */
    public List<Digest> listUnavailableDigests() {
        return fetcher.listUnavailableDigests();
    }

    /** Returns the bytes that this incarnation has fetched for backfill and repair. */
    public long getMovedBytes() {
        return fetcher.getMovedBytes();
    }

    /** Summarizes the live copies of the partitions that this node is catching up on. */
    public IntSummaryStatistics summarizeBackfill() {
        return puller.summarizeBackfill();
    }
}
