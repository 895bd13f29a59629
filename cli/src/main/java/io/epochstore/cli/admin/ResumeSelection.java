package io.epochstore.cli.admin;

import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.cli.common.Output;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import java.util.Collections;
import java.util.List;

/** In a rack or host, a resume ends the maintenance, or the drains if there is none. It never cancels a retire. */
final class ResumeSelection {
    private ResumeSelection() {}

    static List<String> selectNames(
            AdminClient client, NodeSelection selection, List<NodeStatus> nodes, boolean isMaintenanceOnly) {
        List<String> candidateNames = selection.resolveNames(nodes, ResumeSelection::isResumable);
        List<String> maintainedNames = selection.resolveNames(nodes, ResumeSelection::isInMaintenance);
        boolean keepsDrains = isMaintenanceOnly
                || candidateNames.equals(maintainedNames)
                || nodes.stream().anyMatch(node -> isInMaintenance(node) && candidateNames.contains(node.name()))
                || hasJustEndedMaintenance(client.requireFreshOperations(), selection.resolveNames(nodes, _ -> true));
        List<String> names = keepsDrains
                ? maintainedNames
                : selection.resolveNames(nodes, node -> isResumable(node) && !node.retiring());
        List<String> skippedNames =
                candidateNames.stream().filter(name -> !names.contains(name)).toList();
        if (!skippedNames.isEmpty()) {
            Output.printProgress(
                    "the drain or retire of %s stays in force; to end it, resume them by name".formatted(skippedNames));
        }
        return names;
    }

    static boolean isResumable(NodeStatus node) {
        return isInMaintenance(node) || node.state() == NodeState.DRAINING || node.state() == NodeState.DRAINED;
    }

    private static boolean isInMaintenance(NodeStatus node) {
        NodeState state = node.state();
        return state != null && state.isMaintenance();
    }

    /**
     * Whether the last resume of {@code names} ended a maintenance, and no drain has followed. The command may then be a repeat
     * of that resume. {@code operations} has the newest first.
     */
    private static boolean hasJustEndedMaintenance(List<OperationStatus> operations, List<String> names) {
        List<String> resumedNames = null;
        for (OperationStatus operation : operations) {
            if (operation.state() == OperationState.REFUSED
                    || Collections.disjoint(operation.nodes(), resumedNames == null ? names : resumedNames)) {
                continue;
            }
            OperationType type = operation.type();
            if (type == OperationType.MAINTENANCE || type == OperationType.DRAIN) {
                return type == OperationType.MAINTENANCE;
            }
            if (type == OperationType.RESUME && resumedNames == null) {
                resumedNames =
                        operation.nodes().stream().filter(names::contains).toList();
            }
        }
        return false;
    }
}
