package io.epochstore.cli.admin;

import static io.epochstore.cli.common.Formats.formatBytes;
import static io.epochstore.cli.common.Formats.formatNames;
import static io.epochstore.cli.common.Formats.formatText;

import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.ProgressBar;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The admin API's operation document as text. */
public final class OperationText {
    private OperationText() {}

    /** Returns one indented line for each blocker, each after a line break. */
    public static String formatBlockers(JsonNode document) {
        StringBuilder text = new StringBuilder();
        for (JsonNode blocker : document.path("blockers")) {
            text.append("\n  %s: %s".formatted(formatText(blocker.path("code")), formatText(blocker.path("message"))));
            for (String field : List.of("nodes", "partitions", "digests")) {
                if (!blocker.path(field).isEmpty()) {
                    text.append("\n    %s: %s".formatted(field, formatNames(blocker.path(field))));
                }
            }
        }
        return text.toString();
    }

    /** Returns, for example, {@code operation 7 (drain node-1, node-2)}. */
    static String formatTitle(JsonNode operation) {
        return "operation %s (%s)".formatted(formatText(operation.path("id")), formatRequest(operation));
    }

    static String formatRequest(JsonNode operation) {
        return (formatText(operation.path("type")) + " " + formatNames(operation.path("nodes"))).strip();
    }

    /** Returns the completed part, from 0 to 1, by bytes, or by partitions if there are no bytes to copy. */
    static double computeFraction(JsonNode operation) {
        long bytesTotal = operation.path("bytes_total").asLong(0);
        return bytesTotal > 0
                ? 1 - operation.path("bytes_left").asDouble(0) / bytesTotal
                : 1
                        - operation.path("partitions_left").asDouble(0)
                                / Math.max(
                                        1, operation.path("affected_partitions").asLong(0));
    }

    static String formatRemainingWork(JsonNode operation) {
        JsonNode secondsLeft = operation.path("estimated_seconds_left");
        return "%s in %d partitions left, %s/s%s"
                .formatted(
                        formatBytes(operation.path("bytes_left").asLong(0)),
                        operation.path("partitions_left").asLong(0),
                        formatBytes(operation.path("bytes_per_second").asLong(0)),
                        secondsLeft.isNumber() ? ", about " + Formats.formatSeconds(secondsLeft.asLong()) : "");
    }

    /** Returns the title and state, and for an active operation its progress and blockers. */
    static String formatSummary(JsonNode operation) {
        String state = formatText(operation.path("state"));
        String progress = state.equals("running") || state.equals("blocked")
                ? " %s %s".formatted(ProgressBar.formatBar(computeFraction(operation)), formatRemainingWork(operation))
                : "";
        return "%s: %s%s%s".formatted(formatTitle(operation), state, progress, formatBlockers(operation));
    }
}
