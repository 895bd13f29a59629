package io.epochstore.bench.run;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.MapTimeline;
import io.epochstore.bench.event.LocalFaults;
import io.epochstore.common.Polling;
import io.epochstore.common.WaitTimeoutException;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.net.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows the cluster map by polling the storage nodes in turn, on both sides of a partition. */
public final class MapObserver implements AutoCloseable {
    private static final long POLL_INTERVAL_NANOS = 20_000_000;
    private static final long REQUEST_TIMEOUT_NANOS = 2 * RunClock.NANOS_PER_SECOND;

    private final NettyEventLoop loop;
    private final List<Endpoint> seeds;
    private final List<Transport> transports = new ArrayList<>();
    private final MapHistory history = new MapHistory();
    private volatile @Nullable ClusterMap latestMap;
    private volatile Consumer<ClusterMap> listener = _ -> {};
    private volatile String lastError = "no answer";
    private int pendingCount;

    /** Returns once a map with a placement is known. */
    public MapObserver(ClusterAccess access) {
        this.loop = access.createLoop("bench-observer");
        this.seeds = access.seeds();
        transports.add(access.createTransport(loop, null));
        if (access.isPartitionable()) {
            transports.add(access.createTransport(loop, LocalFaults.getObserverAddress()));
        }
        loop.execute(() -> loop.scheduleRepeating(POLL_INTERVAL_NANOS, this::pollNode));
        try {
            Polling.waitUntil(
                    "the cluster map", Duration.ofSeconds(30), () -> latestMap != null && getMap().hasPlacement());
        } catch (WaitTimeoutException e) {
            close();
            throw new BenchException("no storage node has a cluster map with a placement: %s", lastError);
        }
    }

    public ClusterMap getMap() {
        return Objects.requireNonNull(latestMap);
    }

    /** Returns a timeline that begins with the present map and receives all later ones. */
    MapTimeline startTimeline(RunClock clock) {
        MapTimeline timeline = new MapTimeline(getMap());
        listener = map -> timeline.addMap(clock.readNanos(), map);
        timeline.addMap(clock.readNanos(), getMap());
        return timeline;
    }

    @Override
    public void close() {
        loop.close();
    }

    private void pollNode() {
        ClusterMap map = latestMap;
        if (map == null && pendingCount >= 2) {
            return; // Each answer is a whole snapshot.
        }
        Endpoint target = map == null || map.nodes().isEmpty()
                ? chooseElement(seeds)
                : chooseElement(map.nodes()).endpoint();
        pendingCount++;
        chooseElement(transports)
                .sendRequest(
                        target,
                        Lane.BULK,
                        new Request.GetMap(history.getEpoch(), 0),
                        REQUEST_TIMEOUT_NANOS,
                        this::handleResponse);
    }

    private void handleResponse(Response response) {
        pendingCount--;
        if (response instanceof Response.MapUpdate update && history.applyUpdate(update)) {
            latestMap = history.findMap();
            listener.accept(getMap());
        } else if (response instanceof Response.Failure failure) {
            lastError = failure.code() + " " + failure.message();
        }
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(loop.getRandom().nextInt(elements.size()));
    }
}
