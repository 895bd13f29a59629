package io.epochstore.core.admission;

/**
 * Sheds the load of one queue by its delay, as CoDel does. A burst or a pause sheds nothing: shedding begins when the delay
 * has stayed above the target for a whole interval. From then on all work that is later than the target is shed, until an
 * interval passes without any. See {@code journal/admission.md}.
 */
public final class LoadShedder {
    private final long targetNanos;
    private final long intervalNanos;
    private boolean isAboveTarget;
    private long aboveTargetSinceNanos;
    private long lastAboveTargetNanos;
    private boolean isShedding;

    public LoadShedder(long targetNanos, long intervalNanos) {
        this.targetNanos = targetNanos;
        this.intervalNanos = intervalNanos;
    }

    /** Records the queueing delay of one piece of work, and returns whether to refuse it. Called for all work, late or not. */
    public boolean shouldShed(long delayNanos, long nowNanos) {
        if (delayNanos <= targetNanos) {
            isAboveTarget = false;
            return false;
        }
        // The gap ends when this work was queued, since a server whose delay exceeds the interval takes no samples
        // meanwhile.
        boolean isAfterGap = nowNanos - delayNanos - lastAboveTargetNanos > intervalNanos;
        if (isAfterGap || !isAboveTarget) {
            aboveTargetSinceNanos = nowNanos;
        }
        isAboveTarget = true;
        lastAboveTargetNanos = nowNanos;
        isShedding = (isShedding && !isAfterGap) || nowNanos - aboveTargetSinceNanos >= intervalNanos;
        return isShedding;
    }
}
