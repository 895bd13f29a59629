package io.epochstore.http;

import io.epochstore.core.admission.Deadline;
import io.epochstore.core.admission.LoadShedder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Starts the requests of one loop in rounds of limited size, so that a backlog waits here, where its delay is known, and
 * control requests can pass it. Confined to the loop.
 *
 * <p>An HTTP refusal costs about half as much as a small request, so refusing the whole excess would leave no time for
 * service. While the {@link LoadShedder} sheds, the newest requests therefore go first, and late ones are refused only in
 * proportion to them. See {@code journal/http-overload.md}.
 */
final class RequestQueue {
    /** The limits of a loop's rounds. */
    enum Policy {
        /** A round is one iteration of the loop. */
        SMALL_REQUESTS(64, 8, 0),

        /** A request returns its slot with its response's head. Late ones wait, since a burst of transfers takes seconds. */
        TRANSFERS(16, 0, TimeUnit.MILLISECONDS.toNanos(250));

        private final int slotCount;
        private final int refusalCount;
        private final long roundNanos;

        Policy(int slotCount, int refusalCount, long roundNanos) {
            this.slotCount = slotCount;
            this.refusalCount = refusalCount;
            this.roundNanos = roundNanos;
        }
    }

    /** A request, which gets one call of {@link #start} or of {@link #refuse}. */
    interface Entry {
        long getArrivalNanos();

        long getDeadlineNanos();

        /** Whether the client has closed its side of the connection. It may still read, but has probably left. */
        boolean isInputEnded();

        void start();

        void refuse(HttpException refusal);
    }

    /** The longest wait of a request, and the deadline of one that states none. */
    static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    static final long SHEDDING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long CONGESTED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long CONGESTED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Congestion outlasts its cause by its own duration, up to this, or each gap in a surge would admit a storm. */
    private static final long MAX_CONGESTION_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventExecutor loop;
    private final Policy policy;
    private final Deque<Entry> entries = new ArrayDeque<>();
    private final List<Entry> slotHolders = new ArrayList<>();
    private final LoadShedder shedder = new LoadShedder(TARGET_DELAY_NANOS, SHEDDING_INTERVAL_NANOS);
    private final LoadShedder congestionDetector = new LoadShedder(CONGESTED_DELAY_NANOS, CONGESTED_INTERVAL_NANOS);
    private volatile long congestionEndNanos;
    private long congestionStartNanos;
    private boolean isRoundOpen;

    RequestQueue(EventExecutor loop, Policy policy) {
        this.loop = loop;
        this.policy = policy;
        congestionEndNanos = readNanos();
    }

    /** Whether requests have been waiting for a while, so that more connections would only add delay. Thread-safe. */
    boolean isCongested() {
        return readNanos() - congestionEndNanos < 0;
    }

    /** Whether a request with a body bypasses the queue. Flow control and memory limit large uploads instead. */
    boolean isBypassedByUploads() {
        return policy == Policy.TRANSFERS;
    }

    void submitRequest(Entry entry) {
        if (entries.isEmpty() && slotHolders.size() < policy.slotCount) {
            recordDelay(0, entry.getArrivalNanos());
            startEntry(entry);
        } else {
            entries.addLast(entry);
        }
    }

    /** Frees the slot of a started request before its round ends. */
    void releaseSlot(Entry entry) {
        if (policy.roundNanos > 0 && slotHolders.remove(entry) && !entries.isEmpty()) {
            loop.execute(this::startEntries);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Entries do not throw.
    private void startEntry(Entry entry) {
        slotHolders.add(entry);
        if (!isRoundOpen) {
            isRoundOpen = true;
            // Unlike a plain task, a timer without delay lets the loop read its sockets between two rounds.
            loop.schedule(this::endRound, policy.roundNanos, TimeUnit.NANOSECONDS);
        }
        entry.start();
    }

    private void endRound() {
        isRoundOpen = false;
        slotHolders.clear();
        startEntries();
    }

    private void startEntries() {
        long nowNanos = readNanos();
        int refusalCount = 0;
        while (!entries.isEmpty() && slotHolders.size() < policy.slotCount) {
            Entry oldest = entries.getFirst();
            boolean isShedding = recordDelay(nowNanos - oldest.getArrivalNanos(), nowNanos);
            if (isShedding && (oldest.isInputEnded() || refusalCount++ < policy.refusalCount)) {
                entries.removeFirst()
                        .refuse(HttpException.createOverloaded("the server has too much queueing delay; retry"));
                continue;
            }
            Entry next = isShedding && !isExpired(oldest, nowNanos) ? entries.removeLast() : entries.removeFirst();
            if (isExpired(next, nowNanos)) {
                next.refuse(new HttpException(
                        HttpResponseStatus.SERVICE_UNAVAILABLE,
                        "EXPIRED",
                        "the request expired before it was started"));
            } else {
                startEntry(next);
            }
        }
    }

    /** Returns whether to shed a request with this delay. */
    private boolean recordDelay(long delayNanos, long nowNanos) {
        if (congestionDetector.shouldShed(delayNanos, nowNanos)) {
            if (nowNanos - congestionEndNanos >= 0) {
                congestionStartNanos = nowNanos;
            }
            congestionEndNanos = nowNanos
                    + Math.clamp(nowNanos - congestionStartNanos, CONGESTED_INTERVAL_NANOS, MAX_CONGESTION_HOLD_NANOS);
        }
        return shedder.shouldShed(delayNanos, nowNanos);
    }

    private long readNanos() {
        return loop.ticker().nanoTime();
    }

    private static boolean isExpired(Entry entry, long nowNanos) {
        return Deadline.isExpired(entry.getDeadlineNanos(), nowNanos);
    }
}
