package io.epochstore.bench.command;

import io.epochstore.bench.report.LatencyPlot;
import io.epochstore.bench.report.Report;
import io.epochstore.bench.report.TextReport;
import io.epochstore.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a report is presented. */
public final class ReportOptions {
    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean isJson;

    @Option(names = "--report", paramLabel = "FILE", description = "Also write the JSON report to this file.")
    private @Nullable Path reportFile;

    @Option(
            names = "--plot",
            paramLabel = "FILE",
            description = "Write an SVG plot of the latency through the run, with the events.")
    private @Nullable Path plotFile;

    /** Prints and writes the report, and returns the exit code: 0 if the run passed, and otherwise 1. */
    public int publishReport(Report report, Supervisor supervisor) throws IOException {
        // The JSON mapper leaves out null values, but readers expect these two keys in every report.
        var document = Json.MAPPER.<tools.jackson.databind.node.ObjectNode>valueToTree(report);
        Stream.of("server_cpu_s", "seconds_to_full_redundancy")
                .filter(key -> !document.has(key))
                .forEach(document::putNull);
        supervisor.printOutput(isJson ? document.toString() : TextReport.formatReport(report));
        if (reportFile != null) {
            Files.writeString(reportFile, document + "\n");
        }
        if (plotFile != null) {
            Files.writeString(plotFile, LatencyPlot.drawPlot(report));
        }
        return report.passed() ? 0 : 1;
    }
}
