package io.epochstore.ledger.status;

import io.epochstore.admin.api.AdvisedRequest;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.state.AdmissionEvidence;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LabelChange;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.RejectionCode;
import io.epochstore.ledger.state.Relabeling;
import io.epochstore.ledger.state.RemovalAdmission;
import io.epochstore.ledger.state.RequestValidation;
import io.epochstore.ledger.state.SafetyCheck;
import io.epochstore.ledger.state.StateMachine;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Words the advice that involves an operation. It names a command only if a dry run on the heartbeats accepts it. */
final class Advisor {
    /** Keeps the command short enough to read. The check then advises the next digests. */
    private static final int MAX_ADVISED_DIGESTS = 16;

    /** What to do, and the operation whose command {@code text} contains, if there is one. */
    record Advice(String text, @Nullable AdvisedRequest request) {
        Advice(String text) {
            this(text, null);
        }
    }

    private final LedgerState state;
    private final ClusterObservation observation;
    private final WitnessAnalysis witnesses;

    Advisor(LedgerState state, ClusterObservation observation) {
        this.state = state;
        this.observation = observation;
        this.witnesses = new WitnessAnalysis(state.map(), observation);
    }

    /** Advises {@code remedy}, an imperative clause, and as the alternative a retire of the nodes. */
    Advice adviseRetire(String remedy, Collection<Integer> nodeIds) {
        if (nodeIds.stream().allMatch(id -> state.isBeingRetired(state.map().getNode(id)))) {
            return new Advice(remedy + ", or wait for their retire to complete.");
        }
        var request = new AdvisedRequest(OperationType.RETIRE, state.map().listNames(nodeIds), List.of());
        String refusal = findRefusal(request);
        return refusal == null
                ? new Advice("%s, or run `%s`.".formatted(remedy, request.formatCommand()), request)
                : new Advice("%s. They cannot be retired now (%s).".formatted(remedy, refusal));
    }

    /** As {@link #adviseRetire}, except for the nodes that still run, whose fault is in their network or version. */
    Advice adviseAbsentNodes(String remedy, Collection<Integer> nodeIds) {
        List<Integer> stoppedIds = nodeIds.stream()
                .filter(id -> !observation.getNode(id).isRunning())
                .toList();
        return stoppedIds.isEmpty()
                ? new Advice(remedy + ". Their processes still run.")
                : adviseRetire(remedy, stoppedIds);
    }

    /** Names the unapproved labels of {@code nodeIds}, and how to withdraw or approve them. */
    Advice adviseRelabel(Collection<Integer> nodeIds) {
        ClusterMap map = state.map();
        String remedy = "%s. If that is a mistake, restore the configuration and restart them"
                .formatted(LabelChange.describeChanges(
                        Relabeling.listChanges(map, nodeIds),
                        id -> map.getNode(id).name()));
        var request = new AdvisedRequest(OperationType.RELABEL, map.listNames(nodeIds), List.of());
        String refusal = findRefusal(request);
        return refusal == null
                ? new Advice(
                        "Changed: %s. Otherwise approve it with `%s`, which may move data; --dry-run shows how much."
                                .formatted(remedy, request.formatCommand()),
                        request)
                : new Advice("Changed: %s. A relabel cannot approve it now (%s).".formatted(remedy, refusal));
    }

    /** Advises how to regain the covers that wait for {@code nodeIds}. */
    Advice adviseCover(Collection<Integer> nodeIds) {
        List<Integer> runningIds = nodeIds.stream()
                .filter(id -> observation.getNode(id).isRunning() && !hasOnlyLostData(id))
                .toList();
        List<Integer> silentIds = witnesses.listSilentNodeIds();
        if (!runningIds.isEmpty()
                && !silentIds.isEmpty()
                && runningIds.stream().allMatch(witnesses::isRegistrationBlocked)) {
            return adviseLoss(
                    "%s run, but cannot register until 3 nodes answer. Start %s on their own data directories"
                            .formatted(
                                    state.map().listNames(runningIds),
                                    state.map().listNames(silentIds)),
                    createLossRequest(silentIds));
        }
        if (!runningIds.isEmpty()) {
            return new Advice("%s still run with their data. Make them serve again; their own checks name the cause."
                    .formatted(state.map().listNames(runningIds)));
        }

        String remedy = "Start them on their own data directories";
        if (witnesses.permitsChange(state.map().listNames(nodeIds))) {
            return adviseLoss(remedy, createLossRequest(nodeIds));
        }
        return adviseLoss(
                remedy + ". Too few nodes answer for a declaration that omits a silent node",
                createLossRequest(Stream.concat(nodeIds.stream(), silentIds.stream())
                        .distinct()
                        .sorted()
                        .toList()));
    }

    private AdvisedRequest createLossRequest(Collection<Integer> nodeIds) {
        return new AdvisedRequest(OperationType.DECLARE_LOSS, state.map().listNames(nodeIds), List.of());
    }

    /** Whether the node answers, and a cover waits only for the data that it no longer has. */
    private boolean hasOnlyLostData(int nodeId) {
        NodeInfo node = state.map().getNode(nodeId);
        return !node.isGone() && CoverAnalysis.canAnswer(node, observation);
    }

    Advice adviseUnavailableBlobs(Collection<Digest> digests) {
        List<Integer> absentIds = SafetyCheck.listAbsentHolderIds(state.map(), digests);
        if (!absentIds.isEmpty()) {
            Advice advice = adviseCover(absentIds);
            return new Advice(
                    "%s may have intact copies. %s".formatted(state.map().listNames(absentIds), advice.text()),
                    advice.request());
        }
        return adviseLoss(
                "Start the absent nodes, or upload the blobs again",
                new AdvisedRequest(
                        OperationType.DECLARE_LOSS,
                        List.of(),
                        digests.stream().limit(MAX_ADVISED_DIGESTS).toList()));
    }

    private Advice adviseLoss(String remedy, AdvisedRequest request) {
        if (findRefusal(request) != null) {
            return new Advice(remedy + ".");
        }
        return new Advice(
                "%s. If that is impossible, accept the loss with `%s`.".formatted(remedy, request.formatCommand()),
                request);
    }

    /** Adds what the members would answer if they were asked to sync: none confirms without a cover of assigned nodes, or with known damage or lag. */
    private AdmissionEvidence predictSync(OperationRequest request, AdmissionEvidence evidence) {
        if (!request.type().isRemoval()) {
            return evidence;
        }
        NavigableMap<Integer, List<Integer>> partitionsByNodeId = new TreeMap<>();
        ClusterMap map = state.map().withFailedNodes(node -> node.health() == NodeHealth.DOWN);
        RemovalAdmission.forRequest(state, request, evidence).listPartitions().stream()
                .filter(partition -> CoverRule.coversAllSets(
                        map,
                        map.getAssignment(partition),
                        id -> map.getAssignment(partition).isAssignedTo(id) && evidence.hasResponded(map.getNode(id))))
                .sorted()
                .forEach(partition -> {
                    for (int nodeId : state.map().getAssignment(partition).listAssignedNodeIds()) {
                        if (observation.isSoundHolder(nodeId, partition)) {
                            partitionsByNodeId
                                    .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                                    .add(partition);
                        }
                    }
                });
        return evidence.withSync(new AdmissionEvidence.SyncResult(state.getEpoch(), partitionsByNodeId));
    }

    /** Returns the code with which the ledger would refuse the request, or null. */
    private @Nullable String findRefusal(AdvisedRequest advised) {
        var request = new OperationRequest(
                Objects.requireNonNull(advised.type()), advised.nodes(), advised.digests(), "", "", null, null);
        NavigableMap<Integer, Long> responders = new TreeMap<>();
        state.map().nodes().stream()
                .filter(node -> node.health() == NodeHealth.UP
                        && observation.getNode(node.id()).isServing())
                .forEach(node -> responders.put(node.id(), node.incarnation()));

        AdmissionEvidence evidence = predictSync(request, observation.createEvidence(state, request, responders));
        Command command = new Command.SubmitOperation(0, request, evidence);
        return switch (StateMachine.applyCommand(state, command).outcome()) {
            case Outcome.Rejected rejected -> rejected.code().name();
            case Outcome.Decided(Operation operation)
            when operation.state() == OperationState.REFUSED ->
                operation.blockers().getFirst().code().name();
            default -> {
                List<String> lostNames = request.type() == OperationType.DECLARE_LOSS ? request.nodeNames() : List.of();
                yield witnesses.permitsChange(lostNames)
                        ? RequestValidation.findError(request)
                        : RejectionCode.NO_QUORUM.name();
            }
        };
    }
}
