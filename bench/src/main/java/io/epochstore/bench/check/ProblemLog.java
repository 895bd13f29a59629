package io.epochstore.bench.check;

import io.epochstore.bench.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts problems by reason, and keeps the first few of each reason as samples. Thread-safe. */
public final class ProblemLog {
    private static final int SAMPLES_PER_REASON = 3;

    private final SortedMap<String, Long> counts = new TreeMap<>();
    private final SortedMap<String, List<String>> samples = new TreeMap<>();

    public synchronized void addProblems(String reason, long count, Supplier<String> sample) {
        counts.merge(reason, count, Long::sum);
        addSample(reason, sample);
    }

    public synchronized void addAll(ProblemLog other) {
        other.counts.forEach((reason, count) -> counts.merge(reason, count, Long::sum));
        other.samples.forEach((reason, texts) -> texts.forEach(text -> addSample(reason, () -> text)));
    }

    /** Adds the problem of an operation whose intended start was {@code startNanos}. */
    public void addOperation(OperationKind kind, long startNanos, Verdict verdict) {
        addProblems(
                kind.getKey() + " " + verdict.reason(),
                1,
                () -> String.format(
                        Locale.ROOT,
                        "%.3f s %s %s",
                        RunClock.toSeconds(startNanos),
                        kind.getKey(),
                        verdict.describeProblem()));
    }

    public synchronized Map<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    public synchronized List<String> getSamples() {
        return samples.values().stream().flatMap(List::stream).toList();
    }

    private void addSample(String reason, Supplier<String> sample) {
        List<String> texts = samples.computeIfAbsent(reason, _ -> new ArrayList<>());
        if (texts.size() < SAMPLES_PER_REASON) {
            texts.add(sample.get());
        }
    }
}
