package io.epochstore.cli.admin;

import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.core.map.NodeState;
import java.time.Duration;
import java.util.List;

/** Checks every node of a rack or host that is to stop, including the draining ones, which cannot enter maintenance. */
final class StopCheck {
    private StopCheck() {}

    static void checkSafeToStop(NodeSelection selection, List<NodeStatus> nodes) {
        List<String> unsafeNames =
                listUnsafeNodes(selection, nodes).stream().map(NodeStatus::name).toList();
        if (!unsafeNames.isEmpty()) {
            throw new CommandException(
                    ExitCode.UNSAFE, "%s are not safe to stop; nothing has changed".formatted(unsafeNames));
        }
    }

    static void waitUntilSafeToStop(AdminClient client, NodeSelection selection, Duration timeout) {
        OperationWaiter.waitUntil(
                client, "all selected nodes, also the draining ones, to be safe to stop", timeout, () -> {
                    List<NodeStatus> unsafeNodes = listUnsafeNodes(selection, client.requireFreshNodes());
                    unsafeNodes.forEach(StopCheck::checkNotActive);
                    return unsafeNodes.isEmpty();
                });
    }

    /** Throws for a node that someone has added or resumed, since no wait would make it safe to stop. */
    static void checkNotActive(NodeStatus node) {
        if (node.state() == NodeState.ACTIVE) {
            throw new CommandException(
                    ExitCode.ERROR,
                    "INVALID_STATE",
                    "%s has become ACTIVE meanwhile, and is not safe to stop".formatted(node.name()));
        }
    }

    private static List<NodeStatus> listUnsafeNodes(NodeSelection selection, List<NodeStatus> nodes) {
        List<String> names = selection.resolveNames(nodes, node -> node.state() != NodeState.RETIRED);
        return nodes.stream()
                .filter(node -> !node.safeToStop() && names.contains(node.name()))
                .toList();
    }
}
