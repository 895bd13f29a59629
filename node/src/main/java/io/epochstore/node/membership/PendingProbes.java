package io.epochstore.node.membership;

import io.epochstore.core.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Datagram requests that wait for an answer, with a timeout that follows the round trip as in RFC 6298. A request that has
 * timed out stays for a while, since its late answer is still valid, and corrects the timeout.
 */
final class PendingProbes<K, V> {
    private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Longer than a write waits for its check. */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Entry<K, V>(K key, V value, long sendNanos) {}

    private final EventLoop loop;
    private final long minTimeoutNanos;
    private final Consumer<V> timeoutHandler;
    private final LinkedHashMap<K, Entry<K, V>> awaitedEntries = new LinkedHashMap<>();
    private final LinkedHashMap<K, Entry<K, V>> overdueEntries = new LinkedHashMap<>();
    private long meanRoundTripNanos;
    private long deviationNanos;
    private boolean isTimerScheduled;

    PendingProbes(EventLoop loop, long minTimeoutNanos, Consumer<V> timeoutHandler) {
        this.loop = loop;
        this.minTimeoutNanos = minTimeoutNanos;
        this.timeoutHandler = timeoutHandler;
    }

    void addRequest(K key, V value) {
        awaitedEntries.put(key, new Entry<>(key, value, loop.readNanos()));
        scheduleTimer();
    }

    @Nullable
    V findRequest(K key) {
        Entry<K, V> entry = awaitedEntries.getOrDefault(key, overdueEntries.get(key));
        return entry == null ? null : entry.value;
    }

    /** Removes a request that has been answered, and records its round trip. */
    void completeRequest(K key) {
        Entry<K, V> entry = (awaitedEntries.containsKey(key) ? awaitedEntries : overdueEntries).remove(key);
        if (entry != null) {
            long errorNanos = Math.min(loop.readNanos() - entry.sendNanos, MAX_TIMEOUT_NANOS) - meanRoundTripNanos;
            meanRoundTripNanos += errorNanos / 8;
            deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 4;
        }
    }

    long getMeanRoundTripNanos() {
        return meanRoundTripNanos;
    }

    private long getTimeoutNanos() {
        return Math.min(minTimeoutNanos + meanRoundTripNanos + 4 * deviationNanos, MAX_TIMEOUT_NANOS);
    }

    private void scheduleTimer() {
        if (!isTimerScheduled && !awaitedEntries.isEmpty()) {
            isTimerScheduled = true;
            long delayNanos = getTimeoutNanos() - getOldestAgeNanos(awaitedEntries);
            loop.schedule(Math.max(0, delayNanos), this::expireRequests);
        }
    }

    private void expireRequests() {
        while (!overdueEntries.isEmpty() && getOldestAgeNanos(overdueEntries) >= RETENTION_NANOS) {
            overdueEntries.pollFirstEntry();
        }
        while (!awaitedEntries.isEmpty() && getOldestAgeNanos(awaitedEntries) >= getTimeoutNanos()) {
            Entry<K, V> entry = awaitedEntries.pollFirstEntry().getValue();
            overdueEntries.put(entry.key, entry);
            timeoutHandler.accept(entry.value);
        }
        isTimerScheduled = false;
        scheduleTimer();
    }

    private long getOldestAgeNanos(SequencedMap<K, Entry<K, V>> entries) {
        return loop.readNanos() - entries.firstEntry().getValue().sendNanos;
    }
}
