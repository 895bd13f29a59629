package io.epochstore.cli.admin;

import io.epochstore.admin.api.NodeStatus;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.core.map.NodeLabels;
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
                racks.stream().flatMap(rack -> selectGroup(nodes, "rack", NodeLabels::rack, rack)),
                hosts.stream().flatMap(host -> selectGroup(nodes, "host", NodeLabels::host, host)));
        return Stream.concat(names.stream(), groupNodes.filter(isApplicable).map(NodeStatus::name))
                .distinct()
                .toList();
    }

    /** Throws if a node is selected by its approved labels and not by its unapproved ones, or the reverse, and {@code isRelevant} holds for it. */
    void checkUnambiguous(List<NodeStatus> nodes, Predicate<NodeStatus> isRelevant) {
        rejectUnapprovedLabels(
                nodes.stream()
                        .filter(isRelevant)
                        .filter(node -> !names.contains(node.name())
                                && isSelected(node.getApprovedLabels()) != isSelected(node.getRegisteredLabels()))
                        .toList(),
                "so the selected rack or host may or may not include them. Name the nodes");
    }

    /** Throws unless {@code nodes} is empty. {@code consequence} ends with the first remedy. */
    static void rejectUnapprovedLabels(List<NodeStatus> nodes, String consequence) {
        if (!nodes.isEmpty()) {
            throw new CommandException(
                    ExitCode.ERROR,
                    "LABEL_UNAPPROVED",
                    "%s have started with an unapproved rack or host, %s, or first correct or approve the labels as `epochstore status` shows"
                            .formatted(
                                    Formats.formatNames(
                                            nodes.stream().map(NodeStatus::name).toList()),
                                    consequence));
        }
    }

    private boolean isSelected(NodeLabels labels) {
        return racks.contains(labels.rack()) || hosts.contains(labels.host());
    }

    /** Returns the nodes whose approved or unapproved {@code field} is {@code value}, ordered by name, or throws if there is none. */
    private static Stream<NodeStatus> selectGroup(
            List<NodeStatus> nodes, String field, Function<NodeLabels, String> getField, String value) {
        Function<NodeStatus, Stream<String>> streamValues = node ->
                Stream.of(node.getApprovedLabels(), node.getRegisteredLabels()).map(getField);
        List<String> knownValues =
                nodes.stream().flatMap(streamValues).distinct().sorted().toList();
        if (!knownValues.contains(value)) {
            throw new CommandException(
                    ExitCode.ERROR,
                    "UNKNOWN_" + field.toUpperCase(Locale.ROOT),
                    "unknown %s '%s', expected one of %s".formatted(field, value, Formats.formatNames(knownValues)));
        }
        return nodes.stream()
                .filter(node -> streamValues.apply(node).anyMatch(value::equals))
                .sorted(Comparator.comparing(NodeStatus::name));
    }
}
