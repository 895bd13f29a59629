package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** P4: every way in which a partition's {@link PartitionRecord#gate} opens. */
public final class ReplacementGate {
    private ReplacementGate() {}

    /**
     * Whether the partition may have its next replacement. Until then, all three members of a superseded set could still
     * be at its epoch, and a reader would take their agreement as proof that its map is fresh (P6).
     */
    public static boolean isOpen(ClusterMap map, PartitionRecord record, Map<Integer, Long> adoptedEpochs) {
        ReplicaSet gate = record.gate();
        return gate == null
                || Version1Rules.isOpenByDeclaration(map, gate)
                || gate.listNodeIds().stream().anyMatch(id -> adoptedEpochs.getOrDefault(id, 0L) >= gate.endEpoch());
    }

    /** A synced epoch is evidence of adoption that is in the log, so it outlasts the node and the leader. */
    static void openIfSynced(Draft draft, int partition, Assignment assignment) {
        PartitionRecord record = draft.getPartitionRecord(partition);
        ReplicaSet gate = record.gate();
        if (gate != null
                && gate.listNodeIds().stream().anyMatch(id -> assignment.getSyncedEpoch(id) >= gate.endEpoch())) {
            draft.putPartitionRecord(partition, record.withGate(null));
        }
    }

    /** Returns the partitions whose gate no member is expected to open: all are gone, and one is declared lost. */
    public static List<Integer> listDeclaredGates(LedgerState state) {
        if (state.map().nodes().stream().noneMatch(NodeInfo::isLossDeclared)) {
            return List.of();
        }
        return IntStream.range(0, state.partitionRecords().size())
                .filter(partition -> isDeclared(
                        state.map(), state.partitionRecords().get(partition).gate()))
                .boxed()
                .toList();
    }

    private static boolean isDeclared(ClusterMap map, @Nullable ReplicaSet gate) {
        if (gate == null) {
            return false;
        }
        List<NodeInfo> members = gate.listNodeIds().stream()
                .map(map::findNode)
                .filter(Objects::nonNull)
                .toList();
        return members.stream().allMatch(NodeInfo::isGone) && members.stream().anyMatch(NodeInfo::isLossDeclared);
    }

    /** The members may be running, but without an epoch lease they cannot mislead a reader. */
    static Transition openDeclaredGates(Draft draft, Command.OpenGates command) {
        for (int partition : listDeclaredGates(draft.getBase())) {
            PartitionRecord record = draft.getPartitionRecord(partition);
            if (Objects.requireNonNull(record.gate()).endEpoch() <= command.minLeaseEpoch()) {
                draft.putPartitionRecord(partition, record.withGate(null));
            }
        }
        return draft.commitWithoutEpoch(Outcome.APPLIED);
    }
}
