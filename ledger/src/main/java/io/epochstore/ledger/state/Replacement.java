package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * P4: the only code of the state machine that creates a current set. One epoch replaces at most one member, and only
 * while the {@link ReplacementGate} is open.
 */
final class Replacement {
    private Replacement() {}

    static Transition placePartitions(Draft draft, Command.PlacePartitions command) {
        ClusterMap map = draft.getBase().map();
        if (map.hasPlacement() || command.nodeIds().size() != map.getPartitionCount() * ReplicaSet.SIZE) {
            return draft.discard();
        }
        long epoch = draft.getEpoch();
        for (int partition = 0; partition < map.getPartitionCount(); partition++) {
            int offset = partition * ReplicaSet.SIZE;
            List<Integer> nodeIds = List.copyOf(command.nodeIds().subList(offset, offset + ReplicaSet.SIZE));
            if (nodeIds.stream().distinct().filter(id -> canJoinSet(draft, id)).count() != ReplicaSet.SIZE) {
                return draft.discard();
            }
            // No blob exists yet, so each member is a full holder.
            List<SyncedEpoch> entries =
                    nodeIds.stream().map(id -> new SyncedEpoch(id, epoch)).toList();
            ReplicaSet current = ReplicaSet.create(nodeIds, epoch, 0);
            draft.putAssignment(partition, new Assignment(current, List.of(), entries, List.of(), epoch));
            draft.putPartitionRecord(partition, new PartitionRecord(nodeIds, PartitionRecord.NO_ORIGINS, null));
        }
        return draft.commitDecision(command.timeMillis(), "place", List.of(), "first placement");
    }

    /** Supersedes each current set that contains one of {@code nodeIds} by a set with the same nodes. */
    static void supersedeSetsOf(Draft draft, Set<Integer> nodeIds) {
        NodeFilter filter = new NodeFilter(nodeIds);
        for (int partition : draft.getBase().partitionIndex().listCandidates(filter)) {
            ReplicaSet current = draft.getBase().map().getAssignment(partition).current();
            if (filter.intersectsSet(current)) {
                supersedeSet(draft, partition, current.listNodeIds());
            }
        }
    }

    /** A member without a substitute gets no writes during its maintenance, so it must sync once that has ended. */
    static void supersedeSetsAfterMaintenance(Draft draft, Collection<Integer> nodeIds) {
        if (draft.hasVersion3Rules()) {
            supersedeSetsOf(
                    draft,
                    nodeIds.stream()
                            .filter(id ->
                                    draft.getBase().map().getNode(id).state().isMaintenance()
                                            && !draft.getNode(id).state().isMaintenance())
                            .collect(Collectors.toSet()));
        }
    }

    /** Ends the current set, and returns it as it joins the previous sets. */
    static ReplicaSet supersedeSet(Draft draft, int partition, List<Integer> newMemberIds) {
        Assignment assignment = draft.getAssignment(partition);
        ReplicaSet ended = assignment.current().withEndEpoch(draft.getEpoch());
        List<ReplicaSet> previous = new ArrayList<>(assignment.previous());
        previous.add(ended);
        ReplicaSet current = ReplicaSet.create(newMemberIds, draft.getEpoch(), 0);
        current = draft.isVersion1()
                ? Version1Rules.inheritDeclaration(draft, ended, current)
                : markAbsentMembers(draft, current);
        draft.putAssignment(partition, Assignments.withSets(assignment, current, previous));
        return ended;
    }

    private static ReplicaSet markAbsentMembers(Draft draft, ReplicaSet set) {
        ReplicaSet marked = set;
        for (int nodeId : set.listNodeIds()) {
            marked = marked.withMark(
                    nodeId, ReplicaSet.Mark.NEVER_LIVE, !draft.getNode(nodeId).isLive());
        }
        return marked;
    }

    /** Records in their current sets that those of {@code changedIds} that have become live can acknowledge writes (P5). */
    static void recordLiveMembers(Draft draft, Set<Integer> changedIds) {
        ClusterMap oldMap = draft.getBase().map();
        List<Integer> liveIds = changedIds.stream()
                .filter(id -> draft.getNode(id).isLive()
                        && oldMap.findNode(id) != null
                        && !oldMap.getNode(id).isLive())
                .toList();
        if (liveIds.isEmpty()) {
            return;
        }
        draft.changeAssignments(liveIds, (_, assignment) -> {
            ReplicaSet current = assignment.current();
            for (int nodeId : liveIds) {
                current = current.withMark(nodeId, ReplicaSet.Mark.NEVER_LIVE, false);
            }
            return Assignments.withSets(assignment, current, assignment.previous());
        });
    }

    static Transition applyMoves(Draft draft, Command.ApplyMoves command) {
        BitSet movedPartitions = new BitSet();
        Map<Move.Kind, Integer> countsByKind = new EnumMap<>(Move.Kind.class);
        for (Move move : command.moves()) {
            if (isValid(draft, move, command.adoptedEpochs()) && !movedPartitions.get(move.partition())) {
                applyMove(draft, move);
                movedPartitions.set(move.partition());
                countsByKind.merge(move.kind(), 1, Integer::sum);
            }
        }
        if (countsByKind.isEmpty()) {
            return draft.discard();
        }
        String reason = countsByKind.entrySet().stream()
                .map(entry -> entry.getKey().name().toLowerCase(Locale.ROOT) + "=" + entry.getValue())
                .collect(Collectors.joining(", "));
        return draft.commitDecision(command.timeMillis(), "move", List.of(), reason);
    }

    /** The plan was made from an older state, so this repeats every condition that the map can show. */
    private static boolean isValid(Draft draft, Move move, Map<Integer, Long> adoptedEpochs) {
        int slot = move.slot();
        if (move.partition() < 0
                || move.partition() >= draft.getPartitionCount()
                || slot < 0
                || slot >= ReplicaSet.SIZE) {
            return false;
        }
        Assignment assignment = draft.getAssignment(move.partition());
        PartitionRecord record = draft.getPartitionRecord(move.partition());
        if (assignment.current().startEpoch() != move.startEpoch()) {
            return false;
        }
        int nodeId = move.nodeId();
        int homeId = record.homeIds().get(slot);
        boolean isMember = assignment.current().getNodeId(slot) == nodeId;
        boolean canTakeSlot = canJoinSet(draft, nodeId)
                && (isMember
                        || (!assignment.current().contains(nodeId)
                                && ReplacementGate.isOpen(draft.getBase().map(), record, adoptedEpochs)));
        boolean canBeNewHolder = canTakeSlot && !record.homeIds().contains(nodeId);
        return switch (move.kind()) {
            case BACKFILL -> isMember && assignment.isDeferred(nodeId);
            case SUBSTITUTE -> canBeNewHolder && !isMember;
            case RETURN -> canTakeSlot && !isMember && nodeId == homeId;
            case EVACUATE -> canBeNewHolder && needsEvacuation(draft, assignment, draft.getNode(homeId));
            case RESTORE -> canBeNewHolder && record.originIds().get(slot) == nodeId;
            case REBALANCE -> canBeNewHolder && draft.getNode(homeId).state() == NodeState.ACTIVE;
        };
    }

    private static boolean needsEvacuation(Draft draft, Assignment assignment, NodeInfo home) {
        return !draft.getBase().canBeHome(home)
                || (!draft.isVersion1() && assignment.hasSetLostBy(home) && !assignment.isFullHolder(home.id()));
    }

    private static boolean canJoinSet(Draft draft, int nodeId) {
        NodeInfo node = draft.findNode(nodeId);
        return node != null && node.canJoinSet();
    }

    private static void applyMove(Draft draft, Move move) {
        int partition = move.partition();
        if (move.kind() == Move.Kind.EVACUATE && draft.hasVersion3Rules()) {
            permitRestore(draft, draft.getPartitionRecord(partition).homeIds().get(move.slot()));
        }
        PartitionRecord record = changeHome(draft.getPartitionRecord(partition), move);
        List<Integer> memberIds = draft.getAssignment(partition).current().listNodeIds();
        int oldMemberId = memberIds.get(move.slot());
        if (oldMemberId != move.nodeId()) {
            List<Integer> newMemberIds = Assignments.replaceElement(memberIds, move.slot(), move.nodeId());
            ReplicaSet superseded = supersedeSet(draft, partition, newMemberIds);
            record = record.withGate(draft.isVersion1() ? Version1Rules.createGate(draft, superseded) : superseded);
        }
        draft.putPartitionRecord(partition, record);

        Assignment assignment = draft.getAssignment(partition);
        List<Integer> deferredIds = new ArrayList<>(assignment.deferredNodeIds());
        deferredIds.removeIf(id -> id == oldMemberId);
        if (move.kind() == Move.Kind.SUBSTITUTE && !assignment.isFullHolder(move.nodeId())) {
            deferredIds.add(move.nodeId());
        }
        draft.putAssignment(partition, Assignments.withDeferredNodeIds(assignment, deferredIds));
    }

    /** A cancelled add or resume concerns the slots that the node lacked then, not those that it loses afterwards. */
    private static void permitRestore(Draft draft, int nodeId) {
        NodeRecord nodeRecord = draft.getNodeRecord(nodeId);
        if (nodeRecord.isRestoreCancelled()) {
            draft.putNodeRecord(nodeId, nodeRecord.withEvacuationSinceCancel());
            removeOrigins(draft, Set.of(nodeId));
        }
    }

    static void removeOrigins(Draft draft, Set<Integer> nodeIds) {
        for (int partition : draft.getBase().partitionIndex().streamIrregular().toArray()) {
            PartitionRecord record = draft.getPartitionRecord(partition);
            if (record.originIds().stream().anyMatch(nodeIds::contains)) {
                draft.putPartitionRecord(partition, record.withoutOrigins(nodeIds));
            }
        }
    }

    private static PartitionRecord changeHome(PartitionRecord record, Move move) {
        return switch (move.kind()) {
            case SUBSTITUTE, BACKFILL, RETURN -> record;
            case EVACUATE, RESTORE, REBALANCE -> {
                int slot = move.slot();
                List<Integer> originIds = record.originIds();
                if (move.kind() == Move.Kind.EVACUATE && originIds.get(slot) == PartitionRecord.NO_NODE) {
                    originIds = Assignments.replaceElement(
                            originIds, slot, record.homeIds().get(slot));
                }
                List<Integer> homeIds = Assignments.replaceElement(record.homeIds(), slot, move.nodeId());
                yield new PartitionRecord(homeIds, originIds, record.gate()).withoutOrigins(homeIds);
            }
        };
    }
}
