package io.epochstore.cli.admin;

import static io.epochstore.cli.common.Formats.formatBytes;
import static io.epochstore.cli.common.Formats.formatCount;
import static io.epochstore.cli.common.Formats.formatText;

import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** Shows the cluster on one screen: what is wrong first, and no node that is normal. */
@Command(name = "status", description = "Show health, redundancy, traffic and active operations.")
public final class StatusCommand implements Callable<Integer> {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    @Override
    public Integer call() {
        JsonNode cluster = connection.getDocument("/v1/cluster");
        output.printResult(cluster, () -> formatStatus(cluster));
        return cluster.path("stale").asBoolean(false) ? ExitCode.NO_QUORUM.getValue() : 0;
    }

    private static String formatStatus(JsonNode cluster) {
        JsonNode traffic = cluster.path("traffic");
        JsonNode leader = cluster.path("ledger").path("leader");
        StringBuilder text = new StringBuilder();
        appendField(text, "health", formatText(cluster.path("health")).toUpperCase(Locale.ROOT));
        for (JsonNode check : cluster.path("checks")) {
            String nodes = check.path("nodes").isEmpty() ? "" : " (" + Formats.formatNames(check.path("nodes")) + ")";
            appendField(
                    text,
                    "",
                    "%s: %s%s".formatted(formatText(check.path("code")), formatText(check.path("message")), nodes));
            appendField(text, "", "  " + formatText(check.path("advice")));
        }
        appendField(text, "epoch", formatText(cluster.path("epoch")));
        appendField(text, "ledger", leader.isString() ? "leader " + formatText(leader) : "no leader");
        if (cluster.path("epoch").isNull()) {
            return text.toString(); // The member has not caught up, so its counts are not the cluster's.
        }
        appendField(text, "version", formatText(cluster.path("cluster_version")));
        appendField(
                text,
                "nodes",
                formatCounts(cluster.path("nodes_by_state")) + "; " + formatCounts(cluster.path("nodes_by_health")));
        appendField(
                text,
                "data",
                "%s blobs, %s used, %s free, %s moved"
                        .formatted(
                                formatCount(cluster.path("blob_count").asLong(0)),
                                formatBytes(cluster.path("used_bytes").asLong(0)),
                                formatBytes(cluster.path("free_bytes").asLong(0)),
                                formatBytes(cluster.path("bytes_moved").asLong(0))));
        appendField(
                text,
                "partitions",
                "%s, of which %s unsettled"
                        .formatted(
                                formatCount(cluster.path("partition_count").asLong(0)),
                                formatCount(cluster.path("unsettled_partitions").asLong(0))));
        for (JsonNode level : cluster.path("redundancy")) {
            if (level.path("partition_count").asLong(0) > 0
                    || level.path("blob_count").asLong(0) > 0) {
                appendField(
                        text,
                        "",
                        "%s with %d live copies (%s blobs)"
                                .formatted(
                                        formatCount(
                                                level.path("partition_count").asLong()),
                                        level.path("live_copies").asLong(0),
                                        formatCount(level.path("blob_count").asLong(0))));
            }
        }
        appendField(text, "reads", formatTraffic(traffic, "read"));
        appendField(text, "writes", formatTraffic(traffic, "write"));
        for (JsonNode operation : cluster.path("operations")) {
            text.append('\n').append(OperationText.formatSummary(operation));
        }
        return text.toString();
    }

    private static void appendField(StringBuilder text, String label, String value) {
        text.append("%-12s%s%n".formatted(label, value));
    }

    private static String formatCounts(JsonNode countsByName) {
        return countsByName
                .propertyStream()
                .filter(entry -> entry.getValue().asLong(0) > 0)
                .map(entry -> entry.getValue().asLong() + " " + entry.getKey())
                .reduce((left, right) -> left + ", " + right)
                .orElse("none");
    }

    private static String formatTraffic(JsonNode traffic, String kind) {
        return String.format(
                Locale.ROOT,
                "%s/s, %s/s, p99 %.1f ms",
                formatCount(traffic.path(kind + "s_per_second").asLong(0)),
                formatBytes(traffic.path(kind + "_bytes_per_second").asLong(0)),
                traffic.path(kind + "_p99_micros").asDouble(0) / 1000);
    }
}
