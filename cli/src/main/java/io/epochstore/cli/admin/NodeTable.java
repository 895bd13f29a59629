package io.epochstore.cli.admin;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.NodeList;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The output of {@code node list}. */
final class NodeTable {
    /** Shorter names first, which puts node-9 before node-10. */
    private static final Comparator<NodeStatus> NAME_ORDER = Comparator.comparing(
            NodeStatus::name, Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

    private NodeTable() {}

    /** Returns {@code response} with only the named nodes, which keep the fields that this release does not know. */
    static AdminResponse<NodeList> retainNodes(AdminResponse<NodeList> response, List<String> names) {
        List<String> knownNames =
                response.value().nodes().stream().map(NodeStatus::name).toList();
        List<String> unknownNames =
                names.stream().filter(name -> !knownNames.contains(name)).toList();
        if (!unknownNames.isEmpty()) {
            throw new CommandException(ExitCode.ERROR, "UNKNOWN_NODE", "unknown nodes " + unknownNames);
        }
        JsonNode document = response.document().deepCopy();
        document.withArrayProperty("nodes")
                .removeIf(node -> !names.contains(
                        AdminJson.parseDocument(node, NodeStatus.class).name()));
        return new AdminResponse<>(AdminJson.parseDocument(document, NodeList.class), document);
    }

    static String formatNodes(List<NodeStatus> nodes) {
        Table table = new Table(
                "NAME",
                "RACK",
                "HOST",
                "STATE",
                "HEALTH",
                "VERSION",
                "EPOCH",
                "PARTITIONS",
                "BLOBS",
                "USED",
                "FREE",
                "NOTES");
        for (NodeStatus node : nodes.stream().sorted(NAME_ORDER).toList()) {
            table.addRow(
                    node.name(),
                    node.rack(),
                    node.host(),
                    node.stateName(),
                    node.healthName(),
                    node.version(),
                    node.lastHeartbeatEpoch(),
                    node.partitionCount(),
                    Formats.formatCount(node.blobCount()),
                    Formats.formatBytes(node.usedBytes()),
                    Formats.formatBytes(node.freeBytes()),
                    String.join("; ", listNotes(node)));
        }
        return table.formatRows();
    }

    private static List<String> listNotes(NodeStatus node) {
        List<String> notes = new ArrayList<>();
        if (node.safeToStop()) {
            notes.add("safe to stop");
        }
        if (node.unapprovedLabels() != null) {
            notes.add("unapproved " + node.getApprovedLabels().describeChange(node.unapprovedLabels()));
        }
        if (node.suspected()) {
            notes.add("suspected by " + Formats.formatNames(node.suspectedBy()));
        }
        if (!node.diskHealthy()) {
            notes.add("disk unhealthy");
        }
        if (!node.reachable()) {
            notes.add("unreachable");
        }
        if (node.full()) {
            notes.add("full");
        }
        if (node.laggingPartitionCount() > 0) {
            notes.add("lags in %d partitions".formatted(node.laggingPartitionCount()));
        }
        if (node.damagedBlobCount() > 0) {
            notes.add(node.damagedBlobCount() + " damaged copies");
        }
        return notes;
    }
}
