package io.epochstore.bench.report;

import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.load.SecondStatistics;
import java.util.List;
import org.HdrHistogram.Histogram;

/** The count and the percentiles of a latency distribution. They are rounded up, by at most 1%. */
public record LatencySummary(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {

    /** Summarizes the operations of one kind in {@code seconds}. */
    public static LatencySummary summarize(List<SecondStatistics> seconds, OperationKind kind) {
        return summarize(seconds, List.of(kind));
    }

    public static LatencySummary summarize(List<SecondStatistics> seconds, List<OperationKind> kinds) {
        Histogram micros = SecondStatistics.createHistogram();
        seconds.forEach(second -> kinds.forEach(kind -> micros.add(second.getLatencies(kind))));
        return new LatencySummary(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
