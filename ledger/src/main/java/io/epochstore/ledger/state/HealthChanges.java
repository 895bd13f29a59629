package io.epochstore.ledger.state;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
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
                draft.setHealth(nodeId, command.health());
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
        if (command.health() == NodeHealth.UP && draft.isVersion1()) {
            Version1Rules.endDeclaredSets(draft, changedIds);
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

    /** A node that has space again lacks the blobs that it refused, so its sets end, and it must sync to settle them. */
    static Transition changeFullness(Draft draft, Command.ChangeFullness command) {
        NavigableSet<Integer> changedIds = new TreeSet<>();
        command.incarnations().forEach((nodeId, incarnation) -> {
            NodeInfo node = draft.findNode(nodeId);
            if (node != null && node.incarnation() == incarnation && node.isFull() != command.isFull()) {
                draft.putNode(node.withFull(command.isFull()));
                changedIds.add(nodeId);
            }
        });
        if (changedIds.isEmpty()) {
            return draft.discard();
        }
        if (command.isFull()) {
            return draft.commitDecision(command.timeMillis(), "full", changedIds, "no free space");
        }
        Replacement.supersedeSetsOf(draft, changedIds);
        return draft.commitDecision(command.timeMillis(), "not_full", changedIds, "free space again");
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
