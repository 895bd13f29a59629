package io.epochstore.client.routing;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request.AnnounceMap;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.MapUpdate;
import io.epochstore.core.rpc.ConnectionState;
import io.epochstore.core.rpc.SentRequest;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches newer maps from storage nodes. However many responses report a new epoch, one request fetches it. A further
 * request starts only if the pending ones are overdue, so a node that pauses at that moment does not stall writes.
 * Each answer is the whole update, so on a slow link a further request delays the pending one. See {@code
 * journal/bugs/map-fetches-sustain-overload.md}.
 *
 * <p>A gateway only tells its node of the epoch. The node gets the map, from the ledger if it can, and passes it on.
 */
final class MapFetcher {
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A request is overdue after the duration of the last fetch, within these limits. That doubles with each pending request. */
    private static final long MIN_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final long MAX_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(256);

    /** Replaces that time while an answer is arriving, since its source may have a slow link of its own. It doubles likewise. */
    private static final long TRANSFER_OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * Replaces it likewise while a source that has accepted the connection is in its TLS handshake. It is probably busy with those of
     * other new clients, and so are the other seeds.
     */
    private static final long HANDSHAKE_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Leaves an operation the time to try several paused seeds. */
    private static final long MAX_HANDSHAKE_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The least time after a request that brought nothing, while a newer map is known to exist. */
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The least time between requests while no newer map is known to exist. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A client that has waited this long for its first map asks several seeds at once. A TLS handshake takes less. */
    private static final long SEED_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** It then asks all seeds in this many batches, which takes about 2 s. */
    private static final int SEED_BATCH_COUNT = 5;

    /** The limit of a batch while seeds accept connections, each of which costs one of them a handshake. */
    private static final int MAX_BUSY_SEED_BATCH_SIZE = 3;

    /** In a lasting outage or overload, the batches ask each seed once in this time. */
    private static final double SEED_BUDGET_REFILL_SECONDS = 10;

    /** A reported epoch may be false. It is forgotten after this time, unless a node reports it again. */
    private static final long REPORT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Router router;
    private final EventLoop loop;
    private final MapHistory history;
    private final RequestBudget pollBudget;
    private final RequestBudget seedBudget;

    /** Starts at the first epoch, which every cluster has. */
    private long highestKnownEpoch = 1;

    private final List<SentRequest> pendingRequests = new ArrayList<>();
    private long overdueNanos = MIN_OVERDUE_NANOS;
    private long lastReportNanos;
    private boolean isAnnouncing;
    private int unsuccessfulFetchCount;
    private long lastStartNanos;
    private long pendingSinceNanos;
    private @Nullable Failure lastFailure;

    MapFetcher(Router router, EventLoop loop, MapHistory history, RequestBudget pollBudget) {
        this.router = router;
        this.loop = loop;
        this.history = history;
        this.pollBudget = pollBudget;
        int seedCount = router.listSeeds().size();
        seedBudget = new RequestBudget(loop, () -> 0, seedCount, seedCount / SEED_BUDGET_REFILL_SECONDS, 0);
    }

    boolean isBehind() {
        if (history.getEpoch() < highestKnownEpoch && loop.readNanos() - lastReportNanos >= REPORT_EXPIRY_NANOS) {
            highestKnownEpoch = 1;
        }
        return history.getEpoch() < highestKnownEpoch;
    }

    @Nullable
    Failure findLastFailure() {
        return lastFailure;
    }

    /** Fetches {@code epoch}, which {@code source} has reported. */
    void fetchEpoch(long epoch, Peer source) {
        if (!isBehind() || epoch >= highestKnownEpoch) {
            highestKnownEpoch = epoch;
            lastReportNanos = loop.readNanos();
        }
        if (isRequestDue()) {
            sendRequest(source);
        }
    }

    void refreshMap() {
        if (isRequestDue() && (isBehind() || pollBudget.tryAcquireToken())) {
            askAnyNode();
            if (history.findMap() == null && loop.readNanos() - pendingSinceNanos >= SEED_SILENCE_NANOS) {
                askSeedBatch();
            }
        }
    }

    private void askSeedBatch() {
        int batchSize = Math.ceilDiv(router.listSeeds().size(), SEED_BATCH_COUNT);
        if (countHandshakes() > 0) {
            batchSize = Math.min(batchSize, MAX_BUSY_SEED_BATCH_SIZE);
        }
        for (int count = 1; count < batchSize && seedBudget.tryAcquireToken(); count++) {
            askAnyNode();
        }
    }

    private boolean isRequestDue() {
        long intervalNanos = computeOverdueNanos();
        if (!isBehind()) {
            intervalNanos = Math.max(intervalNanos, POLL_INTERVAL_NANOS);
        } else if (unsuccessfulFetchCount > 0) {
            intervalNanos = Math.max(intervalNanos, RETRY_INTERVAL_NANOS);
        }
        // Uses the absolute value, because lastStartNanos is arbitrary before the first request.
        return Math.abs(loop.readNanos() - lastStartNanos) >= intervalNanos;
    }

    private long computeOverdueNanos() {
        if (pendingRequests.isEmpty()) {
            return 0;
        }
        long nowNanos = loop.readNanos();
        long transferCount = pendingRequests.stream()
                .filter(request -> request.isInTransfer(nowNanos))
                .count();
        if (transferCount > 0) {
            return TRANSFER_OVERDUE_NANOS << Math.min(transferCount - 1, 5);
        }
        long handshakeCount = countHandshakes();
        return handshakeCount > 0
                ? Math.min(handshakeCount * HANDSHAKE_OVERDUE_NANOS, MAX_HANDSHAKE_OVERDUE_NANOS)
                : Math.min(overdueNanos << Math.min(pendingRequests.size() - 1, 5), MAX_OVERDUE_NANOS);
    }

    private long countHandshakes() {
        return pendingRequests.stream()
                .filter(request -> request.transport().getConnectionState(request.target(), request.lane())
                        == ConnectionState.HANDSHAKING)
                .count();
    }

    private void askAnyNode() {
        Peer source = router.chooseMapSource();
        if (source != null) {
            sendRequest(source);
        }
    }

    private void announceEpoch(Peer source) {
        lastStartNanos = loop.readNanos();
        if (!isBehind()) {
            // The answer reports the source's epoch.
            source.sendRequest(Lane.INTERACTIVE, new Ping(), REQUEST_TIMEOUT_NANOS, _ -> {});
        } else if (!isAnnouncing) {
            isAnnouncing = true;
            unsuccessfulFetchCount = 1;
            var announcement = new AnnounceMap(highestKnownEpoch, source.getEndpoint());
            router.listSeeds()
                    .getFirst()
                    .sendRequest(Lane.INTERACTIVE, announcement, REQUEST_TIMEOUT_NANOS, _ -> isAnnouncing = false);
        }
    }

    private void sendRequest(Peer source) {
        if (router.hasLocalNode()) {
            announceEpoch(source);
            return;
        }
        lastStartNanos = loop.readNanos();
        if (pendingRequests.isEmpty()) {
            pendingSinceNanos = lastStartNanos;
        }
        SentRequest request = source.createSentRequest(Lane.INTERACTIVE);
        pendingRequests.add(request);
        source.sendRequest(Lane.INTERACTIVE, new GetMap(history.getEpoch(), 0), REQUEST_TIMEOUT_NANOS, response -> {
            pendingRequests.remove(request);
            handleResponse(response, loop.readNanos() - request.sendNanos());
        });
    }

    private void handleResponse(Response response, long latencyNanos) {
        if (!(response instanceof Failure failure)) {
            lastFailure = null;
        } else if (lastFailure == null
                || (failure.code() != ErrorCode.UNREACHABLE && failure.code() != ErrorCode.TIMEOUT)) {
            // A stopped seed must not hide why the others refuse this client.
            lastFailure = failure;
        }
        if (response instanceof MapUpdate update && history.applyUpdate(update)) {
            unsuccessfulFetchCount = 0;
            overdueNanos = Math.clamp(latencyNanos, MIN_OVERDUE_NANOS, MAX_OVERDUE_NANOS);
            router.handleMapChange();
        } else {
            unsuccessfulFetchCount++;
        }
        // Each seed gets one immediate attempt. After that, the ticks of waiting operations pace the attempts.
        if (isBehind()
                && pendingRequests.isEmpty()
                && unsuccessfulFetchCount < router.listSeeds().size()) {
            askAnyNode();
        }
    }
}
