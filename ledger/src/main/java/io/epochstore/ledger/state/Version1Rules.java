package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The rules in which version 1 differs. A member's directory ends with commands that no snapshot contains, and they must
 * make the same epochs and history when they are replayed. No new command is decided by these rules.
 */
final class Version1Rules {
    /** Version 1 declared the loss of a set, not of a member. */
    private static final int SET_DECLARED = 1;

    private Version1Rules() {}

    static boolean appliesTo(LedgerState state) {
        return state.map().clusterVersion() == 1;
    }

    /**
     * Converts the state to version 2. A set's declaration does not say which members it meant, so it is dropped, and a
     * set that still needs one is reported as having no cover.
     */
    static void convertState(Draft draft) {
        for (int partition = 0; partition < draft.getPartitionCount(); partition++) {
            PartitionRecord record = draft.getPartitionRecord(partition);
            ReplicaSet gate = record.gate();
            if (gate != null) {
                draft.putPartitionRecord(partition, record.withGate(gate.withMarkBits(0)));
            }
            Assignment converted = Assignments.withFormerHolders(
                    Assignments.changeSets(draft.getAssignment(partition), set -> set.withMarkBits(0)),
                    record.originIds().stream().filter(id -> id != PartitionRecord.NO_NODE));
            if (!converted.equals(draft.getAssignment(partition))) {
                draft.putAssignment(partition, converted);
            }
        }
        for (NodeInfo node : draft.getBase().map().nodes()) {
            if (node.state() != NodeState.RETIRED
                    && draft.getBase().isClaimed(node.id(), operation -> operation.getType() == OperationType.RETIRE)) {
                draft.putNode(node.withRetiring(true));
            }
        }
    }

    static List<Blocker> findRemovalBlockers(
            LedgerState state, OperationType type, Set<Integer> nodeIds, AdmissionEvidence evidence) {
        ClusterMap map = state.map();
        List<Integer> partitions = SafetyCheck.listAffectedPartitions(state, nodeIds);
        List<Blocker> blockers = new ArrayList<>(RemovalAdmission.findCopyBlockers(
                map,
                partitions,
                (id, _) -> map.getNode(id).isLive()
                        && evidence.hasResponded(map.getNode(id))
                        && !(type == OperationType.MAINTENANCE && nodeIds.contains(id)),
                CopyCounting.BY_FULL_HOLDER));
        if (type != OperationType.MAINTENANCE && !partitions.isEmpty()) {
            CapacityCheck check = new CapacityCheck(state, nodeIds, evidence);
            long usedBytes = map.nodes().stream()
                    .filter(check::isLeaving)
                    .mapToLong(node -> evidence.getSpace(node.id()).usedBytes())
                    .sum();
            long freeBytes = check.sumFreeBytes(List.of(), Long.MAX_VALUE);
            String message = "the leaving nodes store usedBytes=%d, and the others have freeBytes=%d; add nodes first"
                    .formatted(usedBytes, freeBytes);
            Blocker noSpace = Blocker.create(Blocker.Code.NO_SPACE, message, map.listNames(nodeIds), List.of());
            check.findNodeShortage()
                    .or(() -> usedBytes > freeBytes ? Optional.of(noSpace) : Optional.empty())
                    .ifPresent(blockers::add);
        }
        return List.copyOf(blockers);
    }

    static int declareLoss(Draft draft, Set<Integer> nodeIds, List<Digest> digests) {
        ClusterMap map = draft.getBase().map();
        draft.addLostDigests(
                digests.stream()
                        .filter(digest -> !LossDeclaration.isDeclared(map, digest))
                        .toList(),
                0);
        BitSet affectedPartitions = new BitSet();
        digests.forEach(digest -> affectedPartitions.set(map.getPartition(digest)));
        for (int partition = 0; partition < draft.getPartitionCount(); partition++) {
            Assignment marked =
                    Assignments.changeSets(draft.getAssignment(partition), set -> markSet(draft, set, nodeIds));
            if (!marked.equals(draft.getAssignment(partition))) {
                draft.putAssignment(partition, marked);
                affectedPartitions.set(partition);
            }
            PartitionRecord record = draft.getPartitionRecord(partition);
            ReplicaSet gate = record.gate();
            if (gate != null
                    && nodeIds.stream().anyMatch(gate::contains)
                    && countFailed(draft, gate) == ReplicaSet.SIZE) {
                draft.putPartitionRecord(partition, record.withGate(withDeclaration(gate, true)));
            }
        }
        return affectedPartitions.cardinality();
    }

    private static ReplicaSet markSet(Draft draft, ReplicaSet set, Set<Integer> nodeIds) {
        List<Integer> lostIds = set.listNodeIds().stream()
                .filter(id -> draft.getNode(id).isLostTo(set))
                .toList();
        return withDeclaration(set, isDeclared(set) || (lostIds.size() > 1 && nodeIds.containsAll(lostIds)));
    }

    static ReplicaSet inheritDeclaration(Draft draft, ReplicaSet ended, ReplicaSet current) {
        return withDeclaration(current, isDeclared(ended) && countFailed(draft, current) >= ReplicaSet.WRITE_QUORUM);
    }

    static void endDeclaredSets(Draft draft, Set<Integer> returnedIds) {
        for (int partition = 0; partition < draft.getPartitionCount(); partition++) {
            ReplicaSet current = draft.getAssignment(partition).current();
            if (isDeclared(current) && returnedIds.stream().anyMatch(current::contains)) {
                Replacement.supersedeSet(draft, partition, current.listNodeIds());
            }
        }
    }

    static ReplicaSet createGate(Draft draft, ReplicaSet superseded) {
        return withDeclaration(superseded, isDeclared(superseded) && countFailed(draft, superseded) == ReplicaSet.SIZE);
    }

    static boolean isOpenByDeclaration(ClusterMap map, ReplicaSet gate) {
        return isDeclared(gate)
                && gate.listNodeIds().stream().map(map::findNode).allMatch(node -> node == null || node.isGone());
    }

    private static long countFailed(Draft draft, ReplicaSet set) {
        return set.listNodeIds().stream()
                .filter(id -> draft.findNode(id) != null && draft.getNode(id).health() == NodeHealth.FAILED)
                .count();
    }

    static boolean isDeclared(ReplicaSet set) {
        return set.markBits() == SET_DECLARED;
    }

    private static ReplicaSet withDeclaration(ReplicaSet set, boolean isDeclared) {
        return set.withMarkBits(isDeclared ? SET_DECLARED : 0);
    }
}
