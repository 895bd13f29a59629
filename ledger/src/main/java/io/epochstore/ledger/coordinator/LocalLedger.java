package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.ledger.log.LedgerLog;
import io.epochstore.ledger.log.LogStatus;
import io.epochstore.ledger.log.SubmitResult;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** This member's log and the state that it has applied, shared by the parts of the coordinator. */
final class LocalLedger {
    private static final long EPOCH_SPACING_NANOS_PER_NODE = TimeUnit.MICROSECONDS.toNanos(500);

    private final LedgerLog log;
    private LedgerState state = LedgerState.EMPTY;
    private long appliedIndex;

    LocalLedger(LedgerLog log) {
        this.log = log;
    }

    LedgerState getState() {
        return state;
    }

    ClusterMap getMap() {
        return state.map();
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    void setState(long logIndex, LedgerState newState) {
        appliedIndex = logIndex;
        state = newState;
    }

    LogStatus getStatus() {
        return log.getStatus();
    }

    /**
     * Returns the least time between two epochs of one kind. Every node pays for each epoch, and a large cluster has more
     * causes for them, so without this an overloaded cluster would keep itself overloaded.
     */
    long getEpochSpacingNanos() {
        return EPOCH_SPACING_NANOS_PER_NODE * getMap().nodes().size();
    }

    /** Whether this member makes the decisions. */
    boolean isLeader() {
        return state.getEpoch() > 0 && log.getStatus().isLeader();
    }

    void submitCommand(Command command, Consumer<SubmitResult> callback) {
        log.submitCommand(command, callback);
    }
}
