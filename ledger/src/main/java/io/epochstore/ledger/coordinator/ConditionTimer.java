package io.epochstore.ledger.coordinator;

/** Measures how long a condition has held without interruption. */
final class ConditionTimer {
    private boolean isHolding;
    private long startNanos;

    /** Records whether the condition holds now, and returns whether it has held for {@code minNanos}. */
    boolean hasHeldFor(boolean condition, long minNanos, long nowNanos) {
        if (condition && !isHolding) {
            startNanos = nowNanos;
        }
        isHolding = condition;
        return condition && nowNanos - startNanos >= minNanos;
    }
}
