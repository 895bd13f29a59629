package io.epochstore.ledger.coordinator;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.Diagnostics;
import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.CredentialStatus;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.diagnostics.DiagnosticsReport;
import io.epochstore.ledger.diagnostics.ReportTable;
import io.epochstore.ledger.log.SubmitResult;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.ChangeKey;
import io.epochstore.ledger.state.ChangeResult;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.RejectionCode;
import io.epochstore.ledger.state.RequestValidation;
import io.epochstore.ledger.state.StateMachine;
import io.epochstore.ledger.state.Transition;
import io.epochstore.ledger.state.VersionGate;
import io.epochstore.ledger.status.MemberFacts;
import io.epochstore.ledger.status.NamespaceReport;
import io.epochstore.ledger.status.StatusReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link LedgerAdmin}. A change enters the log only after a barrier has committed, so a leader that is cut off
 * refuses it for good instead of leaving it in its log with an unknown outcome.
 */
final class AdminService implements LedgerAdmin {
    /** A node reports a change of its usage within 2.5 s. */
    private static final long USAGE_REPORT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop loop;
    private final Transport transport;
    private final LocalLedger ledger;
    private final HeartbeatTable heartbeats;
    private final ReportTable diagnostics;
    private final Supplier<MemberFacts> memberFacts;
    private final NavigableMap<Long, Long> totalBytesByOperationId = new TreeMap<>();

    AdminService(
            EventLoop loop,
            Transport transport,
            LocalLedger ledger,
            HeartbeatTable heartbeats,
            ReportTable diagnostics,
            Supplier<MemberFacts> memberFacts) {
        this.loop = loop;
        this.transport = transport;
        this.ledger = ledger;
        this.heartbeats = heartbeats;
        this.diagnostics = diagnostics;
        this.memberFacts = memberFacts;
    }

    @Override
    public void submitOperation(
            OperationRequest request, boolean isDryRun, Consumer<AdminResult<OperationStatus>> callback) {
        String error = RequestValidation.findError(request);
        Consumer<Command> decide = isDryRun
                ? command -> previewOperation(command, callback)
                : command -> commitChange(command, callback, outcome -> describeOutcome(outcome, callback));
        confirmQuorum(
                error,
                callback,
                () -> new AdmissionProbe(loop, transport, ledger, heartbeats, request, decide).probeNodes());
    }

    private void previewOperation(Command command, Consumer<AdminResult<OperationStatus>> callback) {
        Outcome.Rejected rejection = VersionGate.findRejection(ledger.getState(), command);
        if (rejection != null) {
            callback.accept(new AdminResult.Failure<>(rejection.code(), rejection.message()));
            return;
        }
        computePreview(command, result -> {
            // The count of the blobs that would end must include the writes and renewals from before the request.
            if (result instanceof AdminResult.Success<OperationStatus>(OperationStatus preview)
                    && !preview.isFinished()
                    && Objects.requireNonNull(preview.type()).hasUndoPeriod()) {
                loop.schedule(USAGE_REPORT_NANOS, () -> computePreview(command, callback));
            } else {
                callback.accept(result);
            }
        });
    }

    private void computePreview(Command command, Consumer<AdminResult<OperationStatus>> callback) {
        LedgerState state = ledger.getState();
        ClusterObservation observation = heartbeats.observeCluster();
        loop.offload(() -> describePreview(state, command, observation), callback);
    }

    private static AdminResult<OperationStatus> describePreview(
            LedgerState state, Command command, ClusterObservation observation) {
        Transition transition = StateMachine.applyCommand(state, command);
        if (transition.outcome() instanceof Outcome.Rejected(RejectionCode code, String message)) {
            return new AdminResult.Failure<>(code, message);
        }
        Operation operation = ((Outcome.Decided) transition.outcome()).operation();
        StatusReport report = new StatusReport(transition.state(), observation, new TreeMap<>(), /* isLeader= */ true);
        return new AdminResult.Success<>(report.describePreview(operation, state));
    }

    @Override
    public void cancelOperation(
            long operationId,
            String operator,
            @Nullable String idempotencyKey,
            Consumer<AdminResult<OperationStatus>> callback) {
        Command command =
                new Command.CancelOperation(loop.readWallClockMillis(), operationId, operator, idempotencyKey);
        confirmQuorum(
                RequestValidation.findTextError(List.of(), operator, ""),
                callback,
                () -> commitChange(command, callback, outcome -> describeOutcome(outcome, callback)));
    }

    @Override
    public void changeSettings(
            Map<String, String> values,
            String operator,
            String reason,
            @Nullable String idempotencyKey,
            Consumer<AdminResult<Settings>> callback) {
        confirmQuorum(RequestValidation.findSettingsError(values, operator, reason), callback, () -> {
            Command command = new Command.ChangeSettings(
                    loop.readWallClockMillis(), new TreeMap<>(values), operator, reason, idempotencyKey);
            commitChange(
                    command, callback, _ -> callback.accept(new AdminResult.Success<>(getResultingSettings(command))));
        });
    }

    /** Returns the settings after the first attempt of {@code command}, or the present ones if its result is not stored. */
    private Settings getResultingSettings(Command command) {
        ChangeKey key = ChangeKey.findKey(command);
        return key != null && ledger.getState().findChangeResult(key) instanceof ChangeResult.SettingsChanged changed
                ? changed.settings()
                : ledger.getMap().settings();
    }

    @Override
    public void commitVersion(
            int version, String operator, @Nullable String idempotencyKey, Consumer<AdminResult<ClusterMap>> callback) {
        Command command = new Command.CommitVersion(loop.readWallClockMillis(), version, operator, "", idempotencyKey);
        confirmQuorum(
                RequestValidation.findTextError(List.of(), operator, ""),
                callback,
                () -> commitChange(
                        command, callback, _ -> callback.accept(new AdminResult.Success<>(ledger.getMap()))));
    }

    @Override
    public void recordChangeResult(ChangeKey key, ChangeResult result, Consumer<AdminResult<ChangeResult>> callback) {
        confirmQuorum(
                null,
                callback,
                () -> commitChange(
                        new Command.RecordChangeResult(key, result),
                        callback,
                        _ -> callback.accept(new AdminResult.Success<>(
                                Objects.requireNonNull(ledger.getState().findChangeResult(key))))));
    }

    /** Runs {@code next} unless the input has an error or this member cannot commit. */
    private <T> void confirmQuorum(@Nullable String inputError, Consumer<AdminResult<T>> callback, Runnable next) {
        if (inputError != null) {
            callback.accept(new AdminResult.Failure<>(RejectionCode.INVALID_REQUEST, inputError));
            return;
        }
        ledger.submitCommand(new Command.Barrier(), result -> {
            if (result instanceof SubmitResult.Unknown(String cause)) {
                callback.accept(new AdminResult.Failure<>(
                        RejectionCode.NO_QUORUM, "the leader cannot reach the ledger's majority: " + cause));
            } else if (result instanceof SubmitResult.NotLeader || !ledger.acceptsDecisions()) {
                // The caller also retries while the first leader has not committed epoch 1 or the migration.
                callback.accept(createNotLeader());
            } else {
                next.run();
            }
        });
    }

    private <T> void commitChange(Command command, Consumer<AdminResult<T>> callback, Consumer<Outcome> onApplied) {
        ledger.submitCommand(command, result -> {
            switch (result) {
                case SubmitResult.Committed(Outcome.Rejected(RejectionCode code, String message)) ->
                    callback.accept(new AdminResult.Failure<>(code, message));
                case SubmitResult.Committed(Outcome outcome) -> onApplied.accept(outcome);
                case SubmitResult.NotLeader _ -> callback.accept(createNotLeader());
                case SubmitResult.Unknown(String cause) ->
                    callback.accept(new AdminResult.Failure<>(
                            RejectionCode.OUTCOME_UNKNOWN,
                            "the request may still take effect (%s); repeat it with the same idempotency key"
                                    .formatted(cause)));
            }
        });
    }

    private <T> AdminResult<T> createNotLeader() {
        return new AdminResult.Failure<>(
                RejectionCode.NOT_LEADER, ledger.getStatus().memberName() + " is not the leader");
    }

    @Override
    public LedgerState getState() {
        return ledger.getState();
    }

    @Override
    public void describeCluster(Consumer<ClusterStatus> callback) {
        MemberFacts facts = memberFacts.get();
        DiagnosticsReport measured = getDiagnosticsSnapshot();
        buildView(report -> report.describeCluster(facts).withAddedChecks(measured.listHealthChecks()), view -> {
            recordTotalBytes(view.operations());
            callback.accept(view);
        });
    }

    @Override
    public boolean hasPendingReports() {
        return heartbeats.hasPendingReports();
    }

    @Override
    public boolean hasMissingReports() {
        return heartbeats.hasMissingReports();
    }

    @Override
    public int countUnheardNodes() {
        return heartbeats.countUnheardNodes();
    }

    @Override
    public void describeDiagnostics(Consumer<Diagnostics> callback) {
        loop.offload(getDiagnosticsSnapshot()::describeDiagnostics, callback);
    }

    private DiagnosticsReport getDiagnosticsSnapshot() {
        return diagnostics.getSnapshot(ledger.getState(), heartbeats::observeCluster, loop.readNanos());
    }

    @Override
    public void listNodes(Consumer<List<NodeStatus>> callback) {
        buildView(StatusReport::listNodes, callback);
    }

    @Override
    public void listNamespaces(Consumer<NamespaceList> callback) {
        loop.offload(
                new NamespaceReport(ledger.getState(), heartbeats.observeNodes(), ledger.isLeader())::listNamespaces,
                callback);
    }

    @Override
    public Map<String, CredentialStatus> collectCredentialStatuses() {
        Map<String, CredentialStatus> statuses = new TreeMap<>();
        long maxAgeNanos =
                Math.max(ledger.getMap().settings().getValue(Setting.DOWN_TIMEOUT), NodeTracker.SILENCE_NANOS);
        for (NodeInfo node : ledger.getMap().nodes()) {
            if (node.state() == NodeState.RETIRED) {
                // Its gateway still accepts tokens. The suffix keeps it apart from a node that has reused its name.
                CredentialStatus status = heartbeats.findRetiredCredentials(node.id(), maxAgeNanos);
                if (status != null) {
                    statuses.put(node.name() + " (retired)", status);
                }
                continue;
            }
            NodeObservation observed = heartbeats.observeNode(node.id());
            LedgerRequest.Heartbeat heartbeat = observed.lastHeartbeat();
            if (heartbeat == null || heartbeat.credentials() == null) {
                continue;
            }
            // A silent node's report is outdated, unless it shows that an expiry has caused the silence.
            long lastHeardMillis =
                    loop.readWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(observed.heartbeatAgeNanos());
            if (observed.heartbeatAgeNanos() < maxAgeNanos
                    || heartbeat.credentials().expiresWithin(Duration.ofNanos(maxAgeNanos), lastHeardMillis)) {
                statuses.put(node.name(), heartbeat.credentials());
            }
        }
        return statuses;
    }

    @Override
    public void listOperations(Consumer<List<OperationStatus>> callback) {
        buildView(StatusReport::listOperations, views -> {
            recordTotalBytes(views);
            callback.accept(views);
        });
    }

    @Override
    public void describeOperation(long operationId, Consumer<AdminResult<OperationStatus>> callback) {
        Operation operation = ledger.getState().operations().get(operationId);
        if (operation == null) {
            callback.accept(
                    new AdminResult.Failure<>(RejectionCode.UNKNOWN_OPERATION, "no operation has id=" + operationId));
        } else {
            describeOperation(operation, callback);
        }
    }

    private void describeOutcome(Outcome outcome, Consumer<AdminResult<OperationStatus>> callback) {
        Operation decided = ((Outcome.Decided) outcome).operation();
        describeOperation(ledger.getState().operations().getOrDefault(decided.id(), decided), callback);
    }

    private void describeOperation(Operation operation, Consumer<AdminResult<OperationStatus>> callback) {
        buildView(report -> report.describeOperation(operation), view -> {
            recordTotalBytes(List.of(view));
            callback.accept(new AdminResult.Success<>(view));
        });
    }

    /** Progress is relative to the most that any answer of this member has shown as left. */
    private void recordTotalBytes(List<OperationStatus> views) {
        views.forEach(view -> totalBytesByOperationId.merge(view.id(), view.bytesTotal(), Math::max));
        totalBytesByOperationId
                .keySet()
                .retainAll(ledger.getState().operations().keySet());
    }

    @Override
    public void selectMaintenanceBatch(List<String> candidateNames, int maxCount, Consumer<List<String>> callback) {
        buildView(report -> report.selectMaintenanceBatch(candidateNames, maxCount), callback);
    }

    private <T> void buildView(Function<StatusReport, T> builder, Consumer<T> callback) {
        LedgerState state = ledger.getState();
        ClusterObservation observation = heartbeats.observeCluster();
        Map<Long, Long> totalBytes = new TreeMap<>(totalBytesByOperationId);
        boolean isLeader = ledger.isLeader();
        loop.offload(() -> builder.apply(new StatusReport(state, observation, totalBytes, isLeader)), callback);
    }
}
