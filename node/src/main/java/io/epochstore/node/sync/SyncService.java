package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.message.LedgerRequest.HolderReport;
import io.epochstore.core.message.LedgerRequest.SyncReport;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.node.membership.NodeContext;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Everything that moves copies between storage nodes: sync (P7), the repair of damaged copies, and release (P10). */
public final class SyncService {
    /** Below this share of the reads, a node counts as being filled. */
    private static final double FILLED_READ_SHARE = 0.9;

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions = new AssignedPartitions();
    private final RepairThrottle fetchThrottle;
    private final RepairThrottle urgentVerificationThrottle;
    private final RepairThrottle backgroundVerificationThrottle;
    private final UnavailableBlobs unavailableBlobs;
    private final BlobFetcher fetcher;
    private final LogServer logServer;
    private final LogAnnouncer announcer;
    private final LagDetector lagDetector;
    private final LogPuller puller;
    private final MissedWriteForwarder forwarder;
    private final HolderReporter holderReporter;
    private final Releaser releaser;
    private final ReleaseConfirmer confirmer;
    private final MaintenanceVerifier maintenanceVerifier;
    private long incarnation;
    private boolean isFilling;

    /**
     * Adds listeners to the view, which must follow the one that activates the store.
     *
     * @param isReceiving whether a client is sending a blob to this node, so that a fetch would move it twice
     * @param reportListener runs when the next heartbeat has a new report
     */
    public SyncService(NodeContext context, Predicate<Digest> isReceiving, Runnable reportListener) {
        this.context = context;
        context.view().addListener(map -> assignedPartitions.update(context.view()));
        fetchThrottle = new RepairThrottle(context.loop(), context.view());
        urgentVerificationThrottle = RepairThrottle.createUrgent(context.loop(), context.view());
        backgroundVerificationThrottle = new RepairThrottle(context.loop(), context.view());
        var urgentVerifier = new CopyVerifier(context, urgentVerificationThrottle);
        var backgroundVerifier = new CopyVerifier(context, backgroundVerificationThrottle);

        unavailableBlobs = new UnavailableBlobs(context);
        fetcher = new BlobFetcher(context, fetchThrottle, urgentVerifier, unavailableBlobs, isReceiving);
        logServer = new LogServer(context, assignedPartitions);
        announcer = new LogAnnouncer(context, assignedPartitions);
        lagDetector = new LagDetector(context, assignedPartitions, isReceiving);
        puller = new LogPuller(context, assignedPartitions, fetcher, lagDetector, reportListener);

        forwarder = new MissedWriteForwarder(context, assignedPartitions, fetcher);
        holderReporter = new HolderReporter(context, assignedPartitions);
        releaser = new Releaser(context, holderReporter::invalidateReports);
        confirmer = new ReleaseConfirmer(context, fetcher, urgentVerifier, backgroundVerifier);
        maintenanceVerifier = new MaintenanceVerifier(context, assignedPartitions, urgentVerifier, reportListener);
        // Nobody waits for such a release, so it must not take the disk from a fill, a retire or a maintenance.
        backgroundVerificationThrottle.suspendFloorWhile(() -> urgentVerificationThrottle.isInUse()
                || puller.summarizeBackfill().getCount() > 0);
        unavailableBlobs.addDiscardListener(puller::restartPartition);
        unavailableBlobs.addDiscardListener(_ -> holderReporter.invalidateReports());
        context.view().addListener(_ -> followIncarnation());
        context.view().addListener(_ -> {
            double readShare = assignedPartitions.computeReadShare(context.view());
            isFilling = readShare < FILLED_READ_SHARE;
            fetchThrottle.setReadShare(readShare);
        });
    }

    public void start() {
        announcer.start();
        releaser.start();
        forwarder.start();
        new LogPoller(context, puller).start();
        new DamageRepairer(context, fetcher, unavailableBlobs).start();
    }

    /**
     * Hands every blob of a retired data directory over by P10, and runs {@code completion} once the store is empty. The
     * process must keep following the maps, and serve reads and fetches at {@code endpoint}.
     *
     * @param retiredEpoch an epoch in which the ledger had retired the directory
     */
    public void startHandover(Endpoint endpoint, long retiredEpoch, Runnable completion) {
        new Handover(context, releaser, endpoint, retiredEpoch, completion).start();
    }

    private void followIncarnation() {
        if (context.view().isRegistered() && context.view().getSelf().incarnation() != incarnation) {
            incarnation = context.view().getSelf().incarnation();
            fetcher.resetMovedBytes();
        }
    }

    public void handleRequest(SyncRequest request, Consumer<Response> responder) {
        switch (request) {
            case SyncRequest.PullLogs pull -> logServer.handlePull(pull, responder);
            case SyncRequest.FetchBlobs fetch -> logServer.handleFetch(fetch, responder);
            case SyncRequest.ConfirmHeld confirm -> confirmer.handleConfirm(confirm, responder);
            case SyncRequest.SyncPartitions sync ->
                SyncProbe.handleRequest(context, fetcher, forwarder, assignedPartitions, sync, responder);
            case SyncRequest.AnnounceLogs announcement -> {
                puller.handleAnnouncement(announcement);
                responder.accept(Response.DONE);
            }
        }
    }

    /** Records the service time of a small client request. Background work yields while it is high. */
    public void recordClientLatency(long latencyNanos) {
        fetchThrottle.recordClientLatency(latencyNanos);
        recordLatencyForVerification(latencyNanos);
    }

    private void recordLatencyForVerification(long latencyNanos) {
        urgentVerificationThrottle.recordClientLatency(latencyNanos);
        backgroundVerificationThrottle.recordClientLatency(latencyNanos);
    }

    /** As {@link #recordClientLatency}, for the time that a small write has waited for the disk. */
    public void recordWriteLatency(long latencyNanos) {
        recordLatencyForVerification(latencyNanos);
        // Two other members acknowledge the write meanwhile, so only the mean latency limits a fill.
        fetchThrottle.recordClientLatency(isFilling ? 0 : latencyNanos);
        fetchThrottle.recordWriteLatency(latencyNanos);
        backgroundVerificationThrottle.recordWriteLatency(latencyNanos);
    }

    public void setRepairBudget(long bytesPerSecond) {
        fetchThrottle.setBudget(bytesPerSecond);
    }

    /** Takes the time of the ledger's leader, in Unix milliseconds. */
    public void setReferenceTime(long referenceMillis) {
        context.store().setReferenceTime(referenceMillis);
        maintenanceVerifier.handleReferenceTime();
    }

    public List<SyncReport> listReports() {
        return puller.listReports();
    }

    /** Returns this node's corrections to the map's former holders. */
    public List<HolderReport> listHolderReports() {
        return holderReporter.listReports();
    }

    /** Returns the partitions in which this node, or its substitute while it is full, has not kept up with its peers. */
    public List<Integer> listLaggingPartitions() {
        return Stream.concat(
                        lagDetector.listLaggingPartitions(puller.listPartitions()).stream(),
                        forwarder.streamPendingPartitions())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the partitions in which sync lacks the space for a blob. */
    public List<Integer> listSpacelessPartitions() {
        return fetcher.listSpacelessPartitions();
    }

    /** Returns the partitions that this node has yet to verify for a peer's maintenance. */
    public List<Integer> listUnverifiedPartitions() {
        return maintenanceVerifier.listUnverifiedPartitions();
    }

    /** Returns blobs that every reachable holder recently failed to supply. */
    public List<Digest> listUnavailableDigests() {
        return unavailableBlobs.listDigests();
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
