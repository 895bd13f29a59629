package io.epochstore.ledger.coordinator;

import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.MapUpdate;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code GetMap}, and holds the requests of nodes that are up to date until the next epoch.
 *
 * <p>A token bucket paces the answers. A large update to every node at once would take gigabytes of send buffers and
 * displace the answers to heartbeats. A node that has to wait gets the update from another member or a peer.
 */
final class MapPublisher {
    private static final int MAX_WAIT_MILLIS = 60_000;

    /** Beyond this, a request is answered at once. */
    private static final int MAX_POLLS = 16_384;

    private static final long MAX_BURST_BYTES = 32 << 20;

    /** 250 MB/s. */
    private static final long NANOS_PER_BYTE = 4;

    private static final long PACING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final Response OVER_BUDGET =
            new Response.Failure(ErrorCode.OVERLOADED, "the member is sending map updates at its maximum rate");

    /** A held request. */
    private record Poll(long afterEpoch, long deadlineNanos, Consumer<Response> responder) {}

    private final EventLoop loop;
    private final MapHistory history = new MapHistory();
    private List<Poll> polls = new ArrayList<>();

    /** When the bucket will be full again. */
    private long refillEndNanos;

    private boolean isPacingScheduled;

    MapPublisher(EventLoop loop) {
        this.loop = loop;
        refillEndNanos = loop.readNanos();
    }

    void handleGetMap(Request.GetMap request, Consumer<Response> responder) {
        boolean isBehind = history.getEpoch() > request.afterEpoch();
        if (isBehind && hasBudget()) {
            sendUpdate(history.createUpdate(request.afterEpoch()), responder);
        } else if (request.waitMillis() <= 0 || polls.size() >= MAX_POLLS) {
            responder.accept(isBehind ? OVER_BUDGET : history.createUpdate(request.afterEpoch()));
        } else {
            long waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(request.waitMillis(), MAX_WAIT_MILLIS));
            polls.add(new Poll(request.afterEpoch(), loop.readNanos() + waitNanos, responder));
            if (isBehind) {
                schedulePacing();
            }
        }
    }

    /** Publishes {@code map}, which {@code delta} led to unless that is null. */
    void publishMap(ClusterMap map, @Nullable MapDelta delta) {
        if (map.epoch() <= history.getEpoch()) {
            return;
        }
        if (delta == null) {
            history.adoptSnapshot(map);
        } else {
            history.adoptNext(map, delta);
        }
        answerDuePolls();
    }

    void answerDuePolls() {
        long nowNanos = loop.readNanos();
        Map<Long, MapUpdate> updatesByEpoch = new HashMap<>();
        List<Poll> held = polls;
        polls = new ArrayList<>();
        for (Poll poll : held) {
            boolean isBehind = history.getEpoch() > poll.afterEpoch();
            if (isBehind && hasBudget()) {
                sendUpdate(updatesByEpoch.computeIfAbsent(poll.afterEpoch(), history::createUpdate), poll.responder());
            } else if (nowNanos - poll.deadlineNanos() >= 0) {
                poll.responder().accept(isBehind ? OVER_BUDGET : history.createUpdate(poll.afterEpoch()));
            } else {
                polls.add(poll);
                if (isBehind) {
                    schedulePacing();
                }
            }
        }
    }

    private boolean hasBudget() {
        return refillEndNanos - loop.readNanos() < MAX_BURST_BYTES * NANOS_PER_BYTE;
    }

    private void sendUpdate(MapUpdate update, Consumer<Response> responder) {
        long byteCount = update.snapshot().getLength()
                + update.deltas().stream().mapToLong(NestedValue::getLength).sum();
        long nowNanos = loop.readNanos();
        refillEndNanos = nowNanos + Math.max(0, refillEndNanos - nowNanos) + byteCount * NANOS_PER_BYTE;
        responder.accept(update);
    }

    private void schedulePacing() {
        if (!isPacingScheduled) {
            isPacingScheduled = true;
            loop.schedule(PACING_INTERVAL_NANOS, () -> {
                isPacingScheduled = false;
                answerDuePolls();
            });
        }
    }
}
