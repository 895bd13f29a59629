package io.epochstore.cli.admin;

import io.epochstore.admin.api.NodeStatus;
import io.epochstore.core.map.NodeState;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one run of the operator's command may stop: a host with all of its nodes, or a single node.
 *
 * @param nodes all that the command may stop, also those that are not {@code ACTIVE} and so need no maintenance
 */
record PatchTarget(String name, List<NodeStatus> nodes) {
    /** Returns the targets that contain a selected node, rack by rack, since the nodes of a rack share no partition. */
    static List<PatchTarget> groupNodes(List<NodeStatus> allNodes, List<String> selectedNames, boolean isPerNode) {
        return allNodes.stream()
                .filter(node -> node.state() != NodeState.RETIRED)
                .sorted(Comparator.comparing(NodeStatus::rack).thenComparing(NodeStatus::name))
                .collect(Collectors.groupingBy(
                        node -> getTargetName(node, isPerNode), LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(entry -> new PatchTarget(entry.getKey(), entry.getValue()))
                .filter(target -> !Collections.disjoint(target.listNodeNames(), selectedNames))
                .toList();
    }

    /** Throws if a node has moved to or from a host of {@code targets} without approval, since the script would miss it or stop it unprepared. */
    static void checkHostsApproved(List<PatchTarget> targets, List<NodeStatus> allNodes) {
        Set<String> hosts = streamNodes(targets).map(NodeStatus::host).collect(Collectors.toSet());
        NodeSelection.rejectUnapprovedLabels(
                allNodes.stream()
                        .filter(node -> {
                            String registeredHost = node.getRegisteredLabels().host();
                            return !registeredHost.equals(node.host())
                                    && (hosts.contains(node.host()) || hosts.contains(registeredHost));
                        })
                        .toList(),
                "so it is unknown which run of the command stops them. Select other hosts");
    }

    private static String getTargetName(NodeStatus node, boolean isPerNode) {
        return isPerNode ? node.name() : node.host();
    }

    /** Returns this target with the nodes that it has in {@code allNodes}. */
    PatchTarget selectNodes(List<NodeStatus> allNodes, boolean isPerNode) {
        return new PatchTarget(
                name,
                allNodes.stream()
                        .filter(node -> node.state() != NodeState.RETIRED
                                && getTargetName(node, isPerNode).equals(name))
                        .sorted(Comparator.comparing(NodeStatus::name))
                        .toList());
    }

    static Stream<NodeStatus> streamNodes(List<PatchTarget> targets) {
        return targets.stream().flatMap(target -> target.nodes.stream());
    }

    static List<String> listActiveNames(List<PatchTarget> targets) {
        return streamNodes(targets)
                .filter(node -> node.state() == NodeState.ACTIVE)
                .map(NodeStatus::name)
                .toList();
    }

    List<String> listNodeNames() {
        return nodes.stream().map(NodeStatus::name).toList();
    }

    /** Starts {@code script} in sh. Names reach it only as variables, so they stay text. Its output goes to stderr. */
    Process startScript(String script) {
        var builder = new ProcessBuilder("sh", "-c", "exec >&2\n" + script)
                .inheritIO()
                .redirectInput(new File("/dev/null"));
        builder.environment().put("EPOCHSTORE_NODES", String.join(" ", listNodeNames()));
        builder.environment().put("EPOCHSTORE_HOST", nodes.getFirst().host());
        builder.environment().put("EPOCHSTORE_RACK", nodes.getFirst().rack());
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
