package io.epochstore.ledger.coordinator;

/** Measures how long a condition has held without interruption. */
final class ConditionTimer {
    private boolean isHolding;
    private long startNanos;

    /** Records whether the condition holds now, and returns whether it has held for {@code minNanos}. */
    boolean hasHeldFor(boolean condition, long minNanos, long nowNanos) {
        if (condition) {
            startTimer(nowNanos);
        } else {
            resetTimer();
        }
        return hasRunFor(minNanos, nowNanos);
    }

    /** Records that the condition has held since {@code sinceNanos}, unless it is known to have held for longer. */
    void startTimer(long sinceNanos) {
        if (!isHolding || sinceNanos - startNanos < 0) {
            startNanos = sinceNanos;
        }
        isHolding = true;
    }

    void resetTimer() {
        isHolding = false;
    }

    boolean isRunning() {
        return isHolding;
    }

    boolean hasRunFor(long minNanos, long nowNanos) {
        return isHolding && nowNanos - startNanos >= minNanos;
    }

    /** Returns 0 if the condition does not hold. */
    long getElapsedNanos(long nowNanos) {
        return isHolding ? nowNanos - startNanos : 0;
    }
}
