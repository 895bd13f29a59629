package io.epochstore.cli.admin;

import static io.epochstore.cli.common.Formats.formatBytes;
import static io.epochstore.cli.common.Formats.formatNames;
import static io.epochstore.cli.common.Formats.formatText;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.Diagnostics;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Table;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows what slows or loads the cluster. A {@code ~} marks each estimate. */
@Command(
        name = "diagnostics",
        description = "Show slow nodes, hot blobs, heavy clients, the scrub and the time until the cluster is full.")
public final class DiagnosticsCommand implements Callable<Integer> {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    @Override
    public Integer call() {
        AdminResponse<Diagnostics> response = connection.sendRequest(AdminRoute.DIAGNOSTICS);
        output.printResponse(response, DiagnosticsCommand::formatDiagnostics);
        return response.isStale() ? ExitCode.NO_QUORUM.getValue() : 0;
    }

    private static String formatDiagnostics(Diagnostics diagnostics) {
        String reports =
                "reports   from %d of %d nodes".formatted(diagnostics.reportingNodeCount(), diagnostics.nodeCount());
        if (diagnostics.reportingNodeCount() == 0) {
            return reports;
        }
        return String.join(
                "\n",
                reports + "; ~ marks an estimate",
                "clients   %s requests/s, %s/s"
                        .formatted(formatRequests(diagnostics.clientLoad()), formatContent(diagnostics.clientLoad())),
                "scrub     " + formatScrub(diagnostics.scrub()),
                "space     " + formatCapacity(diagnostics.capacity()),
                "",
                diagnostics.slowNodes().isEmpty() ? "No node is slow." : formatSlowNodes(diagnostics),
                "",
                diagnostics.hotBlobs().isEmpty() ? "No blob stands out." : formatHotBlobs(diagnostics),
                "",
                diagnostics.heavyClients().isEmpty() ? "No client stands out." : formatHeavyClients(diagnostics));
    }

    private static String formatScrub(Diagnostics.Scrub scrub) {
        if (scrub.totalBytes() == 0) {
            return "no content";
        }
        String text = "%.0f%% of %s, %s/s"
                .formatted(
                        Math.floor(100.0 * scrub.scrubbedBytes() / scrub.totalBytes()),
                        formatBytes(scrub.totalBytes()),
                        formatBytes(scrub.bytesPerSecond()));
        if (scrub.estimatedSecondsLeft() != null && scrub.estimatedPassSeconds() != null) {
            text += "; %s left; a pass takes %s on %s"
                    .formatted(
                            formatDuration(scrub.estimatedSecondsLeft()),
                            formatDuration(scrub.estimatedPassSeconds()),
                            formatText(scrub.slowestNode()));
        }
        return scrub.stalledNodes().isEmpty() ? text : text + "; stalled on " + formatNames(scrub.stalledNodes());
    }

    private static String formatCapacity(Diagnostics.Capacity capacity) {
        String text = formatBytes(capacity.freeBytes()) + " free";
        if (capacity.estimatedSecondsUntilFull() == null) {
            return text + ", no growth";
        }
        text += ", growing by %s/s; full in %s"
                .formatted(
                        formatBytes(capacity.growthBytesPerSecond()),
                        formatDuration(capacity.estimatedSecondsUntilFull()));
        Long firstSeconds = capacity.estimatedSecondsUntilFirstFull();
        return firstSeconds == null
                ? text
                : text + ", %s in %s".formatted(formatText(capacity.firstFullNode()), formatDuration(firstSeconds));
    }

    private static String formatSlowNodes(Diagnostics diagnostics) {
        Table table = new Table("SLOW NODE", "HOST", "CAUSE", "PEER P75", "CLIENT P99", "READ P50", "WRITE P50");
        for (Diagnostics.SlowNode node : diagnostics.slowNodes()) {
            addLatencyRow(table, node.node(), node.host(), String.join(",", node.causes()), node.latency());
        }
        addLatencyRow(table, "(typical)", "", "", diagnostics.typicalLatency());
        return table.formatRows();
    }

    private static void addLatencyRow(
            Table table, String name, String host, String causes, Diagnostics.Latency latency) {
        table.addRow(
                name,
                host,
                causes,
                formatMicros(latency.peerP75Micros()),
                formatMicros(latency.clientP99Micros()),
                formatMicros(latency.readMedianMicros()),
                formatMicros(latency.writeMedianMicros()));
    }

    private static String formatHotBlobs(Diagnostics diagnostics) {
        Table table = new Table("HOT BLOB", "REQUESTS/S", "CONTENT/S", "ERROR", "BUSIEST NODES");
        for (Diagnostics.HotBlob blob : diagnostics.hotBlobs()) {
            table.addRow(
                    blob.digest(),
                    formatRequests(blob.load()),
                    formatContent(blob.load()),
                    formatError(blob.load()),
                    formatNames(blob.nodes()));
        }
        return table.formatRows();
    }

    private static String formatHeavyClients(Diagnostics diagnostics) {
        Table table = new Table("HEAVY CLIENT", "PROTOCOL", "REQUESTS/S", "CONTENT/S", "ERROR", "NAME");
        for (Diagnostics.HeavyClient client : diagnostics.heavyClients()) {
            table.addRow(
                    client.address(),
                    client.protocol(),
                    formatRequests(client.load()),
                    formatContent(client.load()),
                    formatError(client.load()),
                    client.name());
        }
        return table.formatRows();
    }

    private static String formatRequests(Diagnostics.Load load) {
        double rate = load.estimatedRequestsPerSecond();
        return String.format(Locale.ROOT, rate < 10 ? "~%.1f" : "~%,.0f", rate);
    }

    private static String formatContent(Diagnostics.Load load) {
        return "~" + formatBytes(load.estimatedBytesPerSecond());
    }

    private static String formatError(Diagnostics.Load load) {
        return Math.round(100 * load.relativeError()) + "%";
    }

    private static @Nullable String formatMicros(@Nullable Long micros) {
        return micros == null ? null : String.format(Locale.ROOT, "%.1f ms", micros / 1000.0);
    }

    private static String formatDuration(long seconds) {
        long days = TimeUnit.SECONDS.toDays(seconds);
        return "~" + (days < 2 ? Formats.formatSeconds(seconds) : Formats.formatCount(days) + " days");
    }
}
