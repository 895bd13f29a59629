package io.epochstore.ledger.coordinator;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.RetentionTick;
import io.epochstore.ledger.status.RenewalOutage;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** On the leader, measures the time of a tick's interval in which there was a {@link RenewalOutage} (R7). */
final class ExpiryHold {
    private static final long EVALUATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final LocalLedger ledger;
    private final ConditionTimer outageTimer = new ConditionTimer();
    private long endedOutageNanos;
    private long nextEvaluationNanos;
    private boolean isEvaluating;

    ExpiryHold(EventLoop loop, LocalLedger ledger) {
        this.loop = loop;
        this.ledger = ledger;
        nextEvaluationNanos = loop.readNanos();
    }

    void evaluateOutage(Map<Integer, NodeObservation> observations) {
        LedgerState state = ledger.getState();
        if (!ledger.isLeader() || !RetentionTick.hasHoldablePeriods(state)) {
            outageTimer.resetTimer();
            endedOutageNanos = 0;
            nextEvaluationNanos = loop.readNanos();
        } else if (!isEvaluating && loop.readNanos() - nextEvaluationNanos >= 0) {
            isEvaluating = true;
            nextEvaluationNanos = loop.readNanos() + EVALUATION_INTERVAL_NANOS;
            loop.offload(() -> new RenewalOutage(state, observations).isPresent(), this::recordOutage);
        }
    }

    private void recordOutage(boolean isPresent) {
        isEvaluating = false;
        if (isPresent) {
            outageTimer.startTimer(loop.readNanos());
        } else {
            endedOutageNanos += outageTimer.getElapsedNanos(loop.readNanos());
            outageTimer.resetTimer();
        }
    }

    void startInterval() {
        endedOutageNanos = 0;
        if (outageTimer.isRunning()) {
            outageTimer.resetTimer();
            outageTimer.startTimer(loop.readNanos());
        }
    }

    boolean isHolding() {
        return outageTimer.isRunning();
    }

    /** Returns the duration of the outages that have ended in this interval. */
    long getEndedOutageNanos() {
        return endedOutageNanos;
    }
}
