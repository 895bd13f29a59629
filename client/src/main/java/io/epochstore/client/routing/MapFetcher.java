package io.epochstore.client.routing;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.MapUpdate;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches newer maps from storage nodes. However many responses report a new epoch, one request fetches it. A further
 * request starts only if the pending ones are overdue, so a node that pauses at that moment does not stall writes.
 */
final class MapFetcher {
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Doubles with each pending request. */
    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** The least time after a request that brought nothing, while a newer map is known to exist. */
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The least time between requests while no newer map is known to exist. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A client that has waited this long for its first map asks several seeds at once. A TLS handshake takes less. */
    private static final long SEED_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** It then asks all seeds in this many batches, which takes about 2 s. */
    private static final int SEED_BATCH_COUNT = 5;

    /** In a lasting outage or overload, the batches ask each seed once in this time. */
    private static final double SEED_BUDGET_REFILL_SECONDS = 10;

    private final Router router;
    private final EventLoop loop;
    private final MapHistory history;
    private final RequestBudget pollBudget;
    private final RequestBudget seedBudget;

    /** Starts at the first epoch, which every cluster has. */
    private long highestKnownEpoch = 1;

    private int pendingCount;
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
        return history.getEpoch() < highestKnownEpoch;
    }

    @Nullable
    Failure findLastFailure() {
        return lastFailure;
    }

    /** Fetches {@code epoch}, which {@code source} has reported. */
    void fetchEpoch(long epoch, Peer source) {
        highestKnownEpoch = Math.max(highestKnownEpoch, epoch);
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
        for (int count = 1; count < batchSize && seedBudget.tryAcquireToken(); count++) {
            askAnyNode();
        }
    }

    private boolean isRequestDue() {
        long intervalNanos = pendingCount == 0 ? 0 : OVERDUE_NANOS << Math.min(pendingCount - 1, 5);
        if (!isBehind()) {
            intervalNanos = Math.max(intervalNanos, POLL_INTERVAL_NANOS);
        } else if (unsuccessfulFetchCount > 0) {
            intervalNanos = Math.max(intervalNanos, RETRY_INTERVAL_NANOS);
        }
        // Uses the absolute value, because lastStartNanos is arbitrary before the first request.
        return Math.abs(loop.readNanos() - lastStartNanos) >= intervalNanos;
    }

    private void askAnyNode() {
        Peer source = router.chooseMapSource();
        if (source != null) {
            sendRequest(source);
        }
    }

    private void sendRequest(Peer source) {
        lastStartNanos = loop.readNanos();
        if (pendingCount++ == 0) {
            pendingSinceNanos = lastStartNanos;
        }
        source.sendRequest(Lane.INTERACTIVE, new GetMap(history.getEpoch(), 0), REQUEST_TIMEOUT_NANOS, response -> {
            pendingCount--;
            handleResponse(response);
        });
    }

    private void handleResponse(Response response) {
        if (!(response instanceof Failure failure)) {
            lastFailure = null;
        } else if (lastFailure == null
                || (failure.code() != ErrorCode.UNREACHABLE && failure.code() != ErrorCode.TIMEOUT)) {
            // A stopped seed must not hide why the others refuse this client.
            lastFailure = failure;
        }
        if (response instanceof MapUpdate update && history.applyUpdate(update)) {
            unsuccessfulFetchCount = 0;
            router.handleMapChange();
        } else {
            unsuccessfulFetchCount++;
        }
        // Each seed gets one immediate attempt. After that, the ticks of waiting operations pace the attempts.
        if (isBehind()
                && pendingCount == 0
                && unsuccessfulFetchCount < router.listSeeds().size()) {
            askAnyNode();
        }
    }
}
