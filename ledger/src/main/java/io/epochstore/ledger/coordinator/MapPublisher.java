package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers {@code GetMap}, and holds the requests of nodes that are up to date until the next epoch. */
final class MapPublisher {
    private static final int MAX_WAIT_MILLIS = 60_000;

    /** Beyond this, a request is answered at once. */
    private static final int MAX_POLLS = 16_384;

    /** A held request. */
    private record Poll(long afterEpoch, long deadlineNanos, Consumer<Response> responder) {}

    private final EventLoop loop;
    private final MapHistory history = new MapHistory();
    private List<Poll> polls = new ArrayList<>();

    MapPublisher(EventLoop loop) {
        this.loop = loop;
    }

    void handleGetMap(Request.GetMap request, Consumer<Response> responder) {
        if (history.getEpoch() > request.afterEpoch() || request.waitMillis() <= 0 || polls.size() >= MAX_POLLS) {
            responder.accept(history.createUpdate(request.afterEpoch()));
        } else {
            long waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(request.waitMillis(), MAX_WAIT_MILLIS));
            polls.add(new Poll(request.afterEpoch(), loop.readNanos() + waitNanos, responder));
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
        Map<Long, Response> updatesByEpoch = new HashMap<>();
        List<Poll> held = polls;
        polls = new ArrayList<>();
        for (Poll poll : held) {
            if (history.getEpoch() > poll.afterEpoch() || nowNanos - poll.deadlineNanos() >= 0) {
                poll.responder().accept(updatesByEpoch.computeIfAbsent(poll.afterEpoch(), history::createUpdate));
            } else {
                polls.add(poll);
            }
        }
    }
}
