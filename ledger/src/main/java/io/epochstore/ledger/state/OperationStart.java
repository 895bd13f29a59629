package io.epochstore.ledger.state;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Unit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Accepts or refuses an operator's request, and sets the node states from which the planner derives the moves. */
final class OperationStart {
    private final Draft draft;
    private final LedgerState state;
    private final Command.SubmitOperation command;
    private final OperationRequest request;
    private final NavigableSet<Integer> nodeIds = new TreeSet<>();

    private OperationStart(Draft draft, Command.SubmitOperation command) {
        this.draft = draft;
        this.state = draft.getBase();
        this.command = command;
        this.request = command.request();
    }

    static Transition submitOperation(Draft draft, Command.SubmitOperation command) {
        return new OperationStart(draft, command).decideRequest();
    }

    private Transition decideRequest() {
        Operation original = findByIdempotencyKey();
        if (original != null) {
            return repeatOperation(original);
        }
        Outcome.Rejected rejection = resolveNodes();
        if (rejection != null) {
            return Transition.createWithoutEpoch(state, rejection);
        }
        if (request.type().isRetention()) {
            return NamespaceOperationStart.submitOperation(draft, command);
        }
        for (Operation active : state.listActiveOperations()) {
            // A request with a new key gets its own operation, which is where the key is remembered.
            // So does a repeated declaration or relabel, since it may concern a later loss or other labels.
            if (request.idempotencyKey() == null
                    && request.type() != OperationType.RELABEL
                    && (request.type() != OperationType.DECLARE_LOSS || draft.isVersion1())
                    && isSameRequest(active)
                    && !(draft.hasVersion3Rules() && changesDuration())
                    && nodeIds.stream().noneMatch(id -> changesVerificationMaxAge(draft.getNode(id)))
                    && active.nodeIds().size() == nodeIds.size()) {
                return Transition.createWithoutEpoch(state, new Outcome.Decided(active));
            }
        }
        List<Blocker> blockers = findBlockers();
        if (!blockers.isEmpty()) {
            Operation refused = createOperation(state.getEpoch(), countAffectedPartitions())
                    .withEnd(OperationState.REFUSED, command.timeMillis(), blockers);
            draft.putOperation(refused);
            return draft.commitWithoutEpoch(new Outcome.Decided(refused));
        }
        return acceptRequest();
    }

    private @Nullable Operation findByIdempotencyKey() {
        String key = request.idempotencyKey();
        return state.operations().values().stream()
                .filter(operation ->
                        key != null && key.equals(operation.request().idempotencyKey()))
                .findFirst()
                .orElse(null);
    }

    private Transition repeatOperation(Operation original) {
        if (isSameRequest(original)) {
            return Transition.createWithoutEpoch(state, new Outcome.Decided(original));
        }
        return draft.reject(
                RejectionCode.IDEMPOTENCY_KEY_REUSED,
                "the idempotency key belongs to operation %d, a different request".formatted(original.id()));
    }

    private boolean isSameRequest(Operation operation) {
        OperationRequest other = operation.request();
        return other.type() == request.type()
                && new TreeSet<>(other.nodeNames()).equals(new TreeSet<>(request.nodeNames()))
                && other.digests().equals(request.digests())
                && Objects.equals(other.namespace(), request.namespace())
                && other.durationNanos() == request.durationNanos()
                && Objects.equals(other.verificationMaxAgeNanos(), request.verificationMaxAgeNanos());
    }

    private boolean changesVerificationMaxAge(NodeInfo node) {
        return request.type() == OperationType.MAINTENANCE
                && !Objects.equals(node.verificationMaxAgeNanos(), request.verificationMaxAgeNanos());
    }

    private boolean changesDuration() {
        return request.durationNanos() != 0
                && nodeIds.stream()
                        .anyMatch(id -> state.getNodeRecord(id).maintenanceDurationNanos() != request.durationNanos());
    }

    /** Fills {@link #nodeIds}, or returns why the request does not apply to this state. */
    private Outcome.@Nullable Rejected resolveNodes() {
        Long expectedEpoch = request.expectedEpoch();
        if (expectedEpoch != null && expectedEpoch != state.getEpoch()) {
            return new Outcome.Rejected(
                    RejectionCode.EPOCH_MISMATCH,
                    "expected_epoch=%d, but the epoch is %d".formatted(expectedEpoch, state.getEpoch()));
        }
        Map<String, NodeInfo> newestNodesByName = new HashMap<>();
        state.map().nodes().forEach(node -> newestNodesByName.put(node.name(), node));
        for (String name : request.nodeNames()) {
            NodeInfo node = newestNodesByName.get(name);
            if (node == null) {
                return new Outcome.Rejected(RejectionCode.UNKNOWN_NODE, "no node is named '%s'".formatted(name));
            }
            if (findNextState(node.state()) == null) {
                return new Outcome.Rejected(
                        RejectionCode.INVALID_STATE,
                        "%s does not apply to %s in state=%s"
                                .formatted(request.type().getKey(), name, node.state()));
            }
            if (request.type() == OperationType.RELABEL && node.unapprovedLabels() == null) {
                return Relabeling.rejectUnchangedNode(node);
            }
            nodeIds.add(node.id());
        }
        return null;
    }

    /** Returns a node's state once the request is accepted, or null if the request does not apply to it. */
    private @Nullable NodeState findNextState(NodeState old) {
        OperationType type = request.type();
        if (old == NodeState.RETIRED || old == NodeState.PENDING) {
            if (old == NodeState.PENDING && type == OperationType.ADD) {
                return NodeState.ACTIVE;
            }
            return type == OperationType.RETIRE ? old : null;
        }
        return switch (type) {
            case ADD -> old == NodeState.ACTIVE ? old : null;
            case RESUME -> NodeState.ACTIVE;
            case DRAIN, RETIRE -> old == NodeState.DRAINED ? old : NodeState.DRAINING;
            case MAINTENANCE ->
                old == NodeState.ACTIVE ? NodeState.ENTERING_MAINTENANCE : old.isMaintenance() ? old : null;
            case DECLARE_LOSS, RELABEL -> old;
            default -> null;
        };
    }

    private List<Blocker> findBlockers() {
        return switch (request.type()) {
            case DRAIN, MAINTENANCE, RETIRE ->
                draft.isVersion1()
                        ? Version1Rules.findRemovalBlockers(state, request.type(), nodeIds, command.evidence())
                        : new RemovalAdmission(state, request.type(), nodeIds, command.evidence()).findBlockers();
            case DECLARE_LOSS -> LossDeclaration.findBlockers(state, nodeIds, request.digests(), command.evidence());
            default -> List.of();
        };
    }

    private Transition acceptRequest() {
        int affectedCount;
        boolean needsEpoch = false;
        if (request.type() == OperationType.DECLARE_LOSS) {
            affectedCount = LossDeclaration.acceptDeclaration(draft, nodeIds, request.digests(), command.evidence());
        } else if (request.type() == OperationType.RELABEL) {
            affectedCount = countAffectedPartitions();
            Relabeling.applyChanges(draft, listLabelChanges());
            supersedeOperations();
        } else {
            affectedCount = countAffectedPartitions();
            needsEpoch = changeNodeStates();
            supersedeOperations();
        }
        needsEpoch |= draft.hasMapChanges();
        Operation operation = createOperation(needsEpoch ? draft.getEpoch() : state.getEpoch(), affectedCount);
        draft.putOperation(operation);
        Outcome outcome = new Outcome.Decided(operation);
        if (!needsEpoch) {
            return draft.commitWithoutEpoch(outcome);
        }
        return draft.commitEpoch(
                outcome, command.timeMillis(), request.type().getKey(), nodeIds, request.operator(), describeReason());
    }

    private List<LabelChange> listLabelChanges() {
        return request.type() == OperationType.RELABEL ? Relabeling.listChanges(state.map(), nodeIds) : List.of();
    }

    /** The history shows a relabel's labels, and each maintenance that has overridden the age or accepts earlier verifications. */
    private String describeReason() {
        if (request.type() == OperationType.RELABEL) {
            return (Relabeling.describeChanges(draft, listLabelChanges()) + " " + request.reason()).strip();
        }
        Long override = request.verificationMaxAgeNanos();
        long maxAgeNanos = Objects.requireNonNullElse(override, state.map().getVerificationMaxAgeNanos());
        if (request.type() != OperationType.MAINTENANCE || (override == null && maxAgeNanos == 0)) {
            return request.reason();
        }
        return "%s=%s %s"
                .formatted(Setting.VERIFICATION_MAX_AGE.getKey(), Unit.AGE.formatValue(maxAgeNanos), request.reason())
                .strip();
    }

    /** Returns whether the request is more than a repeat. Only then does it make an epoch. */
    private boolean changeNodeStates() {
        NavigableSet<Integer> enteringIds = new TreeSet<>();
        boolean isNewDecision = false;
        for (int nodeId : nodeIds) {
            NodeInfo node = draft.getNode(nodeId);
            NodeState nextState = Objects.requireNonNull(findNextState(node.state()));
            if (nextState != node.state()) {
                boolean isEntering = nextState == NodeState.ENTERING_MAINTENANCE;
                draft.putNode(node.withState(nextState, isEntering ? draft.getEpoch() : 0));
                if (isEntering) {
                    enteringIds.add(nodeId);
                }
            }
            if (changesVerificationMaxAge(node)) {
                // The new request epoch voids the heartbeats that answered for the previous age.
                draft.putNode(node.withState(nextState, draft.getEpoch(), request.verificationMaxAgeNanos()));
            }
            if (isNewRemoval(node, nextState)) {
                draft.putNode(node.withState(nextState, draft.getEpoch()));
            }
            if (request.type() == OperationType.RETIRE || request.type() == OperationType.RESUME) {
                draft.setRetiring(nodeId, request.type() == OperationType.RETIRE && node.state() != NodeState.RETIRED);
            }
            if (request.type() == OperationType.ADD && draft.hasVersion3Rules()) {
                draft.setRetiring(nodeId, false);
            }
            NodeRecord record = draft.getNodeRecord(nodeId);
            if (request.type() != OperationType.MAINTENANCE) {
                draft.putNodeRecord(nodeId, record.withFlags(false, false));
                isNewDecision |= record.isFillCancelled();
            } else if (record.maintenanceDurationNanos() != request.durationNanos()
                    && (enteringIds.contains(nodeId) || request.durationNanos() != 0)) {
                draft.putNodeRecord(nodeId, record.withMaintenanceDuration(request.durationNanos()));
                isNewDecision = true;
            }
            if (request.type() == OperationType.RETIRE && node.state() != NodeState.RETIRED) {
                isNewDecision |= !state.isClaimed(nodeId, other -> other.getType() == OperationType.RETIRE);
                if (node.health() == NodeHealth.DOWN) {
                    draft.setHealth(nodeId, NodeHealth.FAILED);
                }
            }
        }
        Replacement.supersedeSetsOf(draft, enteringIds);
        Replacement.supersedeSetsAfterMaintenance(draft, nodeIds);
        return isNewDecision;
    }

    /** Whether a drain or retire is new for the node, so that its peers' earlier verifications no longer count (P8). */
    private boolean isNewRemoval(NodeInfo node, NodeState nextState) {
        return state.map().hasVersion5Rules()
                && (nextState == NodeState.DRAINING || nextState == NodeState.DRAINED)
                && (nextState != node.state() || (request.type() == OperationType.RETIRE && !node.isRetiring()));
    }

    /** Takes the request's nodes from the active operations that lead them to another state. */
    private void supersedeOperations() {
        for (Operation active : state.listActiveOperations()) {
            List<Integer> remainingIds = active.nodeIds().stream()
                    .filter(id -> !nodeIds.contains(id))
                    .toList();
            if (remainingIds.size() == active.nodeIds().size() || isCompatible(active.getType(), request.type())) {
                continue;
            }
            Operation reduced = active.withNodeIds(remainingIds);
            if (remainingIds.isEmpty()) {
                reduced = reduced.withSupersession(state.lastOperationId() + 1, request.type(), command.timeMillis());
            }
            draft.putOperation(reduced);
        }
    }

    private static boolean isCompatible(OperationType active, OperationType requested) {
        if (active == OperationType.RELABEL || requested == OperationType.RELABEL) {
            return active != requested;
        }
        return switch (active) {
            case ADD, RESUME -> requested == OperationType.ADD || requested == OperationType.RESUME;
            case DRAIN, RETIRE -> requested == OperationType.DRAIN || requested == OperationType.RETIRE;
            case MAINTENANCE -> requested == OperationType.MAINTENANCE;
            default -> true;
        };
    }

    private int countAffectedPartitions() {
        return SafetyCheck.listAffectedPartitions(state, nodeIds).size();
    }

    private Operation createOperation(long epoch, int affectedPartitionCount) {
        return new Operation(
                state.lastOperationId() + 1,
                request,
                List.copyOf(nodeIds),
                OperationState.RUNNING,
                epoch,
                command.timeMillis(),
                0,
                List.of(),
                affectedPartitionCount,
                request.type() == OperationType.DECLARE_LOSS && !nodeIds.isEmpty() && !draft.isVersion1(),
                0,
                listLabelChanges());
    }
}
