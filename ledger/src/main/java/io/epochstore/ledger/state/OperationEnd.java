package io.epochstore.ledger.state;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Completes and cancels operations. The leader proposes a completion, and P8 is checked again here. */
final class OperationEnd {
    private OperationEnd() {}

    static Transition completeOperation(Draft draft, Command.CompleteOperation command) {
        LedgerState state = draft.getBase();
        Operation operation = state.operations().get(command.operationId());
        if (operation == null || !operation.isActive()) {
            return draft.discard();
        }
        if (operation.getType().isRetention()) {
            return NamespaceChanges.completeOperation(draft, operation, command.timeMillis());
        }
        // A repeated retire may name a node that has left the map since.
        NavigableSet<Integer> nodeIds = new TreeSet<>(operation.nodeIds());
        nodeIds.removeIf(id -> draft.findNode(id) == null);
        boolean isComplete = switch (operation.getType()) {
            case DECLARE_LOSS -> !operation.isAwaitingFence();
            case MAINTENANCE, RETIRE, DRAIN -> SafetyCheck.permitsCompletion(state, operation.getType(), nodeIds);
            default -> true;
        };
        if (!isComplete) {
            return draft.discard();
        }
        draft.putOperation(operation.withEnd(OperationState.DONE, command.timeMillis(), List.of()));
        nodeIds.forEach(nodeId -> enterFinalState(draft, operation.getType(), draft.getNode(nodeId)));
        if (!draft.hasMapChanges()) {
            return draft.commitWithoutEpoch(Outcome.APPLIED);
        }
        if (operation.getType() == OperationType.RETIRE) {
            forgetHolders(draft, nodeIds);
        }
        OperationRequest request = operation.request();
        String type = request.type().getKey() + "_done";
        return draft.commitEpoch(
                Outcome.APPLIED, command.timeMillis(), type, nodeIds, request.operator(), request.reason());
    }

    private static void enterFinalState(Draft draft, OperationType type, NodeInfo node) {
        if (type == OperationType.MAINTENANCE && node.state() == NodeState.ENTERING_MAINTENANCE) {
            draft.putNode(node.withState(NodeState.MAINTENANCE, node.stopRequestEpoch()));
        } else if (type == OperationType.DRAIN && node.state() == NodeState.DRAINING) {
            draft.putNode(node.withState(NodeState.DRAINED, node.stopRequestEpoch()));
        } else if (type == OperationType.RETIRE && node.state() != NodeState.RETIRED) {
            draft.putNode(node.withState(NodeState.RETIRED, 0).withRetiring(false));
            draft.addRetiredStoreId(node.storeId());
        }
    }

    private static void forgetHolders(Draft draft, Set<Integer> nodeIds) {
        draft.changeAssignments(nodeIds, (_, assignment) -> Assignments.withoutFormerHolders(assignment, nodeIds));
        Replacement.removeOrigins(draft, nodeIds);
    }

    /**
     * A cancelled drain, retire or maintenance makes its nodes active, so their partitions return. A cancelled add or
     * resume leaves its nodes with the partitions that they have. A cancelled relabel restores the old labels.
     */
    static Transition cancelOperation(Draft draft, Command.CancelOperation command) {
        LedgerState state = draft.getBase();
        Operation operation = state.operations().get(command.operationId());
        if (operation == null) {
            return draft.reject(RejectionCode.UNKNOWN_OPERATION, "no operation has id=" + command.operationId());
        }
        if (operation.state() == OperationState.CANCELLED) {
            return Transition.createWithoutEpoch(state, new Outcome.Decided(operation));
        }
        if (!operation.isActive()) {
            return draft.reject(
                    RejectionCode.INVALID_STATE,
                    "operation %d has ended in state=%s".formatted(operation.id(), operation.state()));
        }
        if (operation.getType() == OperationType.DECLARE_LOSS) {
            return draft.reject(RejectionCode.INVALID_STATE, "a declared loss cannot be withdrawn");
        }
        if (operation.getType().isRetention()) {
            if (!operation.getType().hasUndoPeriod()) {
                return draft.reject(
                        RejectionCode.INVALID_STATE,
                        "operation %d (%s) has taken effect, and cannot be undone"
                                .formatted(operation.id(), operation.getType().getKey()));
            }
            NamespaceChanges.revertOperation(draft, operation);
        }
        List<Integer> nodeIds = operation.nodeIds().stream()
                .filter(id -> draft.findNode(id) != null)
                .toList();
        NamespaceArguments namespace = operation.request().namespace();
        String reason = "operation %d (%s%s)"
                .formatted(
                        operation.id(), operation.getType().getKey(), namespace == null ? "" : " " + namespace.name());
        if (operation.getType() == OperationType.RELABEL) {
            reason += ": " + Relabeling.describeChanges(draft, Relabeling.revertChanges(draft, operation));
        } else {
            revertNodes(draft, operation, nodeIds);
        }
        Operation cancelled = operation.withEnd(OperationState.CANCELLED, command.timeMillis(), List.of());
        draft.putOperation(cancelled);
        return draft.commitEpoch(
                new Outcome.Decided(cancelled), command.timeMillis(), "cancel", nodeIds, command.operator(), reason);
    }

    private static void revertNodes(Draft draft, Operation operation, List<Integer> nodeIds) {
        LedgerState state = draft.getBase();
        for (int nodeId : nodeIds) {
            if (!state.isClaimed(nodeId, other -> other.id() != operation.id() && outlastsCancel(other, operation))) {
                revertNode(draft, operation.getType(), draft.getNode(nodeId));
            }
            if (!state.isClaimed(
                    nodeId, other -> other.id() != operation.id() && other.getType() == OperationType.RETIRE)) {
                draft.setRetiring(nodeId, false);
            }
        }
        Replacement.supersedeSetsAfterMaintenance(draft, nodeIds);
    }

    private static boolean outlastsCancel(Operation other, Operation cancelled) {
        return other.getType() != OperationType.DECLARE_LOSS
                && other.getType() != OperationType.RELABEL
                && other.getType().isRemoval() == cancelled.getType().isRemoval();
    }

    private static void revertNode(Draft draft, OperationType type, NodeInfo node) {
        NodeRecord record = draft.getNodeRecord(node.id());
        if (!type.isRemoval()) {
            draft.putNodeRecord(node.id(), record.withFlags(false, true));
        } else if (node.state() == NodeState.DRAINING
                || node.state() == NodeState.ENTERING_MAINTENANCE
                || (node.state() == NodeState.DRAINED && type == OperationType.RETIRE && draft.hasVersion3Rules())) {
            draft.putNode(node.withState(NodeState.ACTIVE, 0));
            draft.putNodeRecord(node.id(), record.withFlags(false, false));
        }
    }
}
