package io.epochstore.net;

import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered requests of one connection, in parallel arrays so that a request allocates nothing.
 *
 * <p>A request ID is a sequence number above a slot index. IDs never repeat, so the late response to a request that has
 * timed out cannot be mistaken for the response to the slot's next request.
 */
final class PendingRequests {
    private static final int SLOT_BITS = 14;
    static final int MAX_COUNT = 1 << SLOT_BITS;
    private static final int INITIAL_CAPACITY = 8;

    /** The time between two checks of a request whose timeout has been extended. */
    private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final List<@Nullable Consumer<Response>> handlers = new ArrayList<>();
    private long[] requestIds = new long[INITIAL_CAPACITY];
    private long[] deadlinesNanos = new long[INITIAL_CAPACITY];
    private long[] sendTimesNanos = new long[INITIAL_CAPACITY];
    private boolean[] extensibleFlags = new boolean[INITIAL_CAPACITY];
    private int[] freeSlots = new int[INITIAL_CAPACITY];
    private int freeSlotCount;
    private long sequence;

    /** No pending request has an earlier deadline. */
    private long earliestDeadlineNanos;

    /** When the newest of the answered requests was sent. */
    private long answeredSendNanos;

    PendingRequests(long nowNanos) {
        answeredSendNanos = nowNanos;
    }

    int getCount() {
        return handlers.size() - freeSlotCount;
    }

    long getEarliestDeadlineNanos() {
        return earliestDeadlineNanos;
    }

    /**
     * Returns the request's ID, which is positive. The count must be below {@link #MAX_COUNT}.
     *
     * @param isExtensible whether the timeout counts from the connection's last progress
     */
    long addRequest(Consumer<Response> handler, long sendNanos, long timeoutNanos, boolean isExtensible) {
        long deadlineNanos = sendNanos + timeoutNanos;
        if (getCount() == 0 || deadlineNanos - earliestDeadlineNanos < 0) {
            earliestDeadlineNanos = deadlineNanos;
        }
        int slot = freeSlotCount > 0 ? freeSlots[--freeSlotCount] : appendSlot();
        handlers.set(slot, handler);
        deadlinesNanos[slot] = deadlineNanos;
        sendTimesNanos[slot] = sendNanos;
        extensibleFlags[slot] = isExtensible;
        requestIds[slot] = (++sequence << SLOT_BITS) | slot;
        return requestIds[slot];
    }

    /** Returns the request's handler, or null if it is not pending. */
    @Nullable
    Consumer<Response> removeRequest(long requestId) {
        int slot = (int) (requestId & (MAX_COUNT - 1));
        if (slot >= handlers.size() || requestIds[slot] != requestId) {
            return null;
        }
        Consumer<Response> handler = handlers.set(slot, null);
        if (handler != null) {
            freeSlots[freeSlotCount++] = slot;
        }
        return handler;
    }

    /** As {@link #removeRequest}, for a request whose response has arrived. */
    @Nullable
    Consumer<Response> removeAnsweredRequest(long requestId) {
        Consumer<Response> handler = removeRequest(requestId);
        if (handler != null) {
            answeredSendNanos += Math.max(0, sendTimesNanos[(int) (requestId & (MAX_COUNT - 1))] - answeredSendNanos);
        }
        return handler;
    }

    boolean isOvertaken(long sendNanos) {
        return answeredSendNanos - sendNanos >= Transport.OVERTAKING_NANOS;
    }

    /** Whether the request is pending and has time left. */
    boolean isBeforeDeadline(long requestId, long nowNanos) {
        int slot = (int) (requestId & (MAX_COUNT - 1));
        return slot < handlers.size() && requestIds[slot] == requestId && deadlinesNanos[slot] - nowNanos > 0;
    }

    /** {@code progressFinder} returns the time of the last progress of a request that was sent at its argument. */
    List<Consumer<Response>> removeExpiredRequests(long nowNanos, LongUnaryOperator progressFinder) {
        if (getCount() == 0 || nowNanos - earliestDeadlineNanos < 0) {
            return List.of();
        }
        List<Consumer<Response>> expired = new ArrayList<>();
        long minRemainingNanos = Long.MAX_VALUE / 2;
        for (int slot = 0; slot < handlers.size(); slot++) {
            if (handlers.get(slot) == null) {
                continue;
            }
            long remainingNanos = deadlinesNanos[slot] - nowNanos;
            if (remainingNanos <= 0 && extensibleFlags[slot]) {
                long extensionNanos = progressFinder.applyAsLong(sendTimesNanos[slot]) - sendTimesNanos[slot];
                remainingNanos += Math.min(extensionNanos, Transport.MAX_EXTENSION_NANOS);
                // It may be overtaken before the extension ends.
                remainingNanos = Math.min(remainingNanos, RECHECK_NANOS);
            }
            if (remainingNanos <= 0) {
                expired.add(Objects.requireNonNull(removeRequest(requestIds[slot])));
            } else {
                minRemainingNanos = Math.min(minRemainingNanos, remainingNanos);
            }
        }
        earliestDeadlineNanos = nowNanos + minRemainingNanos;
        return expired;
    }

    /** Removes all but the extensible requests whose deadline is before {@code limitNanos}. */
    List<Consumer<Response>> removeRequestsNotDueBy(long limitNanos) {
        List<Consumer<Response>> removed = new ArrayList<>();
        for (int slot = 0; slot < handlers.size(); slot++) {
            if (handlers.get(slot) != null && !(extensibleFlags[slot] && deadlinesNanos[slot] - limitNanos < 0)) {
                removed.add(Objects.requireNonNull(removeRequest(requestIds[slot])));
            }
        }
        return removed;
    }

    List<Consumer<Response>> removeAllRequests() {
        List<Consumer<Response>> removed = new ArrayList<>();
        for (Consumer<Response> handler : handlers) {
            if (handler != null) {
                removed.add(handler);
            }
        }
        handlers.clear();
        freeSlotCount = 0;
        return removed;
    }

    private int appendSlot() {
        int slot = handlers.size();
        handlers.add(null);
        if (slot == requestIds.length) {
            requestIds = Arrays.copyOf(requestIds, 2 * slot);
            deadlinesNanos = Arrays.copyOf(deadlinesNanos, 2 * slot);
            sendTimesNanos = Arrays.copyOf(sendTimesNanos, 2 * slot);
            extensibleFlags = Arrays.copyOf(extensibleFlags, 2 * slot);
            freeSlots = Arrays.copyOf(freeSlots, 2 * slot);
        }
        return slot;
    }
}
