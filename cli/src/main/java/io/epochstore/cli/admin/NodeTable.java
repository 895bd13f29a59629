package io.epochstore.cli.admin;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** The output of {@code node list}. */
final class NodeTable {
    /** Shorter names first, which puts node-9 before node-10. */
    private static final Comparator<JsonNode> NAME_ORDER = Comparator.comparing(
            node -> node.path("name").asString(),
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

    private NodeTable() {}

    static JsonNode retainNodes(JsonNode document, List<String> names) {
        List<String> knownNames = document.path("nodes")
                .valueStream()
                .map(node -> node.path("name").asString())
                .toList();
        List<String> unknownNames =
                names.stream().filter(name -> !knownNames.contains(name)).toList();
        if (!unknownNames.isEmpty()) {
            throw new CommandException(ExitCode.ERROR, "UNKNOWN_NODE", "unknown nodes " + unknownNames);
        }
        ((ArrayNode) document.path("nodes"))
                .removeIf(node -> !names.contains(node.path("name").asString()));
        return document;
    }

    static String formatNodes(JsonNode nodes) {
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
        for (JsonNode node : nodes.valueStream().sorted(NAME_ORDER).toList()) {
            table.addRow(
                    node.path("name"),
                    node.path("rack"),
                    node.path("host"),
                    node.path("state"),
                    node.path("health"),
                    node.path("version"),
                    node.path("last_heartbeat_epoch"),
                    node.path("partition_count"),
                    Formats.formatCount(node.path("blob_count").asLong(0)),
                    Formats.formatBytes(node.path("used_bytes").asLong(0)),
                    Formats.formatBytes(node.path("free_bytes").asLong(0)),
                    String.join("; ", listNotes(node)));
        }
        return table.formatRows();
    }

    private static List<String> listNotes(JsonNode node) {
        List<String> notes = new ArrayList<>();
        if (node.path("safe_to_stop").asBoolean(false)) {
            notes.add("safe to stop");
        }
        if (node.path("suspected").asBoolean(false)) {
            notes.add("suspected by " + Formats.formatNames(node.path("suspected_by")));
        }
        if (!node.path("disk_healthy").asBoolean(true)) {
            notes.add("disk unhealthy");
        }
        if (!node.path("reachable").asBoolean(true)) {
            notes.add("unreachable");
        }
        if (node.path("full").asBoolean(false)) {
            notes.add("full");
        }
        if (node.path("lagging_partition_count").asLong(0) > 0) {
            notes.add("lags in %d partitions"
                    .formatted(node.path("lagging_partition_count").asLong()));
        }
        if (node.path("damaged_blob_count").asLong(0) > 0) {
            notes.add(node.path("damaged_blob_count").asLong() + " damaged copies");
        }
        return notes;
    }
}
