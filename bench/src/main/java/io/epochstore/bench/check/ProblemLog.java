package io.epochstore.bench.check;

import io.epochstore.bench.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Counts problems by reason, and keeps the first ones of each reason as samples. Thread-safe. */
public final class ProblemLog {
    /** Enough to find the cause of each failure in a run that has few. */
    private static final int SAMPLES_PER_REASON = 100;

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

    /** Returns the first sample of each reason, then the second, and so on, so that a short prefix covers all reasons. */
    public synchronized List<String> getSamples() {
        return IntStream.range(0, SAMPLES_PER_REASON)
                .boxed()
                .flatMap(index -> samples.values().stream()
                        .filter(texts -> index < texts.size())
                        .map(texts -> texts.get(index)))
                .toList();
    }

    private void addSample(String reason, Supplier<String> sample) {
        List<String> texts = samples.computeIfAbsent(reason, _ -> new ArrayList<>());
        if (texts.size() < SAMPLES_PER_REASON) {
            texts.add(sample.get());
        }
    }
}
