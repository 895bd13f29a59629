package io.epochstore.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import io.epochstore.bench.event.EventResult;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a {@link Report} for a terminal. */
public final class TextReport {
    private static final int WINDOWS_PER_ROW = 15;
    private static final int MAX_SAMPLES = 12;
    private static final double FULL_GOODPUT_SHARE = 0.95;
    private static final int MAX_DETAIL_LENGTH = 220;

    private final Report report;
    private final StringBuilder text = new StringBuilder();

    private TextReport(Report report) {
        this.report = report;
    }

    public static String formatReport(Report report) {
        TextReport formatter = new TextReport(report);
        formatter.appendSummary();
        formatter.appendLatencies();
        for (int start = 0; start < report.windows().size(); start += WINDOWS_PER_ROW) {
            formatter.appendWindows(
                    report.windows().subList(start, Math.min(report.windows().size(), start + WINDOWS_PER_ROW)));
        }
        formatter.appendEvents();
        formatter.appendProblems();
        return formatter.text.toString();
    }

    private void appendSummary() {
        appendLine(
                "%s: %s (%s, latency %s)  rate scale %s, %s, %d clients on %d instances",
                report.workload(),
                report.passed() ? "PASSED" : "FAILED",
                report.correct() ? "correct" : "NOT CORRECT",
                report.latencyPassed() ? "within limits" : "OVER LIMITS",
                report.rateScale(),
                report.protocol(),
                report.clients(),
                report.clientInstances());
        if (!report.missingGenerators().isEmpty()) {
            appendLine("missing  the results of generators %s", report.missingGenerators());
        }
        appendLine(
                "ops/s    offered %,.0f, goodput %,.0f; operations wrong %d, failed %d, permitted failures %d",
                report.offeredOpsPerS(),
                report.goodputOpsPerS(),
                report.wrongOps(),
                report.failedOps(),
                report.permittedFailures());
        int recoverySecond = report.series().stream()
                .filter(second -> second.goodOps() < FULL_GOODPUT_SHARE * second.offeredOps())
                .mapToInt(second -> second.second() + 1)
                .max()
                .orElse(0);
        if (recoverySecond > 0) {
            appendLine(
                    "goodput  last below %.0f%% in the second that ends at %d s",
                    100 * FULL_GOODPUT_SHARE, recoverySecond);
        }
        appendLine(
                "blobs    acknowledged %,d, lost %d, under-replicated %d; below 2 copies for %.1f s; 3 copies %s",
                report.acknowledgedBlobs(),
                report.lostBlobs(),
                report.underReplicatedBlobs(),
                report.secondsBelowTwoCopies(),
                report.secondsToFullRedundancy() == null
                        ? "not reached"
                        : "after " + formatSeconds(report.secondsToFullRedundancy()));
        appendLine(
                "limits   worst window GET p99 %.1f of %.0f ms, PUT p99 %.1f of %.0f ms; slowest %.0f of %.0f ms",
                report.worstWindowGetP99Ms(),
                ReportBuilder.MAX_GET_P99_MS,
                report.worstWindowPutP99Ms(),
                ReportBuilder.MAX_PUT_P99_MS,
                report.maxLatencyMs(),
                ReportBuilder.MAX_LATENCY_MS);
        appendLine("cluster  %d epochs, %,.1f MB moved", report.epochs(), report.bytesMoved() / 1e6);
        double operationCount = Math.max(1, report.offeredOpsPerS() * report.durationS());
        appendLine(
                "CPU      %s",
                report.cpuS().entrySet().stream()
                        .map(entry -> String.format(
                                Locale.ROOT,
                                "%s %.0f s (%.1f us/op)",
                                entry.getKey(),
                                entry.getValue(),
                                entry.getValue() * 1e6 / operationCount))
                        .collect(Collectors.joining(", ")));
        appendLine("client   %s", report.clientCounters());
    }

    private void appendLatencies() {
        appendLine("%n%-14s%12s%9s%9s%9s%9s", "latency (ms)", "count", "p50", "p99", "p99.9", "max");
        report.latency().forEach((kind, summary) -> {
            if (summary.count() > 0) {
                appendLine(
                        "%-14s%,12d%9.2f%9.2f%9.1f%9.1f",
                        kind, summary.count(), summary.p50Ms(), summary.p99Ms(), summary.p999Ms(), summary.maxMs());
            }
        });
    }

    private void appendWindows(List<Report.Interval> windows) {
        text.append('\n');
        appendRow("window from (s)", "%7.0f", windows, Report.Interval::second);
        appendRow("GET p99 (ms)", "%7.1f", windows, Report.Interval::getP99Ms);
        appendRow("PUT p99 (ms)", "%7.1f", windows, Report.Interval::putP99Ms);
        appendRow("slowest (ms)", "%7.0f", windows, Report.Interval::maxLatencyMs);
        appendRow("generator delay", "%7.1f", windows, Report.Interval::generatorDelayMs);
        if (report.wrongOps() + report.failedOps() + report.permittedFailures() > 0) {
            appendRow("failed or wrong", "%7.0f", windows, Report.Interval::failedOps);
            appendRow("permitted", "%7.0f", windows, Report.Interval::permittedFailures);
        }
    }

    private void appendRow(
            String title, String format, List<Report.Interval> windows, ToDoubleFunction<Report.Interval> value) {
        appendLine(
                "%-16s%s",
                title,
                windows.stream()
                        .map(window -> String.format(Locale.ROOT, format, value.applyAsDouble(window)))
                        .collect(Collectors.joining()));
    }

    private void appendEvents() {
        if (!report.events().isEmpty()) {
            appendLine("%n%-12s%8s%9s%9s%9s", "event", "due", "started", "accepted", "took");
        }
        for (EventResult event : report.events()) {
            appendLine(
                    "%-12s%8s%9s%9s%9s  %s%s",
                    event.action(),
                    formatSeconds(event.atS()),
                    formatSeconds(event.startS()),
                    formatSeconds(event.acceptedS()),
                    formatSeconds(event.durationS()),
                    truncateDetail(String.join(" ", event.nodes())),
                    event.outcome().equals("done")
                            ? ""
                            : (event.expected() ? "  " : "  UNEXPECTED ") + event.outcome());
            if (!event.declaredLost().isEmpty()) {
                appendLine("  declared lost, because a cover was missing: %s", String.join(" ", event.declaredLost()));
            }
        }
    }

    private void appendProblems() {
        if (!report.crashedProcesses().isEmpty()) {
            appendLine("%nprocesses that exited by themselves: %s", report.crashedProcesses());
        }
        if (!report.problems().isEmpty()) {
            appendLine("%nproblems %s", report.problems());
            report.problemSamples().stream()
                    .limit(MAX_SAMPLES)
                    .forEach(sample -> appendLine("  %s", truncateDetail(sample)));
        }
    }

    @FormatMethod
    private void appendLine(String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }

    private static String formatSeconds(@Nullable Double seconds) {
        return seconds == null ? "-" : String.format(Locale.ROOT, "%.1f s", seconds);
    }

    private static String truncateDetail(String detail) {
        return detail.length() > MAX_DETAIL_LENGTH ? detail.substring(0, MAX_DETAIL_LENGTH) + "..." : detail;
    }
}
