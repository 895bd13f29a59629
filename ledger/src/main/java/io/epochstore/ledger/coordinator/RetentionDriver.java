package io.epochstore.ledger.coordinator;

import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NamespaceChanges;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.RetentionTick;
import io.epochstore.ledger.status.RetentionProgress;
import java.util.NavigableMap;

/** On the leader, fences the changes of namespaces (R3), proposes ticks (R7), and completes purges and new generations. */
final class RetentionDriver {
    private final EventLoop loop;
    private final LocalLedger ledger;
    private final LossFence fence;
    private final ExpiryHold hold;
    private final DecisionSubmitter tickSubmitter;
    private final DecisionSubmitter completionSubmitter;

    /** Runs while this member leads, from its election or the last applied tick. */
    private final ConditionTimer tickTimer = new ConditionTimer();

    RetentionDriver(EventLoop loop, Transport transport, LocalLedger ledger) {
        this.loop = loop;
        this.ledger = ledger;
        fence = new LossFence(loop, transport, ledger, () -> {});
        hold = new ExpiryHold(loop, ledger);
        tickSubmitter = new DecisionSubmitter(loop, ledger);
        completionSubmitter = new DecisionSubmitter(loop, ledger);
    }

    /** An interval begins when the previous tick is applied, whoever proposed it, so no two intervals overlap. */
    void adoptState(LedgerState oldState, LedgerState state) {
        if (state.retention().tickNumber() != oldState.retention().tickNumber()) {
            tickTimer.resetTimer();
            hold.startInterval();
            if (ledger.isLeader()) {
                tickTimer.startTimer(loop.readNanos());
                // Polling alone would lengthen each short interval by a large fraction.
                loop.schedule(getIntervalNanos(), this::submitTickIfDue);
            }
        }
    }

    void submitDueCommands(NavigableMap<Integer, NodeObservation> observations) {
        hold.evaluateOutage(observations);
        submitTickIfDue();
        if (!ledger.isLeader()) {
            return;
        }
        fence.confirmNamespaceChanges();
        LedgerState state = ledger.getState();
        boolean isNodeAwaited = false;
        for (Operation operation : state.listRetentionOperations()) {
            // A node that lacks one operation's epoch lacks those of the later ones too.
            boolean awaitsAllNodes = NamespaceChanges.awaitsAllNodes(state, operation);
            if (awaitsAllNodes && isNodeAwaited) {
                continue;
            }
            isNodeAwaited |= awaitsAllNodes;
            if (new RetentionProgress(state, observations, operation).isComplete()) {
                completionSubmitter.submitDecision(
                        new Command.CompleteOperation(loop.readWallClockMillis(), operation.id()));
                break;
            }
        }
    }

    private void submitTickIfDue() {
        LedgerState state = ledger.getState();
        long intervalNanos = getIntervalNanos();
        if (!tickTimer.hasHeldFor(ledger.isLeader(), intervalNanos, loop.readNanos())
                || !RetentionTick.isNeeded(state)) {
            return;
        }
        long heldNanos = 0;
        if (state.map().hasVersion5Rules()) {
            heldNanos = hold.isHolding() ? intervalNanos : Math.min(intervalNanos, hold.getEndedOutageNanos());
        } else if (hold.isHolding()
                || !tickTimer.hasRunFor(intervalNanos + hold.getEndedOutageNanos(), loop.readNanos())) {
            // A tick of version 4 counts for all periods, so it can only be postponed.
            return;
        }
        tickSubmitter.submitDecision(new Command.Tick(
                loop.readWallClockMillis(), state.retention().tickNumber() + 1, intervalNanos, heldNanos));
    }

    private long getIntervalNanos() {
        return ledger.getMap().settings().getValue(Setting.RETENTION_TICK);
    }
}
