package io.epochstore.common;

import io.epochstore.core.settings.Unit;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/** Blocking waits for conditions that can only be polled. */
public final class Polling {
    private static final Duration MAX_INTERVAL = Duration.ofMillis(100);

    private Polling() {}

    /**
     * Returns once {@code condition} holds.
     *
     * @param description what is awaited, to complete "timed out waiting for ..."
     * @throws WaitTimeoutException if it does not hold within {@code timeout}
     */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        Duration interval = Duration.ofMillis(5);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                throw new WaitTimeoutException("timed out after %s waiting for %s"
                        .formatted(Unit.DURATION.formatValue(timeout.toNanos()), description));
            }
            sleep(interval);
            interval = Collections.min(List.of(interval.multipliedBy(2), MAX_INTERVAL));
        }
    }

    /** Sleeps, and reports an interrupt as {@link CancellationException}. */
    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw convertInterrupt(e);
        }
    }

    /** Restores the thread's interrupt flag, and returns the unchecked exception to throw. */
    public static RuntimeException convertInterrupt(InterruptedException cause) {
        Thread.currentThread().interrupt();
        var exception = new CancellationException("the thread was interrupted");
        exception.initCause(cause);
        return exception;
    }
}
