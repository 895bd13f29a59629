package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.log.LedgerLog;
import io.epochstore.ledger.log.LogStatus;
import io.epochstore.ledger.log.SubmitResult;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.VersionGate;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** This member's log and the state that it has applied, shared by the parts of the coordinator. */
final class LocalLedger {
    private static final long EPOCH_SPACING_NANOS_PER_NODE = TimeUnit.MICROSECONDS.toNanos(500);

    private final EventLoop loop;
    private final LedgerLog log;
    private LedgerState state = LedgerState.EMPTY;
    private long appliedIndex;

    LocalLedger(EventLoop loop, LedgerLog log) {
        this.loop = loop;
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

    /** Returns the epoch, or 0 until the member has caught up after its start. */
    long getReportedEpoch(LogStatus status) {
        return status.isCaughtUp() ? state.getEpoch() : 0;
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
        return acceptsDecisions() && log.getStatus().isLeader();
    }

    void yieldLeadership() {
        log.yieldLeadership();
    }

    /** Whether the ledger is initialized and migrated. The rules of unsupported versions apply only to the replay of old entries. */
    boolean acceptsDecisions() {
        return state.getEpoch() > 0 && getMap().clusterVersion() >= ProcessVersion.CURRENT.minVersion();
    }

    void submitCommand(Command command, Consumer<SubmitResult> callback) {
        if (!acceptsDecisions() && !(command instanceof Command.Barrier || command instanceof Command.Initialize)) {
            loop.execute(() -> callback.accept(new SubmitResult.NotLeader()));
            return;
        }
        Outcome.Rejected rejection = VersionGate.findRejection(state, command);
        if (rejection != null) {
            loop.execute(() -> callback.accept(new SubmitResult.Committed(rejection)));
        } else {
            log.submitCommand(command, callback);
        }
    }
}
