package io.epochstore.ledger.status;

import static io.epochstore.admin.api.HealthCheck.Severity.WARNING;

import io.epochstore.admin.api.HealthCheck;
import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NamespaceStatus;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Unit;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.Blocker;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.RetentionTick;
import io.epochstore.ledger.status.NamespaceUsage.Size;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds the operator's views of the namespaces, of their operations and of purges. Runs off the loop. */
public final class NamespaceReport {
    private static final int MAX_LISTED_NAMES = 8;

    private final LedgerState state;
    private final NamespaceTable table;
    private final Map<Integer, NodeObservation> observations;

    /** Below version 5, another member that leads may run release 0.4.0, which holds nothing. */
    private final boolean isHoldEnforced;

    private @Nullable NamespaceUsage usage;
    private @Nullable RenewalOutage outage;

    public NamespaceReport(LedgerState state, Map<Integer, NodeObservation> observations, boolean isLeader) {
        this.state = state;
        this.table = state.map().namespaces();
        this.observations = observations;
        isHoldEnforced = isLeader || state.map().hasVersion5Rules();
    }

    public NamespaceList listNamespaces() {
        Map<Long, List<OperationStatus>> operationsByNamespaceId = state.listRetentionOperations().stream()
                .filter(operation -> operation.request().namespace() != null)
                .collect(Collectors.groupingBy(
                        operation -> state.getNamespace(operation).id(),
                        Collectors.mapping(this::describeOperation, Collectors.toList())));
        return new NamespaceList(
                table.listNamespaces().stream()
                        .map(namespace -> describeNamespace(
                                namespace, operationsByNamespaceId.getOrDefault(namespace.id(), List.of())))
                        .toList(),
                getUsage().getAccuracy().getKey(),
                getUsage().listUnknownNamespaceIds().stream()
                        .map(this::describeUnknownNamespace)
                        .toList(),
                table.purgeEpochs().size(),
                RetentionTick.isDeletionPaused(state.map().settings()));
    }

    private NamespaceStatus describeNamespace(Namespace namespace, List<OperationStatus> operations) {
        Size size = getUsage().findSize(namespace.id());
        return new NamespaceStatus(
                namespace.id(),
                namespace.name(),
                namespace.isClosed(),
                namespace.hasRetention() ? Unit.DURATION.formatValue(namespace.retentionNanos()) : null,
                namespace.quotaBytes() == 0 ? null : namespace.quotaBytes(),
                namespace.isOverQuota(),
                namespace.openGeneration(),
                namespace.cutoff(),
                size == null ? null : size.blobCount(),
                size == null ? null : size.byteCount(),
                getUsage().listSizesByGeneration(namespace.id()).entrySet().stream()
                        .map(entry -> new NamespaceStatus.Generation(
                                entry.getKey(),
                                entry.getValue().blobCount(),
                                entry.getValue().byteCount()))
                        .toList(),
                operations);
    }

    private NamespaceList.Unknown describeUnknownNamespace(long id) {
        Size size = getUsage().findSize(id);
        return new NamespaceList.Unknown(
                id, size == null ? null : size.blobCount(), size == null ? null : size.byteCount());
    }

    OperationStatus describeOperation(Operation operation) {
        RetentionProgress progress =
                operation.isActive() ? new RetentionProgress(state, observations, operation) : null;
        List<Blocker> blockers =
                progress == null ? operation.blockers() : progress.listBlockers(this::findHoldingOutage);
        OperationState shownState =
                progress != null && !blockers.isEmpty() ? OperationState.BLOCKED : operation.state();
        List<Blocker> shownBlockers = progress != null && blockers.isEmpty() ? progress.listWaits() : blockers;
        OperationRequest request = operation.request();
        return new OperationStatus(
                operation.id(),
                request.type().getKey(),
                shownState.getKey(),
                List.of(),
                request.digests(),
                request.operator(),
                request.reason(),
                operation.epoch(),
                operation.startTimeMillis(),
                progress == null ? operation.endTimeMillis() : null,
                shownBlockers.stream().map(StatusReport::describeBlocker).toList(),
                0,
                0,
                0,
                0,
                0,
                progress == null ? null : progress.estimateSecondsLeft(this::findHoldingOutage),
                describeEffect(operation),
                null);
    }

    private OperationStatus.Effect describeEffect(Operation operation) {
        NamespaceArguments arguments = operation.request().namespace();
        if (arguments == null) {
            return OperationStatus.Effect.NONE;
        }
        Size size = operation.isActive() && operation.getType().hasUndoPeriod()
                ? getUsage()
                        .findSizeBefore(
                                state.getNamespace(operation).id(),
                                Objects.requireNonNullElse(arguments.generation(), Long.MAX_VALUE))
                : null;
        // A dry run has opened no generation.
        boolean hasOpened = operation.getType() == OperationType.OPEN_GENERATION && operation.id() != 0;
        return new OperationStatus.Effect(
                arguments.name(),
                hasOpened ? Long.valueOf(operation.epoch()) : arguments.generation(),
                arguments.formatRetention(),
                size == null ? null : size.blobCount(),
                size == null ? null : size.byteCount(),
                size != null && getUsage().getAccuracy() == NamespaceList.Usage.ESTIMATED);
    }

    void addChecks(CheckList checks) {
        checkNamespaces(
                checks,
                "QUOTA_EXCEEDED",
                "have reached their quota, and refuse new blobs",
                "Raise it with `epochstore namespace set NAME --quota SIZE`, or free space in them. A quota also limits the blobs to one for each 256 bytes.",
                namespace -> namespace.isOverQuota() && !namespace.isClosed());
        checkNamespaces(
                checks,
                "NAMESPACE_CLOSED",
                "are closed, but a recovery has lost their deletion",
                "Repeat `epochstore namespace delete NAME`, or reopen with `epochstore namespace create NAME --id ID`.",
                namespace -> namespace.isClosed()
                        && state.listRetentionOperations(namespace).stream()
                                .noneMatch(operation -> operation.getType() == OperationType.DELETE_NAMESPACE));
        List<Long> unknownIds = getUsage().listUnknownNamespaceIds();
        if (!unknownIds.isEmpty()) {
            checks.addCheck(
                    "UNKNOWN_NAMESPACE",
                    WARNING,
                    "nodes store blobs of %d namespace(s) that a recovery has lost, with the IDs %s"
                            .formatted(unknownIds.size(), formatList(unknownIds)),
                    "Reopen each with `epochstore namespace create NAME --id ID`.");
        }
        if (RetentionTick.isDeletionPaused(state.map().settings()) && RetentionTick.isNeeded(state)) {
            checks.addCheck(
                    "DELETION_PAUSED",
                    WARNING,
                    "no blob expires, and no sweep or deletion is applied",
                    "After a recovery, first repeat any lost purge, cancellation or longer retention. Then set deletion_paused=0.");
        }
        if (RetentionTick.hasHoldablePeriods(state) && getOutage().isPresent()) {
            checks.addCheck(describeOutage());
        }
    }

    private HealthCheck describeOutage() {
        String cause = "the blobs of %d partitions cannot be renewed"
                .formatted(getOutage().listPartitions().size());
        return isHoldEnforced
                ? new HealthCheck(
                        "EXPIRY_HELD",
                        WARNING,
                        "no blob expires, and no sweep or shorter retention is applied, since " + cause,
                        "Start the absent nodes, or declare the loss of those that are gone for good. The held periods then continue.",
                        getOutage().listAbsentNames())
                : new HealthCheck(
                        "RENEWALS_FAILING",
                        WARNING,
                        cause + ", and may expire or be swept if the ledger's leader runs a release before 0.5.0",
                        "Set deletion_paused=1 until the absent nodes are back, unless all ledger members run 0.5.0.",
                        getOutage().listAbsentNames());
    }

    private void checkNamespaces(
            CheckList checks, String code, String condition, String advice, Predicate<Namespace> filter) {
        List<String> names = table.listNamespaces().stream()
                .filter(filter)
                .map(Namespace::name)
                .toList();
        if (!names.isEmpty()) {
            checks.addCheck(
                    code,
                    WARNING,
                    "%d namespace(s) %s: %s".formatted(names.size(), condition, formatList(names)),
                    advice);
        }
    }

    private static String formatList(List<?> values) {
        return values.stream()
                .limit(MAX_LISTED_NAMES)
                .map(Object::toString)
                .collect(Collectors.joining(", ", "", values.size() > MAX_LISTED_NAMES ? ", ..." : ""));
    }

    private NamespaceUsage getUsage() {
        if (usage == null) {
            usage = new NamespaceUsage(state.map(), observations);
        }
        return usage;
    }

    private @Nullable RenewalOutage findHoldingOutage() {
        return isHoldEnforced && getOutage().isPresent() ? getOutage() : null;
    }

    private RenewalOutage getOutage() {
        if (outage == null) {
            outage = new RenewalOutage(state, observations);
        }
        return outage;
    }
}
