package io.epochstore.simulator.driver;

import io.epochstore.admin.api.AdvisedRequest;
import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.ledger.coordinator.LedgerAdmin;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.RejectionCode;
import io.epochstore.simulator.check.Checkers;
import io.epochstore.simulator.check.LedgerChecker;
import io.epochstore.simulator.check.Traces;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.LedgerMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sends requests to the ledger's admin interface. */
public final class Operator {
    static final String ACCEPTED = "ACCEPTED";

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final Environment environment;
    private final LedgerChecker checker;
    private int requestCount;

    public Operator(Cluster cluster, Checkers checkers) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.checker = checkers.ledger();
    }

    public void submitOperation(OperationType type, List<String> nodeNames) {
        submitOperation(pickMember(), type, nodeNames, _ -> {});
    }

    /** Sends a request through {@code member}. {@code callback} never runs if that process is or gets stopped. */
    public void submitOperation(
            LedgerMember member,
            OperationType type,
            List<String> nodeNames,
            Consumer<AdminResult<OperationStatus>> callback) {
        submitRequest(member, createRequest(type, nodeNames, List.of()), callback);
    }

    /** Requests a maintenance that overrides {@code verification_max_age}. */
    public void submitMaintenance(LedgerMember member, String nodeName, Duration maxAge) {
        OperationRequest request = createRequest(OperationType.MAINTENANCE, List.of(nodeName), List.of());
        submitRequest(member, request.withVerificationMaxAge(maxAge.toNanos()), _ -> {});
    }

    public void submitNamespaceOperation(OperationType type, NamespaceArguments arguments) {
        submitNamespaceOperation(pickMember(), type, arguments);
    }

    public void submitNamespaceOperation(LedgerMember member, OperationType type, NamespaceArguments arguments) {
        submitRequest(member, createRequest(type, List.of(), List.of()).withNamespace(arguments), _ -> {});
    }

    public void purgeDigest(Digest digest) {
        submitRequest(pickMember(), createRequest(OperationType.PURGE, List.of(), List.of(digest)), _ -> {});
    }

    /** Runs the simulation until the leader has answered. Empty if there is none. */
    public Optional<ClusterStatus> fetchClusterStatus() {
        return callLeader(LedgerAdmin::describeCluster);
    }

    /** Runs the simulation until the leader has answered. Empty if there is none. */
    public Optional<List<NodeStatus>> fetchNodeStatuses() {
        return callLeader(LedgerAdmin::listNodes);
    }

    /** Runs the simulation until the leader has answered. Empty if there is none. */
    List<OperationStatus> fetchOperations() {
        return this.<List<OperationStatus>>callLeader(LedgerAdmin::listOperations)
                .orElse(List.of());
    }

    static List<AdvisedRequest> listAdvice(ClusterStatus view) {
        return view.checks().stream()
                .flatMap(check -> Stream.ofNullable(check.request()))
                .distinct()
                .toList();
    }

    /** Runs the simulation until the leader has answered a dry run of {@code advice}. Empty if there is none. */
    Optional<String> fetchDryRunAnswer(AdvisedRequest advice) {
        OperationRequest request = createRequest(advice);
        return this.<AdminResult<OperationStatus>>callLeader(
                        (admin, callback) -> admin.submitOperation(request, true, callback))
                .map(Operator::describeResult);
    }

    void submitAdvice(AdvisedRequest advice) {
        environment.countPath("advice." + advice.type());
        submitRequest(pickMember(), createRequest(advice), _ -> {});
    }

    public void changeSetting(Setting setting, String value) {
        pickMember()
                .callAdmin(
                        admin -> admin.changeSettings(Map.of(setting.getKey(), value), "simulator", "", null, _ -> {}));
    }

    void cancelOperation(long operationId) {
        environment.trace(() -> "operator cancels operation " + operationId);
        pickMember().callAdmin(admin -> admin.cancelOperation(operationId, "simulator", null, _ -> {}));
    }

    /** Returns the leader, and sometimes another member. */
    public LedgerMember pickMember() {
        LedgerMember leader = cluster.log.findLeader();
        return leader == null || environment.drawChance(0.1)
                ? environment.pickElement(cluster.log.listMembers())
                : leader;
    }

    /** The views and a dry run must work in any state, and change nothing. */
    void readViews() {
        OperationRequest request = createRequest(
                OperationType.DRAIN,
                List.of(environment.pickElement(cluster.listMachines()).getName()),
                List.of());
        checker.recordRefusal(request);
        pickMember().callAdmin(admin -> {
            admin.describeCluster(_ -> {});
            admin.listNodes(_ -> {});
            admin.listOperations(_ -> {});
            admin.selectMaintenanceBatch(List.of(), 2, _ -> {});
            admin.submitOperation(request, true, _ -> {});
        });
    }

    private void submitRequest(
            LedgerMember member, OperationRequest request, Consumer<AdminResult<OperationStatus>> callback) {
        Supplier<String> description = () -> "%s of %s"
                .formatted(
                        request.type(),
                        request.namespace() != null
                                ? request.namespace()
                                : request.digests().isEmpty()
                                        ? request.nodeNames()
                                        : Traces.formatMessage(request.digests()));
        environment.trace(() -> "operator asks %s for %s".formatted(member, description.get()));
        checker.recordRequest(request);
        member.callAdmin(admin -> admin.submitOperation(request, false, result -> {
            String answer = describeResult(result);
            environment.countPath("operator." + answer);
            environment.trace(() -> "operator gets %s for %s".formatted(answer, description.get()));
            if (!answer.equals(ACCEPTED) && !answer.equals(RejectionCode.OUTCOME_UNKNOWN.name())) {
                checker.recordRefusal(request);
            }
            callback.accept(result);
        }));
    }

    private OperationRequest createRequest(AdvisedRequest advice) {
        return createRequest(Objects.requireNonNull(advice.type()), advice.nodes(), advice.digests());
    }

    private static String describeResult(AdminResult<OperationStatus> result) {
        return switch (result) {
            case AdminResult.Success(OperationStatus view) ->
                view.state() == OperationState.REFUSED ? "REFUSED" : ACCEPTED;
            case AdminResult.Failure(RejectionCode code, String _) -> code.name();
        };
    }

    private <T> Optional<T> callLeader(BiConsumer<LedgerAdmin, Consumer<T>> call) {
        LedgerMember leader = cluster.log.findLeader();
        List<T> results = new ArrayList<>();
        if (leader != null && leader.isRunning()) {
            leader.callAdmin(admin -> call.accept(admin, results::add));
            environment.scheduler.runUntil(() -> !results.isEmpty(), CALL_TIMEOUT);
        }
        return results.stream().findFirst();
    }

    private OperationRequest createRequest(OperationType type, List<String> nodeNames, List<Digest> digests) {
        String key = "request" + ++requestCount;
        return new OperationRequest(type, List.copyOf(nodeNames), digests, "simulator", "", null, key);
    }
}
