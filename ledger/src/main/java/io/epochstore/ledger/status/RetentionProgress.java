package io.epochstore.ledger.status;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.core.settings.Unit;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.Blocker;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NamespaceChanges;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.RetentionState;
import io.epochstore.ledger.state.RetentionTick;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What an active operation on a namespace, or a purge, waits for. */
public record RetentionProgress(LedgerState state, Map<Integer, NodeObservation> observations, Operation operation) {
    /** Whether the leader may complete the operation. One with an undo period is completed by a tick instead. */
    public boolean isComplete() {
        return !operation.getType().hasUndoPeriod()
                && isFenced()
                && listAwaitedNames(_ -> true).isEmpty();
    }

    /** Lists what needs an operator. */
    List<Blocker> listBlockers(Supplier<@Nullable RenewalOutage> outageFinder) {
        if (operation.getType().hasUndoPeriod() && isPaused()) {
            return createBlockers(
                    Blocker.Code.DELETION_PAUSED, "deletion_paused=1 keeps it from being applied", List.of());
        }
        RenewalOutage outage = findHoldingOutage(outageFinder);
        if (outage != null) {
            List<Integer> partitions = outage.listPartitions();
            List<String> absentNames = outage.listAbsentNames();
            String message = "it is held, since the blobs of %d partitions cannot be renewed; start %s"
                    .formatted(partitions.size(), absentNames);
            return List.of(Blocker.create(Blocker.Code.NODE_UNAVAILABLE, message, absentNames, partitions));
        }
        List<String> names = listAwaitedNames(NodeObservation::isSilent);
        return names.isEmpty()
                ? List.of()
                : createBlockers(
                        Blocker.Code.NODE_UNAVAILABLE,
                        "%s are silent and have not applied epoch %d; start or retire them"
                                .formatted(names, operation.epoch()),
                        names);
    }

    /** Lists the waits that end by themselves. */
    List<Blocker> listWaits() {
        if (operation.getType().hasUndoPeriod()) {
            String undoPeriod = Unit.DURATION.formatValue(state.map().settings().getValue(Setting.UNDO_PERIOD));
            return createBlockers(
                    Blocker.Code.AWAITING_UNDO_PERIOD,
                    "it can be cancelled until undo_period=%s has passed".formatted(undoPeriod),
                    List.of());
        }
        if (!isFenced()) {
            return createBlockers(
                    Blocker.Code.AWAITING_FENCE,
                    "a node may still acknowledge requests below epoch " + operation.epoch(),
                    List.of());
        }
        List<String> names = listAwaitedNames(_ -> true);
        return names.isEmpty()
                ? List.of()
                : createBlockers(
                        Blocker.Code.AWAITING_NODES,
                        "%d nodes have yet to report epoch %d".formatted(names.size(), operation.epoch()),
                        names);
    }

    /** Returns the time of the ticks that the undo period still needs, or null if there is none, or it is paused or held. */
    @Nullable
    Long estimateSecondsLeft(Supplier<@Nullable RenewalOutage> outageFinder) {
        if (!operation.getType().hasUndoPeriod() || isPaused() || findHoldingOutage(outageFinder) != null) {
            return null;
        }
        Settings settings = state.map().settings();
        RetentionState retention = state.retention();
        long tickNanos = Math.max(1, settings.getValue(Setting.RETENTION_TICK));
        long startNanos =
                retention.undoStartsByOperationId().getOrDefault(operation.id(), retention.timeNanos() + tickNanos);
        long leftNanos = startNanos + settings.getValue(Setting.UNDO_PERIOD) - retention.timeNanos();
        return Math.ceilDiv(Math.max(1, Math.ceilDiv(leftNanos, tickNanos)) * tickNanos, TimeUnit.SECONDS.toNanos(1));
    }

    private boolean isFenced() {
        return operation.epoch() <= state.retention().fencedEpoch();
    }

    private @Nullable RenewalOutage findHoldingOutage(Supplier<@Nullable RenewalOutage> outageFinder) {
        // Below version 5, the leader postpones the whole tick.
        boolean isHoldable = state.map().hasVersion5Rules()
                ? RetentionTick.isHoldable(operation)
                : operation.getType().hasUndoPeriod() && RetentionTick.hasHoldablePeriods(state);
        return isHoldable ? outageFinder.get() : null;
    }

    private boolean isPaused() {
        return RetentionTick.isDeletionPaused(state.map().settings());
    }

    /** Returns the nodes that meet {@code filter}, and that must apply the operation but have not reported its epoch. */
    private List<String> listAwaitedNames(Predicate<NodeObservation> filter) {
        if (!NamespaceChanges.awaitsAllNodes(state, operation)) {
            return List.of();
        }
        return state.map().nodes().stream()
                .filter(node -> {
                    NodeObservation observed = observations.getOrDefault(node.id(), NodeObservation.UNKNOWN);
                    return node.state() != NodeState.RETIRED && !hasApplied(node, observed) && filter.test(observed);
                })
                .map(NodeInfo::name)
                .toList();
    }

    /** A later incarnation may run on an old copy of the disk, so it must report again. */
    private boolean hasApplied(NodeInfo node, NodeObservation observed) {
        LedgerRequest.Heartbeat heartbeat = observed.lastHeartbeat();
        return heartbeat != null
                && heartbeat.incarnation() == node.incarnation()
                && heartbeat.appliedEpoch() >= operation.epoch();
    }

    private static List<Blocker> createBlockers(Blocker.Code code, String message, List<String> nodeNames) {
        return List.of(Blocker.create(code, message, nodeNames, List.of()));
    }
}
