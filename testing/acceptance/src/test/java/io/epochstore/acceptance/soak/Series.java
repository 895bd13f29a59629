package io.epochstore.acceptance.soak;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The samples of one gauge of one process. The first third is the warm-up, and the other two are compared. */
final class Series {
    private final String subject;
    private final Gauge gauge;
    private final List<Long> samples = new ArrayList<>();

    Series(String subject, Gauge gauge) {
        this.subject = subject;
        this.gauge = gauge;
    }

    void addSample(long value) {
        samples.add(value);
    }

    boolean isBounded() {
        return computeMedian(2) - computeMedian(1) <= gauge.allowedGrowth && Collections.max(samples) <= gauge.limit;
    }

    @Override
    public String toString() {
        return "%-9s %-24s medians=%d,%d,%d max=%d"
                .formatted(
                        subject, gauge, computeMedian(0), computeMedian(1), computeMedian(2), Collections.max(samples));
    }

    private long computeMedian(int thirdIndex) {
        List<Long> sorted =
                samples.subList(samples.size() * thirdIndex / 3, samples.size() * (thirdIndex + 1) / 3).stream()
                        .sorted()
                        .toList();
        return sorted.get(sorted.size() / 2);
    }
}
