package io.epochstore.ledger.state;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Applies the failure detector's decisions. They record facts, so P8 does not apply to them, and they delete nothing. */
final class HealthChanges {
    private HealthChanges() {}

    static Transition changeHealth(Draft draft, Command.ChangeHealth command) {
        NavigableSet<Integer> changedIds = new TreeSet<>();
        NavigableSet<Integer> stoppedIds = new TreeSet<>();
        command.incarnations().forEach((nodeId, incarnation) -> {
            NodeInfo node = draft.findNode(nodeId);
            if (node != null && node.incarnation() == incarnation && canChange(node, command.health())) {
                draft.putNode(node.withHealth(command.health()));
                changedIds.add(nodeId);
                if (node.isLive()) {
                    stoppedIds.add(nodeId);
                }
            }
        });
        if (changedIds.isEmpty()) {
            return draft.discard();
        }
        Replacement.supersedeSetsOf(draft, stoppedIds);
        if (command.health() == NodeHealth.UP) {
            endDeclaredSets(draft, changedIds);
        }
        String type = command.health().name().toLowerCase(Locale.ROOT);
        return draft.commitDecision(command.timeMillis(), type, changedIds, command.reason());
    }

    private static boolean canChange(NodeInfo node, NodeHealth newHealth) {
        return node.state() != NodeState.RETIRED
                && switch (newHealth) {
                    case UP -> node.health() != NodeHealth.UP;
                    case DOWN -> node.health() == NodeHealth.UP;
                    case FAILED -> node.health() == NodeHealth.DOWN;
                };
    }

    /** A set that a member returns to can save blobs again, and an earlier declaration must not cover their loss. */
    private static void endDeclaredSets(Draft draft, Set<Integer> returnedIds) {
        for (int partition = 0; partition < draft.getPartitionCount(); partition++) {
            ReplicaSet current = draft.getAssignment(partition).current();
            if (current.isLossDeclared() && current.listNodeIds().stream().anyMatch(returnedIds::contains)) {
                Replacement.supersedeSet(draft, partition, current.listNodeIds());
            }
        }
    }

    static Transition expireMaintenance(Draft draft, Command.ExpireMaintenance command) {
        List<Integer> expiredIds = new ArrayList<>();
        command.stopRequestEpochs().forEach((nodeId, requestEpoch) -> {
            NodeInfo node = draft.findNode(nodeId);
            NodeRecord record = draft.getNodeRecord(nodeId);
            if (node != null
                    && node.state().isMaintenance()
                    && node.stopRequestEpoch() == requestEpoch
                    && !record.isMaintenanceExpired()) {
                draft.putNodeRecord(nodeId, record.withFlags(true, record.isFillCancelled()));
                expiredIds.add(nodeId);
            }
        });
        if (expiredIds.isEmpty()) {
            return draft.discard();
        }
        return draft.commitDecision(
                command.timeMillis(), "maintenance_expired", expiredIds, "maintenance_timeout has passed");
    }
}
