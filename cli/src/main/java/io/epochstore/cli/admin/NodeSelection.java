package io.epochstore.cli.admin;

import io.epochstore.admin.api.NodeStatus;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "Also every node of this host to which the command applies.")
    List<String> hosts = new ArrayList<>();

    boolean isEmpty() {
        return names.isEmpty() && !hasGroups();
    }

    boolean hasGroups() {
        return !racks.isEmpty() || !hosts.isEmpty();
    }

    /** Returns the named nodes, and those of the racks and hosts for which {@code isApplicable} holds. */
    List<String> resolveNames(List<NodeStatus> nodes, Predicate<NodeStatus> isApplicable) {
        Stream<NodeStatus> groupNodes = Stream.concat(
                racks.stream().flatMap(rack -> selectGroup(nodes, "rack", NodeStatus::rack, rack)),
                hosts.stream().flatMap(host -> selectGroup(nodes, "host", NodeStatus::host, host)));
        return Stream.concat(names.stream(), groupNodes.filter(isApplicable).map(NodeStatus::name))
                .distinct()
                .toList();
    }

    /** Returns the nodes whose {@code field} is {@code value}, ordered by name, or throws if there is none. */
    private static Stream<NodeStatus> selectGroup(
            List<NodeStatus> nodes, String field, Function<NodeStatus, String> getField, String value) {
        List<String> knownValues =
                nodes.stream().map(getField).distinct().sorted().toList();
        if (!knownValues.contains(value)) {
            throw new CommandException(
                    ExitCode.ERROR,
                    "UNKNOWN_" + field.toUpperCase(Locale.ROOT),
                    "unknown %s '%s', expected one of %s".formatted(field, value, Formats.formatNames(knownValues)));
        }
        return nodes.stream()
                .filter(node -> getField.apply(node).equals(value))
                .sorted(Comparator.comparing(NodeStatus::name));
    }
}
