package io.epochstore.ledger.state;

import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.state.RetentionState.Generation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** R7: advances the ledger time by one interval, and makes the changes that are then due. Nothing else raises a namespace's cutoff. */
public final class RetentionTick {
    private final Draft draft;
    private final LedgerState state;
    private final Command.Tick command;
    private final RetentionState retention;
    private final boolean isPaused;
    private final long heldNanos;
    private final boolean isHeld;
    private final NavigableMap<Long, List<Generation>> generationsByNamespaceId = new TreeMap<>();
    private final NavigableMap<Long, Long> undoStartsByOperationId = new TreeMap<>();
    private final List<String> decisions = new ArrayList<>();

    private RetentionTick(Draft draft, Command.Tick command) {
        this.draft = draft;
        this.state = draft.getBase();
        this.command = command;
        this.retention = state.retention().withNextTick(command.intervalNanos());
        this.isPaused = isDeletionPaused(state.map().settings());
        this.heldNanos = Math.clamp(command.heldNanos(), 0, command.intervalNanos());
        this.isHeld = heldNanos == command.intervalNanos();
    }

    /** Whether anything depends on the ledger time. Otherwise the leader proposes no tick. */
    public static boolean isNeeded(LedgerState state) {
        return state.map().namespaces().entries().stream().anyMatch(Namespace::hasRetention)
                || state.listRetentionOperations().stream()
                        .anyMatch(operation -> operation.getType().hasUndoPeriod());
    }

    /** Whether a period runs that the leader holds while faults prevent renewals. */
    public static boolean hasHoldablePeriods(LedgerState state) {
        return state.map().namespaces().entries().stream()
                        .anyMatch(namespace -> namespace.hasRetention() && !namespace.isClosed())
                || state.listRetentionOperations().stream().anyMatch(RetentionTick::isHoldable);
    }

    /** A deletion is not held, since a closed namespace takes no renewals anyway. */
    public static boolean isHoldable(Operation operation) {
        return operation.getType().hasUndoPeriod() && operation.getType() != OperationType.DELETE_NAMESPACE;
    }

    public static boolean isDeletionPaused(Settings settings) {
        return settings.getValue(Setting.DELETION_PAUSED) != 0;
    }

    /** Ignores a tick that is not the next, such as the repeat of one whose outcome was unknown. */
    static Transition applyTick(Draft draft, Command.Tick command) {
        return command.tickNumber() == draft.getRetention().tickNumber() + 1 && command.intervalNanos() > 0
                ? new RetentionTick(draft, command).makeDueChanges()
                : draft.discard();
    }

    private Transition makeDueChanges() {
        Map<Long, List<Operation>> operationsByNamespaceId = state.listRetentionOperations().stream()
                .filter(operation -> operation.request().namespace() != null)
                .collect(Collectors.groupingBy(
                        operation -> state.getNamespace(operation).id()));
        for (Namespace namespace : state.map().namespaces().listNamespaces()) {
            Namespace changed = advanceGenerations(
                    applyOperations(namespace, operationsByNamespaceId.getOrDefault(namespace.id(), List.of())));
            if (!changed.equals(namespace)) {
                draft.putNamespace(changed);
                decisions.add(describeChange(namespace, changed));
            }
        }
        draft.setRetention(retention.withPeriods(generationsByNamespaceId, undoStartsByOperationId));
        return decisions.isEmpty()
                ? draft.commitWithoutEpoch(Outcome.APPLIED)
                : draft.commitDecision(
                        command.timeMillis(),
                        "retention",
                        List.of(),
                        NamespaceChanges.formatReason(String.join("; ", decisions)));
    }

    /** Applies those of the namespace's active {@code operations} whose undo period has passed, and starts the others' periods. */
    private Namespace applyOperations(Namespace namespace, List<Operation> operations) {
        long undoNanos = state.map().settings().getValue(Setting.UNDO_PERIOD);
        Namespace changed = namespace;
        Operation deletion = null;
        for (Operation operation : operations) {
            if (!operation.getType().hasUndoPeriod() || operation.epoch() > retention.fencedEpoch()) {
                continue;
            }
            Long oldStartNanos = retention.undoStartsByOperationId().get(operation.id());
            long startNanos = oldStartNanos == null
                    ? retention.timeNanos()
                    : oldStartNanos + (isHoldable(operation) ? heldNanos : 0);
            if (isPaused || (isHeld && isHoldable(operation)) || !retention.hasElapsed(startNanos, undoNanos)) {
                undoStartsByOperationId.put(operation.id(), startNanos);
                continue;
            }
            draft.putOperation(operation.withEnd(OperationState.DONE, command.timeMillis(), List.of()));
            decisions.add("operation %d (%s) is applied"
                    .formatted(operation.id(), operation.getType().getKey()));
            NamespaceArguments arguments =
                    Objects.requireNonNull(operation.request().namespace());
            if (operation.getType() == OperationType.DELETE_NAMESPACE) {
                deletion = operation;
            } else if (operation.getType() == OperationType.SWEEP) {
                changed = changed.withCutoff(Objects.requireNonNull(arguments.generation()));
            } else {
                changed = changed.withRetention(Objects.requireNonNull(arguments.retentionNanos()));
            }
        }
        if (deletion == null) {
            return changed;
        }
        // A later namespace may take the name, by which these operations refer to this one.
        for (Operation operation : operations) {
            if (!draft.hasChangedOperation(operation.id())) {
                undoStartsByOperationId.remove(operation.id());
                draft.putOperation(operation.withSupersession(deletion.id(), deletion.getType(), command.timeMillis()));
            }
        }
        return changed.toDeleted();
    }

    /**
     * Starts the periods of the fenced generations, raises the cutoff, and opens a generation. A closed namespace does not
     * expire, since nothing can renew its blobs while its deletion can be cancelled.
     */
    private Namespace advanceGenerations(Namespace namespace) {
        if (namespace.isDeleted()) {
            return namespace;
        }
        boolean isExpiring = namespace.hasRetention() && !namespace.isClosed();
        long cutoff = namespace.cutoff();
        List<Generation> generations = new ArrayList<>();
        for (Generation oldGeneration : retention.listGenerations(namespace.id())) {
            Generation generation = oldGeneration.withLaterStart(heldNanos);
            generations.add(
                    generation.startNanos() == null && generation.epoch() <= retention.fencedEpoch()
                            ? new Generation(generation.epoch(), retention.timeNanos())
                            : generation);
            if (isExpiring
                    && !isPaused
                    && !isHeld
                    && retention.hasElapsed(generation.startNanos(), namespace.retentionNanos())) {
                cutoff = generation.epoch();
            }
        }
        Namespace changed = namespace.withCutoff(cutoff);
        long newCutoff = changed.cutoff();
        generations.removeIf(generation -> generation.epoch() < newCutoff);
        long generationNanos = namespace.retentionNanos() / NamespaceOperationStart.GENERATIONS_PER_RETENTION;
        if (isExpiring
                && generations.size() < RetentionState.MAX_GENERATIONS
                && retention.hasElapsed(generations.getLast().startNanos(), generationNanos)) {
            changed = changed.withOpenGeneration(draft.getEpoch());
            generations.add(new Generation(draft.getEpoch(), null));
        }
        generationsByNamespaceId.put(namespace.id(), List.copyOf(generations));
        return changed;
    }

    private static String describeChange(Namespace old, Namespace changed) {
        if (changed.isDeleted()) {
            return "namespace=%s is deleted".formatted(old.name());
        }
        return "namespace=" + old.name()
                + (changed.openGeneration() == old.openGeneration() ? "" : " generation=" + changed.openGeneration())
                + (changed.cutoff() == old.cutoff() ? "" : " cutoff=" + changed.cutoff());
    }
}
