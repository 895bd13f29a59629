package io.epochstore.client.routing;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What the {@link PeerPath}s of one client share: one timer for their silence checks, and the choice of relays. */
final class PathMonitor {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Leaves an operation the time to find a relay within its timeout. */
    private static final long MAX_CONGESTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Below a read's timeout, after which its path has no pending request to watch. */
    private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    /** Above the longest interval between the ticks of an operation. */
    private static final long LONG_WAIT_EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final EventLoop loop;
    private final LinkWindow linkWindow;
    private final MapHistory history;
    private final RequestBudget pingBudget;
    private final LongSupplier congestionDelayNanos;
    private List<PeerPath> watchedPaths = new ArrayList<>();
    private @Nullable Endpoint lastResponder;
    private boolean isCheckScheduled;
    private long longWaitEndNanos;

    PathMonitor(
            EventLoop loop,
            MapHistory history,
            RequestBudget pingBudget,
            LongSupplier congestionDelayNanos,
            LinkWindow linkWindow) {
        this.linkWindow = linkWindow;
        this.congestionDelayNanos = congestionDelayNanos;
        this.loop = loop;
        this.history = history;
        this.pingBudget = pingBudget;
        longWaitEndNanos = loop.readNanos();
    }

    void recordCallerWait(long waitNanos) {
        if (waitNanos >= LONG_WAIT_NANOS) {
            longWaitEndNanos = loop.readNanos() + LONG_WAIT_EXPIRY_NANOS;
        }
    }

    /**
     * Whether a path is tested although its requests are acknowledged, since a proxy may acknowledge what it cannot deliver. That is only
     * worth the pings while a caller waits. On a congested link it is the response that is lost.
     */
    boolean isDeliveryDoubtful(long silenceNanos) {
        return linkWindow.isCongested() || (silenceNanos >= LONG_WAIT_NANOS && loop.readNanos() - longWaitEndNanos < 0);
    }

    /** Returns whether a path may send a ping or search for a relay. In an overload, every path looks silent. */
    boolean tryAcquirePing() {
        return pingBudget.tryAcquireToken();
    }

    /** Returns the silence that a saturated link explains. A relay would then only have the pending responses sent again. */
    long getCongestionDelayNanos() {
        return Math.min(congestionDelayNanos.getAsLong(), MAX_CONGESTION_DELAY_NANOS);
    }

    /** Calls {@link PeerPath#checkSilence} once, after up to the interval. */
    void watchPath(PeerPath path) {
        watchedPaths.add(path);
        if (!isCheckScheduled) {
            isCheckScheduled = true;
            loop.schedule(CHECK_INTERVAL_NANOS, this::checkPaths);
        }
    }

    void recordDirectAnswer(Endpoint responder) {
        lastResponder = responder;
    }

    /** Returns the node that has answered last, which the client reaches, and a random one, in case that cannot relay. */
    List<Endpoint> selectRelays(Endpoint target) {
        ClusterMap map = history.findMap();
        List<Endpoint> candidates = map == null
                ? List.of()
                : map.nodes().stream()
                        .filter(node -> node.isLive() && !node.endpoint().equals(target))
                        .map(NodeInfo::endpoint)
                        .toList();
        if (candidates.isEmpty()) {
            return List.of();
        }
        Endpoint randomRelay = candidates.get(loop.getRandom().nextInt(candidates.size()));
        return lastResponder == null || lastResponder.equals(target) || lastResponder.equals(randomRelay)
                ? List.of(randomRelay)
                : List.of(lastResponder, randomRelay);
    }

    private void checkPaths() {
        isCheckScheduled = false;
        List<PeerPath> paths = watchedPaths;
        watchedPaths = new ArrayList<>();
        paths.forEach(PeerPath::checkSilence);
    }
}
