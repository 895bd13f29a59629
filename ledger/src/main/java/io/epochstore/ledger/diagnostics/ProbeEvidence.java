package io.epochstore.ledger.diagnostics;

import io.epochstore.core.message.NodeDiagnostics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides from the peers' gossip probes whether a node is slow. Each node is probed about 5 times a second at any cluster size.
 *
 * <p>A round trip includes the observer's own delay. So an observer's evidence against a node counts only if most of its probes of
 * the other nodes were prompt, and two observers must agree.
 */
final class ProbeEvidence {
    private static final long MIN_LATE_MICROS = TimeUnit.MILLISECONDS.toMicros(10);
    private static final double MIN_LATE_FRACTION = 0.25;
    private static final int MIN_LATE_COUNT = 3;
    private static final int MIN_OBSERVER_COUNT = 2;

    /** The arrival times of the reports that are evidence about one node. */
    record Window(long startNanos, long endNanos) {
        boolean containsTime(long nanos) {
            return nanos - startNanos > 0 && endNanos - nanos >= 0;
        }
    }

    /** {@code isRecent} selects the half of the target's window. */
    private record Sample(int observerId, NodeDiagnostics.GossipProbe probe, boolean isRecent) {}

    private final Map<Integer, List<Sample>> samplesByTargetId = new HashMap<>();
    private final Map<Integer, List<Sample>> samplesByObserverId = new HashMap<>();
    private final long typicalP75Micros;
    private final long lateMicros;

    ProbeEvidence(Map<Integer, ReportHistory> histories, Map<Integer, Window> windowsByTargetId) {
        histories.forEach((observerId, history) -> {
            for (ReportHistory.Entry entry : history.entries()) {
                for (NodeDiagnostics.GossipProbe probe : entry.report().probes()) {
                    Window window = windowsByTargetId.get(probe.targetId());
                    if (window != null && window.containsTime(entry.arrivalNanos())) {
                        boolean isRecent = window.endNanos() - entry.arrivalNanos() < SlowNodes.WINDOW_NANOS / 2;
                        addSample(new Sample(observerId, probe, isRecent));
                    }
                }
            }
        });
        typicalP75Micros =
                Percentiles.computeMedian(samplesByTargetId.keySet().stream().mapToLong(this::computeP75Micros));
        lateMicros = Math.max(MIN_LATE_MICROS, SlowNodes.SLOWDOWN_FACTOR * typicalP75Micros);
    }

    long getTypicalP75Micros() {
        return typicalP75Micros;
    }

    long computeP75Micros(int nodeId) {
        return Percentiles.computePercentile(
                listSamples(nodeId).stream().mapToLong(sample -> sample.probe().elapsedMicros()), 75);
    }

    /** Both halves of the window must be late, so that one hiccup names no node. One that never answers is not slow, but cut off. */
    boolean isSlow(int nodeId) {
        if (listSamples(nodeId).stream().filter(this::isLate).count() < 2 * MIN_LATE_COUNT) {
            return false;
        }
        List<Sample> samples = listSamples(nodeId).stream()
                .filter(sample -> isCredible(sample.observerId(), nodeId))
                .toList();
        return samples.stream().anyMatch(sample -> sample.probe().isAnswered())
                && isOftenLate(samples.stream().filter(Sample::isRecent).toList())
                && isOftenLate(
                        samples.stream().filter(sample -> !sample.isRecent()).toList());
    }

    private boolean isOftenLate(List<Sample> samples) {
        List<Sample> lateSamples = samples.stream().filter(this::isLate).toList();
        return lateSamples.size() >= Math.max(MIN_LATE_COUNT, MIN_LATE_FRACTION * samples.size())
                && lateSamples.stream().map(Sample::observerId).distinct().count() >= MIN_OBSERVER_COUNT;
    }

    private boolean isCredible(int observerId, int targetId) {
        int promptSurplus = 0;
        for (Sample sample : samplesByObserverId.getOrDefault(observerId, List.of())) {
            if (sample.probe().targetId() != targetId) {
                promptSurplus += isLate(sample) ? -1 : 1;
            }
        }
        return promptSurplus > 0;
    }

    private boolean isLate(Sample sample) {
        return sample.probe().elapsedMicros() > lateMicros;
    }

    private List<Sample> listSamples(int targetId) {
        return samplesByTargetId.getOrDefault(targetId, List.of());
    }

    private void addSample(Sample sample) {
        samplesByTargetId
                .computeIfAbsent(sample.probe().targetId(), _ -> new ArrayList<>())
                .add(sample);
        samplesByObserverId
                .computeIfAbsent(sample.observerId(), _ -> new ArrayList<>())
                .add(sample);
    }
}
