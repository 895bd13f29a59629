package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * An operator's acceptance that nodes or blobs are gone (P5). A declaration of nodes has two steps: its acceptance fences
 * them, and once a majority of the ledger's members has applied that, so that they can save no further blob, it takes effect.
 */
final class LossDeclaration {
    private LossDeclaration() {}

    /** Refuses to give up a node that may still have its data, or a blob that no node has failed to fetch. */
    static List<Blocker> findBlockers(
            LedgerState state, Set<Integer> nodeIds, List<Digest> digests, AdmissionEvidence evidence) {
        List<Blocker> blockers = new ArrayList<>();
        List<String> presentNames = nodeIds.stream()
                .map(state.map()::getNode)
                .filter(node -> node.health() == NodeHealth.UP
                        ? !isLostToAnySet(state.map(), node)
                        : evidence.hasResponded(node))
                .map(NodeInfo::name)
                .toList();
        if (!presentNames.isEmpty()) {
            String message = "%s are UP or respond, and have not lost their data".formatted(presentNames);
            blockers.add(Blocker.create(Blocker.Code.NOT_LOST, message, presentNames, List.of()));
        }
        List<Digest> presentDigests = digests.stream()
                .filter(digest -> !evidence.unavailableDigests().contains(digest))
                .filter(digest -> !isDeclared(state.map(), digest))
                .toList();
        List<Integer> absentIds = SafetyCheck.listAbsentHolderIds(state.map(), presentDigests);
        if (state.map().hasVersion3Rules() && !absentIds.isEmpty()) {
            List<String> names = state.map().listNames(absentIds);
            String message = "%s are absent and may have intact copies; bring them back, or declare their loss first"
                    .formatted(names);
            blockers.add(new Blocker(Blocker.Code.NOT_LOST, message, names, 0, List.of(), presentDigests));
        } else if (!presentDigests.isEmpty()) {
            String message = "no node reports these %d digests as unavailable".formatted(presentDigests.size());
            blockers.add(new Blocker(Blocker.Code.NOT_LOST, message, List.of(), 0, List.of(), presentDigests));
        }
        return List.copyOf(blockers);
    }

    private static boolean isLostToAnySet(ClusterMap map, NodeInfo node) {
        return map.assignments().stream()
                .flatMap(assignment -> assignment.previous().stream())
                .anyMatch(set -> set.contains(node.id()) && node.isLostTo(set));
    }

    static boolean isDeclared(ClusterMap map, Digest digest) {
        return map.lostDigests().stream().anyMatch(lost -> lost.digest().equals(digest));
    }

    /** Takes the first step, and returns the number of partitions that may lose blobs. */
    static int acceptDeclaration(Draft draft, Set<Integer> nodeIds, List<Digest> digests, AdmissionEvidence evidence) {
        for (int nodeId : nodeIds) {
            if (draft.getNode(nodeId).health() == NodeHealth.DOWN) {
                draft.setHealth(nodeId, NodeHealth.FAILED);
            }
        }
        if (draft.isVersion1()) {
            return Version1Rules.declareLoss(draft, nodeIds, digests);
        }
        // A repeated request must not extend to the copies of a blob that has been uploaded again.
        draft.addLostDigests(
                digests.stream().filter(evidence.unavailableDigests()::contains).toList(), draft.getEpoch());
        ClusterMap map = draft.getBase().map();
        BitSet affectedPartitions = new BitSet();
        digests.forEach(digest -> affectedPartitions.set(map.getPartition(digest)));
        SafetyCheck.listUncoveredPartitions(
                        draft.getBase(),
                        nodeIds,
                        id -> map.getNode(id).health() == NodeHealth.UP,
                        /* includesFormerHolders= */ map.hasVersion3Rules())
                .forEach(affectedPartitions::set);
        return affectedPartitions.cardinality();
    }

    /** Takes the second step, except for a node that has returned, or has had another loss, since the first. */
    static Transition confirmDeclaration(Draft draft, Command.ConfirmLoss command) {
        Operation operation = draft.getBase().operations().get(command.operationId());
        if (operation == null || !operation.isAwaitingFence()) {
            return draft.discard();
        }
        draft.putOperation(operation.withFenceConfirmed());
        List<Integer> nodeIds = operation.nodeIds().stream()
                .filter(id -> draft.findNode(id) != null && draft.getNode(id).lossEpoch() <= operation.epoch())
                .toList();
        for (int nodeId : nodeIds) {
            NodeInfo node = draft.getNode(nodeId);
            if (node.health() == NodeHealth.FAILED && !node.isLossDeclared()) {
                draft.putNode(node.withLoss(node.lossEpoch(), true));
            }
            draft.changeAssignments(
                    List.of(nodeId),
                    (_, assignment) -> Assignments.changeSets(
                            assignment,
                            set -> set.withMark(nodeId, ReplicaSet.Mark.LOSS_DECLARED, node.hasLostDataOf(set))));
        }
        if (!draft.hasMapChanges()) {
            return draft.commitWithoutEpoch(Outcome.APPLIED);
        }
        OperationRequest request = operation.request();
        return draft.commitEpoch(
                Outcome.APPLIED, command.timeMillis(), "loss_confirmed", nodeIds, request.operator(), request.reason());
    }
}
