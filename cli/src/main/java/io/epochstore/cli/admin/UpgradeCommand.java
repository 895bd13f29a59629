package io.epochstore.cli.admin;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Table;
import io.epochstore.common.Json;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows the progress of a rolling upgrade, and ends it. */
@Command(name = "upgrade", description = "Show the processes' releases, or commit a cluster version.")
public final class UpgradeCommand {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    @Command(name = "status", description = "Show the committed version, and the release of each process.")
    void showStatus() {
        JsonNode document = connection.callAdmin(UpgradeCommand::collectStatus);
        output.printResult(document, () -> formatStatus(document));
    }

    @Command(
            name = "commit",
            description = "Enable a version's commands, settings and formats. Older releases then cannot run.")
    void commitVersion(@Parameters(paramLabel = "VERSION") int version) {
        JsonNode document = connection.callAdmin(client -> {
            VersionCheck.checkClusterVersion(client);
            return client.sendRequest("POST", "/v1/cluster/version", Map.of("version", version));
        });
        output.printResult(document, () -> "committed version " + version);
    }

    private static JsonNode collectStatus(AdminClient client) {
        JsonNode cluster = client.getDocument("/v1/cluster");
        JsonNode nodes = client.getDocument("/v1/nodes");
        ObjectNode document = Json.MAPPER
                .createObjectNode()
                .put("cluster_version", VersionCheck.getClusterVersion(cluster))
                .put(
                        "stale",
                        cluster.path("stale").asBoolean(false)
                                || nodes.path("stale").asBoolean(false));
        ArrayNode processes = document.putArray("processes");
        Stream.of(client.getDocument("/v1/ledger/members").path("members"), nodes.path("nodes"))
                .flatMap(JsonNode::valueStream)
                .filter(process -> !process.path("state").asString("").equals("RETIRED"))
                .map(process -> ((ObjectNode) process).retain("name", "version", "min_version", "max_version"))
                .forEach(processes::add);
        return document;
    }

    private static String formatStatus(JsonNode document) {
        Table table = new Table("NAME", "RELEASE", "MIN VERSION", "MAX VERSION");
        int commonVersion = Integer.MAX_VALUE;
        for (JsonNode process : document.path("processes")) {
            table.addRow(
                    process.path("name"),
                    process.path("version"),
                    process.path("min_version"),
                    process.path("max_version"));
            commonVersion = Math.min(commonVersion, process.path("max_version").asInt(0));
        }
        int clusterVersion = document.path("cluster_version").asInt();
        String text = "%s\n\nCommitted version: %d".formatted(table.formatRows(), clusterVersion);
        if (document.path("stale").asBoolean()) {
            return text + " (stale: the member cannot reach a majority of the ledger)";
        }
        return commonVersion > clusterVersion
                ? text + "\nTo end the upgrade, after which no rollback is possible: epochstore upgrade commit "
                        + commonVersion
                : text;
    }
}
