package io.epochstore.ledger.diagnostics;

import java.util.stream.LongStream;

/** Percentiles of latencies, among which 0 stands for no measurement. */
final class Percentiles {
    private Percentiles() {}

    /** Returns the nearest-rank percentile of the positive {@code values}, or 0 if there are none. */
    static long computePercentile(LongStream values, int percent) {
        long[] sorted = values.filter(value -> value > 0).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }

    static long computeMedian(LongStream values) {
        return computePercentile(values, 50);
    }
}
