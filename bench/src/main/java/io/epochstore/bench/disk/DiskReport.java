package io.epochstore.bench.disk;

import io.epochstore.bench.load.SecondStatistics;
import io.epochstore.bench.report.ReportBuilder;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The result of a {@link DiskBenchmark}. The totals include the preload and the warm-up. */
public record DiskReport(
        boolean latencyPassed,
        double worstWindowPutP99Ms,
        long bytesWritten,
        long syncs,
        List<Double> putP99MsBySecond) {

    /** {@code seconds} has the latencies of the PUTs that were due in each second, in microseconds. */
    static DiskReport summarize(List<Histogram> seconds, List<FileAppender.Totals> totals) {
        double worstP99Ms = Collections.max(listP99Ms(seconds, Math.min(ReportBuilder.WINDOW_SECONDS, seconds.size())));
        return new DiskReport(
                worstP99Ms <= ReportBuilder.MAX_PUT_P99_MS,
                worstP99Ms,
                totals.stream().mapToLong(FileAppender.Totals::byteCount).sum(),
                totals.stream().mapToLong(FileAppender.Totals::syncCount).sum(),
                listP99Ms(seconds, 1));
    }

    public String formatText() {
        return String.format(
                Locale.ROOT,
                "PUT p99 by second (ms): %s%n%s: worst window's PUT p99 %.1f ms (limit %.0f); %.1f GB written in %d syncs",
                putP99MsBySecond.stream()
                        .map(p99Ms -> Long.toString(Math.round(p99Ms)))
                        .collect(Collectors.joining(" ")),
                latencyPassed ? "PASSED" : "TOO SLOW",
                worstWindowPutP99Ms,
                ReportBuilder.MAX_PUT_P99_MS,
                bytesWritten / 1e9,
                syncs);
    }

    /** Returns the p99 of each window of {@code windowSeconds}, which slides by one second. */
    private static List<Double> listP99Ms(List<Histogram> seconds, int windowSeconds) {
        return IntStream.rangeClosed(0, seconds.size() - windowSeconds)
                .mapToObj(start -> {
                    Histogram window = SecondStatistics.createHistogram();
                    seconds.subList(start, start + windowSeconds).forEach(window::add);
                    return window.getValueAtPercentile(99) / 1e3;
                })
                .toList();
    }
}
