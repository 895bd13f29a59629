package io.epochstore.cli.admin;

import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The nodes that a command applies to. */
final class NodeSelection {
    @Parameters(paramLabel = "NAME", arity = "0..*", description = "The names of nodes.")
    List<String> names = new ArrayList<>();

    @Option(
            names = "--rack",
            paramLabel = "RACK",
            description = "Also every node of this rack to which the command applies.")
    List<String> racks = new ArrayList<>();

    boolean isEmpty() {
        return names.isEmpty() && racks.isEmpty();
    }

    /** Returns the named nodes, and those of the racks for which {@code isApplicable} holds. */
    List<String> resolveNames(AdminClient client, Predicate<NodeStatus> isApplicable) {
        Set<String> selected = new LinkedHashSet<>(names);
        List<NodeStatus> nodes = racks.isEmpty() ? List.of() : client.listNodes();
        for (String rack : racks) {
            List<NodeStatus> rackNodes =
                    nodes.stream().filter(node -> node.rack().equals(rack)).toList();
            if (rackNodes.isEmpty()) {
                throw new CommandException(
                        ExitCode.ERROR,
                        "UNKNOWN_RACK",
                        "unknown rack '%s', expected one of %s"
                                .formatted(
                                        rack,
                                        nodes.stream()
                                                .map(NodeStatus::rack)
                                                .distinct()
                                                .sorted()
                                                .toList()));
            }
            rackNodes.stream()
                    .filter(isApplicable)
                    .map(NodeStatus::name)
                    .sorted()
                    .forEach(selected::add);
        }
        return List.copyOf(selected);
    }
}
