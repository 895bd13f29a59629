package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Unit;
import java.util.List;
import java.util.Objects;

/** Accepts or rejects a request that concerns a namespace, or a purge. Only a purge ends a claim here; the others wait for a tick. */
final class NamespaceOperationStart {
    /** A generation lasts an eighth of the retention, and at least one tick. */
    static final int GENERATIONS_PER_RETENTION = 8;

    private static final int MAX_ACTIVE_OPERATIONS = 4096;
    private static final int MAX_LISTED_VALUES = 8;

    private final Draft draft;
    private final LedgerState state;
    private final NamespaceTable table;
    private final OperationRequest request;
    private final long timeMillis;

    private NamespaceOperationStart(Draft draft, Command.SubmitOperation command) {
        this.draft = draft;
        this.state = draft.getBase();
        this.table = state.map().namespaces();
        this.request = command.request();
        this.timeMillis = command.timeMillis();
    }

    static Transition submitOperation(Draft draft, Command.SubmitOperation command) {
        return new NamespaceOperationStart(draft, command).decideRequest();
    }

    private Transition decideRequest() {
        String error = RequestValidation.findNamespaceError(request);
        if (error != null) {
            return draft.reject(RejectionCode.INVALID_REQUEST, error);
        }
        List<Operation> activeOperations = state.listRetentionOperations();
        for (Operation active : activeOperations) {
            if (repeatsOperation(active)) {
                return Transition.createWithoutEpoch(state, new Outcome.Decided(active));
            }
        }
        if (activeOperations.size() >= MAX_ACTIVE_OPERATIONS) {
            return rejectState("%d operations on namespaces are active, which is the limit", activeOperations.size());
        }
        NamespaceArguments arguments = request.namespace();
        if (arguments == null) {
            return purgeDigests();
        }
        long retentionNanos = Objects.requireNonNullElse(arguments.retentionNanos(), 0L);
        long tickNanos = state.map().settings().getValue(Setting.RETENTION_TICK);
        if (retentionNanos != 0 && retentionNanos / GENERATIONS_PER_RETENTION < tickNanos) {
            return draft.reject(
                    RejectionCode.INVALID_REQUEST,
                    "the retention is %s, expected at least %d times retention_tick=%s"
                            .formatted(
                                    arguments.formatRetention(),
                                    GENERATIONS_PER_RETENTION,
                                    Unit.DURATION.formatValue(tickNanos)));
        }
        return request.type() == OperationType.CREATE_NAMESPACE
                ? createNamespace(arguments)
                : changeNamespace(arguments);
    }

    /** Each collector needs its own generation, and the quota may have changed since an equal update. */
    private boolean repeatsOperation(Operation active) {
        NamespaceArguments arguments = request.namespace();
        return active.getType() == request.type()
                && request.type() != OperationType.OPEN_GENERATION
                && (arguments == null || arguments.quotaBytes() == null)
                && Objects.equals(active.request().namespace(), arguments)
                && active.request().digests().equals(request.digests());
    }

    private Transition createNamespace(NamespaceArguments arguments) {
        Namespace existing = table.findByName(arguments.name());
        Long id = arguments.id();
        long retentionNanos = Objects.requireNonNullElse(arguments.retentionNanos(), 0L);
        long quotaBytes = Objects.requireNonNullElse(arguments.quotaBytes(), 0L);
        if (existing != null) {
            if (id != null && id == existing.id()) {
                return existing.isClosed() ? reopenNamespace(existing) : finishWithoutChange();
            }
            if (existing.isClosed()) {
                return rejectClosed(existing);
            }
            return id == null && existing.retentionNanos() == retentionNanos && existing.quotaBytes() == quotaBytes
                    ? finishWithoutChange()
                    : rejectState(
                            "namespace '%s' exists with id=%d and another %s",
                            existing.name(),
                            existing.id(),
                            id == null
                                    ? "retention or quota; use `epochstore namespace set`"
                                    : "ID; choose another name");
        }
        if (id != null && (id > state.getEpoch() || table.findById(id) != null)) {
            return rejectState(
                    "id=%d is not that of an unknown namespace: %s",
                    id,
                    id > state.getEpoch() ? "it exceeds the epoch" : "the map has it, deleted or with another name");
        }
        if (table.listNamespaces().size() >= NamespaceTable.MAX_NAMESPACES
                || table.entries().size() >= NamespaceTable.MAX_ENTRIES) {
            return rejectState(
                    "the cluster has %d namespaces and has ever had %d; the limits are %d and %d",
                    table.listNamespaces().size(),
                    table.entries().size(),
                    NamespaceTable.MAX_NAMESPACES,
                    NamespaceTable.MAX_ENTRIES);
        }
        draft.openGeneration(Namespace.createPermanent(id == null ? draft.getEpoch() : id, arguments.name())
                .withRetention(retentionNanos)
                .withQuota(quotaBytes, false));
        return commitOperation(OperationState.DONE);
    }

    private Transition reopenNamespace(Namespace namespace) {
        if (!listActiveOperations(OperationType.DELETE_NAMESPACE, namespace).isEmpty()) {
            return rejectClosed(namespace);
        }
        draft.openGeneration(namespace);
        return commitOperation(OperationState.DONE);
    }

    private Transition changeNamespace(NamespaceArguments arguments) {
        Namespace namespace = table.findByName(arguments.name());
        if (namespace == null) {
            return draft.reject(
                    RejectionCode.UNKNOWN_NAMESPACE, "no namespace is named '%s'".formatted(arguments.name()));
        }
        if (request.type() == OperationType.DELETE_NAMESPACE) {
            // A namespace that is closed already has lost its operation in a recovery.
            draft.putNamespace(namespace.withClosure(draft.getEpoch()));
            return commitOperation(OperationState.RUNNING);
        }
        if (namespace.isClosed()) {
            return rejectClosed(namespace);
        }
        if (request.type() == OperationType.UPDATE_NAMESPACE) {
            return updateNamespace(namespace, arguments);
        }
        Long generation = arguments.generation();
        return generation == null ? openGeneration(namespace) : startSweep(namespace, generation);
    }

    /** A quota and a longer retention apply at once. A shorter retention waits for the undo period. */
    private Transition updateNamespace(Namespace namespace, NamespaceArguments arguments) {
        Namespace updated = namespace;
        Long quotaBytes = arguments.quotaBytes();
        if (quotaBytes != null) {
            // The leader flags the namespace again if it exceeds a higher quota too.
            updated = updated.withQuota(
                    quotaBytes, namespace.isOverQuota() && quotaBytes != 0 && quotaBytes <= namespace.quotaBytes());
        }
        Long retentionNanos = arguments.retentionNanos();
        boolean isShorter = false;
        List<Operation> superseded = List.of();
        if (retentionNanos != null) {
            isShorter =
                    retentionNanos != 0 && (!namespace.hasRetention() || retentionNanos < namespace.retentionNanos());
            updated = isShorter ? updated : updated.withRetention(retentionNanos);
            superseded = listActiveOperations(OperationType.UPDATE_NAMESPACE, namespace);
        }
        if (!isShorter && superseded.isEmpty() && updated.equals(namespace)) {
            return finishWithoutChange();
        }
        superseded.forEach(operation -> draft.putOperation(
                operation.withSupersession(state.lastOperationId() + 1, request.type(), timeMillis)));
        if (!updated.equals(namespace)) {
            draft.putNamespace(updated);
        }
        return commitOperation(isShorter ? OperationState.RUNNING : OperationState.DONE);
    }

    private Transition openGeneration(Namespace namespace) {
        if (state.retention().listGenerations(namespace.id()).size() >= RetentionState.MAX_GENERATIONS) {
            return rejectState(
                    "namespace '%s' has %d generations, which is the limit; mark it, and sweep before generation %d",
                    namespace.name(), RetentionState.MAX_GENERATIONS, namespace.openGeneration());
        }
        draft.openGeneration(namespace);
        return commitOperation(OperationState.RUNNING);
    }

    private Transition startSweep(Namespace namespace, long generation) {
        if (generation <= namespace.cutoff()) {
            return finishWithoutChange();
        }
        RetentionState retention = state.retention();
        List<Long> epochs = retention.listGenerations(namespace.id()).stream()
                .map(RetentionState.Generation::epoch)
                .toList();
        if (!epochs.contains(generation)) {
            return rejectState(
                    "namespace '%s' has no generation %d; its newest are %s. Run `epochstore namespace open-generation`, and mark first",
                    namespace.name(),
                    generation,
                    epochs.reversed().stream().limit(MAX_LISTED_VALUES).toList());
        }
        if (!retention.permitsSweep(namespace, generation)) {
            return rejectState(
                    "no open_generation of namespace '%s' is done for generation %d, so a mark may not have renewed its blobs",
                    namespace.name(), generation);
        }
        return commitOperation(OperationState.RUNNING);
    }

    private Transition purgeDigests() {
        long purgedCount = table.purgeEpochs().size()
                + request.digests().stream()
                        .distinct()
                        .filter(digest -> !table.isPurged(digest))
                        .count();
        if (purgedCount > NamespaceTable.MAX_PURGED_DIGESTS) {
            return rejectState(
                    "the cluster would have %d purged digests; the limit is %d in its life. Sweep or delete a namespace to end many blobs",
                    purgedCount, NamespaceTable.MAX_PURGED_DIGESTS);
        }
        request.digests().forEach(draft::purgeDigest);
        return commitOperation(OperationState.RUNNING);
    }

    private List<Operation> listActiveOperations(OperationType type, Namespace namespace) {
        return state.listRetentionOperations(namespace).stream()
                .filter(operation -> operation.getType() == type)
                .toList();
    }

    private Transition rejectClosed(Namespace namespace) {
        List<Operation> deletions = listActiveOperations(OperationType.DELETE_NAMESPACE, namespace);
        return rejectState(
                "namespace '%s' is closed for its deletion; `epochstore %s` reopens it",
                namespace.name(),
                deletions.isEmpty()
                        ? "namespace create %s --id %d".formatted(namespace.name(), namespace.id())
                        : "operation cancel " + deletions.getFirst().id());
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is no dependency.
    private Transition rejectState(String format, Object... arguments) {
        return draft.reject(RejectionCode.INVALID_STATE, format.formatted(arguments));
    }

    private Transition finishWithoutChange() {
        return draft.commitWithoutEpoch(addOperation(OperationState.DONE, state.getEpoch()));
    }

    private Transition commitOperation(OperationState operationState) {
        NamespaceArguments arguments = request.namespace();
        String subject = arguments != null ? arguments.formatFields() : formatDigests(request.digests());
        return draft.commitEpoch(
                addOperation(operationState, draft.getEpoch()),
                timeMillis,
                request.type().getKey(),
                List.of(),
                request.operator(),
                (subject + " " + request.reason()).strip());
    }

    private static String formatDigests(List<Digest> digests) {
        return digests.size() <= MAX_LISTED_VALUES
                ? "digests=" + digests
                : "digests=%s and %d more"
                        .formatted(digests.subList(0, MAX_LISTED_VALUES), digests.size() - MAX_LISTED_VALUES);
    }

    private Outcome addOperation(OperationState operationState, long epoch) {
        var operation = new Operation(
                state.lastOperationId() + 1,
                request,
                List.of(),
                operationState,
                epoch,
                timeMillis,
                operationState == OperationState.DONE ? timeMillis : 0,
                List.of(),
                0,
                false,
                0,
                List.of());
        draft.putOperation(operation);
        return new Outcome.Decided(operation);
    }
}
